# Using etcd without waiting for it, or trusting its disks

Figures are from a shared, busy 32-core VM.

## A paused member

A takeover has about 200 ms and needs a swap or two. A client that asks one member and waits would
lose all of it whenever that member is the paused one. So a call that has no answer after 4 ms, or
twice the usual delay, is repeated on the next member, and goes on round every 25 ms, because a
request that was forwarded to a paused leader is lost.

The first swap after a pause, over 20 pauses (`transport_bench`):

| heartbeat, election timeout | nobody paused | a follower | the leader | three idle members |
| --- | --- | --- | --- | --- |
| 30, 150 ms | 4.6 ms | 3.4 (worst 4.9) | 207 (worst 269) | 0.10 cores |
| 50, 250 ms (taken) | 4.9 ms | 4.3 (worst 9.4) | 322 (worst 588) | not measured |
| 100, 500 ms | | | | 0.04 cores |

No setting makes a paused leader fit the budget, and it matters only when an ingest or a root fails at
the same moment. The heartbeats are paid for always, so the middle setting was taken.

## Repeating a swap

Copies of one compare-and-swap are safe, since at most one succeeds. The trouble is the answer: the
copy that is answered first may be the one that lost to its own twin. Comparing values does not settle
that, because two rivals can write equal values, and both would then think that they had won.

So each stored value carries its swap's nonce and the revision that it replaced. A copy that meets a
conflict walks back through the key's history to the write that followed the revision it expected.
That write is either its twin, or proof that no twin can ever succeed. Only silence for a whole second,
or more than 8 later writes, is "unknown". The test races three rivals that write equal values while
members are paused in turn, and checks that the wins add up to the count.

## A member that comes back

An empty disk can be noticed, but an old copy of a disk looks exactly like the real one, and a member
that has forgotten its votes and entries can help elect a leader that lacks a committed write. The log
solves this by trusting a boot and not a disk, and the same works here: whenever the other two have a
majority, a restarting member removes itself, wipes its disk, and joins as a new member. From its
restart to joining took 40 to 350 ms in three trials, the longer ones with an election in them. The
repair path is then the ordinary path, run at every restart.

It starts from its disk only when the others have no majority, as after a power loss. An old disk at
just that moment is not detected. A member with an empty disk waits, unless every etcd host says that
the cluster has never had a leader.

## What went wrong

On one host etcd listens on Unix sockets, so that no other user can reach it and no ports are needed.
It does not remove a socket that a killed member left, so at first no member could restart and no data
directory could be resumed. The trial on several hosts, which use TCP, had passed; the first test of
resuming on one host found it.
