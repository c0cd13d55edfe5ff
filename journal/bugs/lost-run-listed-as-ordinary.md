# `run list` hid losses

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** A run whose totals were 17% short was no longer listed as `LOST` once its events were deleted. A run
that had been counted before its events were written off was listed as `kept`.

**Cause.** One column had both facts, and `deleted` won. A write-off left nothing in the record of a run that had been
counted.

**Fix.** The column says `LOST,deleted`. A write-off gives each harmed run a note, `written_off`, and the list says
`LOST` until a later recount finds the run whole. Write-offs that 8c0f843 made have no such note.

**Cost.** None.

**Test.** `test_a_run_whose_timing_is_written_off_is_exported_without_events` checks the list.
