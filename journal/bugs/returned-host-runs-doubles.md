# A replaced host that returned with an old file ran doubles

**Found by.** An independent test of healing, by a model.

**How it showed.** A root's host was replaced, and the file gained a host meanwhile. The host booted with its old file and ran a second root and ingest, while the status kept promising it work.

**Cause.** It cannot take places that do not fit its file. It stood down only if the newer places gave it nothing at all, and a replaced host keeps its log node and archiver.

**Fix.** It also stands down if the newer places have it drained. It then runs just the disks that those places leave on it, since they may have the only copy of something, and says that it needs the newer file.

**Cost.** None.

**Test.** `test_a_replaced_host_that_returns_with_an_old_file_runs_only_its_disks`.
