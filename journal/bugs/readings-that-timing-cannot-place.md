# Readings that timing cannot place in time are in the wrong complete frame (open)

**Found by.** An independent check of the manual and the journal against the promises, by a model. Each case is what an earlier fix left.

| how it shows | cause |
| --- | --- |
| Timing is cut off for over 5 s, and the program flushes, signs off or fills its buffer. Readings go to where timing was last heard. | Timing that is cut off looks like timing that has stopped. |
| Timing that had signed off begins while it alone is cut off, or declares its first pulses late, as the bridge does. Readings go to where it signed off. | It looks like timing that is still idle. |
| A backlog in timing's own program, which it does not state, gains under 3% on the clock, or 0.3% where the clocks agree. Readings are early by its length. | It looks like timing whose clock or rate is off. |
| A spool's readings from before its source joined, and readings that are given after their pulse has closed, go to the first open pulse, with their own time. | Their windows did not wait for them, and are complete. |

A spool's readings can also be off by the error of the ingests' clocks, if timing has signed off and both the source and its ingest have
[restarted since](new-life-stamps-by-an-undated-tick.md). Nothing else then links them to the pulses. So can any source's, by the error of timing's host,
if it [signs off behind a backlog](sign-off-behind-a-backlog.md) at new ingests.

Beside the Kafka bridge, [the producers' delay](producers-delay-stamps-early.md) shows this in plain use.

**What has no fix.** In the first and second, the cluster and the source see the same whether timing stands or is cut off. If it stands, it may do so for
days, and a flush must end. In the third, only a clock that is known to agree with timing's could tell, or the program itself. In the fourth, a complete frame would have to change.
A source that knows its pulses can give them, and is then right in all but the fourth.

**Weighed.** While timing is idle, readings could wait for as long as it was last late. That may have been an outage of an hour, and says nothing of a first start. It was not built.

**Test.** Those of `DoubtfulStamps`, in `tests/source/stamping_test.cpp`, which are expected to fail.
