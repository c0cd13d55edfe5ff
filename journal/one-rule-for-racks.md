# One rule for racks

## The problem

Four faults of 14da856 had one cause. A model found them by running clusters of six and nine hosts in three racks.

| what happened | the rule that allowed it |
| --- | --- |
| A rack was cut off while sources still reached it. Frames stopped, and its loss then cost 403,334 acknowledged events. | A piece was stored with any two receipts. |
| A stream without a writer kept two members in one rack after a clean status, and could not be opened once that rack was lost. | A quorum took one node of a rack "if it can", and an idle one was renewed only for its size. |
| Both mergers were in one rack. | Mergers went by hosts. |
| Both nodes drifted into one rack, and `check` judged a first start's places. | Nodes went by hosts. |

Racks had been added as a preference, to one chooser at a time: see [the log's](bugs/spare-in-the-same-rack.md) and
[the pieces'](bugs/spare-piece-ignores-racks.md). A preference gives way exactly when a rack is in trouble. And nothing
judged the result, so a clean status said only that every process answered.

Reading found five more of the kind. Snapshots and checkpoints ignored racks. A recovery adopted an entry that two nodes of
one rack held. A writer that reached one rack could displace one that worked. Roots avoided etcd before they avoided each
other's rack. An idle quorum never replaced a dead member, so two hosts lost weeks apart left a stream that could not be opened.

## The rule

`src/model/racks` answers three questions for any holders, be they copies or processes: where the next one goes, whether
these are enough to acknowledge, and whether so many could be placed more safely. It goes by the declared hosts, and never by
those that answer. A rule that relaxed when racks fell silent would relax for the cut-off rack too.

With two racks, two hosts are still enough. Otherwise either rack's outage would stop all saving.

## The log

Only the last option was built. The others fail on reasoning.

| option | verdict |
| --- | --- |
| Keep three members, and commit only on two of different racks. | Readers and recoveries count members too, so all three would need the racks, and the same racks. Those would have to be stored in the chain. And with members A, B1 and B2, A is needed for every commit anyway. |
| Let two members share a rack during an outage, and move back afterwards. | It mends the idle stream, but acknowledges on one rack's word meanwhile. |
| **No two members in one rack.** | A quorum has two members while a rack is away. Any two members still commit, so readers, recoveries, stored chains and `log.pml` stay as they were. |

The price is paid only while a rack is away. A paused member then costs a move to a spare, under 100 ms in simulation, where it had
cost nothing. The third copy is made by repair, once the absent node has been silent for 30 s.

An idle quorum is renewed if a safer one answers, or if a member has been silent for 30 s. Two dangers came with that:

- Two members that cannot hear each other would drop and restore each other for ever. So only the first member that answers judges.
- A member could displace a writer that is alive, idle, and hears other nodes. Such writers used to guess when a log node might want
  their stream, and spoke up. Now the node asks.

When a file first declares three racks, a crowded quorum goes on committing until its writer has swapped it, which needs etcd.
The status has a problem for that time.

## Pieces

The layout already named the hosts' racks, and a stripe's keepers span three if there are three. So a source derives the rule, and no
message changed. Ingest checks it again, and has a source that breaks it send whole batches.

Any two racks of three include one on the majority's side, so what is listed can be read there. That is why frames go on.

A relay in the cut-off rack signs at once and passes nothing on. If the hosts were simply tried in turn, a large rack would cost a
doubling wait for each of its hosts. So a second copy is never sent where it would not count.

Nine hosts on one machine took 600,000 events a second, while each rack in turn was cut off for 21 s. Both runs were exact, and no
window stayed incomplete. The load average was 28 to 62 on 32 cores, so the peaks say little, and the cause of the 1.16 s was not found.

| from a window's close to its complete frame | medians, ms | the longest wait in each span, ms |
| --- | --- | --- |
| Before any cut | 10, 10 | 40, 50 |
| The first 6 s of a cut | 7 to 17 | 70, 70, 440, 50, 480, 650 |
| The next 15 s | 9 to 17 | 1,160, 150, 160, 270, 30, 40 |

With four racks or more, two that are cut off together can still take both copies. No single rack's loss then loses them, but
their windows wait for the split to heal.

## Processes

| option for nodes | result |
| --- | --- |
| Move one only if all share a rack. | Built first. With racks of 2, 1 and 5 hosts, two nodes of three shared a rack, and frames were incomplete for 2.8 s and more when it went. A parent takes the lateness of most children for overload, and waits 1 s for each stand-in. Three of the first eight storms showed it. |
| Equal parts for each rack. | Not built. With racks of 2, 15, 15 and 16 hosts, each host of the small one would get a stripe of every instrument: 12, against a mean of 4. |
| **At most half in one rack, if the hosts allow.** | It binds only where a rack is large or a group is small. |

Stored places change only where a group is crowded, since a stripe's archive moves with its first node. Two crowded clusters of 14da856,
on six hosts, were upgraded. One merger moved in the first and one node in the second. Without the rack that had been crowded,
the old runs and a new one then recounted exactly.

etcd's members still move only by an order, since one that moves starts empty. `reload --all` gave that order already, and `drain --undo`
now does. The status reports the need.

## The storms

`storm_main --racks` places a cluster by the product's own code, and counts the racks whose disks hold each acknowledged block.
It catches three planted bugs, which are the old rules. `model/racks.pml` checks the choice of nodes in 37,684 states.
The log's own simulation has racks from seed 4,000,000 on, and its first 3,000 such seeds pass.

Three things that the first storms asked for were beyond the promises:

- It took a rack away half a second after another host had restarted, while the status still said so. An idle stream then waits,
  [as after a power loss](../README.md#known-issues). It now strikes at the moment when the log stops complaining.
- It took the leader's rack away before the very first window. A takeover waits longer while no window is due, and the tree then sees
  a backlog, so complete frames came after 2 s. It now strikes once frames flow, and allows 1.5 s.
- It lost both ingests' hosts for good, one after the other. Only a change of the file moves a process, so it now spares each role's last.
