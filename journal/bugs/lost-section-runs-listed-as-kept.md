# Runs under a table that had lost a later section were listed as kept

**Found by** Independent test of recent changes to tables, by a model.

**How it showed** A section other than the first was damaged in both archives. `archive check` said that
timing was incomplete for no run, but the runs could not be recounted.

**Cause** Two fixes crossed. [The search for such runs](lost-calibration-runs-listed-as-kept.md) knew only a
table's first entry, and [tables got sections](calibration-stalls-frames.md) meanwhile.

**Fix** The search looks at every section. It also reads on for 20,000 entries past the loss, since sections
are saved before their order, while the old settings are still in force.

**On the way** The early end of the search was seen by reading. The script that found the bug did not meet it,
since its pulses stood while the table was saved.

**Cost** Nothing.

**Test** `test_a_run_under_a_table_that_has_lost_a_later_section_is_named`.
