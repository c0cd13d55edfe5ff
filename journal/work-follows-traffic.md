# Work follows the traffic

## The problem

Stripes were dealt to sources once, evenly. With 80% of the events in one bank, its two stripes relayed them all, and frames on 16 machines were 2.7 s late.
An instrument with one source for all banks was not harmed. So the limit was two hosts' ports. It was not the source, and not the 25 workers, for which such a bank is a tenth of a core.

## The options

`facility_main 0 1 2 3 --hosts 16 --seconds 9 --faults none --slow-hosts 0 --hot-bank 0.8` plays four instruments, one after another, in the simulator.
The hot bank changes every 3 s. Ranges are over the four, and every count was right. The simulator's fixed deal is about as late as the machines were.
Load is the bytes through a host's port in each second, summed over the four. A full port carries no more, so that figure hides most of an overload, and the wait shows it.

| design | p50, ms | p99, ms | hosts send, MB/s | busiest host over the mean |
| --- | --- | --- | --- | --- |
| Even traffic, fixed deal | 49 to 50 | 59 to 69 | 261 | 1.03 |
| Even traffic, cut by size | 50 to 52 | 63 to 67 | 265 | 1.03 |
| Hot bank, fixed deal | 572 to 915 | 1,561 to 2,491 | 323 to 379 | 1.19 to 1.27 |
| Dealt at barriers, every 5 s | 546 to 807 | 1,319 to 2,275 | 344 to 428 | 1.14 to 1.25 |
| Dealt at barriers, every second | 173 to 303 | 681 to 805 | 335 to 426 | 1.07 to 1.27 |
| Cut by size over 16 stripes | 62 to 66 | 85 to 98 | 286 to 295 | 1.06 to 1.11 |
| **The same, with the third copy on the host that folds it** | **49 to 56** | **69 to 81** | 229 to 244 | 1.07 to 1.13 |
| The same over 8 stripes | 54 to 63 | 82 to 134 | 239 to 253 | 1.07 to 1.14 |

**Cutting by size won.** Its worst p99 is 1.21 times that of even traffic, against an aim of 1.2. A record already said how its batch was cut,
and a share already had the same blocks under any cut. So no stored format changed.

**The deal at barriers** is `alternatives/stripes-dealt-at-barriers.patch`. It is built only as far as the bytes go: the source takes the stripes that its mean batch of the last
interval needs, with no record in the timing stream and no delay for one. Shares do not move in it, and it has the winner's third copy in their place.
That flatters it, and still one second on two stripes leaves a queue that lasts most of the next two.

**Every node folding every source** was not built. Each pair of node and source costs a delta to each root in every window, so even traffic would pay 320 deltas for 41.
The third copy gets the bytes to the folding host for nothing.

## What it costs

- An instrument has 128 stripes where it had 16. Each had its own reader of the source's records in three archivers, so even traffic went from 22,400 messages
  a second to 34,800. We had guessed that an empty stripe was free. With one reader for each archiver and source, and other savings in the log, it is 24,900.
  Cores were not measured on separate hosts. Three log nodes have no spare stripes, since each gets every piece anyway.
- Spare stripes follow their source's seat in the ring, which keeps its links few. So more of them move when hosts are added: a 49th host moves a tenth of all stripes' archives, and under 4% of the sources' own.
- A bank with one node, as among 50 sources, brings all its third copies to one host. With three racks, the folding host is in the free rack only about a third of the time, and the row above the winner's applies.

## Adding workers

The number of shares was fixed with an instrument's first description, because stripes were derived from it, and a stripe that leaves the plan is no longer archived.
With spare stripes their number depends on the shares only on three log nodes. So a change is now refused only if it would alter that number.
The root could already cut a stream anew where all its shares stand level.

Totals do not cross the change. The root's are the result, and the workers rebuild theirs from the run's start, for the audit. For a long run that is a long replay.
Letting each new share inherit old snapshots would avoid it, but audits and replays would then need the history of cuts, and it was not built.
