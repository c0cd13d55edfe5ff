# A source said that full log nodes did not answer

**Found by** Independent test of the core under faults, by a model.

**How it showed** With full log disks, a source's `trouble` said that the log nodes "did not answer", which
sends an operator to the network.

**Cause** It named every host that had given no receipt.

**Fix** It names those that refused apart from those that are silent.

**Cost** Nothing.

**Test** `ItsTroubleTellsAFullDiskFromSilence`, in `tests/pieces/sender_test.cpp`.
