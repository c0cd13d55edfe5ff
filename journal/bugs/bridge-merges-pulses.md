# The bridge dropped charge when pulses came faster than described

Filed as `inputs/bridge-merges-pulses`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A 14 Hz stream for an instrument described at 7 Hz gave 22 µAh for 35 and 12.7 s for 10,
with no report.

**Cause.** Pulses within half a period are joined, and the second pu00 was taken for a repeat of the first.

**Fix.** Pu00s with different times add their charges, so counts and charge agree. The seconds cannot be
right, since they are pulses over `pulse_hz`. So a join of that kind, or 16 pulses in under 15 periods, is
reported as `pulse_rate` and noted in the run. Without a timing topic, a rate of which every few pulses join
to exactly one period cannot be told from producers whose times differ.

**Cost.** Cursor format 3.

**Test.** `Assembler.KeepsAllChargeOfPulsesThatComeTooFastAndSaysSo`.

**Reclassified, not fixed.** The case that cannot be told is now one of the promises' assumptions, with a test in `tests/kafka/assumptions_test.cpp`.
