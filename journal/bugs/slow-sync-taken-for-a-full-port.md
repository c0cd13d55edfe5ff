# One slow sync was taken for a full port

**Seen** `ABacklog.IsWorkedOffThoughEachSyncTakesLong` saved 381 of 800 batches, after changes that had nothing to do with backlogs.

**Cause** A source tries twice as many batches on their way, and goes back to 16 for nine rounds if each then takes 1.4 times as long. But a round's batches share their syncs,
so its mean is nearly one sample. Where syncs take from 0 to 1 s, trials fail by chance, and 16 batches a round are only real time.
The test's one seed had been lucky, and other changes shifted its draws.

**Fix** In a trial, the source sends an echo behind its pieces. That meets the same ports and no disk. Only time that the echo can account for counts against the trial.

**What failed** We first removed the window, and bounded only the bytes on their way. That passed this test. But behind a narrow port, small pieces then queued until
3,281 were sent twice, where the limit is 50, and one lost link left thousands to go again.

**Test** The same test, now with eight seeds.
