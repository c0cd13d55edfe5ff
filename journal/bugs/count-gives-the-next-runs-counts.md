# Just after `COUNT`, `COUNTS` had a queued run's first counts

**Found by** Independent test of EPICS and scans, by a model.

**How it showed** A scan that read 0.3 s after the write completed got 1,200 counts for 12,000, with no alarm.

**Cause** The finished run was shown once, and the next refresh showed the newest.

**Fix** The PVs hold the counted run for 10 s, or until the next start by PV. Its completion also undoes the hiding by someone else's failed start.
A start that fails while no gateway answers hides the run that is newest once one does.

**On the way** Holding it until the next write has no time in it, but a panel would then never show runs that are started from Python. A second set of PVs would be exact, but
mends no existing scan. A server cannot tell when a scan has read, since it may be monitoring.

**Cost** A panel shows another's run up to 10 s late. A scan that waits longer than that must still check `RUN`.

**Test** `test_a_points_counts_outlast_anothers_failed_start_and_queued_run`. The failed start in an outage has no test.
