# A copy of a host started its members of etcd while the original was busy

A member looked for its twin only on the way to rejoining, and gave each question 400 ms. On a machine with a load of 200, the original's
members answered later than that. The copy concluded that there was no majority, and started from its disk: in 2 of 3 tries of
`test_a_copy_of_a_host_displaces_no_etcd_member`.

A first guess was that new work had made `halvard up` slow. The copy's own logs showed the cause.

A member now looks before any kind of start, waits 3 s, and takes a listener for a twin even if it does not answer. On the real host nothing
listens, so that costs no time.
