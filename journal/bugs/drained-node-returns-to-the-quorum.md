# A drained host was needed again after the others had been stopped

**Found by** An independent test of upgrades, by a model.

**How it showed** One of four hosts was drained. All were stopped, one by one, and only the three at work were
started again. Nothing was saved until the drained host returned.

**Cause** A writer took a drained node when it had too few others. So each host that stopped first gave it a place
in the quorum, and after a restart of all, a takeover waits for every member: see `two-of-three-after-power-loss`.

**Fix** No writer takes a node of a drained machine.

**On the way** Taking it only as the second of two would not do, since hosts that stop in turn come to that as well.
The quorums that 8c0f843 has left cannot be mended, as the drained node may hold entries of them. So the upgrade
starts drained hosts too.

**Cost** A drained host that still runs no longer stands in for a failed one, unless the drain is undone.

**Test** `DrainTest.ADrainedNodeMayStayOffAfterTheOthersWereStoppedInTurn`.
