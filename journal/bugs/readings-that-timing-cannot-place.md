# Readings that timing cannot place in time are in the wrong complete frame (open)

**Found by.** An independent check of the manual and the journal against the promises, by a model. Each case is what an earlier fix left.

| how it shows | cause |
| --- | --- |
| Timing stops in the middle of a window. Readings of the stop are in the next window. | The source closes each window by its own clock, before timing's tick. |
| Timing is cut off for over 5 s, and the program flushes, signs off or fills its buffer. Readings go to where timing was last heard. | Timing that is cut off looks like timing that has stopped. |
| Timing that had signed off begins while it alone is cut off. Readings go to where it signed off. | It looks like timing that is still idle. |
| Timing that had signed off begins in a short pause of the source. Readings from then to the pause's end go to where it signed off. | [The pause is not noticed](paused-send-misses-timings-return.md), so the tick is dated by its coming. |
| Timing's backlog gains under 3% on the clock, or 0.3% where the clocks agree. Readings are early by its length. | It looks like timing whose clock or rate is off. |
| A spool's readings from before its source joined go to its first open pulse, with their own time. | Their windows did not wait for the source, and are complete. |

A spool's readings can also be off by the error of the ingests' clocks, if timing has signed off and both the source and its ingest have
[restarted since](new-life-stamps-by-an-undated-tick.md). Nothing else then links them to the pulses.

**What has no fix.** In the second and third, the cluster and the source see the same whether timing stands or is cut off. If it stands, it may do so for
days, and a flush must end. In the fifth, only a clock that is known to agree with timing's could tell. In the sixth, a complete frame would have to change.
A source that knows its pulses can give them, and is then right in all but the sixth.

**Weighed.** The first could be mended, by stamping no reading before its window's tick, and listing every pulse's time in that tick. Each reading's outcome would
then wait for its window to end, and every frame for the sensors' round trip. It was not built.

**Test.** Those of `DoubtfulStamps`, in `tests/source/stamping_test.cpp`, which are expected to fail.
