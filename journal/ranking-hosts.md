# One ranking for a piece's hosts

## The problem

On separate machines a batch took 30 ms to reach ingest, and 286 ms at the worst instrument's p99. The probe took 19 and 46.
The sender had grown a rule for each fault that was found: a set of slow hosts, a trial of each four times a second, a 2 s ban
on a relay, and a free duplicate for a stranded piece. A source with two stripes also knew at most six of its eight hosts, so
the median that "slow" was judged against was mostly zeros.

## What was built (f0ecbcd)

Each stripe sorts its hosts by their delay, in steps of half the hedge's wait, and a route is the top of that list. All three
keepers sign for every piece, so they are measured 60 times a second without any ping. One slow keeper costs nothing: it is
simply third.

`facility_main`, ms until ingest, with three slow hosts. One run each.

| instrument | faults | before: p50, p99, max | after | hosts' MB/s, before and after |
| --- | --- | --- | --- | --- |
| eight sources, seed 0 | a host every 5 s | 19, 132, 232 | 24, 60, 64 | 313, 303 |
| one source, seed 11 | the same | 25, 317, 377 | 24, 34, 44 | 325, 291 |
| seed 1 | none | 25, 117, 217 | 24, 33, 40 | 317, 289 |
| seed 2 | none | 18, 29, 60 | 24, 48, 51 | 286, 276 |

"After" was taken with a median in `Patience`, and before the echo; see below. The p50 is 5 ms worse in two rows. Steps of a
quarter or a sixth of the wait, and always preferring the first keeper, all left it at 24. Our guess is that a receipt which
misses one pulse period waits behind the next pulse's 2 MB in the source's port: 16.7 ms, 6 for the port and 1 for the way make 24. We did not
confirm it. Holding the next pulse back would mend that, but a port that is 85% busy has no time to make up for it.

## What went wrong

| symptom | cause | change |
| --- | --- | --- |
| A source that only one log node could hear fell seconds behind. | The others signed for what was passed to them, so they looked quick and became the relay. Each hedge then lengthened the wait, and a longer wait made their penalty fewer steps. | A relay that has not signed for a late piece ranks last until it answers an echo on the source's own link. |
| With two keepers paused, the fourth piece took 77 ms where the first took under 50. | Pieces that a duplicate had saved were taken for the usual delay. | Only a piece that its first route stored is a sample. |
| A source with a narrow uplink duplicated a quarter of its pieces, which is the whole budget. | Its own queue makes any relay look slow and any other quick. | With over four pieces a stripe on their way, a relay that still stores earlier ones is not late. It is now under 5% over 1,000 batches; the first seconds still use the budget. |

## A quantile in place of the average (lost)

`Patience` follows peaks, so a few slow peers lengthen everyone's wait. We tried the median and the upper quartile of the last
16 delays (`alternatives/patience-quartile.patch`). Both rise too late when a port narrows. The log's readers of that time then
fetched 1.11 to 1.13 times what they delivered with the median, and 1.101 with the quartile, where the tests allow 1.1. Leaving
out the samples that a duplicate won gave the sender what it wanted from a quantile.

## Not built

- **Fewer receipts.** The third is the only measure of the host that is not waited for. Without it a source needs pings, which are more.
- **Always all three keepers, and spares on top.** In an overload every keeper looks slow, and five copies would feed it.

## One source with 40 M events/s

Its p50 on separate machines was 194 to 294 ms, all before ingest. By the code, that is the generator: it made pulses of under a
million events on one thread until it was 250 ms late, and then caught up just enough. From 250,000 events a pulse it now always
uses four (0af27f3). That is a change to the load, not to the product: a real source sorts on the thread that calls `event_batch`.

## Two slow keepers became what was usual

In the simulated facility, 4 seeds of 24 had a p90 of 75 ms before ingest, against 27. In each, two keepers of one stripe were
slow. A source of two stripes then saw half its pieces take 75 ms, the hedge's wait grew to match, and so did the ranking's step,
which was half that wait. The keepers never looked slow against a measure that they had set.

The step is now a quick keeper's delay (the lower third's) plus 7.5 ms. Alone that moved one seed's p50 from 86 to 44 ms, and left its
p90 at 95. A spare also counted as two steps slow, so a keeper was left only at three times a quick one's delay. At one step, the 24
seeds' median p99 went from 110 to 92 ms, and the hosts sent about 1% more bytes.

A source with only one stripe still stays with two slow keepers: the quick one relays, and a relay is charged the whole wait.

One seed still waits 2 s. The leading ingest's host is cut off while the standby's is slow, and a source waits nine of the
standby's round trips before it moves. We left that: a shorter wait is what made sources herd under overload.

## Pieces that were lost with a link still counted as on their way

Both ingests and two of three log nodes died together, and were back within 1 s. Inline sources saved again after 0.9 to 1.6 s, and a
source of pieces only after 3.0 to 5.3 s. A host that had been sent a piece still counted as awaited after its link was lost, so its
return sent nothing. The whole flight, 16 pieces a stripe, was left to the hedge, whose budget the outage had emptied and which
earns 8 a second. A lost link now voids what its host was sent, and a piece that too few hosts are at work on costs no budget.
`PiecesLostWithTheirLinksGoAgainAsSoonAsAHostIsBack` failed before.
