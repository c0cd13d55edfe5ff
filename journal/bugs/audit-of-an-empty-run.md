# A run without events could fail its audit

**Found by.** The project's own long simulations, with `storm_main 9101083 --narrow` and `9101131`.

**How it showed.** A run's `audit` said `different`, and `status` told the operator to check it with a recount. Every frame and total was right. No release had this.

**Cause.** A share without events [does not wake its worker](../quiet-sources.md). Its node gives the root a blank delta, which lists each histogram with no counts, while the worker later adds nothing at all.
If no source was live for any window of a run, or of a histogram's part of one, every worker could sleep through it. The root's totals then listed an empty histogram that the workers' did not, and the audit compares their bytes.
It was rare because a live source's pulses always wake share 0, and because a worker that is asked before it has heard of those windows replays them.

**Fix.** The audit takes an empty histogram and an absent one for the same, as a recount already did.

**Test.** `QuietSources.PassTheAuditOfARunThatEveryWorkerSleptThrough` failed four audits before.
