# Readings were stamped early while ticks were steadily late

**Found by.** A model's reruns of an old test on a very busy machine, and independent tests of the Kafka bridge and of spools, by models.

**How it showed.** With slow ingests, a slow log or a slow source, and no fault, readings were saved in earlier pulses than their own.
Beside the bridge, which declares each pulse `disorder_ms` late, every reading was a second early.
A source that restarted while the ingests were paused dated its spool by the tail of their backlog, up to 5 pulses early.

**Cause.** The library took any lateness of ticks that did not shrink for an error of its own dates. It could not tell a queue from a wrong clock.

**Fix.** The delay is measured, and taken out before anything is guessed. Timing's library notes when it got each batch, and how old that was.
Each ingest compares that with the promptest batch so far, and a sensor's library does the same for its own link. No clocks need agree.
The bridge states its wait, as the time since it first read of the pulse. Its first form used only the wall clock, and missed by the lead of a producer's. What is left to guess is lateness inside timing's own program. Where the clocks agree, that is now taken for a backlog while it grows too, for up to a minute.

**Regression.** That made readings up to 5 pulses late for 5 s when timing's clock was set back by under a window, as an independent test of the change showed.
A tick that comes when its pulses say, and not when its time says, now shows such a step. The test is `Stamps.HoldThoughTimingsClockIsSetBackByLessThanAWindow`.

**Weighed.** Always believing timing's times would stamp late for good once its clock was wrong.

**Cost.** `Parcel`, `Record` and `Tick` gained fields, about 25 bytes in each entry of timing. Readings wait for as long as ticks are late.
A measured delay fades by 0.5 ms a second, to allow for drift. Timing whose made-up times begin at the present, and then run slow, gets late stamps for up to a minute.

**Test.** `StampsUnderOverload.*`, `ATransit.*`, `test_a_sensor_beside_the_bridge_keeps_its_pulses`, `Stamps.HoldThoughTimingIsAlwaysLateIfItSaysSo` and `HoldWhileTimingsOwnProgramFallsBehindByAClockThatAgrees`.
