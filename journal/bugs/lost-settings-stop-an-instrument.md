# No write-off ends the loss of the settings or a calibration in force

**Found by.** Known since they were designed: see `journal/last-losses.md` and
`journal/versioned-description.md`.

**How it showed.** Every copy of the timing entry with a calibration table was lost, and the instrument's
workers, nodes and roots restarted. After the write-off a new run did not finish. It does if there was no
table, or if only the workers restart.

**Cause.** The table is saved once, and later settings only name its entry. The settings themselves are stated
again at each barrier, but only by an ingest that has them.

**Fix.** None was attempted: counting on with other values would give wrong answers unnoticed. A restored copy
of the archive is needed.

**Cost.** None.

**Test.** `test_a_run_finishes_once_a_lost_calibration_is_written_off`, in
`tests/e2e/test_saved_stays_saved.py`, is expected to fail. The loss of the settings has no test. One was
tried, which removed the archives of timing and killed the ingests; a change of the veto mask still worked,
probably since the log had the last statement of the settings.
