# One cell of a sliced histogram with groups stalled every watcher's pictures

**Found by.** Independent test of the gateway's guards, by a model. It also read that live curves queued without a limit.

**How it showed.** With 100 banks and 3,600 slices, one cell took 1 s and 5.8 MB, and another watcher's image took 0.8 s.
Sixty live curves of one map added 300 MiB to a gateway, though they took only 120 once made.

**Cause.** Each picture's header had the divisors of every bank and slice, whatever its view covered. They were worked out bank by bank, on the thread that paints all
of the instrument's views, as were those of CSV files and curves. Each live curve copied its counts at once.

**Fix.** Divisors are worked out once for each source, and a view of one bank has null for the others. Where there are over about a thousand, the painting thread only
copies the sum, and another goes on. Each kind of such work has its own thread, and two turns. The rest wait without a copy, the oldest first. The sixty curves add 133 MiB.

**Rejected.** Giving only the view's own slices would move the indexes that released programs use. Nor would it help a view of all banks.

**Cost.** A copy of the sum for each such picture and each CSV file, and up to seven threads for an instrument. Polls of one such picture no longer share its painting.

**Left.** Requests of one kind still wait for each other, and work that has begun is finished though its caller has left.

**Test.** In `tests/e2e/test_greedy_clients.py`: `test_one_cell_of_a_sliced_histogram_has_only_its_own_divisors`, `test_many_slices_take_little_from_the_thread_that_paints` and
`test_live_curves_take_turns_and_so_bounded_memory`.
