# Adding hosts and moving a bank in one edit never ended

Filed as `hosts/new-host-with-edit`.

**Found by.** Independent test of hosts and their operation, by a model.

**How it showed.** The new hosts took the edited description for the first. The ingests placed on them refused
to work, so `reload --all` waited for ever.

**Cause.** An empty host fetched the first description only from a host that had applied this very file, and
none could without an ingest.

**Fix.** It fetches the one that most of the cluster's hosts have, whenever its own file is an edit of that.
Hosts that are still empty themselves have no say.

**Cost.** Hosts' records lose the digest of the applied file.

**Test.** `test_a_host_is_added_by_a_file_that_also_moves_a_bank` in `tests/e2e/test_edits.py`.
