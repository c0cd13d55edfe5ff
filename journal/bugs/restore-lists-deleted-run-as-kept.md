# After a restore, a run whose events were gone was listed as kept

**Found by.** An independent test of the operator's procedures, by a model. It was a fault of the fix for
`undone-deletion-returns`. The same test found `restore-step-3-never-ends`.

**How it showed.** A run was under way in a copy of the cluster, and was deleted later. The copy was restored
under the newer archives. The run finished, was listed as `kept`, and could not be recounted. Until the
sources started, the status also said that the archive was full, and the manual's steps waited for a clean
one.

**Cause.** The deletion's landmark lay at the run's end, in the undone history, so all of it was forgotten.
Its part before the copy had been carried out.

**Fix.** Deleting a run gives a second order, for its first pulse, with a landmark there. That one outlasts
such a restore. Cutting the order where the histories part was rejected: no single stream gives that pulse,
and one too late would delete new events. An archiver that waits for its landmarks no longer says that it is
full. Undone entries can be told only once a stream goes on, so the manual now starts the sources first.

**Cost.** Two orders in the list for each deleted run.

**Test.** `test_a_run_that_newer_archives_have_deleted_is_not_listed_as_kept`, in
`tests/e2e/test_restores.py`.
