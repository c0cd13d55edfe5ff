# A run did not finish if the Kafka bridge was stopped just after it

**Found by** An independent test of [orders beside the bridge](run-beside-the-bridge-starts-early.md), by a model.

**How it showed** After `run stop` and then Ctrl-C of the bridge, the run stayed `running` with 64 of its 125 pulses.

**Cause** A stop takes effect at the pulse that the bridge calls the present, and pulses are closed `disorder_ms` later. The bridge signed off in between.

**Fix** A bridge that is told to stop goes on reading until the pulses before its last answer are closed. The usual rules close them, so no event is late that a running bridge would have counted.

**Not chosen** Closing them at once would make late whatever producers had yet to send.

**Cost** A stop of the bridge just after an order takes about `disorder_ms`, or up to 15 s more in a silence. If the pulses are still open then, it warns and leaves them to the next bridge.
It does not wait for a Kafka that is away, or for an answer that an earlier process gave.

**What is open** A second stop ends a run that still waits. But if another run is queued, a stop that names no run ends that one instead.

**Test** `test_a_bridge_that_is_stopped_just_after_a_run_finishes_that_run`. The test after it checks that the wait ends, and closes nothing early.
