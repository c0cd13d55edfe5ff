# The runbook's upgrade stopped the cluster

Filed as `restore/rolling-upgrade-stalls`.

**Found by** Independent test of restores and upgrades, by a model.

**How it showed** From the first release, `reload --all` exited 0, nothing was saved for 62 s, and two
archivers never started, so the log filled.

**Cause** Old and new processes refused each other's messages, and the old `up` knew of one archiver. Nothing
compared versions.

**Fix** Programs have a protocol number, which `up` reports and leaves in its run directory. `reload` compares
it on every host before it orders anything. `up` refuses to adopt processes of another number or to join hosts
of one, and a process refuses to start under such an `up`. Each names the step that works.

**Cost** From both earlier releases the upgrade is to stop every host, install and start. Programs of one
number still replace each other while running.

**Test** `test_processes_of_another_protocol_are_neither_adopted_nor_joined` and
`test_a_reload_is_refused_by_a_host_of_another_protocol`.
