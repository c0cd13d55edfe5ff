# A shell's `ETCD_DATA_DIR` stopped `halvard up`

etcd reads every `ETCD_` variable as a flag, and ends if the command line has it too. One that is not on the command line is worse,
since it silently changes the member. All are now removed before etcd starts. Removing only those that clash would have left that second kind.

**Test** `test_the_shells_settings_for_etcd_are_ignored`, which fails with 14da856.
