# A test took a backup's log for trimmed

**Found by.** A full run of CI, on a machine whose host stole a third of its time.

**How it showed.** In `test_a_run_that_goes_on_is_exported_though_its_deletion_has_been_folded`, the export did not say that it lacked deleted events. It had all 15,840.

**Cause.** The test was wrong. It made its backup straight after the pulses. With slow archivers the log still had every entry then, so [the restore brought them back](restored-log-brings-deleted-events-back.md), and the whole file was right.

**Fix.** Before the backup, it waits until the log has given those entries up. The assertions are the same.
