# A PV's value was called older than a shared clock showed it to be

**Found by** Seen once in an independent test of the clients and connectors, by a model, and then reproduced.

**How it showed** With `shares_timing_clock`, `halvard epics` was paused for longer than its silence limit, and a PV changed meanwhile. Its age was then 8.9 s for 5.8, with no mark.

**Cause** The program dates a change that it heard late by the last time that it had heard from the IOC. It gave the value again with that age, and a stated age went before the reading's own time.

**Fix** With a shared clock, the ingest lowers a stated age to what the reading's time gives. Without one it stays the oldest that the value can be.

**Test** `Marks.ASharedClockTellsTheAgeThatARelayCouldOnlyBound`.
