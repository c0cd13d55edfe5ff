# Suspected wrong rates and totals that were not

Independent tests of reduction and of clients' records, by models, left these from reading the code. We settled each by reading it too.

| suspicion | why it stands as it is |
| --- | --- |
| A band that changes during a sum lowers the rates of wavelengths that it covered for only a part. | Every event is in its true bin, and every pulse's charge made events. So the bin has its true mean rate, as one has that a moving detector covers for a while, and the sum over bins is right. Marking such bins would take that sum away, and for d-spacing or Q it would be every bin after a chopper's smallest step. A mask or a grouping differs, since there Halvard itself drops or moves events. The manual now says so. |
| A DIFC of 0 fills the first bin of a `q` axis. | It is the DIFC of a pixel in the direct beam, whose Q is 0, and the manual's rule gives that. `halvard calibration` gives unused pixels group 0 and prints their mask. |
| scipp gets two dimensions that are called `group`. | A histogram with both a `group` axis and `groups_per_bank` is refused. |
| Under pulse skipping, vetoes take unlike shares of counts and charge. | The doubt has it: `test_with_pulse_skipping_the_doubt_goes_by_the_pulses_in_use`. |
| Over 127 changes of any setting leave a sum no normalised download. | Masks are now added up one version at a time: `test_a_run_under_one_mask_has_a_rate_however_often_other_settings_changed`. |
| A deletion just after a backfill leaves late events out of the histogram for good. | A deletion stops short of the late events that the backlog still has. If any were lost all the same, the histogram would now [stay incomplete](backfill-lacks-late-events.md). |
| `wait_for_counts` may trust totals that went backward. | It asks for a state that is not stale, which now [has every frame](state-takes-run-totals-back.md). |
| A frame's `seconds` include paused pulses, and a sum's do not. | A frame's `events` include them too. The manual now says so. |
