# Priorities with credit

## The problem

Six rules kept background work out of the way: `log::Rush`, `tree::Pace`, the rests of the log's repair and of the archive's, the
fetcher's four turns, and the replayer's hold. None knew of the others. [A backlog of pieces](backlog-of-pieces.md) started no rush at
all, and a replay's fetches had no limit.

## Options

| option | verdict |
| --- | --- |
| Classes on each link, or a queue for each class in the log node | Not built. The queue that matters is the machine's, which all its processes share in order of arrival. |
| Delay alone, as in LEDBAT | Not enough. An archiver is served from the cache and never feels the journal's disk. And on a busy machine every step is slow, so it would starve. |
| The log node holds archivers' fetches back | Needs a queue and its limit in the server, and the fetcher's hedge would ask another keeper. |
| **One credit at the asker, moved by delay and by a word that live work is behind** | Chosen: 80a7edf. Delay takes it down to one step, and only the word takes it lower. |
| A backlog's third copy later | Not built. Archiving gives the piece its two lasting copies on the same two hosts, so it is left out. |

`facility_main 0 1 2 3` at b65c00a, with only the archivers' and replays' limit on fetches from afar changed. The p99 in ms:

| 128 | 4, as before | the credit |
| --- | --- | --- |
| 187, 167, 183, 120 | 253, 171, 265, 171 | 109, 187, 313, 132 |

That shows no gain: which hosts are drawn slow decides more, and the simulation has only one instrument's archivers.

**What the tests sent back.** The log's repair first rested only when its disk was behind. `SaturationTest` then failed, since its steps are
large and the port was narrow, so it always rests. The replayer's hold before a pass stayed too: `WaitsWhileABacklogIsWorkedOff` wants none at all.

## After an outage

`recovery_bench.py powder --rate 40M everything:20`, in seconds to the last correction. Each row is one pair of runs, one after the other.
Every machine was disturbed, so this shows neither a gain nor that the regression from 4.8 to 18 s is gone.

| machine | c06fc0c | now |
| --- | --- | --- |
| Shared, at a load of 20 to 68 | 14.8 | 9.1 (8337250) |
| Shared, at a load of 14 to 76 | 30.7 | 26.7 (2cdc849) |
| Its own, but its cores waited 0.3 s for the host's in the first run, and 457 s in the second | 3.3 | 15.5 (2cdc849) |
| The same, with 352 and 86 s, and perhaps an earlier run's cluster still going | 12.2 | 10.9 (2cdc849) |

**Inline backlogs lost their rush.** At 8 M events/s a backlog's batches are under 64 KiB, go inline, and now have three copies and are
archived at once. After 15 s they took 4.2 and 9.7 s against 1.4 and 3.7 for c06fc0c, on the shared machine. After 10 s on the other, it was 1.4 and 2.4 against
0.8 and 1.5. We did not run the commit before ours, so Rush's part in that is not known. Sending them as pieces from 16 KiB (`kBacklogLeastPieces = 4`) won three pairs on
the shared machine, by 0.3 to 2.4 s, and lost two on the other, by 0.3 and 0.4 s. So it was left.

**The roofline.** A minute at 40 M events/s is 7.4 GB. In 5 s that is 12.9 Gbit/s from the source's port, with the live events, and 3.2 GB/s
of synced writes for each instrument. The facility test's hosts are 55 to 85% busy with five crossings of a port for each piece. Two copies make that
three, so a minute would take about 26 to 62 s there.

`backlog_main` plays this through narrow ports. Its first form counted a backlog's small records tenfold, like events, and blamed the log's readers wrongly.

| seed 0, 4 s of trouble | ports afterwards | least with the live path's bytes | at 2cdc849 |
| --- | --- | --- | --- |
| Every host off | 2 × the need | 4.0 s | 6.2 s |
| Every host off | 1.3 × | 13.3 s | 24.5 s |
| Ports at half the need | 1.3 × | 6.7 s | not live after 25 s, nor at 4b31885 |

In the last case at f0ecbcd, nodes folded 378 M events for 96 M sent, and mergers' hosts queued for 2 s. So stand-ins fed the overload.

### What feeds an overload

`backlog_main 0 -v --seconds 4 --during 0.5` from c29cd03, with the bytes counted by role. It is one seed, and small changes move it a lot.
**It still misses 1.5 times the least.** The longest queue is nearly always at a root's host. We found four causes, and none is mended.

1. **The budget paid for a stand-in once,** and it then ran for every window. Up to 19 of 41 lanes had one. In the first 3 s nodes fetched 15 MB/s
   from afar, against 5 with none.
2. **Partial frames and their corrections.** The leader sent up to 7.7 MB/s of bins, against 2.4 when live, through a port of 8.9. We take it that
   a node's part of a window has nearly as many bins as the sum.
3. **The standby** subscribes again whenever the leader is level for one commit, so subscriptions swing between 41 and 82.
4. **Takeovers.** The new leader folds every unsaved frame again, all at once: 90 M events in 2 s in one run, and a queue of 3.6 s.

