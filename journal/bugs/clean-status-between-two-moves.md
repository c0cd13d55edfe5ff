# A test took one clean status for the end of all copying

**Found by.** Repeated runs of the process tests with `--stalls`, by a model.

**How it showed.** `test_a_second_host_is_not_dropped_while_the_first_ones_data_is_copied` saw a clean status, and was then refused: "log-0 is still copying. Wait for a clean status first".

**Cause.** The test was wrong. The streams of a dropped host's log node move to others one by one, half a second apart. Between two moves nothing lacks a copy, so the status is clean. The next move makes a node copy again, and a reload is rightly refused then.
Polling the status showed this in one of two tries. In the other, the status was clean for 0.4 s while an archiver still counted as filling, which also refuses a reload.

**Fix.** The test first waits until that log node has no streams and no archiver is filling. Its assertions are the same.

**Cost.** None.
