# A run was credited with IDs skipped before it began

Filed as `runs/run-credited-with-time-before-it`.

**Found by.** Independent test of runs, calibrations and counting, by a model.

**How it showed.** Timing skipped 59 IDs, and a run with a preset of 1 s began at the next. It stopped after
one pulse, stated as 1.0 s.

**Cause.** A pulse was given all the IDs skipped before it, wherever its run began.

**Fix.** In a run it gets only those from the run's first ID on.

**Cost.** Those IDs are no time of any sum. Stored windows keep their numbers, so old runs recount as they
did.

**Test.** `PulseIds.ThatAreSkippedBeforeARunAreNoTimeOfIt`. The simulator's judge had the same mistake, and
now demands the new rule. So had `test_pulses_that_go_to_another_target_count_as_time`, whose run now begins
at the skipped ID that it counts.
