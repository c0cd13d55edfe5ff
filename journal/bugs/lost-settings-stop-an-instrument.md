# No write-off ends the loss of the settings or a calibration in force

**Found by.** Known since they were designed: see `journal/last-losses.md` and
`journal/versioned-description.md`.

**How it showed.** Every copy of the timing entry with a calibration table was lost, and the instrument's
workers, nodes and roots restarted. After the write-off a new run did not finish. It does if there was no
table, or if only the workers restart.

**Cause.** The table is saved once, and later settings only name its entry. The settings themselves are stated
again at each barrier, but only by an ingest that has them.

**Fix.** The write-off names such losses before it asks, and then mends them by ordinary orders, which the history lists. It gives ingest
the settings of the last frame, which checkpoints hold. It clears each part whose table is lost, so the description's version rises. And it writes off
the windows in which a source still waits for that table. A table that is loaded again is saved anew.

**Weighed and dropped.** Counting on with other values without an order would give wrong answers unnoticed. Spare copies beside the
checkpoints would make the loss rarer, and end no wait.

**Failed attempt.** A first test of lost settings removed the archives of timing and killed the ingests, but the log still had
the last statement. It must be trimmed while timing is silent.

**Cost.** Settings that were ordered after the last frame, and are lost, must be ordered again.

**Test.** `test_a_run_finishes_once_a_lost_calibration_is_written_off` and
`test_the_instrument_carries_on_once_its_lost_settings_are_written_off`, in `tests/e2e/test_saved_stays_saved.py`, and `LostSettings.*`.
