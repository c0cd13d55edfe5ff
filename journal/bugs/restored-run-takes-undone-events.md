# A restored run took the undone events of a source that stayed away

**Found by** an independent test of the fix for restored runs, by a model.

**How it showed** A source had signed off in a backup, sent more afterwards, and stayed away after a restore under the newer archives.
The run that went on could not be exported, and a recount called it different. If the run was deleted, [its new file](restored-run-hides-its-new-events.md) had undone events, with no mark.

**Cause** The archivers set a stream's undone entries aside only when it goes on. `find_entries` read past the sign-off to a watermark, and so into those entries.

**Fix** `end_at_sign_off` ends a source's events at the sign-off of the run's last join, as the workers do. If that may be among deleted entries, the next entry is left out too, and `deleted_pulses` covers it.

**Not taken** Ending at the log's committed end. The log's files may trail, or be on other hosts.

**Cost** Loading a run reads a few more entries of each source that had signed off.

**Sources of sensors** They were still read past their sign-off, since later entries may hold late readings. A file then had an undone reading of 77 K, whether the source had signed off or had never joined.
Their entries now end at the sign-off of the last join that the [timing stream](../timing-is-the-witness.md) has, which may be later than the run.

**Tests** `test_a_source_that_stays_away_gives_the_run_none_of_its_undone_events` and `test_a_source_of_sensors_that_stays_away_gives_the_run_no_undone_readings`.
