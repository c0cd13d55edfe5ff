# One instrument's commands held back every other's

**Found by** Independent check of clients' requests against the promises, by a model.

**How it showed** A script sent 190 histograms that were out of reach to an instrument of 16 M pixels. Another
instrument's `stop_run` got no answer in 31 s.

**Cause** A gateway read all commands on one background thread, in the order of their coming, and each of
these took 0.3 s.

**Fix** Each user of each instrument has a thread of their own for it.

**On the way** A thread for each instrument would still have let one script hold back a colleague's stop.

**Cost** An idle thread in a gateway for each token and instrument that has given it a command.

**Test** `test_costly_commands_hold_back_no_other_instrument` in `tests/e2e/test_slow_clients.py`.
