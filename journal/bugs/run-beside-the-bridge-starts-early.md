# A run that Halvard started beside the bridge began before its order

**Found by** Suspected in an independent test of the connectors, by a model, and then reproduced.

**How it showed** With `disorder_ms = 1000`, a run that was ordered after 120 pulses began at about the 60th. It could count pulses from before a move that the script had waited for.
Stops, pauses, resumptions and changes of settings were as early.

**Cause** An order took effect at timing's first open pulse, and the bridge declares pulses `disorder_ms`, or a whole backlog, after they happen.

**Fix** The ingest holds such an order and asks the bridge for the present pulse. The bridge gives its producers time, reads all that Kafka has, and works out which ID comes next.
In a silence it counts the empty pulses too, and its cursor binds it to make them. With no answer in 5 s, a start is queued until one comes, and a resumption is refused.

**What the fix broke** An independent test of it, by a model, found two mistakes, which are mended. While the present stood still, a second stop named the run that the first had ended, and the next run went on.
And after a clean stop of the bridge, a stop waited for a present pulse that nobody would declare.

It also found a cost. Without a topic of timing, any order in a silence made the bridge close empty pulses up to that order, as Kafka's own stops do. Events that a producer had held for over 10 s were then late.
A stop needs those pulses, or its run would never finish with the beam off. So the ingest's question now says whether it is for a stop. For any other order the IDs stay free for the producer's pulses
as long as the bridge waits for any producer, 45 s, which is also when a reading makes empty pulses. With the beam off, a change of settings can stay planned for that long.

An independent test, by a model, found that cancelling a queued run still counted as a stop. It no longer does.
Keeping them free for good would leave it planned until the beam returned. Not counting the silence would apply it to held pulses from before its order.

**What is open** A stall that outlasts those 10 or 45 s still makes the held events from before the order late. They are saved in their run's late part, but their pulses are live and empty.
Until the producers return, the bridge reads exactly what it reads with the beam off. So any rule that lets an order take effect without beam closes these pulses too, and a longer wait only moves the limit.
Calling them not live would give a gap to every run that ends without beam, and the events would be late all the same. Leaving them open for events would keep such a run from finishing. Neither was built.
A trial made the promised pulses only once a later message had passed them. No event was late then, but a run that was stopped without beam never got its last pulse, and `InASilenceIsReachedThoughNoPulseEverFollows` failed. It was undone.
A longer `idle_ms` avoids it. A `timing` topic did too, but [its orders acted in the past](timing-topic-orders-act-in-the-past.md). `ThePresent.OpenBugMakesNoEventLateThoughProducersStallBeyondTheirTime` is expected to fail.

[A run also waited](run-waits-after-the-bridge-stops.md) if the bridge was stopped just after it.

**Not chosen**

- The bridge could state its newest pulse with every batch. That is stale by a step, a producer's linger or a backlog.
- The order could wait until its pulse is declared. With the beam off that takes longer than a command may.
- The bridge could number its open pulses when asked. A charge or a veto that came afterwards would be lost.
- The ingest could count on from the last statement by its clock. IDs do not count through a long silence, so a stop would have taken in later beam.

**Cost** An order takes until a later pulse has come through Kafka, or else `disorder_ms`, up to 3 s. While the bridge is dead it takes 5 s, and a stop, a pause or a change of settings
still acts where timing stands, as with any timing source that is away. There is one new message, and appended fields in `Open`, `Batch`, `Command`, the timing stream's state and the bridge's cursor.

**Test** `test_a_run_that_halvard_starts_has_no_pulse_from_before_its_order` and the two after it, `test_an_order_in_a_stall_of_every_producer_makes_none_of_their_events_late`, `LateTiming.*` and `ThePresent.*`.
