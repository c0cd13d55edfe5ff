# `reboot` and `upgrade` waited for a process at its former host

**Found by** A model that killed a host between two turns of `halvard reboot`.

**How it showed** Healing moved a member of etcd, and the status was clean. The command said "etcd-0: It is running, but has not joined yet" until it gave up after 900 s.

**Cause** It had been given the facility file. Routes follow the file that a command was given, and healing rewrites each host's `client.toml`, but not that one. The command asked the hosts for the places before each look, and then dialled by its first routes.

**Fix** Its surveys have their own routes and links, which are made anew whenever the places change. All else that it dials is a `halvard up`, which never moves.

**Weighed** Routes that ask the hosts by themselves, as a source's do, would mend every command. But `redeploy` and `drain` also keep the list of processes that they began with, and end with an error that names the process. They are left so.

**Test** `test_a_reboot_by_the_facility_file_follows_processes_that_healing_moves`.
