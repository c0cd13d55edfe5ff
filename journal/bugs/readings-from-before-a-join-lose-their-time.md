# Spooled readings from before a join passed for readings of the join's pulse

**Found by.** A reading of the code, by a model. A simulated test then showed it.

**How it showed.** Two readings that were spooled 10 s apart, before their source had joined, were saved with one pulse
and no time. The same follows an operator's close.

**Cause.** No window had waited for the source, so their own pulses were closed, and they got the first open one.

**Fix.** They still do, since the last is the value in force. But each gets the time at which it was taken.

**Cost.** That time is by the source's clock.

**Test.** `Stamps.FromBeforeAJoinKeepTheTimeAtWhichTheyWereTaken`, in `tests/source/stamping_test.cpp`.
