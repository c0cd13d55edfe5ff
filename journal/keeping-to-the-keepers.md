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

## What is left

`backlog_main SEED --seconds 4 --during 0.5`, where the ports need 6.7 s by the busiest hosts' bytes:

| | seed 0 | 1 | 2 | 3 | 11 | 23 | 35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 22.2 | | | | no | | |
| The new ports, with one segment and not four | 5.7 | no | no | | 4.7 | no | no |
| The chosen row above | 5.2 | 10.1 | over 12 | over 12 | 7.8 | 5.1 | 7.4 |
| With the judging of keepers | 4.7 | | no | 12.9 | 7.1 | | |

In seed 2 the sources barely gain on their backlog. The roots' hosts are keepers too, and have the fullest ports.
