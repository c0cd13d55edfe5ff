# A scan's monitor column was short after the monitor's outage

**Found by** an independent test of the clients, by a model.

**How it showed.** A monitor was away for half of one point. In a scan of all detectors, counts over that column were twice too high. With `histogram=` they were right.

**Cause.** That scan took the monitor's raw counts from the run's record, and not the gateway's divisor.

**Fix.** It takes the divisor, which is scaled to the run's charge. A detector's outage leaves `counts` short in the same way, so `missed_pulses` now says so.

**Cost.** The column holds floating-point numbers.

**Test.** `test_a_scan_scales_a_monitor_that_was_away_and_says_if_a_detector_was`.
