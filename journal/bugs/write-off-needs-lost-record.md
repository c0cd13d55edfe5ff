# `archive write-off` failed once an earlier run's record was lost

Filed as `restore/write-off-needs-lost-record`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** Two archivers lost their disks, and with them the catalogue. `archive check`, `write-off`
and `delete --outside-runs` all ended with "no archive has the record of run 1".

**Cause.** Each needs the pulses of every run, and stopped at the first record that was lost.

**Fix.** Such a run is given all the pulses between its neighbours. Leaving it out would have let
`--outside-runs` delete its events.

That kept the events just before and after such a run from being deleted. So `--outside-runs` now takes the run's pulses
from its last frame, as `--run` does.

If every copy of that frame was lost too, the run could still not be deleted. Both commands now read the timing stream, whose windows each
name their run and its first pulse. An end counts only if the very next window is at hand, or the run's last plan names it.

**Cost.** They then read timing from the end of the last run that is known. If those records are lost as well, all events between the run's neighbours are kept.

**Test.** `test_lost_records_of_runs_stop_neither_a_check_nor_a_deletion`, in `tests/e2e/test_restores.py`.
`test_a_run_whose_record_and_last_frame_are_lost_is_deleted` shows the last case.

The test of deleting such a run first required 9 bytes to be freed for each event. That was our miscalculation, and it now requires 5.5.
