# An upgrade made every running source drop its batches

**Found by.** An independent test of upgrades, by a model.

**How it showed.** A run went on under 14da856 while the cluster was stopped and upgraded, as the runbook said. Every source failed, and the run got 16,800 of 90,000 events.
`status` named silent timing, but not the cause.

**Cause.** An ingest answered an `Open` of another protocol with `Rejected`, which every library takes as final. The same went for a message that either side could not decode.
The runbook promised that sources keep their batches, and only the changelog said to sign them off first.

**Fix.** The ingest leaves such an `Open` unanswered, and says why in each `Pong` and in `status`. That works for the libraries that are already released, which could not be changed.
A library that cannot decode a message reports it in `trouble()`, and keeps its batches. The runbook signs the sources off before the stop.

**Weighed.** Serving 14da856's protocol. Its events would be easy, but its sensors need ticks with a history of pulses, which is the whole mechanism that placing readings replaced.
That would be code only for old programs. Having `halvard up` refuse while a source is joined would also stop the operator whose source has crashed, and `up` cannot read the log before it starts it.

**What stays.** A source of 14da856 without a spool that was left running cannot deliver what it holds. It now keeps it and is named, instead of failing.

**Cost.** A source of the wrong release fails to start only after its `connect_limit`, with the cause, instead of at once.

**Test.** `AcrossReleases.*`. `OpenBugARunningLibraryOf14da856DeliversWhatItHolds` pins what stays.
