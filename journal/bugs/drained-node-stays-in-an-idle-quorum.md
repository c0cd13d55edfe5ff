# A stream without a writer still counted on a drained node

**Found by** Reading, after an independent test of upgrades, by a model, had stalled with a drained host absent.

**How it showed** In a simulated test. The drain ended and the host was switched off. After the other nodes had
restarted, a stream that had had no writer could not be opened until `halvard log give-up`.

**Cause** Repair moved the stream's copies, but only a writer changes its quorum. The drain looked at the copies alone.

**Fix** A log node renews a quorum that names a drained node, as it does one that names an ended boot, and the drain
waits for that. An idle writer that needs the drained node says that it is alive, and is left alone.

**On the way** The stalled upgrade was something else. Its hosts were stopped one by one with the drained host still running,
so live streams took that as their third node, and it was then a member that did not return:
see `two-of-three-after-power-loss`. With the drained host stopped first, the upgrade from 8c0f843 went on without it.

**Cost** Each such stream spends an epoch.

**Test** `DrainTest` in `tests/log/machines_test.cpp`.
