# A run did not finish if the Kafka bridge was stopped just after it

**Found by** An independent test of [orders beside the bridge](run-beside-the-bridge-starts-early.md), by a model.

**How it showed** After `run stop` and then Ctrl-C of the bridge, the run stayed `running` with 64 of its 125 pulses.

**Cause** A stop takes effect at the pulse that the bridge calls the present, and pulses are closed `disorder_ms` later. The bridge signed off in between.

**Fix** A bridge that is told to stop goes on reading until the pulses before its last answer are closed. The usual rules close them, so no event is late that a running bridge would have counted.

**Not chosen** Closing them at once would make late whatever producers had yet to send.

**Cost** A stop of the bridge just after an order takes about `disorder_ms`, or up to 15 s more in a silence. If the pulses are still open then, it warns and leaves them to the next bridge.
It does not wait for a Kafka that is away, or for an answer that an earlier process gave.

**A second stop** ends a run that still waits. If another run was queued, it cancelled that one instead, since a stop passed over every run that ends at the present.
While timing does not answer, it now passes over a run that has pulses only for one that has begun. A stop of all runs had the same mistake, and left the run waiting.
And the queued run would have taken the pulses that the stop gave up, so it now begins after them. `LateTimingAway.*` shows all three.

An independent test of that fix, by a model, found two holes. `source close timing` forgets the present, so the queued run took those pulses after all. It now waits for the stopped run's former end, or for the present if that had none.
And a run that was shorter than the bridge trails had no pulses yet, so the queue was still cancelled. The timing stream's state has one more field, which tells the runs that were queued before the last stop from one that a script has started since.

**Test** `test_a_bridge_that_is_stopped_just_after_a_run_finishes_that_run`. The test after it checks that the wait ends, and closes nothing early.
