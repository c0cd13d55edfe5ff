# A backlog keeps to its keepers

## The problem

After a narrow spell, five hosts with 50% to spare [stayed late for good](bugs/overload-feeds-itself.md#on-five-hosts-the-archives-catching-up-sustains-itself). We had blamed the archives' fetches, and meant to make them give way better.

The bytes of each connection, read with `ss` in each host, showed that they gave way too well. With logs of 0.25 GB, 9 s at half the need and then 1.5 times, it went like this:

1. A keeper whose port is full is slow, so the source sends its pieces to idle hosts. In a backlog the keeper then got no copy at all.
2. Its node fetches those pieces, and later its archiver does too. So that port gets them twice, and the keeper stays slow.
3. The archiver gives way to the backlog, at 4 pieces a second. No log can release anything until it has them.
4. It counts as lagging, so another archiver stands in and fetches everything. Overdue pieces get third copies. The logs fill, pieces are refused, and batches go inline through one port.

The hosts' traffic went from 140 to 370 Mbit/s, and the lag from 5 to 20 s.

## The simulator's ports

The simulator served up to 512 KiB of every link in one queue, which was over a second. On the rig, a full port has [round trips of 6 to 15 ms](port-turns-and-allowance.md), and its links share it evenly. On the five hosts, busy links had 3 to 51 ms at 49 Mbit/s, and 2 to 27 at 147.
So a link now has at most 10 ms of the port on its way, and four segments while the queue is longer than that. A receiver also sees bytes as they come, as a real one does, and not only whole messages.

That alone made seeds 0 and 11 of `backlog_main` pass, and **seeds 1, 2, 23 and 35 fail**. It also showed two faults that the long queue had hidden:

- **The frames' writer changed log nodes again and again.** Its third member fell behind, and was replaced. The new one was sent all unsaved bins, and so was the next to fall behind. The root queued 30 to 180 MB/s for a port of 15. A move with over 64 KiB uncommitted now needs room on the way to two members.
- **Readers took a port for full only at round trips of 20 ms,** which TCP seldom lets it reach. `AMachineWhosePortWasFull` then got 96 of 640 entries. It passes with 15, 10 and 5 ms, and 10 was taken.

## What was tried

Five simulated hosts, one instrument, 9 s at half the need and then 1.5 times. The ports alone need 9 s. Each cell is the last second at which frames were over 450 ms late, in steps of 2, from one run.
All rows have the new ports, and from the third on the writer's rule.

| a piece stays with its keepers | seed 0 | 1 | 2 | 11 | traffic after 24 s, in the usual |
| --- | --- | --- | --- | --- | --- |
| As before | 27 s behind after 30 | | | | 1.6 |
| In any backlog | 12 s behind after 30 | | | | 1.5 |
| The same, with the writer's rule | over 24 | 12 | 12 | 12 | 1.0 to 1.3 |
| The same, and fetches from afar never give way | 22 | 12 | 8 | 10 | 1.0 to 1.1 |
| In a backlog that met a queue of 20 ms in the last 2 s; archivers then do not give way | over 24 | 16 | 22 | 16 | 1.3 to 1.7 |
| The same, and for as long as it shrinks | 20 | 12 | 8 | 10 | 1.0 to 1.3 |
| **The same with 5 ms, and no rule for shrinking** | 14 | 10 | 8 | 10 | 1.0 |
| With 5 ms, from 8 waiting batches on, while it shrinks, and no giving way from afar | 16 | 12 | 10 | 18 | 1.0 to 1.2 |

**A keeper that is slow by itself must still be passed over.** Its delay cannot tell: a port that lacks 1% has as long a queue as one that lacks 90%. Nor is it enough to ask the ports, since passing it over fills them, which would send the source straight back.
So the source judges every 2 s. If the backlog has not shrunk, and most batches found room, it passes slow keepers over until that stops helping.

`FiveHosts` has a spell of only 6 s, and its first form passed with the keepers' rule switched off: the writer's rule alone gets over that. So it also counts the pieces that are fetched afterwards, for seeds 0, 11, 1 and 2:

| | fetched, in % of the bytes relayed | seconds until live with the usual traffic |
| --- | --- | --- |
| Without the keepers' rule | 21, 27, not read, 41 | 16, 18, over 24, 24 |
| With it | 4, 6, 14, 8 | 18, 10, 24, 16 |

## On real sockets

The five hosts are network namespaces, with 4 M events/s and logs of 0.25 GB. Each row is one run, on a machine with a load of 50 to 110 on 32 cores, and is sampled every 4 to 9 s. The sources reach the first host through no port.

| | ports while narrow and after, Mbit/s | behind when they widen | afterwards |
| --- | --- | --- | --- |
| Before | 37, 111 | 7.2 s | 20 s behind after 60 s, with every log full |
| With the 20 ms rule | 49, 147 | 5.1 s | Live within 9 s |
| As it was kept | 40, 120 | 6.2 s | Live within 15 s. No archiver fetched over 3 Mbit/s from afar. |

With logs of 2 GB the old program was live after 11 s in our one run, but a port stayed full of archivers' fetches for another 20 s. The rules were not run one at a time here.

## Why archivers get so many bytes from log nodes

On eight separate machines, log nodes sent archivers [148 MB/s](half-the-machines.md), beside 497 from the sources. We took that for pieces that crossed hosts, and a quarter of the pieces did get a late third copy, which seemed to fit.
So we had an archiver wait up to 500 ms for its own log node's copy. **That gained nothing, and is only [a patch](alternatives/archiver-awaits-a-late-copy.patch).**

| MB/s without it, and with it | |
| --- | --- |
| Fetched pieces in `facility_main`, with one slow host of 8 or 12; four seeds | 20, 20; 44, 35; 37, 37; 27, 28 |
| The same with two slow hosts of 12; two seeds | 50, 55; 39, 38 |
| From log nodes to archivers on the rig, with `--slow 1 --rate 20M`, on a busy machine; two seeds | 23, 25; 14, 8 |

With no slow host, the simulator fetches nothing. The rest is by arithmetic, and was not traced:

- The figure counts links within a host too, as those between nodes and workers show. Each of the frame stream's two archivers reads all its bins by a link, which is 70 of the 148.
- That run paused five hosts. A keeper that is silent or far behind gets no copy, so its archiver must fetch what it missed. A run without faults had 89.

## What is left

`backlog_main SEED --seconds 4 --during 0.5`, where the ports need 6.7 s by the busiest hosts' bytes:

| | seed 0 | 1 | 2 | 3 | 11 | 23 | 35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 22.2 | | | | no | | |
| The new ports, with one segment and not four | 5.7 | no | no | | 4.7 | no | no |
| The chosen row above | 5.2 | 10.1 | over 12 | over 12 | 7.8 | 5.1 | 7.4 |
| With the judging of keepers | 4.7 | | no | 12.9 | 7.1 | | |

In seed 2 the sources barely gain on their backlog. The roots' hosts are keepers too, and have the fullest ports.

- Where cores are short and ports are not, keepers are still passed over, and nodes then fetch 180 to 330 MB/s on those eight machines. The simulator charges no processor time, so it cannot show that.
- Archives' and repair's fetches still go by `BackgroundCredit`. The port's turns were not tried in its place, since those fetches were not the cause. So a woken host still takes in its missed bytes as fast as before.
- No rule was deleted. The writer's is a further use of the port's leave for remedies, and the judging of keepers is a new one, which makes 15.
