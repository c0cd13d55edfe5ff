# A reload goes past a slow host of another version (open)

**Found by.** A model that ran the process tests on a busy machine, and then with every sync stalled for 2 s in each 4.

**How it showed.** `test_a_reload_is_refused_by_a_host_of_another_protocol` failed twice. Once `reload --all` reloaded the host of the other version. Once `halvard up` started beside it.

**Cause.** Both commands give each host one second to say its version, and take a silent one for a dead one. `reload --all` then gives the same host 30 s to take its order.
In the test, a host is silent while it syncs its note that etcd works.

**Weighed, not built.**

- The check could wait 30 s too. Then each reload that drops a dead host would take 30 s longer, and so would a start beside one.
- `reload` could check each host again at its turn. By then its own host has been reloaded.
- The order could carry the version, for the host to refuse. The released hosts would ignore it.

**Tests.** `test_a_reload_is_refused_by_a_slow_host_of_another_protocol` pauses the host for 4 s, and is expected to fail.
The older test now waits until every host has made its note. Its assertions are unchanged.
