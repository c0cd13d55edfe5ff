# A run with written-off timing could not be exported, even without events

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** Both archives of the timing stream were lost for some seconds of a run, and written off.
`export --no-events` said that entry 0 of it was missing.

**Cause.** Loading a run read every window and its settings, with no regard for entries that are written off. So did
reading its sensors, and the frame that has the readings in force at its start.

**Fix.** All of those go round written-off entries, unless a copy has brought them back. The pulses concerned are exported as
`lost_pulses`, and keep the run from being recounted or exported with events. A sensor source that has lost some
readings now exports the rest. If the description that the run began with is lost too, `description_history/note` says which the file has.

**Cost.** None.

**Test.** `test_a_run_whose_timing_is_written_off_is_exported_without_events`, in `tests/e2e/test_runs_with_losses.py`.
