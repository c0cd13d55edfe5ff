# Upgrading with the beam on

## The problem

An upgrade stopped every host. One number had to be equal on all hosts, and only `up` and `reload` looked at it, so an old process that
woke from a pause was not fenced at all. `reload` never replaced `halvard up`.

## Where the level lives

None of the rejected options was built.

| option | why not |
| --- | --- |
| A key in etcd | etcd may be emptied, and a host must refuse an old program before etcd runs. A number that only rises needs no consensus. |
| Read at start, so that raising it replaces every process again | A second round of restarts, and still no fence for a paused process. |
| Exchanged when a link opens | The greeting has no answer, and a paused process wakes with its links open. A log node that has yet to hear of the order could also pass a new entry on to an old reader. |
| **On every disk, and in every message's header** | Taken. The header already had two bytes for a version. |

The header makes the level a Lamport clock: whatever follows from a write at the new level carries that level. It costs an atomic load for
each message sent and received, and no process wakes for it. Sources' and supervisors' messages stay at level 1, since sources lag by
releases, and since `up` answers hosts of other clusters, whose level must not spread.

A gap remains. A host that misses the order can store new entries for the two seconds until it records the level. If it then dies and
starts with the old program while no other host answers, only the records' own format numbers stop it.

## What a turn is

`halvard up` executes the new program, which keeps its id and children, adopts them, and replaces them one at a time as `reload` does. So
an upgrade needed no new handover: a root or ingest that ends closes its links, and its standby acts at once. I had expected to need
a message for that. A reboot ends the roles in order, 250 ms apart, after moving etcd's lead. The gain of those two steps was not measured apart.

The program used to be part of each process's digest. So after `apt install`, any decision of healing or any drain would have made **all
hosts restart their log nodes at once.** A supervisor now takes an installed program up only at its start, a reload or an upgrade.

Healing is told of a reboot by a leave, which the command gives to the three hosts that call the roll, again and again. One that knows of it
answers that it hears the host, which is already a veto. Draining the host instead would have moved its data.

## The second program

Building another commit costs a whole build, and a switch in the program would test only the switch. `halvard_next` is a relink with one more
file, whose functions the linker wraps around four real ones. At its level, chains are stored and sent in a form that the real program cannot decode.
Two files had to leave the unity build for that. No test fingerprints the formats of a level, so nothing yet notices a change that forgets to add one.

## Figures

`tests/e2e/upgrade_bench.py`, the longest wait from a window's close to its complete frame at a viewer, in ms. The 32 cores also did other
work, at load averages of 25 to 50, which also shared the disk.

| cluster | nothing | upgrades | raise | reboots |
| --- | --- | --- | --- | --- |
| `small`, 6 hosts in 3 racks, 1 M events/s | 23 | 73, 134, 88 | 13 | 48 |
| The same at 4 M events/s | **320** | 140, 125, 210 | **267** | 169 |
| The same, with the data in memory | 9 | 49, 33, 101 | 17 | **356**, 83, 104, 144 |
| `powder`, 200 workers on one host, 4 M events/s | 22 | 126 | | |

Six hosts take 15 s to upgrade and 20 s to reboot, and `powder` on one host 70 s. The cause of the 356 ms is not known: the load had just
risen to 48, and three repeats did not show it. While other work held every sync up by 100 to 300 ms, frames waited up to 1.2 s, in three
clusters at the same moments, whether or not a host was taking its turn. Nothing was measured at 40 M events/s or on several machines.

## What went wrong

- The commands waited 25 s twice for a replaced host that was paused. They now ask first who answers.
- After the order, an old `recount` said that the events were missing or damaged, since its links closed. A command now says that it lacks the level.

## The long run

`test_unattended.py` ran for 38 minutes and 330 runs at 1 M events/s, with the upgrade among its faults, and every count was exact. Two things were not flat. Memory rose from
0.7 to 3.1 GB, in the archivers: one had 690 MB, of which 81 MB were in use; they have since been made to return freed memory. And its archives of 100 MB filled with what is never deleted,
such as timing and summaries, at about 2.5 MB a minute each. It also found [a bug](bugs/deleted-runs-listed-as-kept.md).

Healing still needs one list of hosts. A table by role states where each process is to run, and its places record only the disks.
