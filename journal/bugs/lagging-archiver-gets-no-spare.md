# A slow archiver held the sources back, and got no spare

**Found by.** Suspected in the facility test, whose log disks filled in one run. Shown by a model while mending the
archive.

**How it showed.** At 6 M events/s, with a log of 500 MB, each sync of one keeper's disk was delayed by 0.4 s. The log
filled after 35 s, and from then on 10 s of beam took 16 to 19 s. The spare stayed empty, and the keeper reported
nothing.

**Cause.** A spare stood in only for a keeper that was silent, failed, or took over 5 s for one write. The log keeps
whatever either keeper lacks.

**Fix.** A keeper that is over 5 s behind another archiver says that it does not work, so the spare takes the new
entries. It skips what the log gives up meanwhile, and says so in `status`. It resumes its place only once it has copied
that too, or the spare would come and go. In the same trial, 10 s of beam now take 10 s throughout. Whether this was
what filled the facility test's disks is not known.

**Cost.** While a keeper lags, a third archiver writes its streams.

**Test.** `CopiesTest.TheSpareStandsInForAKeeperThatFallsBehind`.
