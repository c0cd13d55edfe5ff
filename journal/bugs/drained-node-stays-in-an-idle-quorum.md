# A stream without a writer still counted on a drained node

**Found by** Reading, after an independent test of upgrades, by a model, had stalled with a drained host absent.

**How it showed** In a simulated test. The drain ended and the host was switched off. After the other nodes had
restarted, a stream that had had no writer could not be opened until `halvard log give-up`.

**Cause** Repair moved the stream's copies, but only a writer changes its quorum. The drain looked at the copies alone.

**Fix** A log node renews a quorum that names a drained node, as it does one that names an ended boot, and the drain
waits for that. An idle writer that needs a successor node says that it is alive, and is left alone.

**On the way** The stalled upgrade had another cause: see `drained-node-returns-to-the-quorum`.

**Cost** Each such stream spends an epoch.

**Test** `DrainTest` in `tests/log/machines_test.cpp`.
