# After a restore, a spare's old mark hid a new run

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** A run finished while a spare stood in. A restore undid it, and the next run of that number could not
be recounted on the spare's host: "no finished run 2".

**Cause.** A spare gave up its frames but kept their runs' marks, and only setting frames aside removed undone marks.
Readers searched only from the greatest mark on.

**Fix.** Marks go with the frames that they name. A reader that does not find the run at its mark asks the catalogue,
which also mends the marks that are there already.

**Cost.** None.

**Test.** `CopiesTest.ASpareGivesUpItsMarksWithItsFrames` and `test_an_undone_runs_mark_does_not_hide_its_namesake`.
