# Lagging windows stayed in two divisors

A histogram leaves out the windows in which its motors lagged. Two of its users did not follow.

| where | seen | mend |
| --- | --- | --- |
| `REGION:NAME` of `halvard epics` | In a scan of an arm with points of 1 s, it was 21% and 25% low beside `CHARGE`, with no alarm. | It is invalid unless the histogram has all the run's time. That also covers a sensor's axis and a bank's gap. `RATE:NAME` is divided by the histogram's own charge, so a scan still has a number. |
| Normalising a detectors' histogram without slices by a monitor | The monitor's counts of the whole run were scaled by the charge, which was 4% and 11% off in short runs. It is worse where the move itself changes the flux, as a chopper's does. | The ledger already had the monitor's counts of just those windows. They are now used. |

**Tests.** `test_a_region_that_lacks_a_motors_lagging_pulses_has_a_rate_but_no_total` and `test_live_histograms_have_every_window_whose_motors_were_in_step`.
