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

**A brief hole passed for skipped IDs.** With `disorder_ms = 300`, nine dropped pu00s left 47 pulses undeclared. The ingest takes under a second of those for pulses of another target, which count as time. So the run had no gap, and 48 counts a second for 60.
The simulation has no ingest, and the process test's hole was a second long. A hole in timing now lasts for over a second from its first pulse. A record by which timing declares a loss would cost 14 pulses less there, but needs a new rule in the ingest's timeline and in every recount. At the default disorder it would gain nothing.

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

## Namesakes

Ignoring a shared name's ids gave up what 0.4.0 could do, which is to drop a repeat on the same partition. A name that proves shared is now split into one producer for each partition, and each is counted. Only if two share a partition too are ids ignored.

The old test for sharing needed one id at one time, which separate counts hardly give. Looking for it in the tally, as endless restarts, was rejected on paper: with counts that are a few apart, the second producer's messages have been dropped as repeats by then.
It is seen as messages are read. One producer cannot have two runs of consecutive ids that overlap in time by more than `disorder_ms`. That takes as long to see as a message is held, so hardly anything has been judged under the joint name. If anything has, the run gets an omission, and the open pulses a gap: the simulation found one event lost as a repeat there.

The first version split a single producer at the simulation's fourth seed: after a restart, its new ids went on with two runs that its last life had left. A run that begins now ends all higher ones.

Namesakes without keys, whose counts differ, have no such runs on any partition. They still look like endless restarts, which is marked.

## A producer that leaves a partition

A partition that is silent may be stalled, and a test rightly demands that it is waited for. The two differ only in the past: a stalled one was used beside the others, and a left one before them. So that is the test.
Forgetting any partition after a pause was rejected, since a producer without keys at a low rate pauses on each all the time. One that gives up one of several partitions is still waited for. A numbered producer needs none of this, since its restart shows and clears its partitions.

## A quiet producer

One message alone may have a wild time, so a producer has surely reached only its last but one. That halved the 4,096 open pulses. Believing the last always would let one wrong time close a stalled producer's pulses as live.
It is believed once three quarters of those pulses are open, when the choice is between that and losing them.

## Silence at a run's stop

This is no bug that code can mend. The declaration allows a message of the run's last second to follow, and a producer that has stopped looks like one that is holding it. To close those pulses as live after the timeout would be the guess that was just taken out of holes.
A producer that goes on sending empty messages with their pulses' times ends the wait at once.

## A new bridge beside an old one

The ingest could already show a newcomer the standing of the life that it would end, for spools. The bridge now asks for that, and reads the cursor first. An old bridge that is at rest has no step in its cursor, and is taken over.
If it begins one in the instant between the look and the join, it is still ended, and nothing is lost.

## Runs that Kafka starts, past the limit on waiting runs

This is not mended. Only gateways know what the waiting runs hold. [One attempt](alternatives/kafka-asks-before-a-start.patch) has the bridge ask one before each start, and start anyway after half a second without an answer.
It was not kept, because its refusal was never seen: that takes 4,100 runs, and two tries stalled on an overloaded machine, one after 400. Whether the load alone stalled them is not known. Under that load the question also timed out several times, so the limit would leak. The ingest is the better place, with a new message from the root.

## Size

The adapter grew again. Every one of these is a case that the bridge did not tell from another, and only the estimate of a hole's width and timing's own flags could go.
