# Open bugs in the bridge's handling of producers

A facility in real time, with its own record of the truth, was played against the bridge of 0.5.0 ([its design](../kafka-producers.md)). Each section says whether it is mended, and [another entry](../kafka-odd-producers.md) says how. [Constant ids](kafka-listed-constant-id.md) and [a give-up that marked the future](kafka-give-up-marks-the-future.md) have their own notes. The causes are from reading the code. Seven had a test that fills the topics before the bridge starts. Six of those were seen to pass with the trigger taken out; the late producer's was not tried so.

Unless a section says otherwise: 60 Hz, `disorder_ms = 300`, a run of pulses 120 to 359, one numbered producer for each of two banks and a monitor, and a producer of pu00s with 0.25 uAh a pulse. "Listed" means that the file has a `[[producer]]` for each. The numbers are from the first, real-time runs.

## A leap past a stall

Mended: a silence is filled with IDs for as long as producers are waited for.

**Valid events are in no bin, though tallied as late.** There is no `timing` topic. Two listed producers hold their messages from pulse 300 to 4,500. The monitor is quiet until 4,300, and so speaks first. The leap is over a minute, too long to be filled with pulse IDs, though listed producers are still waited for in it. Their 39,593 events (89%) then come with no id missing, well within `give_up_ms`, and are late and `undeclared`. A run from 120 to 4,599 has 480 pulses for 4,480, and no gap. 0.4.0 also keeps these events out of the run, but gives it an omission.

## Dropped vetoes

Mended: pu00s are counted, and a hole is a gap in timing.

**A wrong answer with no mark. 0.4.0 has it too.** A second producer sends numbered pu00s with only vetoes. It drops those of pulses 200 to 259, which all had a veto, and its ids show the hole. The run has 1,245 counts and 60 uAh for 911 and 45, with no gap, omission, `presumed` or report. `Roster::find` ignores the ids of timing.

## A late producer of vetoes

Mended: it can be listed, and timing is `presumed` unless all its producers are.

**A wrong answer with no mark. 0.4.0 has it too.** The same producer drops nothing, but is first heard at pulse 400, after the run has finished. The run has 1,245 counts for 911, and only the bridge's output says `late`. `[[producer]]` cannot list a producer of pu00s, and timing is never in `presumed`, so a fully listed file gives a record that claims to presume nothing.

## A dropped straggler

Mended: the gap has all of `disorder_ms` on each side.

**A wrong count, marked only as `presumed`. 0.4.0 sees no drops at all, and was not run.** A listed producer's first message out of order, sent at pulse 240 with 500 events of pulse 228, is dropped. The gap is 238 to 243, so the run has 1,214 counts for 1,714. The margin around a hole is as much as the producer has ever been out of order, which is a guess. An earlier build took `disorder_ms`. With learnt producers every pulse is `presumed`, so there the mark says nothing.

## A producer leaves a partition

Mended, for a producer that had only that partition.

**A regression: 0.4.0 is exact.** An unnumbered producer moves from partition 0 to 1 at pulse 60, as after a restart with a new key. It is waited for on each partition that it has used, so the run waits. That was watched for 18 s. By the code it lasts until `give_up_ms`, with pulses lost past the 4,096 open ones, and ends in a gap.

## A sparse producer of vetoes

Mended: it is not waited for, and timing is `presumed`.

**A regression: 0.4.0 is exact at once.** A producer sends a pu00 only when it vetoes, at pulses 50 to 52. It is then waited for as timing, so no pulse is numbered and the run does not begin. That was watched for 25 s. By the manual it lasts for `give_up_ms`, ten minutes, and again after each later veto. No key exempts it.

## Silence at a run's stop

Not mended, since it cannot be without a guess. It is a stated limit.

**0.4.0 was not run for this note.** If the producers go silent exactly at a run's stop, it waits for `give_up_ms`, and then loses its last second as a gap. The likely cause is that a pulse closes only once its producers have sent messages `disorder_ms` past it, so the run needs a second more of pulses.

## A shared name

Mended: namesakes are told apart by their partitions, and both tests have their workload back.

**A regression.** Two producers have one `source_name`, each with its own partition, bank and count (from 0 and 5,000), and events in 70% and 40% of pulses. No pulse is live. `shared_name` needs the same id at the same time, which separate counts hardly ever give. So the bridge reports `missing` and `restarted` for ever, and no report names the cause. `numbered = false` avoids it, but a file without that is not refused. `twins_test.cpp` and a test of `test_restarts.py` had this workload, and now give each partition's producer its own name.

## An empty message

Mended: its id fills its hole.

**A regression: 0.4.0 has no gap**, though it gave the time of 0 an omission. An ev44 with no `reference_time`, or with no events and a time of 0, returns from `take_events` before its id is tallied. Each costs twice `disorder_ms` of healthy data, and a `missing` report. As a heartbeat every 2 s it leaves nothing live.

## A quiet producer shares a bank

Mended: its last message is believed before the pulses would be crowded out.

**New in 0.5.0, and marked.** A pulse closes only at a producer's second later message. So one that sends every 2,400 pulses (40 s), with no id missing and the default `disorder_ms`, overruns the 4,096 open pulses. The bank that it shares with a busy producer has a gap over the whole run. At 60 Hz the limit is 34 s, and not 68 s. A message every 600 pulses is fine.

## A new bridge ends the old one

Mended: it reads the old one's cursor before it joins.

**New in 0.5.0.** At level 4, a new bridge is started while one of 0.4.0 runs. It connects first, so the old one exits ("another source has connected"). Then it refuses the old cursor, and exits too. No bridge is left, and the old program is needed again, which the package has replaced. No count was lost once the old one was started and stopped cleanly.

## A restart that ids cannot show

Not mended, since it cannot be: the promises now assume it away, and `assumptions_test.cpp` shows the two identical inputs.

Before it had producers of vetoes, which changed every seed's story, seed 321 of the simulation in `tests/kafka/simulation_test.cpp` was the one of 1,500 that failed, and the test plays the first 120. A producer sends ids 0 to n and restarts, and its new ids 0 to n are all dropped or late. That looks like one life, so the loss has no gap. No rule on ids can tell. 0.4.0 sees no drops at all.
