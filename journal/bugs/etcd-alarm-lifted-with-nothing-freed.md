# etcd's alarm was lifted though no space had been given back

**Found by.** `AnAlarmIsReportedAndLiftedAndTheSpaceGivenBack`, which failed once in CI under TSan: 6.1 MB against a limit of 1.7. An independent study of the tests that fail now and then, by a model, repeated it by pausing two members.

**Cause.** etcd gives a request up after 5.5 s, and six builds were writing to its disk. `EtcdUpkeep` took any failure for an empty answer, so it went on to defragment a file with nothing free in it, and lifted the alarm.
A member that is really full would have raised it again, after refusing more writes.

**Fix.** A step that fails ends the member's turn, and the next turn begins again with the status. "Already compacted" counts as success, since that is what the repeat of a request that was late, or another host's upkeep, gets.
Without that exception, no alarm would ever be lifted: nothing can be written meanwhile, so the revision stays the same.

The unit tests with real etcd also have a phase of their own in CI now, after the builds.

**Tests.** `TheSpaceIsGivenBackThoughACompactionTimesOut` and `AnAlarmIsLiftedThoughAnotherHasCompacted`.

**A test that was not written.** Resuming the members once a second round has begun should pass on the old code too, since its request to lift the alarm times out as well. The test resumes them as soon as either a second round or a defragmentation shows.

**Cost.** None.
