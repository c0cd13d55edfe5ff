# A curve ignored the group that was chosen

Found by an independent test of curves and reductions, by a model. `y=1, height=1` on a spectrum with four groups gave the sum of all four, and so did `y=99`.

The rectangle's rows were overwritten for every histogram of one axis, which is needed only for a reference under a map. They now choose groups, and the solid angle follows them.
Without `rows` the groups are still added, since programs rely on that. The page used to send `rows` for every curve, and would have got a map, so it no longer does.

The same search found these, which are now refused:

- `layer` with one axis, and `difc` with an axis of time.
- Rows of a run whose histogram has other groups.
- A reference of the same pixels under another mask, which `angle` let through. It gave 0.5 for 1.
- `also` with a run that lies inside the sample's pulses.
- A reduction's trial band that does not state `pulse_stride` though the run skipped pulses. Keeping the run's stride would have been kinder, but a part is replaced whole everywhere else, and saved orders are recounted by that rule.

Tests: `test_groups_are_added_unless_some_are_chosen`, `test_an_argument_that_cannot_be_obeyed_is_refused` and `test_a_trial_band_does_not_silently_end_pulse_skipping`.
