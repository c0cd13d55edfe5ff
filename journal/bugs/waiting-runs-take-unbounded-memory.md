# Nothing bounded the totals of runs that wait for a silent source

**Found by.** The project's own review of [the fix for a silent source](silent-source-stops-frames.md), which lets any number of runs wait.

**How it showed.** In a unit test, 200 runs of a million full bins took over 256 MiB, which is more than a message holds. A checkpoint was one
message, so none would have been saved, and the log keeps every frame that no checkpoint covers.

**Cause.** Each root and gateway, and the checkpoint, holds the packed totals of every run that is not retired.

**Fix.** A large checkpoint [goes in parts](full-log-releases-frames.md). `ACheckpoint.HoldsMoreTotalsThanFitAMessageAndCrossesAGigabitPort` saves
and loads one of over 256 MiB in the simulator, with parts of the real size. It fails if the checkpoint goes whole.

**The bound.** Once the packed totals take 1 GiB, gateways refuse to start a run, and name the source and the command that closes it. A run counts as at least 256 KiB, so at most about 4,100 wait.
Runs that are queued already still begin, which is 32 at most. Runs that wait only for their audit count too.

The test that pinned the bug asked for 256 MiB, the size of a message, which stopped mattering when checkpoints went in parts. That is about 80 full runs of a million bins, so a dead monitor would have ended a night's scan
to save less than a gateway's pictures may take.

**Measured.** On a running cluster with a silent monitor, runs of 9 pulses were started until the 4,114th was refused. That is ten minutes of pulses. Frames of the other source kept coming, at most 67 pulses behind on a busy machine.
Each root grew from 20 to 330 MiB, and each gateway from 20 to 114. After the monitor was closed, a start was accepted 32 s later.

Through the Kafka bridge, a monitor's producer held its messages for ten minutes of real time while 19 runs of 25 s were taken, at only 360 events a second. The newest frame was under 3.5 s old whenever it was looked at, but for a stall of the machine's disk.
The leading root grew from 21 to 61 MiB, and the bridge from 26 to 31. All runs finished 4.5 s after the producer came back, with exact counts and no gap. This was not done at the full rate.

**Kafka's starts** at first went past the bound, since nobody would hear a refusal.

| option | verdict |
| --- | --- |
| Refuse the start, and report that | Not built. The run would be lost, though its events are saved. |
| Block in the order, as when no ingest answers | Not built. If the silent source is the bridge's own, the bridge must read on to hear it return, so it would wait for ever. |
| Give the silent producer up early | Not built. It makes a gap where waiting makes none. |
| **Number no pulse from that start on** | Taken. The bridge already does so for a silent producer of pu00s. Nothing new is saved, and a crash meanwhile changes nothing. |

The bridge asks a gateway twice a second, and gives at most 32 starts in a step, so that a backlog cannot slip by. The bound is exceeded by the runs that the gateway has yet to see.
My first version took only answers that the log had confirmed. A starved gateway gave none, and all 4,500 runs of a trial began. A lagging gateway is now believed when it says no.

On a running cluster at a load of 40 to 130, a backlog of 5,000 runs of one pulse came with a silent monitor. The bridge stopped after 4,192. The monitor then returned, and 228 s later all 5,000 had exact counts, equal audits and no gap.
That is one run, and too long for the suite, where a stand-in gateway says no. Reading 1 GiB ahead has only a unit test.

**What is still slow.** With thousands waiting, a root copies and encodes every run's summary for each checkpoint. It retired 4 runs a second at first, and 100 at the end. On the busy machine the roots took over from each other every few seconds meanwhile.
A gateway spent most of its time walking the runs at each frame. It now finds the newest from the end, which was not timed.

**Not built.** Leaving the totals in the frame stream, and summing them again when a run ends, would need no refusal. But every gateway answers from them, and each would need that read. Each checkpoint still sends all the totals again.

**Test.** `RunTotals.OfRunsThatWaitAreFullAtTheStatedLimitUntilOneFinishes` and `LiveStateTest.NoRunMayStartWhileThoseThatWaitHoldAllThatTheyMay`. For Kafka, `start_gate_test.cpp` and `tests/kafka/test_waiting_runs.py`.
