# After etcd was emptied, two disks could outvote the one with the last entries

**Found by** Reasoning about a failed seed of the log's simulation, while mending `emptied-etcd-forks-the-log`.

**How it showed** In a simulated test. Of the two disks with the last entries, one had gone back to an old copy.
The third node had restarted, and had saved no chain since. The good disk was excluded, and the stream began again 15 entries short.

**Cause** A chain that no other disk had heard of counted as contradicted by its members. That was the only
way to tell an undone history whose early segments were archived.

**Fix** Only a contradiction votes. A chain keeps the writers and offsets of its last 32 archived epochs, so that
an undone history still contradicts the true one. A log node syncs each boot to its disk as it starts, and so
knows a chain that names it. If still no other disk knows anything of the newest chain, the nodes wait for an operator.

**On the way** The first version took any disk that fitted the kept epochs as a witness. Then two restored disks
that had not run since would have followed a third that the restore had missed.

**Cost** Up to 600 bytes in each chain, a note of 64 boots, and one sync at each start. An operator is asked in
place of a vote when a restore missed a disk and etcd is emptied before the cluster has run again, or when the
power failed before that sync and another disk is old.
It is also asked when the last quorum had two members, one of their disks is old, and the segments that the other
disks know are archived. The simulation's operator does not answer that, so 2 of 70,000 seeds ended in this wait:
3611122 and 3618695, at da531f0.

**Test** `Refounding.AnOldDiskAndAMemberThatHasJustRestartedOutvoteNobody`,
`Refounding.DisksThatKnowNothingOfTheNewestChainWaitForAnOperator` and `Continuity.SegmentsThatAreArchivedAreStillCompared`.
