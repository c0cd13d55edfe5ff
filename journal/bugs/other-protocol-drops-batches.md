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

**Fourth fix.** A host knew only the streams of its own log nodes. Hosts that lacked a silent source's stream did start, and the earlier release was then past returning to.
We had thought that waiting for the others would let one dead host prevent the upgrade. It need not, since every saved entry is on two log nodes.

Now a host that finds such a directory answers on the port of `halvard up` before it writes anything, and the hosts tell each other the last entry of each stream. A host decides once it has heard all hosts with log nodes but one,
and goes by the newest entry. It also goes on once any other host has been upgraded, which is how the dead one follows later. A host that refuses first tells all others what it has heard. Without that, two hosts with logs heard each other and ended within a moment, and a third waited for them for ever.

The first design was that two of each stream's three log nodes must show the sign-off. But only etcd knows which three those are, and it is not running. A stream that has moved to spares leaves an old sign-off on two nodes,
and one that was never opened shows on none. Counting the hosts that have not been heard has neither fault. Its price is that two dead hosts stop the upgrade until `--sources-ended` is given, and that a script may not wait for one host's `ready` before it starts the next.

A new directory that has yet to find its cluster has no level either, and at first it waited too, for hosts that would never tell. An older test of `--adopt-disks` showed that.

**Cost.** A source of the wrong release fails to start only after its `connect_limit`, with the cause, instead of at once. That first start takes 3 s longer.
An old source with a spool stops it too, since its `Open` does not say that it has one. So does one that has crashed, until the option is given.

**Test.** `AcrossReleases.*`, `test_no_directory_is_opened_if_a_silent_source_of_its_release_has_not_signed_off` and `test_no_directory_is_opened_while_an_earlier_releases_source_waits_for_it`.
`test_no_host_is_upgraded_if_other_hosts_logs_lack_a_sign_off` and `test_one_dead_host_does_not_keep_the_others_from_an_upgrade` put 14da856's journals on three hosts. They replace
`OpenBugARunningLibraryOf14da856DeliversWhatItHolds`, which asked the new ingest to serve the old protocol. It still does not: the upgrade is refused instead.
