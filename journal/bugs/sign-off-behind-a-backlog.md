# Readings were early if timing signed off at the end of a backlog, at new ingests

**Found by.** An independent test of the core under random faults, by a model.

**How it showed.** Timing was killed, the ingests restarted, and a sensor joined. Timing came back, sent its backlog and signed off. Readings were 91 pulses early.

**Cause.** A new ingest dates its first tick by when it read it. Only a prompt tick corrects that, and after a sign-off none comes.

**Fix.** An ingest that found timing under way, and has not seen it run steadily since, dates the sign-off by how far the clock of timing's host was then past its last pulse.

**Weighed.** The sensor's own wall clock could tell the same, but would misplace the readings of every source that joins idle timing by a clock that is ahead.

**Regression.** The first form believed any times, so with times an hour behind, a whole spool went to the sign-off's pulse. An independent test of the change showed that.
They are now used only if they fit the pulses since the ingest's first record (`Stamps.HoldAtNewIngestsWhenTimingSignsOffPromptlyByAClockThatIsBehind`).

**Cost.** The fix works only if timing's times agree with its own host's clock.

**Test.** `Stamps.HoldAtNewIngestsWhenTimingSignsOffBehindItsOwnBacklog`.

**What the fix costs.** An independent test of it, by a model, set timing's clock 0.2 s behind. After a sign-off and a restart of the ingests, readings were then 12 pulses late in two runs of six,
which they were not before. The fix stays, since the old error was 91 pulses with every clock right. The README lists this among the cases with wrong clocks.

**A test that was eased.** `Stamps.HoldAtNewIngestsWhenTimingSignsOffBehindItsOwnBacklog` took the place of an expected failure. It gives timing a right clock and a longer backlog than that had,
so it is weaker, as a model that had not changed it found.
