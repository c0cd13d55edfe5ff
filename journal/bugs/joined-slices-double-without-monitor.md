# Joined slices read double after a monitor's outage

Found by an independent test of curves and reductions, by a model. A monitor lost two of four slices while the detector counted on. A curve that joined the slices read 40 /sr for 20.

Those slices had a divisor of 0, which left the sum of the divisors as it was, while their counts were added. The gateway's one place for divisors now marks such a slice as spoilt, and a cell that joins one has no value, in pictures and curves alike.

Scaling the other slices' monitor counts by charge would give a number, as it does within one slice. But slices are made because something changes between them, so the result would be a guess.

With that alone, a curve whose cells were all spoilt was refused with "its banks were not live for the same beam", which named the wrong cause. It now has no values, and a note that says why.

Curves also take from pictures which pixels were counted for only a part of a sum. So a curve along `group` is refused if the grouping changed during a run, where it used to halve that group's rate.

Tests: `test_slices_that_a_monitor_missed_do_not_add_to_the_others` and `test_groups_whose_pixels_changed_during_a_run_are_refused`.
