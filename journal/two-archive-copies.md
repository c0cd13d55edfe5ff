# Two archive copies

Built in c20c4ca. Its three fixed archivers for a stream proved wrong, as did taking disks to fill together.
[where-archives-lie.md](where-archives-lie.md) has what replaced them.

## The problem

The log trimmed within seconds to one archive. Losing that disk lost finished runs' totals, and with
the roots paused, events that nobody had counted. Each trim was a swap in etcd, so saving stopped when
etcd did. Deleting needed the archive to hold the run whole, which a full archive never would.

## Decisions

**Keepers want everything, and others give up what both keepers have.** The other way was to count
copies wherever they lie, and never move any. That saves copying when the facility file changes. But
every stand-in would leave a third copy for good, the pairs that share data would grow with each
outage, and every reader would have to search. One rule now covers the upgrade, a lost disk, a spare's
return and a changed plan. Its price: adding a busy instrument can shift seats, and then history moves.

**A spare stands in for silence and failure, not for a full disk.** Without a spare, one dead machine
stops trimming, and the log is full in two minutes. A full keeper still has its copies, and a spare
would only fill too.

**Chunks are never changed, and a higher number holds.** Repairing in place or splitting a damaged
chunk would destroy bytes after a passing read error, when they may be the last copy. With numbers,
repair and deletion both just write a new chunk, and a backup that keeps stale files stays right.

**A deleted stretch is an entry.** A separate set of deleted offsets would have to be stored, sent and
merged. As an entry it is copied by repair, what an archiver holds stays one range, and a hole always
means loss. The list of deleted pulses is still sent around, for old disks and for the log's backlog.

**A log node notes its commit point before it trims.** The swap in etcd had raised `settled` before any
trim. Without it, three nodes that restarted with old notes would all say that a trimmed entry was never
written, and a takeover would cut the stream there. This was found by reading, not by a test.

**History is proved by comparing entries,** not by a digest chained through them, which the release's
entries lack. It costs one fetch for each stream at a start. If nobody else has the entry, the archive
is believed. The first version looked at the log once a second, and a recount in that second read the
other history's files and said DIFFERENT. It now looks ten times as often while in doubt, and recount
refuses archives that disagree.

**Chunks are written again; sealed journals are not kept.** Only this side was built. A journal mixes
all streams, so keeping it would keep three copies where two are wanted, and deleting a run would
rewrite every other instrument's entries. The most that keeping could save is the archivers' whole
cost: 0.26 of 2.8 cores below, and two of five writes.

## Measured

`halvard bench faults --seconds 45`, 40 M events/s, on 32 quiet cores, alternating. All were exact.

| | p99, ms | p50, ms | cores | of which archivers |
| --- | --- | --- | --- | --- |
| c06fc0c | 49.8, 31.9, 28.2 | 13.8, 13.6, 12.8 | 2.64, 2.68, 2.49 | 0.11 |
| 86253d3 | 172.1, 22.1, 43.3 | 13.4, 12.7, 13.0 | 2.82, 2.69, 2.79 | 0.26 |

Cores rose by 6%. The median p99 rose by 36%, which is within the older commit's range, so three runs
of 450 windows do not show that it is within 20%. The cause of the 172 ms was not found. The newer
commit has other changes too.

## More archivers hurt a reader on a full network

`AfterTheNodesPortsWereFull` failed once there were three archivers. Each link queues 1 MiB that cannot
be taken back, which is over 2 s on its ports. Seconds until all windows were complete, over 24 seeds:

| readers | median | over 20 s |
| --- | --- | --- |
| Only one archiver is ever asked | 12.1 | 1 |
| Any of three, and a slow one is left after 2 s | 16.3 | 6 |
| Any of three, left after 8 s | 14.6 | 3 |
| Each stream's own first keeper, a different one for each, left after 8 s | 19.9 | 11 |
| One archiver is every stream's first keeper, left after 8 s (the default with three log nodes) | 11.4 | 1 |

The simulated cluster has the last shape. The fourth row is real for larger clusters, where a node reads
timing and its bank from two archivers, and calls for credit in bytes that follows the link's speed.

## Left open

- One storm with a timing restart took 9.3 s to complete its windows, on a tree from before c20c4ca. It
  did not recur in 570 seeds of later trees, and its cause is unknown.
- If every copy of events that are not yet counted is lost, their windows stay incomplete.
- A loss stays in `halvard status` until the entries are restored, or lie well inside one deletion.
