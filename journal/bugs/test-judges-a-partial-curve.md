# A test judged a live curve that was not complete

**Found by.** Running the tests of curves while their processes were paused at random, for under half a second.

**How it showed.** In `test_a_solvent_is_flat_in_q_and_in_the_plane_within_its_errors_and_live`, a cell that should have been well counted was 0.

**Cause.** The test took its live curve while a node was late. Such a curve lacks that node's counts, and says that it is not complete.

**Fix.** The test waits for a complete curve. Its assertions are the same.

**Test.** With one worker paused for two seconds and no stand-in, it failed 3 times of 3 before the fix, and passed 3 times of 3 after it.

**Cost.** None. The product is unchanged.
