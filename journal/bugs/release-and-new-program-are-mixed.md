# Nothing refused to mix f716f8f8 with this program

**Found by.** Independent test of upgrades, by a model. No release had the bug.

**How it showed.** `reload --all` replaced a running cluster's processes under the old supervisors, and exited with 0. A host that started beside four of the other version said `ready`, though no process could reach another host's.

**Cause.** f716f8f8 notes and reports its protocol as 2. Format levels took over that file and that metric, and began at 2 as well, since the protocol had not been released when they were built.

**Fix.** The first level is 3. The old program refuses any number but its own, so it turns the new one away too.

**Tests.** `test_processes_of_another_protocol_are_neither_adopted_nor_joined` and `test_a_reload_is_refused_by_a_host_of_another_protocol`, with the number that the release notes.

**Cost.** The upgrade from f716f8f8 needs one full stop. It always did, but nothing said so.
