# Release 0.5.0: its targets, formats and last check

This sets each target of the release beside what was reached. [Known issues](../docs/known-issues.md) lists every open bug, and [Performance](../docs/performance.md) has the current figures.

**Counts were exact in every run. The main aim, live screens on half the machines, is missed.**

## The last check

| check | result |
| --- | --- |
| [Clients' records against the promises](last-check-promises.md) | 2.55 billion events and 200 faults, with 34 real losses of power, and no wrong count. Ten runs of 17 missed a time limit on a crowded machine. |
| The scripts of all earlier bugs | 286 of 298 pass. Six are known not to, and [four assume that the Kafka bridge guesses](kafka-scripts-that-assumed-guessing.md). One lost a race in its own set-up on the crowded machine. **One still shows [its bug](bugs/source-stays-with-a-choked-ingest.md),** though less. Their controls were not run. |
| The small cases with known values | 72 of 75. The other three expect a silent Kafka producer to close pulses, and pass once they are adapted. |
| The long simulations | No failure in 2,090 storms and 1,500 seeds of the log and of pieces. |
| [The upgrade from 0.4.0, back, again and raised](last-check-upgrades.md) | Exact in eight trials. Each had a frame over 250 ms, on a busy machine. |
| The five earlier releases' data | The same counts and bins. |
| A clean clone, and the package | The demo ran, and the unpacked package counted the main job exactly. It was not installed as a service. |
| [The main job against 0.4.0, the baseline and the peers](last-check-speed.md) | See below. |

The scripts ran after the last fix, and the others on e4e4cf48. The fixes after it are to curves, scans' sums, supplements, replays and the write-off, and none is on the events' path.

## The write path

| measure | target | reached | |
| --- | --- | --- | --- |
| [Twelve instruments on 48 machines](half-the-machines.md#the-answers), with faults and a hot bank: the worst p99 to the picture | 200 ms | 11.6 s. With pauses alone, 0.5 to 5.5 s. | Missed |
| Four on 8 | 250 and 500 ms | 3.5 to 24 s, on machines where the probe never caught up. It was 0.4 and 1 s on quieter ones. | Missed |
| On 48 with no fault: the longest wait | 250 ms | 1,640 ms | Missed |
| [The rig](last-check-speed.md), with pauses: p99; the start | 75 ms; 100 | 64 to 70; 53 to 78. The release had 71 to 81. | Met |
| Its bytes an event | 8.0 | 9.3 to 9.4, and 12 in the release | Missed |
| At 800 Mbit/s | 120 ms | 97 to 109. The release had 110 to 714. | Met |
| That with a hot bank | 150 ms | 95 to 592. The release had 147 to 544. | Missed |
| [With a slow host](write-path-against-the-release.md), on an earlier build | 100 ms | 61 to 101 | Missed in one run of three |
| At 600 Mbit/s | 250 ms | 151 to 2,281. The release had 3,055 to 3,696. | Missed |
| `faults` on a slowed disk | 50 ms | 96 to 2,774. The release had 243 to 979. | Missed |
| `whole`: cores; bytes written | 1.5; 7.2 | 2.3 to 2.6; 7.3. The release had 2.6 to 3.6; 10.5. | Missed |
| `facility` on that disk: p99; bytes written | 100 ms; 9 | 15 to 26 s; 25 to 29. The release had 14 to 24 s; 22 to 26. | Missed |
| The main job beside Flink and NATS, which each do half of it | Twice as good | 2.3 cores and a p99 of 19 ms, against 6.1 and 23, and 4.3 and 24 | Met against the two together |
| `facility-full` | Keeps up | [5.7 to 7.9 s behind](twelve-at-the-full-rate.md), with 30 of 32 cores busy | Missed |
| A Python source of a narrow strip | 160 M events/s | [182 and 192](large-batches.md), or 71 and 83 on a starved machine | Met |
| A leader that fails beside a slow standby | 250 ms | 1.7 s, in simulation | Missed |
| Folding on landing | | | Not begun |

[Packing the bins](fewer-bins.md) would save a tenth of the bytes. It failed one fault test, which was not traced, so it is only a patch.

## Right of way

| measure | target | reached | |
| --- | --- | --- | --- |
| Frames' p99 [beside files, and beside a reduction](disk-budget.md#figures) | 1.2 ×, and 400 M events/s | 0.2 to 2.2 ×, and about 235 M events/s | Missed |
| Eleven instruments beside a flood | 1.2 × | | Not measured, and no shield was built |
| [48 simulated hosts after a narrow spell](keeping-to-the-keepers.md) | 10 s | 4.7, 7.1 and 10.2 s, and two seeds of five never. On the simulator's earlier ports, 11.7, 13.3 and 21.2 s. | Missed |
| Offered twice what it can take | 90%, with flat memory | | Not measured |
| Rules for lateness; named durations | Fewer than 11; 400 | 15; 454 | Missed |
| Grey failures cost what clean ones do | | | Not begun |

## After an outage

| measure | target | reached | |
| --- | --- | --- | --- |
| The first live frame after 10 s | 1 s | 13.2 s. [A patch](live-first.md) reaches 4.7 s. | Missed |
| The last correction | 5 s, or what the ports allow | The same 13.2 s | Missed |
| [180 s at 1 M events/s](catching-up.md) | 2 s | 3.2 to 3.4 s | Missed |
| `backlog` | 600 M events/s | 347 to 364 | Missed |
| Resuming quickly after a power cut | | | Not begun |

## Scale

| measure | target | reached | |
| --- | --- | --- | --- |
| [Status and metrics](hosts-report.md) | Right, and 1 s at 480 hosts | Right on 48. 480 is extrapolated. | Partly |
| [`upgrade` and `reboot`](many-hosts-a-turn.md) | 10 minutes at 480, with no late frame | 2 to 9 minutes, extrapolated from 24 hosts. Frames were late on a busy machine. | Partly |
| [Adding an instrument](adding-an-instrument.md) | A minute, unnoticed | 51 s on 24 hosts. Viewers reconnect. | Partly |
| [Placement on 480](own-hosts.md) | A host for each node, and archives within 1.5 × | Met for nodes and events in a new cluster, by computation. Frames' hosts write 4.5 ×. | Partly |
| [A lost rack](lost-rack.md) | Replaced | Run on eight hosts | Met |
| [Moving a member of etcd](moving-etcd.md) | No frame waits | 84 to 249 ms | Met, unless a takeover is slow |
| Runs that wait | Bounded | Refused past 1 GiB | Met |
| [A million runs, what stays, 200 sources, 1,024 sensors](not-yet-at-scale.md) | | | Not begun |

## Features and the project

| measure | target | reached | |
| --- | --- | --- | --- |
| [Published results](published-results.md), [cuts and images](cuts-and-images.md), Bluesky | | Built. Only numbers have PVs. | Their two timed targets were not measured |
| [A scan's normalised slice](scan-sums.md), 360 angles | 1 s | 42 s at first, and 0.12 s for each further run | Missed |
| A crystal that turns steadily, a spectrometer's coverage, and the time since a trigger | | | Not begun |
| [Proposals](proposals.md), [the sign-on](sign-on.md), a command after each file, smaller files | | Built | Met |
| Frames' p99 with 150 signed-on viewers | 1.1 × | 1.17, 0.72 and 0.89 ×, on a busy machine | Not shown |
| The Kafka bridge's cores at 80 M events/s | No more | The same | Met |
| Its lines | Under 7,035 | 8,911 | Missed |
| [CI](repeatable-ci.md) | 25 minutes, and five passes in a row | 34 to 42 minutes | Missed |
| The operator's protocols under the simulator | | | Not begun |
| [Files with one job, one pool, invariants as checks](one-job-a-file.md) | | Four files split, one pool, and 49 checks for 27 | Partly |
| A type for each command and record, and one dealer, deleter and reader | | | Not begun |

## New formats

All but the exports' wait for level 4.

| what | commit |
| --- | --- |
| Level 4, and the fields of orders that are times | d79f6d86 |
| The writer of each timing record | 127c2b31 |
| Pulses that are live only by presumption | e6571b83, 6f9da315 |
| The Kafka bridge's cursor 6 | e1d8e426, changed in place by 6f9da315 and adc10589 |
| The doubt of missed pulses, and the emission delay | a1a5ca0f, 96fdd78b, 9fadc6e9 |
| A bank's `pixel_size` | b3f4a4e9 |
| Cuts, vectors and pixels' axes | 371c2488 |
| Published results, and the runs that they used | a4106b20, 00524646 |
| Two copies: the places' key, and three messages | 48097f09 |
| A quiet batch as one piece | 73775e2d |
| Tokens and commands with proposals | bdb78500 |
| The facility file's `sign_on`, and the gateways' kept keys | b6a0d75b |
| `steady_motors` in exports | 2eb4fea1 |
