# A deletion during a live backup takes a kept run out of the backup

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** Run 2 was deleted while `rsync -a` copied the archive. It exited 24, for files that
vanished, and the copy could not give run 1.

**Cause.** A chunk at a deletion's edge is written again under a new name. `rsync` had listed the old name,
and not the new.

**Fix.** None in the code. The manual says to repeat `rsync` until it exits 0. Writing the chunk again under
its old name would close it, but names order the chunks that overlap and salt their checksums, and that was
not attempted.

**Cost.** None.

**Test.** `test_a_backup_that_listed_its_files_before_a_deletion_has_the_other_runs`, in
`tests/e2e/test_restores.py`, is expected to fail.
