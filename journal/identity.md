# Whose disk, whose host

## The problem

At c06fc0c nothing on a disk or a link said which cluster it belonged to. A log node that was started
on another cluster's directory had higher epochs, so its chains overruled the two good ones: a run
counted 800,010 events for 567,784 saved. A host with another version of the facility file gave 7,301
wrong bins under an audit of `equal`. A copy of a host removed the live etcd members. An archive that
mounted late hid two runs. Landed in 8c72c96, 99cff1f and ad5be61.

None of the rejected options below was built. Each fails on a case that can be written down.

## The cluster's identity

- **A key in etcd.** An etcd member's own disk must be judged before etcd runs, and etcd can be founded
  again after losing its disks.
- **A file among the credentials.** The manual's `tar` line names the files to copy, so hosts that are
  set up by it would lack the new one.
- **A digest of the authority's certificate, kept from then on (taken).** Hosts agree without talking,
  at a first start and in a rolling upgrade alike. It is stored in the data directory, so it outlasts new
  credentials, and an empty host asks the others before it falls back on the digest. The price: two
  clusters founded on one set of credentials share it, and only the check of history tells them apart.

## A fork of the same cluster

- **A register in etcd of each start of each disk.** A clone's disk has a start that is not in it. But a
  snapshot of a running cluster shares its last start with the future that the restore abandons.
- **The same, with how far each start got.** It refuses an honest disk that returns after an older copy
  stood in for it.
- **One register for all disks.** If etcd alone is put back, the first disk to start makes the others
  look forked.
- **Compare the chains (taken).** A segment names its writer's random id. A disk contradicts etcd if it
  knows a later or another claim, has another writer for an epoch, or has commits past a seal. The read
  is a swap that cannot win, since a stale read would pass a clone.

A first version let a disk that is ahead of etcd pass if it contained etcd's open segment. That is just
what a clone looks like while the original's writer is still in its epoch, so being ahead is refused.

The first version that landed had a hole, found by reading. A disk so old that the chains have dropped
its segments contradicts nothing, and would have served its own entries until it heard of the chain.
The check now writes the present chains into the disk's notes, and drops the snapshots of such a disk.

Asking etcd at every start would make a crashed log node wait for it. A disk's label therefore gets a
random number at each start, with a copy under `run/`, which is cleared when the whole host starts.

In the log's simulation, 10,000 seeds gave a node a clone's disk 29,532 times and a stranger's 14,507
times, with no wrong answer, no stall and no own disk refused. With the check off, 141 of 200 seeds failed,
77 of them with a wrong answer.

Limits: the check reads the notes, which trail the entries by about a second, so it misses a clone that
ran for less than that, or whose notes are destroyed. Segments from c06fc0c name no writer.

## What to do with a disk that does not belong

- **Move it aside and start empty.** Three copies come back by themselves. But it writes to somebody
  else's disk, and a mistake that is common to all nodes, such as late mounts, begins an empty history.
- **Stay away.** After a power loss no stream opens until every node has answered.
- **Stay off the disk, and answer as an empty one that takes no writes (taken),** but only once every other
  log node has its own. So at most one node passes for lost.

Labelling at every start first kept a process off a full disk, which only that process can free. A label
that cannot be written is now only logged.

## Places

- **Rendezvous hashing** needs no state, but an inserted host takes processes from others, and clusters
  from c06fc0c would all move.
- **Names in the file** (`log-1 = "rack07"`) cannot lead to `hosts = "rack[01-48]"`.
- **Keep the last places (taken).** The next places are a pure function of the last and the file. `up`
  writes them into the lists of `client.toml`, so no format changed and c06fc0c's places are the first
  record. Hosts exchange records on their own ports, because etcd's places are among them. A record that
  fits the file beats one that does not, and then the one that has seen more changes wins.

Only roles with disks are kept so. Others are dealt in turn, so that a new host takes its part of them.

## Names

With the first of two name servers dead, each lookup took 5 s, which is longer than any caller waits.
Now the last known address is used at once and refreshed on a thread. After both ingests were killed,
saving resumed in 0.2 s, with one server dead and with both failing (one run each).
