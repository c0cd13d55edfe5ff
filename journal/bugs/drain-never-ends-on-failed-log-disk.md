# A drain never ended if a log disk had failed

**Found by.** An independent test of the changes to hosts and the archive, by a model.

**How it showed.** `halvard drain --host` said "waiting: log-1 is excluded" without end.

**Cause.** It waited for every log node to be running, and an excluded one needs an operator.

**Fix.** It fails, names the process and says what to do, as for a host that does not answer. For the drained
host's own process it first waits until the rest is copied. It does not report success, since an excluded node
cannot say which streams still count on it.

**Cost.** The operator replaces the disk and drains again, or takes the host out as one that is gone.

**Test.** `test_a_drain_ends_with_advice_if_a_log_disk_is_lost`.
