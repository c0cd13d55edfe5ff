# Kafka's odd producers

[Counting producers' messages](kafka-producers.md) left [twelve bugs](bugs/kafka-producers-open-bugs.md). Most had one of two causes: timing stood outside the mechanism, or an estimate stood in for what is declared.

## Timing is a source like the others

Its producers had their ids ignored, a flag of their own for being waited for, and no way to be listed. They now go through the same tally and the same choice of whom a source waits for. Not live means undeclared.
The seeded simulation has a producer of vetoes with every fault of the others, and one that speaks only to veto.

**A hole in timing would deadlock.** Holes were judged among the messages passed on, and nothing is passed on beyond a hole in timing. So timing's are judged among the held messages.
For the same reason a pu00 is never put off for want of room: its pulse would be numbered without it.

**Which pulses a dropped pu00 costs.** Undeclaring only the pulses that have no pu00 of that producer would cost one pulse, and not 2 s. But a producer may send a pulse's charge and its veto apart, so the whole margin goes.

**A wrong guess:** that a batch's `presumed` would do for timing. The ingest records it, but runs take marks from the workers' sums, and timing has none. The simulation passed and the process tests did not.
The mark is now on the pulse, and is packed only when set. Marking the banks instead needed no new field, but would have blamed producers that are listed and whole.

**A producer that speaks only to veto** is silent when all is well, so no wait can end. One that has sent nothing but vetoes is not waited for, and timing is presumed for as long as the bridge remembers it.

## A hole is as wide as the declared disorder

The margin was what the producer had been seen to step back, plus two pulses. The first straggler is by definition beyond that. By the declaration, a missing message lies between `disorder_ms` before the last message and as long after the next,
and no tighter bound holds. The price is real: with the default of 1 s, one dropped message costs 122 pulses at 60 Hz where it cost 6, and a 4 s run that drops its middle 2 s has no live pulse. A facility that knows better lowers `disorder_ms`.
The estimate and its partial mark are deleted.

## A leap is filled while anyone may be waited for

Filling only if some producer is behind was rejected. After a beam trip that depends on which message is read first, so two bridges would give one run different numbers of pulses. The limit is now `give_up_ms`. Beyond it the silent producer
is given up, which leaves a gap on both sides of the leap. A step numbers at most 65,536 pulses, since `give_up_ms` may be a day.

## An empty message has an id and no time

Ids are judged in order of time, so it has no place. Holding it until its partition's next message would pin Kafka's offsets for as long as a producer sent only heartbeats. Its id is kept in the tally instead.

The first version let such an id lengthen a stretch. The simulation failed in 18 of 600 seeds, all with a restart and a cut log: an earlier life's empty message was read again, and the real message with that id was then dropped as a repeat.
Now it only fills a hole between two stretches, is ignored in a part of a log that is read again, and expires once a lower id has a later time. The first expiry went by each partition's last pulse, which a repeated message sets back, and marked a healthy seed.

## A restart that ids cannot show

A producer that sends ids 0 to 9, restarts, drops its new 0 to 9 and goes on with 10 has sent the same bytes as one that had no events meanwhile. It needs no silence either, if the messages are all of one pulse.
So the only true mark would be on every pulse of every healthy stream. Kafka's own producer id would tell, but librdkafka does not give it to consumers. It is an assumption of the promises, with a test.
