# A run was listed as recounted and exported, though it never was

Filed as `restore/notes-of-undone-run`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** After a restore, the undone run 2 was exported and recounted from a backup. The cluster's
next run 2 inherited both notes, so `archive delete` took its events without asking.

**Cause.** Notes were saved by the run's number alone.

**Fix.** A note is saved only if the cluster's frame stream has the very entry that the run's totals were read
from.

**Cost.** One more read for each recount and export.

**Test.** `test_the_run_of_a_later_backup_leaves_no_note_on_its_namesake`, in `tests/e2e/test_restores.py`.
