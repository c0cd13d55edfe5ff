# Live first: fresh pulses overtake a backlog (not in the product)

After an outage every fresh pulse waits behind its source's backlog. In the rig, at 40 M events/s, an outage of 10 s left the screen old for another 13.2 s. The aim was 1 s, with nothing thrown away.

[The patch](alternatives/live-first.patch), which is against ef95f858, does that from the source library to the page, and its counts were exact in every storm and run. **It is not in the product,** because it is not yet quick: it makes the screen live
after 4.7 s in place of 13.2, and puts the last correction off to 16.8 s. Nor has the whole suite been run with it. [What is left](#what-is-left) is mostly about sharing ports, and not about counts.

## The options

| option | verdict |
| --- | --- |
| [Preview fresh windows, and fold them again in their turn](two-roots.md#after-an-outage-in-order-or-live-windows-first) | It cannot pass a backlog that is at the source, and counts went backward. |
| Close the outage's pulses, and send the backlog as late events | It needs nothing new. But late events are in no window, total or slice, and have no charge of their own. Every outage would miss the first promise. |
| Declare a gap, and fill it by a reduction | A complete frame would lack events that are saved later, and a finished run would change. |
| A hidden second source for each bank | Charge, live pulses, ledgers, files and the description all go by source, and would each have to merge the two. |
| A deferral record, and a second stream for the backlog | It is safe in a model of 1,077,173 states. But shares, stripes, barriers, snapshots, archives, recounts, files and deletions all double, and so does the cursor. It was put at 35 days. |
| **Send copies of fresh pulses ahead, in the same stream** | Built. |

The last turns the deferral round. It is not the backlog that leaves the order, but the fresh pulses. A stream already takes events of any open pulse in any order, so every reader of stored data copes with that.
The watermark, the cursor, the outcomes and the root's frontier all keep their meanings.

1. A source that an outage has left behind makes a *copy* of each fresh pulse once the program has closed it: one batch with all its events.
2. Ingest takes copies only one after another, and each record names their range as `ahead` of the watermark.
3. The program's batches still go in order, without the events whose copy is saved. Ingest drops any that a later life repeats.
4. The root counts the range through a second subscription. When the watermark or the frontier comes to it, that leaps to its end.

Anybody may stop overtaking at any moment, and the rest then comes in order. That is the answer to each hard case: a loss, a jump, a huge pulse, a full spool, a quota, a band.
The patch's `docs/internals/overtaking.md` says what presets, gates, slices, late events, files, audits and deletions do.

## What the design had to get round

- **Windows cannot be complete at once.** The released API says that they become complete in order, and the released Python client takes a later complete window to mean that the earlier ones are written off. It would have skipped the outage.
  So a fresh frame is `whole`, with all its counts, charge and readings, and gets an empty correction that calls it complete after the backlog. Every reader of frames that relies on the order stays right, but for one that looks for a source's gaps.
- **A part of a pulse must never be ahead.** A program that resumes from its one cursor would send it again, cut into other batches. Hence whole pulses.
- **Closing a source must not forget the range.** Its spool returns, finds those pulses closed, and sends them as late. So ingest keeps the range until the source's *own* watermark has passed it.
- **A later life's repeats are dropped unseen.** That is right only if the first life's watermark was true. So the Kafka bridge, and any program with both cursors and late events, stays in order.
- **Hurrying the outage's partial frames out** would leave their events out of the slices, which wait only so many windows for readings. So a window is hurried only with its readings.
- **An export** holds each pulse until it is closed, which would be all that overtook. It reads those entries in a second pass.

## Checks

| check | result |
| --- | --- |
| `model/overtaking.pml` | Safe in 887,781 states, and in 10,807,024 with four pulses. Nine broken variants fail. |
| Storms with outages, in which sources, ingests and roots are killed and sources closed while pulses are ahead | No violation in 182 seeds: 60 plain, 60 meddling, 50 bursting (which seldom overtook) and 12 with deletions and recounts. They had 1,419 whole frames ahead, 171 such kills and 127 lives that found pulses ahead. |
| The patch as it is: `tests/system/overtaking_test.cpp`, with 76 such storms, restarts of timing among them, and level 3 | All six tests passed. |
| Lives with spools, cursors and neither | 18 seeds passed. The next found a spool's first pulse not live, where the test allowed nothing for a narrow port's delay. It now does. |
| Real Python sources behind a cut link, with a slice, a preset, a late event, a recount, a reduction and an export, and with everything killed in the backlog | Both tests passed. |
| The 685 tests of the source library, and 75 storms without added outages | All passed. |
| 54 other process tests | 52 passed, and one fails as expected. The overload's failed: see below. |

The others ran on earlier versions of the pacing. Since it overtakes only after outages, the storms overtake less often.

## Figures

The rig has 8 hosts on ten cores, with ports of 2,000 Mbit/s. All sources share one such port, of which they need half. Their links are cut for 10 s. Each row is one run, on a busy machine, and every count was exact.
*Live* is the first frame that has all its events within 250 ms.

| at 40 M events/s | live, s | last correction, s | fresh frames meanwhile |
| --- | --- | --- | --- |
| In order, as in the product | 13.2 | 13.2 | None |
| The backlog gives way whenever copies take 40 ms longer than the quickest | 4.3 | 25.5 | 100 to 300 ms |
| Also: it keeps six pulses on their way, and the first copy waits for timing | 7.8 | 17.4 | 400 to 700 ms |
| Three pulses, and a large backlog is held back from its first byte | never | 47.1 | Seconds |
| The same, with hosts' ports of 10,000 Mbit/s | 3.9 | 14.7 | |
| At 2,000 again, with fresh windows judged late only against each other: **the patch** | 4.7 | 16.8 | 0.9 to 1.5 s for the first two seconds, then 200 to 450 ms |

| at 10 M events/s | live, s | last correction, s |
| --- | --- | --- |
| In order | 2.7 | 2.7 |
| Held back from its first byte | 3.1 | 4.9 |
| The patch | 3.2 | 6.1 |

- **The first seconds go in reconnecting.** Unheld, eight banks filled their port while timing was still connecting, and the root began to overtake only after 2 s. Held back, it began after 0.5 to 1.5 s.
- **I guessed that the source's port was the only queue.** But the root's frames were also 0.2 to 1 s late while it published the outage's hundred windows and their corrections.
- **The run that never became live was an overload of remedies.** Nodes fetched 98 MB/s where they usually fetch 16, and the roots replaced each other every few seconds. Beside fresh windows, every child looks late with its backlog, and may get a stand-in. With the two judged apart, the one further run had neither.
- **An overload is no outage.** At four times the capacity, a fourteenth of the capacity was counted, most likely since copies starved the backlog and were still late. The patch now overtakes only after a second without acknowledgements, and that test passes.
- **Where the backlog is gone in 3 s anyway, overtaking gains nothing.**

## What is left

1. Pace the backlog by the port's own turns in place of `OvertakingPace`, at the source, in the nodes' fetches, and for the root's corrections. Then measure again, three times each, with a spool too.
2. Publish the outage's partial frames in one commit, or the time to be live grows with the outage.
3. Repeat the run that collapsed, to see whether its cause is really gone. The root still counts all shares of a fresh window or none, so one slow worker makes a whole source missing.
4. Do not overtake a backlog that is about to be gone.
5. Workers ask to replay a backlog that has not come. If its source stays away, the alert of a stalled replay fires, and other replays wait their turn for up to 10 s.
6. Nothing overtakes under a band, since missed pulses are found from one window to the next. Nor does a second range begin before the first backlog is in.
7. Gates, quotas, a write-off and a band that is added meanwhile have a stated behaviour, but no test with pulses ahead. Slices, late events and files have only the process test. The page's and EPICS's displays were never run.
8. Make the storms overtake more often: three needed several times their first few seeds for that, and take 30 to 80 s. Run the linters, the whole suite, and the independent check with outages during backlogs. Its judge must learn `whole`.
9. Check what a token that is limited to proposals may see of `whole` and `backlogs`. If level 4 is released first, the patch's formats need level 5.
