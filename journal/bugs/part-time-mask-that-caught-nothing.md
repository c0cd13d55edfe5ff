# A part-time mask that caught no event left a rate too low

**Found by** an independent test of curves, by a model. Reading the code then showed it in pictures, scans and exports.

**How it showed.** A tube died during a run, and was masked. Its counts were divided by the whole run's charge, with no mark.
An export marked no part-time mask or regrouping at all, and a scan put points with different masks side by side without saying so.

**Cause.** To save reading a sum's settings, pictures and both scan clients took "no event was masked" for "the mask did not change". Exports had a rule of their own.

| option | verdict |
| --- | --- |
| Always read the settings. | Every rate would need the log or an archive, and 10 ms for each change of any setting. |
| Keep the first and last version of the settings in each sum. | The same cost for every run in which a motor moved. |
| The root puts a hash of the mask in each frame, and a sum keeps it while its frames agree. | Chosen. It also lets a scan compare its points' masks. |

**Fix.** Only a sum without one hash has its settings read. Exports use the pictures' code for their marks and their charge.
The gateway gives a run's detectors' rates by the rule of a picture's, so Python and the page only add them up.

**It withheld too much at first.** An independent test of the fix, by a model, changed the mask only during a pause, and got no rate. A window in which no good pulse's neutrons can arrive now adds no hash.
`test_a_mask_under_which_nothing_could_count_takes_no_rate_away` has that case. Such a run of an earlier release still has no rate.

**Cost.** Nine bytes in each frame and stored sum. Runs of earlier releases have no hash, so their first download reads their settings, and they have no rate if those are lost.
An exported histogram's `proton_charge` is NaN in more cases.

**Tests.** In `test_known_rate.py`: `test_a_part_time_mask_takes_rates_away_though_it_caught_no_event`, `test_a_scan_says_which_points_had_which_mask` and `test_an_export_marks_what_was_masked_or_regrouped_meanwhile`.
