# Reading from the quickest two of three log nodes

## The problem

With pieces, the streams of records, timing and summaries are tiny, and a window passes through them twice.
Each pass took four hops: writer to nodes, back, the commit point to the nodes, and on to a reader. The reader
hung on one node. An instrument has 33 seats on 48 hosts, so nearly every slow host was in some reader's way.
A writer with two slow members waited for them for as long as they were slow, and 1.5 s if they had failed.

## Method

`facility_main`, seeds 1 to 6, 30 s each, a host failing every 5 s: 1,800 windows. The hosts' load and the
faults were drawn from a generator of their own for this. With the world's, any change to the protocol draws
other slow hosts, and one seed's p50 moved from 73 to 54 ms while another's moved from 58 to 68.
Times are p50 / p90 / p99 in ms. *Read* is from ingest to the last node, and *commit* from the root to a reader.
Other parts of the path changed between the three groups, so compare only within one.

| | read | commit | whole |
| --- | --- | --- | --- |
| before | 14 / 19 / 75 | 12 / 16 / 23 | 54 / 97 / 147 |
| all of this but the silent member's replacement | 9 / 12 / 32 | 7 / 10 / 12 | 46 / 53 / 104 |
| and an instrument's streams all on its root's three nodes | 10 / 14 / 42 | 7 / 10 / 13 | 47 / 62 / 121 |
| or all on the next three | 10 / 13 / 45 | 8 / 11 / 13 | 48 / 55 / 107 |
| **as chosen** (af4c925) | 9 / 11 / 24 | 5 / 9 / 12 | 40 / 48 / 93 |
| readers wait for the commit point (`alternatives/log-read-at-commit.patch`) | 14 / 16 / 26 | 10 / 14 / 18 | 48 / 59 / 109 |
| **as chosen, with five slow hosts in place of three** | 9 / 13 / 38 | 6 / 9 / 13 | 44 / 93 / 148 |
| a silent member stays | 9 / 13 / 34 | 6 / 9 / 12 | 44 / 95 / 148 |
| and so do two late ones | 9 / 37 / 72 | 6 / 9 / 12 | 45 / 98 / 148 |
| as chosen, without copies | 9 / 13 / 40 | 6 / 9 / 12 | 44 / 92 / 133 |

An instrument's messages rose by 4%, from 20,600 to 21,600 a second.

## Taking an entry on two members' word (8ae0726)

It saves 5 ms at each pass, and the writer's host is crossed once in place of three times.

The obvious rule is unsafe, in two ways, and `model/log.pml` keeps both as broken variants.

- **The two must be of one quorum.** While a writer moves from ABC to ABD, C and D may both have an entry, and a
  recovery that hears only from A and B rightly drops it. So each member names its newest quorum.
- **That quorum must still be listed.** The writer used to drop the old quorum at once, since it no longer
  counted that quorum's answers. But an append that was on its way could still be synced there, and a reader would
  count it. The writer now keeps a quorum listed until all that it sent there has committed.

A member names a quorum that is no older than any append that it took, because the chain precedes the append on
the same link. Fencing needs nothing new: a member only speaks of what it acknowledged before its fence.

All three members must speak, or a slow one of the two would be waited for. That is three messages a window,
against 2.25 before.

## Copies

Any two of three nodes include one of the two that send the entry. So one late node costs a small entry
nothing, where it costs a large one 23 ms once (`tests/log/lateness_test.cpp`). The simulated facility shows no gain
from that beyond its noise. It has no CPU time, though, and a real log node's thread is 80% busy. They stay for that
reason, which is not measured.

- **Bodies of up to 2 KiB were copied at first.** On narrow ports copies were then 40% of all batches' bytes, and
  now about 27%. They also need credit, so that they stop when the reader falls behind.
- **Sending a head once for all of a process's readers** (`alternatives/log-repeated-heads.patch`) saved 7% of
  those bytes. Their messages already share a packet. It was not worth 70 lines and state on every link.
- **No copies while the process hedges** changed nothing that we could measure, and went.

We chased these because a test of narrow ports failed. Over eight seeds it took 12 to 20 s before the change, 14 to 18 s
after it, and 14 to 30 s without any copies: the stand-ins of that time made it chaotic, and the copies were not the cause.

## Leaving late members (2d84348, aacbc05)

Two late members stop a stream, and with 11 streams that is common. It was half of the read stage's p99.

A writer whose own host is slow sees the same thing, and moving would only add work. No estimate tells the
two apart, so the writer races them: it asks three spares for a word, and moves only if one answers before the
entry commits. Two nodes that fail together now cost 33 to 59 ms, with 1 ms a hop.

Replacing one silent member after 200 ms gains nothing in the table. It is there for a takeover: with one member
away, the failure of a root's host, which holds another, would otherwise wait for one of them to return.

## Takeovers

They had six round trips. etcd is now read while the nodes are asked, and a node's answer to the fence carries
its last entry, which leaves four.

A takeover that took 6.5 s after connections hung was blamed on etcd's pooled connections. Each try took another of up to
48 dead ones, and tries slow down to two a second. A member's second try now closes its idle connections (b65c00a).
A test shows that with one member, but the 6.5 s was not reproduced.

## Not built

- **Holding records that wake nobody,** to send them with the window's last. It would take 3,000 of the 3,600 packets a second
  off ingest's host, and delay a source's acknowledgements by up to 100 ms.
- **One class of links for the log and for pieces.** The log's must ping to learn boots and free space, and must not
  give up on one huge message.
