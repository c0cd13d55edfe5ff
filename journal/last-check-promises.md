# The last check of 0.5.0: the promises

Somebody who wrote none of the product listed its promises, recorded clients under load and faults with new seeds, and judged the record. The program was e4e4cf48.

**In 17 runs with 200 faults and 2.55 billion events, no event was lost or doubled, no bin was wrong, nothing went backward, and no log named a broken invariant.** Ten of the runs failed a time limit on a crowded machine.

## The promises, and what checked them

The [independent check's table](../tests/independent/README.md#what-is-promised-and-how-it-is-checked) has the details.

| promise | here |
| --- | --- |
| Saved means synced on two nodes | Lost quorums, and real losses of power. |
| A saved event counts once in its window and its run, and totals equal a recount | Every bin against the check's own, and a recount without each archive in turn. |
| A complete frame has exactly its events and readings | Every frame. |
| Sequence numbers rise and counts never fall, also between gateways and on new connections | Every viewer and newcomer. |
| 250 ms without faults | Only in the four seconds before the first fault, at about 1 M events/s. |
| A partial frame names what is missing | Every partial frame names something. That it names the right worker needs `stand_in = false`, which was **not run**. |
| Corrected within 5 s of recovery | Every window. |
| Overload drops nothing that was acknowledged | Full logs, and the crowded machine itself. |
| A node with an old or empty disk catches up first | Logs, archives and etcd, and whole hosts. |
| A whole rack may be lost | Only in simulation. |
| A piece that is not archived in 20 s gets a third copy | **Not checked.** |
| The costs in the manual's table of failures, such as "about 50 ms" for a root | **Not checked** more closely than 2 s. |
| The six assumed inputs, Kafka, `stale=true`, the limits on memory | **Not checked.** They have tests of their own. |

## What the check could not see, and now can

- **Quiet batches as one piece.** That needs a log node beside each node, and `--spread` gives each role hosts of its own. `--hosts` now uses one list. With `quiet.toml`, nearly all batches are too small to cut,
  and log nodes still got 23 to 29 MB as pieces in the first seconds, so they took the new path.
- **A missing sync.** Each such host has ext4 on a loop device. A cut stops its processes, shuts the file system down without its journal, and drops its packets. The fault counts only if an unsynced write of the check's own is lost.
  As a control, we made `fsync` and `fdatasync` do nothing. That run failed, though early: after the cut, the hosts' descriptions were empty.
- **A broken invariant,** which a restart hides. The logs are now searched. Those on a disk that was emptied or cut may be lost.

Three trials failed because "a sound gateway gave no totals". The check was wrong: on one list of hosts, a gateway can be on the host that is struck. Such a gateway now counts as a victim. `sources_lose_log_nodes` still cuts gateways off there, and is for `--spread`.
The four trials, on earlier commits, were exact. Three of them also missed time limits, at a load of 50 to 160.

## The runs

The rate was 0.8 M events/s for `quiet`, and otherwise 1 M. All data was in memory but for seed 9208, whose hosts' images were on the machine's disk. Each count of faults includes the closing kill of all gateways.

**Our mistake:** we began with seven runs at once, beside the simulations and others' builds and tests. The load reached 500, with 15 threads waiting for each core. All seven fell behind. Six did not catch up within 30 s of a fault, and so stopped striking early.
We then repeated each seed on ten cores of their own, four at a time and then three. Four kept those cores about 90% busy. No limit was changed.

| seed | hosts and faults | at a load of 500: faults, M events | on ten cores: faults, M events | result there |
| --- | --- | --- | --- | --- |
| 9201 | `quiet` on 5 hosts, `power` | 8, 158 | 11, 118 | Exact. **A window waited 6.9 s** after all hosts' return. |
| 9202 | `odd`, `processes` with a small log | 12, 128 | 27, 195 | Passed. |
| 9203 | `middling`, `--spread`, `links` | 10, 132 | 23, 145 | Exact. **2.3 s with no fault,** and 2.3 s while the roots were cut from each other. |
| 9204 | `uneven` with `--swings` on 6 hosts: links, disks, backlogs, power | 12, 133 | 24, 120 | Passed. |
| 9205 | `odd`, `gaps` | 5, 387 | 16, 155 | Exact. **0.41 s with no fault.** |
| 9206 | `odd`, `handovers` | 2, 139 | 14, 182 | Passed. |
| 9207 | `odd`, every disk in turn | 2, 233 | 12, 166 | Passed. |
| 9208 | `quiet` on 3 hosts, power, on the other 22 cores | | 7, 70 | Passed. |
| 9209 | `quiet` on 5 hosts, `power`, nearly alone | | 9, 60 | Passed. |
| 9210 | `middling`, `--spread`, the cuts at which 9203 was late, nearly alone | | 6, 31 | Passed. No window waited over 0.06 s during a cut. |

At a load of 500, windows waited up to 93 s, gateways refused with no fault, two repairs took over 60 s, and a gateway did not drop its bins in time. In four runs the viewer of `windows()` had not reached the end when the check stopped waiting.
It had skipped no window, and was still moving. Every count and bin of those runs was right.

The three late repeats ran together, and 9209 and 9210 passed the same faults with cores to spare. That points to the machine, but we traced none of them.

Power was cut 34 times: 10 times on one host, 11 on two, and 13 on all. Seven of those also emptied a host's disk. With cores to spare, the loss of one host held a window for 0.04 s twice and **1.08 s** once. That is within the check's 2 s, and was not traced either.

## The long simulations

They ran for ten minutes in six processes on the crowded machine, so they are far fewer than [earlier ones](what-storms-missed.md#the-long-runs). The storms' seeds are between 9,300,000 and 9,704,000. **None failed.**

| simulation | seeds | faults |
| --- | --- | --- |
| Plain; with `--three` | 480; 140 | 15,929; 5,222 |
| `--meddling`; `--restarting`; `--bursting` | 400; 225; 70 | 26,798; 7,632; 6,632 |
| `--narrow`; `--full` | 360; 360 | 30,350; 38,019 |
| `--racks`; `--keeping`; `--lingering` | 30; 10; 4 | 152; 1,761; 31 |
| `--lasting`; `--healing`; `--expiring` | 6; 3; 2 | 206; 112; 93 |
| The log, in all five ranges of seeds | 1,400 | |
| Pieces, with `--keepers` | 100 | |

A series of 100 plain seeds of pieces was ended after 280 s, unfinished. It had printed no violation.

## Not run

The full rate, several instruments, separate machines, a hot bank, ports of limited width with real processes, a write-off, three copies with real processes, the scrub of damaged archives, `--tamper` and `interface.py`.
`processes`, `disks` and `links` were each played only in part. So a backlog behind full ports and a move without room met only the simulations' `--narrow` and `--full`.
