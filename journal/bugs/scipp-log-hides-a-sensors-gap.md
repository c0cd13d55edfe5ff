# A sensor's log in scipp hid its gaps

**Found by** an independent test of the clients, by a model.

**How it showed.** A probe was dead for 3 s between runs. The log of a sum over that time had no NaN, so its last value seemed to hold.

**Cause.** The gaps came from the run's record. A sum that no one run holds has none, and a record lists only 16 for each sensor.

**Fix.** `GET logs` with `gaps=true` reads them from the frames. Python asks for that unless a record has them all.

**Cost.** `to_scipp` then reads the head of each frame of the sum.

**Test.** `test_a_log_has_every_gap_of_a_run_and_of_a_sum_outside_one`.
