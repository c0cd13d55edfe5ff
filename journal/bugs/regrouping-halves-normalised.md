# A grouping that changed during a run halved a group's rate

**Found by** an independent test of reduction, by a model.

**How it showed.** Two pixels saw one rate, in groups 1 and 2. Half way through a run the second was given group 0. Python and the CSV file gave 10,000 and 5,000 per µAh, with no mark.

**Cause.** Only a change of the mask marked cells as having no one divisor. A change of groups takes a pixel out of a bin for a part of the pulses in just the same way.

**Fix.** The walk through a sum's settings, which adds up its masks, also notes the banks whose table of groups changed. On a `group` axis their pixels count as partly masked, so every interface follows with no rule of its own.
A reduction that brings its own grouping keeps its rates.

All groups of such a bank lose their rate, as they do for a mask. Telling which groups changed needs every table of the sum to be fetched for each picture.

**Test.** `test_groups_that_changed_during_a_sum_have_no_rate`.

**The fix broke curves at first.** An independent test of it, by a model, masked a dead tube half way through a run, and its curve was 25% low where it had been refused.
The shared routine had taken in the pictures' shortcut, that a mask which caught no event does not count. A curve divides by its pixels' solid angle, so for it such a mask does.
The shortcut now only decides whether a picture looks its masks up. `test_a_curve_is_refused_though_its_part_time_mask_caught_no_event` has that case.
