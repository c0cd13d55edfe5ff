# An archiver copied entries while a test was deleting them

**Found by.** Repeated runs of the tests of write-offs beside builds, by a model.

**How it showed.** `test_uncounted_events_that_lose_every_copy_are_written_off[bank1/**]` waited in vain for the loss of a stripe's entries from 0 on, in 3 runs of 7. The first 6 to 109 had survived.

**Cause.** The test was wrong. It deleted one archive's chunks after another while the archivers worked. If that is slow, the first can notice its loss and copy entries from its partner, as it should. Waiting 2 s between the archives made it fail at will.

**Wrong guess.** That a partner still read from a deleted file. It opens the file for each read.

**Fix.** `lose_chunks` pauses the archivers meanwhile. Five tests use it, and their assertions are the same.

**Cost.** None.
