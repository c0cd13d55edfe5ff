# Disks that filled while one source was away could not be freed

**Found by** Independent check of clients' records under faults, by a model.

**How it showed** A monitor was away while a bank filled the archive and the log. When it returned, its backlog had no room, so
no window completed. `archive delete` exited 1 with "nothing was deleted", and nothing was saved again.

**Cause** A deletion covered the same pulses of every source, so it could reach only as far as the slowest had been counted.

**Fix** A deletion may name one source. `archive delete`, of a run or outside runs, gives such an order for each source that is
over a barrier interval ahead of the slowest. It reaches as far as all of that source's shares are counted in saved frames, less what
a restart replays in a run. The slower source keeps every event.

**Design that was dropped** Letting the slowest source use the log's reserve. Its backlog may be larger than that, and the reserve
is what lets frames be saved.

**Cost** Deletions have one more field. An older program would take such an order for all sources.

**What is open** A worker that restarts just before may be unable to rebuild its own totals. The audit is then `impossible`, as it once
was in the test, with exact totals. The deletion spares two and a half barrier intervals, but does not know how old the saved snapshots are, and a
worker saves none while it rebuilds. The first test's case with kills is expected to fail when that happens.

**Attempt that was not kept** The command asked the log nodes for each share's newest snapshot, and deleted only up to the oldest of those. Since a worker that stays down, or an idle one, saves
no new one, it fell back to the old reach after 10 s without progress. That leaves the race open for a restart just before the fallback. The test's case then often took about 40 s in place of 26,
and no gain could be shown: the audit was equal in 12 of 12 tries without the change.

**Why waiting for the workers would not do either** A restarted worker learns what it lacks only with its next window, and a source that is held back sends none. So it has nothing to rebuild or save
until the deletion has made room. A cure needs an order that makes the workers save their totals at a given pulse. This is from reading the code, and nothing was built.

**Tests** `test_disks_that_fill_while_a_source_is_away_are_freed_for_its_backlog`, and
`DeletionTest.AnOrderForOneSourceLeavesTheOthersTheirEvents`.
