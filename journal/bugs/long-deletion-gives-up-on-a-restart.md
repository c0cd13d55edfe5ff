# A long deletion gave up on an archiver that had only just restarted

**Found by.** An independent test of the core under faults, by a model, as a lead.

**How it showed.** Soon after etcd was emptied and all hosts restarted, `archive delete` ended with "cannot do it yet: it has not found its earlier
deletions in the log's history yet".

**Wrong guess.** That archivers cannot delete for 20 s after etcd is emptied. In each case the command had begun over 20 s before
the restart, and it ended within 5 s of it.

**Cause.** Its 20 s of patience with a failing archiver ran from the start of the order. After that, a moment's failure was enough.

**Fix.** They run from the start of each archiver's failure.

**Cost.** None.

**Test.** `ALongDeletion.WaitsAnewForEachArchiverThatBeginsToFail`.
