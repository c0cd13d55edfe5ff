# A run that Halvard started beside the bridge began before its order

**Found by** Suspected in an independent test of the connectors, by a model, and then reproduced.

**How it showed** With `disorder_ms = 1000`, a run that was ordered after 120 pulses began at about the 60th. It could count pulses from before a move that the script had waited for.
Stops, pauses, resumptions and changes of settings were as early.

**Cause** An order took effect at timing's first open pulse, and the bridge declares pulses `disorder_ms`, or a whole backlog, after they happen.

**Fix** The ingest holds such an order and asks the bridge for the present pulse. The bridge gives its producers time, reads all that Kafka has, and works out which ID comes next.
In a silence it counts the empty pulses too, and its cursor binds it to make them. With no answer in 5 s, a start is queued until one comes, and a resumption is refused.

**What the fix broke** An independent test of it, by a model, found two mistakes, which are mended. While the present stood still, a second stop named the run that the first had ended, and the next run went on.
And after a clean stop of the bridge, a stop waited for a present pulse that nobody would declare.

It also found a cost. Without a topic of timing, an order in a silence makes the bridge close empty pulses up to that order, as Kafka's own stops do. Events that a producer has held for over 10 s are then late.
That is open, and `ThePresent.OpenBugMakesNoEventLateThatAStalledProducerHolds` shows it. A stop needs those pulses, or its run would never finish with the beam off. A change of settings does not,
but the ingest's question does not say which kind of order it is for, so the bridge alone cannot mend this.

[A run also waited](run-waits-after-the-bridge-stops.md) if the bridge was stopped just after it.

**Not chosen**

- The bridge could state its newest pulse with every batch. That is stale by a step, a producer's linger or a backlog.
- The order could wait until its pulse is declared. With the beam off that takes longer than a command may.
- The bridge could number its open pulses when asked. A charge or a veto that came afterwards would be lost.
- The ingest could count on from the last statement by its clock. IDs do not count through a long silence, so a stop would have taken in later beam.

**Cost** An order takes until a later pulse has come through Kafka, or else `disorder_ms`, up to 3 s. While the bridge is dead it takes 5 s, and a stop, a pause or a change of settings
still acts where timing stands, as with any timing source that is away. There is one new message, and appended fields in `Open`, `Batch`, `Command`, the timing stream's state and the bridge's cursor.

**Test** `test_a_run_that_halvard_starts_has_no_pulse_from_before_its_order` and the two after it, `LateTiming.*` and `ThePresent.*`.
