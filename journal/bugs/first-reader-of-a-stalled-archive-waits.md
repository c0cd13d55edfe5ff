# The first reader of a stalled archive disk waited 10 s

**Found by** A model, when it put back a test that had been dropped as dependent on its seed.

**How it showed** With one keeper's disk hung, one of eleven replays took 10.2 s in simulation, though the
other keeper had everything. The manual promises 2 s.

**Cause** After 2 s the store turned away the readers in its queue, but not the one whose read was under way.
That reader kept to its archiver, which still answered pings.

**Fix** That reader is turned away too. If the read before was also that slow, it waits, since a disk that is
always slow would otherwise serve nobody whose entries cannot be kept in memory.

**On the way** The dropped test left its first replay untimed, taking it for the one that meets the hung disk.
Which one does depends on the seed, so it seemed to be the test's fault. It was not shown on real processes.

**Cost** A read of over 2 s may be made on both keepers.

**Test** `CopiesTest.ReplaysDoNotWaitForAKeeperWhoseDiskHangs`, which now times the first replay too, and
`AKeeperWhoseDiskHangsTurnsReadersAwayAndOneThatIsAlwaysSlowServesThem`.
