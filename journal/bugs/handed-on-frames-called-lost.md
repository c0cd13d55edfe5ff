# Frames that had been handed on were said to be lost

**Found by.** Independent test of the core, by a model, whose random questions met it on five hosts. No release had the bug.

**How it showed.** A sum that began in the last window of a term got 410, "deleted or lost", for good. Two archives had the frames, and the status was clean.

**Cause.** A reader that starts from a pulse needs one node to show where that is. If the place is at a term's edge, the holders of the earlier term give a floor, and those of the later one should start there.
But an archive that also holds some much earlier term names the hole after that one as the place, which is below the floor. So every archive said that it lacked the pulse.

**Fix.** A node whose own guess is below the floor starts at the floor, if it holds that entry.

**Test.** `Evening.AReaderFindsEveryPulseOfTheTermsThatWereHandedOn` reads from every pulse of every stream.

**Cost.** None.
