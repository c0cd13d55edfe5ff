# Working off a backlog

## The problem

Promise 4 gives 5 s from recovery to the last correction. After 20 s with everything dead at 40 M
events/s it took 8.1 s. [Frames follow acknowledgements within 0.5 s](recovery-and-overload.md), so the
time is the log's. Watching the disk showed that it was the limit, and that it wrote each event four
times: three log nodes and the archive. Workers' rebuilds read another 500 to 1,000 MB/s from it.

A window needs two synced copies. Everything else can wait a few seconds.

## Options

| option | result |
| --- | --- |
| Acknowledge or count from memory, and sync later. | Breaks promise 1, or lets a count go backward. Not built. |
| Compress harder. | An event takes 3.1 bytes, which is near its entropy. Not built. |
| Erasure coding, at 1.5 copies. | It needs all three nodes to answer, and a share could no longer be cut from one node. Not built. |
| Put off the third copy, repair and the archive. | Chosen: bd30eb8. The way that it replaced is 364a99f. |
| Let rebuilds give way to live windows. | Also done: see [rebuilds](rebuilds.md). |

The price is a spell with two copies. Promise 1 asks no more, and one lost disk is still survived. The
rush ends after 15 s, or the archive would starve in a lasting overload, and a half-full node never holds
the archive back. The fourth [independent check](independent-check.md) killed nodes and emptied disks in
that spell.

## What went wrong on the way

- **The first rush still wrote 3.0 copies.** The writer brings the third node back when the other two
  drift apart. With seconds of backlog queued at the nodes, they always did. Sources now shrink what they
  have in flight once an acknowledgement takes over twice the quickest plus 40 ms (44cbbe2), and it fell to 2.2.
- **Sources herded onto one ingest.** An ingest that was busy with backlogs looked silent, so sources
  resent to the other. A source's patience now grows with its backlog, and an ingest takes 2 reads a turn
  from each link in place of 8.
- **The generator was a limit.** One thread a bank made the backlog as it was sent, which a real source
  has at hand (e979df0).
- **tmpfs is no stand-in for separate disks.** Fresh pages cost so much that a 60 s backlog took 19 s.
- **Single runs mislead.** The virtual disk takes from 1.2 to 4 GB/s, as its host allows. The new source
  took 4.1 s on a good minute and 6.8 s on a bad one, and the old one 4.8 to 5.9 s on good ones. Only
  alternating runs settled it.

## Result

Two log nodes paused for 20 s at 40 M events/s, on an idle machine whose one disk took 1.6 GB/s. Seconds to
the last correction, in alternating runs:

| 364a99f | 9aaac02 |
| --- | --- |
| 11.08, 12.26, 11.07 | 5.55, 5.20, 4.77 |

The disk wrote 7.8 to 8.9 GB and was busy for 83 to 86% of that time. The third copies were back after 14 to
25 s, and meanwhile no window waited more than 0.43 s.

## Many small entries

At a low rate the log pays for entries, not bytes. Powder makes 660 a second, and each goes to many
readers. An hour's backlog was exact, but took 10 to 25 s for `small` at 10 k events/s, and 39 to 66 s for
powder at 30 k. The log nodes' main threads were at 100%.

- `Replica::release` walked every recent entry at each commit, for 18 to 26% of that time. It now skips
  those that it keeps, which gained 7 to 15% in single pairs of runs.
- Every sixth entry wakes readers, so a backlog reached them six entries at a time. The writer now sends its
  commit point every 25 ms while over 64 entries are uncommitted. Five minutes of powder at 1 M events/s were
  saved in 5.6, 6.8, 6.3, 7.7 and 6.9 s, alternating with 8.1, 7.6, 8.9, 8.6 and 9.3 s before.
- Huge pages and a larger thread cache for malloc gained little: 7.3 and 8.2 s against 8.1 and 7.6.

The rest is spread over copying, encoding and sending each entry to each reader. Several pulses in one entry
would divide that, but shares are cut by pulse, so it changes the stored format. It was not built.

## What remains

For bytes it is arithmetic. A minute at 40 M events/s is 15 GB in two copies, so 5 s need disks that take
over 3 GB/s between them. In a minute when this disk took 3.5 to 4 GB/s, such a backlog was corrected in 5.3 s.
An hour later it took 2 GB/s, and 60 s without two log nodes needed 11.3 and 11.4 s at ee4fda0, alternating with
11.8 and 14.1 s at a66b035. Those runs wrote about 2.6 copies, and we did not trace the excess over two.
[performance.md](../docs/performance.md#catching-up-after-an-outage) has today's figures.

A rush no longer exists: see [priorities](priorities.md).
