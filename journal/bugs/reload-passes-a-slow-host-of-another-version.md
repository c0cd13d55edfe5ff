# A reload goes past a slow host of another version

**Found by.** A model that ran the process tests on a busy machine, and then with every sync stalled for 2 s in each 4.

**How it showed.** `test_a_reload_is_refused_by_a_host_of_another_protocol` failed twice. Once `reload --all` reloaded the host of the other version. Once `halvard up` started beside it.

**Cause.** Both commands give each host one second to say its version, and take a silent one for a dead one. `reload --all` then gives the same host 30 s to take its order.
In the test, a host is silent while it syncs its note that etcd works.

**Weighed, not built.**

- The check could wait 30 s too. Then each reload that drops a dead host would take 30 s longer, and so would a start beside one.
- `reload` could check each host again at its turn. By then its own host has been reloaded.
- The order could carry the version, for the host to refuse. The released hosts would ignore it.

**Fix.** The first of those had a wrong premise: a dead host is not silent. Its kernel refuses the connection at once, or the dial fails after 2 s. Only a host that takes the connection and says nothing
is waited for, 10 s at most. `halvard up` needs just one answer, since the hosts that run are of one version, so it waits that long only if none comes.

No limit is long enough for every host, so `reload` also checks each host at its turn, with the patience that it has for the order itself. A host of another version is then never reloaded, though those before it may have been.

**Cost.** A reload takes 10 s longer while a host is paused, and 1 s longer while a machine is off.

**Tests.** `test_a_reload_is_refused_by_a_slow_host_of_another_protocol` pauses the host for 4 s, and `test_a_host_of_another_protocol_is_not_reloaded_however_long_it_was_silent` until the reload has begun.
