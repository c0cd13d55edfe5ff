# After one preset of counts, the next was ignored for 0.5 s

Filed as `runs/next-counts-preset-overshoots`.

**Found by.** Independent test of runs, calibrations and counting, by a model.

**How it showed.** In a scan of runs of 500 counts, every run but the first had 2,400 to 3,000.

**Cause.** The root rested after each stop that it ordered, and meanwhile enforced no run's preset.

**Fix.** The rest is kept by run.

**Cost.** None.

**Test.** `PresetsOfCounts.StopEachRunOfAScanAsSoonAsTheFirst`.
