# The Kafka bridge counts its producers' messages

## The problem

The bridge decided that a pulse was complete from silences and clocks: waits of 2, 10 and 45 s, graces after outages, a watch on replicas, and empty pulses made from its own clock. Each bug had added a rule.
Scripts against mock brokers still showed wrong answers with no mark:

| case | truth | answer |
| --- | --- | --- |
| A producer drops 2 s of messages | 16 counts/µAh | 8 |
| 30 messages are sent again, to another partition | 480 counts | 600 |
| A log is cut short, and one producer's clock is 1 s fast | 964 counts | 1,084 |
| A topic is recreated while a producer holds 1 s of messages | 960 events | 724 |

All four have one cause. Progress and repeats were judged by partition and by Kafka's timestamps, and neither says anything of what a producer has sent. Its `message_id` does.

## The design

**A clock may end a wait, but never makes a pulse live.**

- `Tally` holds one producer's ids as stretches, usually one. It finds repeats, holes and restarts.
- `Roster` reviews the producers between two steps. It writes into the checkpoint how far each source may close, and which times are lost.
- `seal` applies that within the next step. Each source has its own watermark, so a silent producer holds only its own sources, which tell Halvard of no pulse and need no memory.
- `Pacer` only decides when pulses are numbered and shown.

## Choices

**When an id is judged.** The first plan judged it as the message was read. That depends on how partitions are interleaved, so a new bridge could not repeat a step. Worse, the cursor would list ids whose events were only held in memory.
If Kafka lost those, they would be taken for repeats on their return. Ids are now judged as their events are passed on, in order of time. A held message that is lost is then simply a hole.
Closing by that tally alone would add a second `disorder_ms` to every frame, so the review adds the held messages to a copy of it.

**Where decisions live.** Giving a producer up depends on the clock. Within a step, every such input would have to be saved with the step. Between steps it is only state. The horizon already trailed by one step, so this costs no latency.

**When a hole is final.** The plan said "once every partition has passed it". The simulation marked healthy streams within its first seed: a producer that flushes a backlog without keys has passing holes,
while other producers have carried every partition far beyond them. It must be the producer's own progress on each of its partitions. Keeping that only in memory, with the partition's last pulse as a new bridge's guess,
lost charges at seed 5, where timing stalled, a partition was hidden and the bridge crashed. It is in the cursor now, for up to 768 pairs.

**How wide a hole is.** This was [undone later](kafka-odd-producers.md#a-hole-is-as-wide-as-the-declared-disorder). By the declared disorder, a missing message may be a second from its neighbours. That margin left nothing of a 4 s run that dropped 2 s, and would cost 120 pulses for each dropped message.
But `disorder_ms` is mostly linger, which does not change the order of ids. The gap now takes two periods more than the producer has been seen to step back. That is an estimate, so the rest of the margin is listed as presumed.

**Thousands of holes.** A hidden partition of a producer without keys leaves a hole every few messages, and the cursor has 64 KiB. Joining holes would take their messages for repeats.
So beyond 256 stretches, messages are put off: they stay in memory and in Kafka until the tally has room.

**A returning backlog.** One step could read 5,900 pulses of it, while the review that lets them close comes afterwards. That passed Halvard's 4,096 open pulses, and made a gap of 2,032. A step now adds to at most 512 numbered pulses.

**A source with two producers, of which one is silent.** The other's events open a pulse each, so the limit of 4,096 is real. Holding them would take 240 GB for ten minutes at the full rate, and leaving them in Kafka would stop the other sources on that partition.
The oldest pulses are given up instead. That is 68 s at 60 Hz, and it leaves a gap.

**Ids alone are not safe.** Two producers may share a name, as one of the project's own tests did. In step with each other, the second's messages would all be repeats. A table of 65,536 recent checksums finds two messages that differ only in their bytes,
and the name's ids are then ignored. Out of step they look like endless restarts, which is marked.

**pu00s may share the count.** Then the ev44s' ids have a hole in every frame. Taking every pu00's id would instead drop events where the counts are separate and in step. So they count only once their ids have exactly filled a hole, with none seen on both.

**How runs say what is presumed.** An omission in every run would hide real ones. Runs already had `presumed` pulses, so a batch can now say that.

**One stray message makes no producer.** Otherwise a single test message holds its bank for ten minutes.

## What the simulation found

`tests/kafka/simulation_test.cpp` plays eleven kinds of fault in random mixtures. Besides the above, 195 of its first 1,000 seeds failed:

- A message with one good pulse and one wild one filled its id, so the wild part's pulse stayed live without it. Such a message now spoils the pulses around its first.
- A wild message was saved again with each repeat. The last eight are remembered.
- After a kill and a cut, the step that could not be repeated had saved events whose ids no tally had. Everything up to there is now in doubt.
- The later pulses of a message that was passed over after a cut were saved again.
- The good part of such a message was saved again after a cut, since its id was in no tally.
- A producer that crashed after one message, twice, was taken for one that does not count. That now takes 16 lives.

## What it costs

`tests/kafka/measure_bridge.py --rate 80 --seconds 4`, with numbered messages on 64 partitions, took 8.8 and 8.4 s of processor, against 8.3 and 8.2 s before. The machine was busy, and the runs were alternated.

With the check for shared names hashing only messages' ends, on ten idle cores, alternated with 0.4.0:

| | 0.4.0 | now |
| --- | --- | --- |
| seconds of processor | 8.3, 7.7 and 7.8 | 8.0, 7.9 and 7.8 |
| MiB at the end | 869, 878 and 905 | 963, 991 and 1,041 |

With `--silent`, one bank's producer says nothing from the run's 30th pulse until its end. Each was run once, and every event was saved, with no gap in that bank.

| rate | silence | the bridge's MiB, half way and at the end | longest wait for a frame |
| --- | --- | --- | --- |
| 40 M events/s | 19.5 s | 469 and 489 | 149 ms |
| 0.5 M events/s, on a busy machine | 589.5 s | 41 and 41 | 208 ms |

Ten minutes at the full rate were not run, since the disk had no room for them. The first row's memory still rose by 1 MiB in its last 2 s.

The adapter did not shrink. It has about 8,900 lines, against 7,035 before this and the declared clocks. A search for runs of four or more lines that repeat found only declarations, and one for unused names found one function.
Reading the assembler, the roster, the pacer and the resumption showed no rule that could go without losing a case. The counting of producers (`roster`, `tally`, `namesakes` and `sealing`) has 1,300 lines.

A run whose producers fall silent at its stop now waits for the timeout, and loses its last `disorder_ms`.

## What stays

- After an outage of the brokers, nothing is numbered for 10 s. Events no longer need that, but a run's start has no count, and would come too late.
- A life that sends ids 0 to n, followed by one whose ids 0 to n are all dropped or late, looks like one life. No code can tell. That is the one seed of 1,500 that still fails, 321, and the test plays the first 120.
- A dropped pu00 leaves its pulse undeclared. If only a second producer's vetoes are dropped, that is not seen.
- An ev44 with no pulse time at all leaves a hole, since it has no place in the order.
