# Some simulated seeds healed late after narrow ports

**Found by** Long runs of the narrow storms, and of `AfterTheNodesPortsWereFull` with other seeds.

**How it showed** About one narrow storm in 700 healed in 5.0 to 6.9 s. The other test took 6 to 25 s.

**Cause** The simulator, as [priorities](../priorities.md#narrow-storms-that-healed-late) suspected. Bytes that were
on a wire kept the time that the old rate gave them, so a port stayed booked for seconds after it was widened.

**Fix** A new rate holds for those bytes too. With that, and the fixes of [the overload](overload-feeds-itself.md), 24
seeds of the test heal in 1.8 to 3.3 s. The two were not measured apart. So that the test is no easier, it allows 5 s in
place of 20, on six seeds in place of three. It was not run again with a large cluster's layout.

**Test** `World.ANewRateHoldsForWhatIsAlreadyOnTheWire` and `AfterTheNodesPortsWereFull.StandInsDoNotKeepThemFull`.
