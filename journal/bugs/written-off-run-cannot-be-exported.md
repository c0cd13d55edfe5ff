# A run with written-off timing cannot be exported, even without events

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** Both archives of the timing stream were lost for some seconds of a run, and written off.
`export --no-events` said that entry 0 of it was missing.

**Cause.** By reading: an export loads every window of the run and its settings, with no regard for entries
that are written off.

**Fix.** None was attempted, for lack of time.

**Cost.** None.

**Test.** `test_a_run_whose_timing_is_written_off_is_exported_without_events`, in
`tests/e2e/test_saved_stays_saved.py`, is expected to fail.
