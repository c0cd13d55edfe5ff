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

That reasoning missed a way. A crashed source holds nothing, and a live one knocks at its ingests ten times a second. So the log need not be read at all.

**Second fix.** At the first start on a directory of 14da856 or earlier, `halvard up` listens on its ingests' ports before it writes anything. If a joined source of another protocol knocks, it refuses to start, and names it.
The earlier release can then still open the directory, and save what the source holds. With 14da856's own program and five sources, the start was refused, and the run got all its 90,000 events.

An independent test of that, by a model, found that it went by a note which every start rewrites, even one that is then refused. So a first try beside hosts of the old release switched it off.
It now listens until a start has recorded a format level, which comes after all refusals.

**Third fix.** A source that is paused or cut off does not knock. But a stopped log node's files can be read, and each stream's last entry says whether its source has signed off.
So that first start also refuses if one has not, or if that entry cannot be read. Nothing stored tells a crashed source from a paused one, so the operator says so with `--sources-ended`. That does not override a knock.

**What stays.** A host knows only the streams of its own log nodes. Hosts that lack a silent source's stream do start, and the earlier release may then be past returning to.
The source keeps what it holds and is named in the status, but cannot deliver it. To wait for every host's verdict would let one dead host prevent the upgrade.

**Cost.** A source of the wrong release fails to start only after its `connect_limit`, with the cause, instead of at once. That first start takes 3 s longer.
An old source with a spool stops it too, since its `Open` does not say that it has one. So does one that has crashed, or whose sign-off this host missed, until the option is given.

**Test.** `AcrossReleases.*`, `test_no_directory_is_opened_if_a_silent_source_of_its_release_has_not_signed_off` and `test_no_directory_is_opened_while_an_earlier_releases_source_waits_for_it`. `OpenBugARunningLibraryOf14da856DeliversWhatItHolds` pins what stays.
