# After a change of monitors, earlier frames changed

**Found by.** Independent tests of the operator's tools and of the clients, by two models. No release had the bug.

**How it showed.** A complete frame had `monitors` of `{"old": 159}`. After that monitor was swapped, the same `seq` gave `{"new": 0}`, and no longer named a retired bank as absent.

**Cause.** Runs and histograms record their makeup, but windows did not, so frames were described by the newest one.

**Fix.** Each window records its makeup, and its frames are described by that.

**Beside it.** A monitor that is retired, or comes only later, has no flight path, and a band demanded one of it. So under a band no monitor could be retired, and adding one made every earlier run impossible to reduce. The check, and the generator's, now pass over absent monitors.

**Test.** `test_under_a_band_a_monitor_is_swapped_and_earlier_runs_stay_as_they_were`.

**Cost.** One byte in each window's record.
