# A split call of late events counted twice after a crash

**Found by.** An independent test of sources and readings on a running cluster, by a model. The sign-off was found by reading, in a second such test.

**How it showed.** A life ended between the two batches of a late call. The next made the call again, and the run had 2,010 of 1,010 events.

**Cause.** The checksums of an unfinished call were kept only with open pulses. A sign-off likewise closed pulses that the spool's cursor left open, so a life that repeated them had them saved as late.

**Fix.** The stream's state keeps the last 16 unfinished calls of closed pulses, including those that began while the pulse was open. A sign-off's cursor has the pulses that it closes.

**Cost.** Each entry has about 25 bytes more for each call that a crash left unfinished.

**Test.** `Liveness.ASplitCallThatIsMadeAgainAsLateCountsOnce` and `SettingAside.ALifeThatRepeatsWhatASignOffClosedCountsNothingTwice`.
