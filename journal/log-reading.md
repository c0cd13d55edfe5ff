# How a reader gets round a late log node

The choice below held until streams became small: see [log-two-of-three.md](log-two-of-three.md).

## The problem

A paused node costs the writer nothing, but it serves a third of the readers. They must notice within
a few tens of milliseconds. Silence tells them nothing, since a stream may be idle. Heartbeats at that
pace from three nodes to some 500 reading processes would be about 100,000 messages a second.

## Options

- **Notices.** One node sends entries, and the others send only the commit point, once a window. The
  reader has proof that it is late, and an idle stream costs nothing.
- **Read from all replicas** and take the first (`alternatives/log-read-from-all.patch`).
- **Notices, serving only what the node has synced** (`alternatives/log-serve-only-synced.patch`).
  This is simpler, as everything then comes from the store. The chosen version also serves an entry
  that the other two have committed while its own sync is still under way.

The patches apply to commit a9d7406. The waits are in simulated time, from an append until the last of
40 readers has it (`alternatives/log-delay-probe.cpp`). The bytes and CPU are from `log_load_main`,
one run of 6 s each with 1,152 MB appended. The machine's load average was about 100 then, which made
its real latencies useless.

| | healthy, p50 / p99 | one disk up to 20 ms slower | a node paused every 5 s | sent | nodes' CPU |
| --- | --- | --- | --- | --- | --- |
| notices | 4 / 5 ms | 4 / 24 ms | 4 / 30 ms | 1,170 MB | 4.1 s |
| only synced | 4 / 5 ms | 31 / 43 ms | 4 / 31 ms | 1,154 MB | 4.4 s |
| from all | 3 / 5 ms | 4 / 5 ms | 4 / 30 ms | 3,461 MB | 4.9 s |

Reading from all should hide a pause wholly. Our prototype did not, probably because it never asks a
node again once that node has lacked an entry. At best it would save 25 ms of a 250 ms budget, once
for each fault of a log node, for three times the bytes all day. We chose notices.

Serving only synced entries makes every window wait for the slowest of the three disks, which throws
away what a quorum is for.

[log-links.md](log-links.md) has how the notices and links were later thinned out.

## Readers have no chain

We expected readers to look up segments. It proved enough that a node says "missing" at once, and the
reader tries the next, and then the archivers. Repair, moves and trimming then need no reader code.

## What overload taught

A patience of 25 ms is right for entries in memory and harmful for entries on disk. When the whole
system fell behind, readers went from node to node, each node read the same range, and turning away
cancelled reads that were nearly done. So a node now announces a read that is far back or huge, and
the wait doubles up to 8 s where it had stopped at 1 s. Repair stands aside while the disk is behind.
