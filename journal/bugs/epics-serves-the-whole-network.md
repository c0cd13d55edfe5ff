# `halvard epics` served the whole network

**Found by** Review of the manual's own limits, by a model.

**How it showed** With no option, anyone could read a run's title, counts and file without a token. With `--allow-commands`, anyone could steer. Under `--access`, a host was whatever name its client claimed.

**Cause** Channel Access has no passwords, and the rules admitted everyone.

**Fix** No PV is served until `--hosts`, `--allow-commands` or `--access` says to whom. Hosts are checked by their addresses.
To listen only on the loopback by default was not enough: other users of the machine would still read, and a site sets that variable for all its IOCs.

**Cost** Those who use the PVs from other hosts must now name them. Every user of a named host is trusted.

**Test** `test_by_default_sensors_are_read_and_no_pv_is_served` and `test_only_the_hosts_that_are_named_read_or_steer`.
