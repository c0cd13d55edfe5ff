# A pulse that was damaged in the spool passed for whole

Filed as `sources/damage_undeclared`.

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it.

**How it showed.** A source whose watermark lags its events had 57,000 counts in 58 live pulses of 1,000.

**Cause.** The declared loss allowed for events out of order, but not for how far they run ahead of the watermark.

**Fix.** The spool's cursor keeps that distance too, and the loss covers it.

**Cost.** Such a source loses that many more pulses at a break.

**Test.** `Spooling.ADamagedPulseIsDeclaredThoughItsWatermarkLags`, in `tests/source/spooling_test.cpp`.
