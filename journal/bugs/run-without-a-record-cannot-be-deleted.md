# A run whose record was lost could not be deleted

**Found by.** It was a lead from earlier testing, and was confirmed by the test below.

**How it showed.** With every copy of the catalogue's entry lost, `archive delete --run` said that no archive has the record.
`--outside-runs` rightly spares such a run, so its events could never be freed.

**Cause.** The command took the run's pulses from the record alone.

**Fix.** It then reads them from the frame that finished the run, which the archive's mark names.

**Weighed and dropped.** Taking all pulses between its neighbours. Those include events in no run, and other runs without records.

If that frame is lost too, [timing gives the pulses](write-off-needs-lost-record.md).

**Cost.** None.

**Test.** `test_a_run_whose_record_is_lost_is_deleted_and_its_neighbours_are_not`.
