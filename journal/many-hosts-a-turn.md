# Many hosts in each turn

## The problem

Without racks, `upgrade` and `reboot` took one host at a time. A host took 6 to 7 s to upgrade, so 480 would take 50 minutes, and at three minutes a boot 25 hours. Both figures are extrapolated.

## Who may go together

A turn is a set of hosts that takes at most one member, or a third, of each *group*. A group is the hosts of one role of one instrument, or those that have the same data. One rule covers etcd, roots, the three keepers of a stripe and the two holders of an archived entry.
The choice is greedy, in the order of the names, and is made afresh before each turn.

| where the groups come from | verdict |
| --- | --- |
| The plan alone | Wrong twice. A stream may commit on a spare, and archives hand old terms on to any of a stream's first twelve archivers, so the plan does not name their holders. |
| The plan, with all twelve archivers of a stream as a group | Not built. It is safe, but 2,500 planned streams of 66 pairs each are more than the 115,000 pairs that 480 hosts have, so most hosts would go alone. |
| **The plan, the log nodes' reports, and what each archiver says that it holds** | Taken. Release 0.4.0 answers both questions already, so the upgrade from it gains too. It costs one link to each archiver in each turn. An archiver that does not answer goes alone. |

A rack still goes as one, but now only if no entry has all its copies there. Before, nobody looked.

A turn has at most a quarter of the hosts, as healing moves at most a quarter. The orders of a turn go out together, since each host tries the new program before it answers.

## Figures

These turns are computed, for twelve instruments of 40 nodes, by `Turns.ManyHostsGoInFewTurnsThatEachLeaveAllThatIsNeeded`. An aged archive has 200 terms of each stream on random pairs of its twelve, which is as bad as it gets.

| hosts | racks | archives | turns before | turns |
| --- | --- | --- | --- | --- |
| 480 | none | new | 480 | 8 |
| 480 | none | aged | 480 | 34 |
| 480 | 24 | aged | 25 | 25 |
| 48 | none | new | 48 | 15 |

So aged archives decide the number. They are spread over many pairs on purpose, so that a lost disk is copied from many at once.

These were run as namespaces, with one small instrument at 600,000 events a second:

| run | load on 32 cores | result |
| --- | --- | --- |
| 12 hosts, of which one was killed in its turn | 90 | A turn took 8 to 16 s, and the count was exact. |
| 24 hosts, from release 0.4.0 | 250 | 6 turns, in 239 s. |
| Those 24, rebooted | 320 | One turn of three hosts. The starved cluster's status was then not clean for minutes, so the command waited. It was ended there, and that run's count was not checked. |

At 16 s a turn, 480 hosts would take 2 minutes when new, and 9 when aged. That is extrapolated, and leaves out the surveys, which grow with the hosts. With boots of three minutes it would be 26 minutes and 2 hours.
**Whether frames stay under 250 ms was not shown.** The machine was so overloaded that frames took 1 s with no operation at all, and up to 21 s during the second run.
`tests/e2e/upgrade_bench.py small --hosts 24 --racks 0` measures it on a quiet one.

Snapshots and checkpoints are in no group, since they can be computed again.
