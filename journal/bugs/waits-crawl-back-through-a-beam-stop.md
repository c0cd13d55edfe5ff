# Without beam, Python's waits timed out though their condition held

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** 20 s into a stop of the beam, `wait_for_reading` and `wait_for_counts` took over 15 s. A poll with `wait=0` took 2 s.

**Cause** Blank windows have numbers and no frames. A gateway waited 2 s for the frames of any numbers that a poll lacked, and
Python stepped back through them at most 512 at a time.

**Fix** A poll that has reached the end waits only as long as it asked to. Python begins with the newest frames that the gateway
holds, and if it must read the log, takes longer steps over blank stretches.

**Cost** One more request for each walk back.

**Test** `test_blank_windows_slow_neither_a_poll_nor_a_wait`.
