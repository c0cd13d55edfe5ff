# A pulse that a crash cut short passed for whole

Filed as `sources/half_pulse_passes_for_whole`.

**Found by.** An independent test of sources, by a model.

**How it showed.** A readout that was back by the next pulse had 5,100 counts in 6 live pulses of 1,000.

**Cause.** A start just after the open pulses was taken to have missed nothing. By reading, so was a life that only
signed off.

**Fix.** Pulses that were left open are live only if the next life begins with events of the first of them.

**Cost.** Their events are tallied as `not_live`, even if they happened to be whole.

**Test.** `Liveness.APulseThatWasLeftOpenIsLostUnlessTheNextLifeTakesItUp`, in `tests/ingest/liveness_test.cpp`.
