# A write-off cleared a calibration of which nothing was lost

**Found by.** A lead from a review of write-offs, by a model. It was then reproduced with real processes.

**How it showed.** Both copies lost some small timing entries that lay between a large calibration's sections. `archive check` said that the table
was among them, and that a write-off would clear it.

**Cause.** A table was read from its first section on, through whatever lay between them, so any loss there stopped the read. The write-off took such a table for lost.

**Fix.** A read that meets a loss between sections goes on at the next section. The write-off clears a table only if one of its own entries is lost, as recount already judged it.

**Cost.** None.

**Test.** `test_a_calibration_outlasts_the_loss_of_entries_between_its_sections`.
