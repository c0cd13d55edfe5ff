# Changing log nodes without waiting for etcd

## The problem

A restarted node has forgotten what it fenced, so it takes no appends until the chain names its new
boot. Every restart therefore needs a swap in etcd, and the headline run restarts something every
5 s. In the starting design the writer seals its segment at its own end and opens the next.

To seal at its own end it must stop committing first. A swap takes 3 ms, but 170 to 400 ms when
etcd's leader is paused, and a swap that times out may still happen. The writer then cannot go back to
the old segment, which may be sealed, nor on to the new one, which may not exist. One restarted log
node and a lost etcd would stop ingest, though two good nodes remain.

## Options

These were weighed on paper. The first fails a requirement, so there was nothing to measure.

1. **Seal, then open.** One swap, and the stall above.
2. **Two open segments, each with its own epoch.** No stall. But nodes that stay must be sent the
   uncommitted entries again, readers must know which epoch holds an offset, and recovery must
   share out an overlap between two segments.
3. **One epoch for each writer, and a list of quorums.** A writer has one entry for each offset
   whichever nodes it uses, so stores need know nothing of the change. One swap adds the new quorum.
   The writer turns to it when it knows that the swap won. A second swap drops the old one. Recovery
   ends the segment where no listed quorum can have committed.

We took the third. With three nodes a restart leaves no trace in the chain: after nine rolling
restarts it has one segment (`RollingRestartsNeverStopIt`). A segment's nodes only say where copies
belong, so any log node may change them to replace a lost peer, with no effect on safety.

The price is the few milliseconds between the two swaps. A recovery then has to satisfy both quorums,
and may need all three nodes. Ignoring the old one is unsafe: `model/check` finds the loss
(`BUG_OLD_QUORUM_IGNORED`).

## Smaller decisions

- **A fence does not wait for the disk.** "Absent" means "never acknowledged", and the node checks
  its fence again after each sync. So a node with a slow disk answers a takeover at once.
- **Nothing that a node promises is stored.** It lapses with the boot, which treats an empty disk, an
  old one and a good one alike. The price: after a power loss, recovery needs the whole quorum.
- **A dead member is dropped after 1.5 s**, even with no spare. Otherwise a later power loss would
  wait for a node that had been gone for days.
- **Trimming goes through the chain.** Letting the archiver tell nodes directly needs no etcd. But if
  all three had trimmed an entry and lost their note of the commit point, recovery would take it for
  absent. The price: without etcd the disks fill.
- **An operator's order makes a node count as an empty disk.** The first version made it count as a
  trusted "absent". With one true "absent" beside it, that dropped an entry which the third node held
  and had helped to commit. We saw this while adding orders to the simulation.
