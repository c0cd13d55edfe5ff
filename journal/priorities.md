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

In the last case at f0ecbcd, nodes folded 378 M events for 96 M sent, and mergers' hosts queued for 2 s. So stand-ins fed the overload. They have no
priority of their own below a node's own work, and that is the next thing to build.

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
