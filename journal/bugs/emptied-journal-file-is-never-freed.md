# A journal file was never freed if the notes could not be written just then

**Found by** Independent test of the log, by a model, from reading.

**How it showed** On real processes, a log node's notes could not be written for 12 s. The journal files that were
emptied meanwhile were still there 25 s later, outside `log_limit_gb`, and the status was clean.

**Cause** A file may go only once the notes say why. If that write failed, as on a full disk, the chore was dropped, and
only a restart found the file again.

**Fix** Such files are kept in a list, and each round of upkeep tries again.

**Cost** None.

**Test** `StoreTest.FreesAnEmptiedFileOnceItsNotesCanBeWritten`.
