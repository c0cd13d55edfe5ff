# A recount called entries missing that had yet to be archived

**Found by** Independent test of the core under faults, by a model. It had been suspected from reading.

**How it showed** Twice, on a heavily loaded machine, a recount straight after a backlog said that an entry
was missing or damaged. It was exact when repeated. Slow, paused and failing archivers did not force it.

**Cause** Other hosts' log nodes cannot be read, so a recount waits for the archive. It waited a fixed 3 s.

**Fix** It waits for as long as the stream's archive goes on towards the entry. On several hosts that may
stand still for 30 s, and the error then says where it stopped, and not that anything is damaged.
Loading a finished run, which gave its streams 5 s, now also waits while the one that it lacks grows.

**On the way** Progress of any stream was weighed as the sign of life. On a live instrument a recount would
then wait for ever for a lost entry.

**Cost** On several hosts, a stream whose end is really lost is reported after 30 s, not 3.

**Test** `RecountTest.WaitsForAnArchiveThatIsBehindForAsLongAsItGoesOn` and
`WaitsForAFinishedRunsLastEntriesForAsLongAsOthersCome`. For several hosts,
`OnSeveralHostsWaitsForAnArchiveThatStandsStillForSeconds`.
