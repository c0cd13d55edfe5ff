# The window before timing's first pulse had no bins if it came late

**Found by.** Independent record of clients' requests under faults, by a model.

**How it showed.** Its complete frame was listed, but its sum got 404. `windows("image")` skipped it, and once ended with that error after a restart of timing.

**Cause.** A sum that is read from the log stopped at the first frame past its range, if it knew of no open window. This window has no frame while it is blank, so its first may come after that.

**Fix.** A range that begins at ID 0 reads on until it meets a complete frame. Windows become complete in order, so none can show after that.

**Cost.** Such a sum may read further.

**Test.** `test_the_window_before_timings_first_pulse_is_summed_though_it_came_late`, which fails without the fix.
