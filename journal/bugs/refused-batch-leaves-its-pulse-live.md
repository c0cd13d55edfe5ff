# A pulse stayed live though some of its events were refused

**Found by.** An independent test of sources and readings on a running cluster, by a model.

**How it showed.** The first part of a split call was refused, and the rest closed the pulse. It was live with 10 counts and 1,000 `left_out`, so its rate was low.

**Cause.** A refusal only tallied the events. The program could declare a loss, but hears of the refusal only after it has closed the pulse.

**Fix.** The ingest makes the pulse not live, if it is open and within 64 pulses of what the source has told about. A wild ID names no real pulse.
The library declares the same loss for a batch that is too large to send.

**Cost.** A program that sends a refused batch again, corrected, still has that pulse out of its histograms. The events are saved.

**Test.** `Liveness.ARefusedBatchLosesItsPulseUnlessItsIdIsWild`. Two older tests had a refused batch's pulse counted as whole. They now require its events to be tallied as `not_live`.
