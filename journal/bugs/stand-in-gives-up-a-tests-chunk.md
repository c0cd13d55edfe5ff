# Tests picked a chunk that a stand-in was about to give up

**Found by.** Running the tests of backfills with one archiver held back at random, by a model.

**How it showed.** `test_a_backfill_that_failed_is_in_the_history_and_can_be_ordered_again` could not read a chunk that it had just listed.

**Cause.** The test was wrong. A third archiver stands in for one that is slow, and deletes its own chunks once that has caught up. `end_chunks` listed those too. Pausing a keeper while the beam played made it fail at will.

**Fix.** `end_chunks` waits until only two archives have the stream. Four tests use it, and their assertions are the same.

**Cost.** None.