| variant | complete windows, and M events folded, 8 s after the ports return (150 would be live) | live after |
| --- | --- | --- |
| Before | 104, 71 | not in 25 s |
| No stand-ins at all | 135, 59 | not in 25 s |
| No hedge of lanes, fetches or pieces | 125, 58 | 23.1 s |
| None while most lanes are 250 ms behind | 104, 71: it never applied | |
| A tenth of the lanes, always | 122, 71 | not in 25 s |
| A tenth, of those that leave their lanes over 100 ms behind | 126, 83 | not in the 17 s that we watched |
| That, and the standby stays out for 2 s | 109, 72 | not in 24 s |
| Both, and no corrections while bins are unsaved | 144, 71 | 8.3 s |
| [Both, and no partial frames then](alternatives/partial-frames-wait-for-bins.patch), at da66ba7 | 63, 109 | not in the 11 s that we watched |

A tenth for all stand-ins is simpler. But slow hosts' stand-ins would use it up, and a host that then failed would cost 2 s. So
[the patch](alternatives/a-tenth-of-lanes-stand-in.patch) limits only those that do not help, and only while the home has sent something within 2 s. It passes the system tests, and
`facility_main` has the same waits for seeds 0 to 7. These are complete windows and M events folded after 20 s at da66ba7, where 270 windows would be live:

| | seed 0 | seed 1 | seed 2 | seed 3 | seed 0, every host off |
| --- | --- | --- | --- | --- | --- |
| Without it | 77, 235 | 87, 289 | 39, 206 | 232, 137 | 33, 209 |
| With it | 115, 177 | 68, 178 | 68, 164 | 40, 250 | 140, 153 |

It is better in three and worse in two, so it was left. Every run but one had a second takeover and then all but stopped. After that a root's queue is seconds long, so every home
looks silent, and the patch still reached 63 stand-ins. **So mend the takeovers first.** Seed 0 had 240 windows by then at c29cd03; we do not know if the fall to 77 is more than chance.

The 8.3 s is no result, since that trial published a share's windows out of order. It only suggests where the gain is. The last row is its sound form. It ran into three
takeovers, and fails three system tests: frames must go on while bins cannot be saved, and a standby must be ready soon after a backlog. What is left to try is a first frame with no
counts while bins are behind, and a credit for folding again.

## Journal files

A stripe is a twelfth of each file, and only files with under a 32nd left were emptied. So one lagging archiver kept twelve times its
bytes on each of its peers. This is from the code and a test of the store; we did not see such a node's files. The 1.4 GB of healthy nodes are
explained by 768 MiB, about two seconds until release, a busiest host 30% above the mean, and two files in hand.

Files for each stream would need a sync for each. Emptying every file under a half would rewrite what is about to be trimmed, so that begins
only past 384 MiB of waste (c70d237). A spare could stand in for an archiver that lags, but it takes as much disk as it frees, and would do so in every backlog.

The same commit shares each sync between streams. Its effect on other instruments' waits was not measured.

## Where the bytes go

Beyond the probe's 9.7 an event, at 40 M events/s. From `facility_main -v` at 80a7edf, and the metrics of eight hosts on one machine.

| what | bytes an event |
| --- | --- |
| Frames' bins, through the log | 1.2 |
| Pieces that missed their home, and are fetched by its node and again by its archiver, or by stand-ins | 1.0 |
| Snapshots, early in a run | 0.06 to 0.13 |
| All small messages | 0.06 |

## The first seconds

Eight hosts on one machine with TLS, at 20 M events/s. Page faults and open sockets were counted each second. Waits showed no worse start there.

| suspect | found |
| --- | --- |
| Fresh memory | Log nodes touch 220 MB a second for 10 s, as their caches fill. Those with a machine of their own do so beforehand. Each worker touches 1 MB in its first second. |
| Handshakes | 400 for the first snapshots, spread over 4 s. Each costs the two ends about 12 ms of CPU. |
| Fresh journal files | A sync of 256 KiB takes 0.55 to 0.78 ms against 0.39 to 0.57. Not the cause. |

Nothing was changed for these, and twelve instruments on one machine were not run again.

## Packets

TLS wrote 128 KiB at a time, and a piece at full rate is 103 or 155 kB, so half of them left a short packet over. It now writes 256 KiB.
Two other changes were rejected by argument:

- A lower least retransmission timeout. TCP restarts its window after so long a silence, which would then be before each window's delta.
- Forcing delayed acknowledgements. A host's messages already explain about 6,400 of its 7,000 packets a second.

## Narrow storms that healed late

At a7a8575, 15 of 25,000 seeds of `storm_main --narrow` left windows incomplete 5.0 to 6.9 s after healing. Ten were looked at. Any change
to the messages draws a different storm from a seed, so a seed that passes afterwards is weak evidence.

| cause | evidence | outcome |
| --- | --- | --- |
| Pieces lost with a link waited on the hedge's budget | The four whose frames were read advanced in steps of 2 s, the hedge's longest wait. Eight pass with 20c39ac alone. | Mended there. |
| The link to a host behind the relay had died in silence | In 2006643 a restarted log node was passed pieces, and never sent the source a receipt. The source wrote only to relays, so it did not notice. | A hedge now greets the route's other hosts, as the fetcher's does. Its test left 7 pieces waiting before. |
| The simulator's ports stay narrow after healing | A turn that is on a wire keeps the end that the old rate gave it. Some port was booked for 2.6 s more in 2005877, and for 6.2, 3.0 and 1.1 s in the three late seeds of about 2,000 at 9f762f0. | Left. It makes the storm harsher than it says, and `World::set_bandwidth` should time those turns afresh. |
