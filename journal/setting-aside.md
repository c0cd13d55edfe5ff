# A spool sets aside what it cannot send

## The problem

Two known issues had one shape. A spool [guessed the era](bugs/spool_after_timing_restart.md) of its batches from wall clocks, and a slow clock
after a boot brought old events into a new run. And the events that [a wrong watermark](bugs/wrong-watermark-is-believed.md) shut out were refused
and dropped. Both journals show that no better guess exists. But nothing forced a guess: the batches are on a disk, and can wait for someone who knows.

Only the design below was built. The options were rejected by argument.

## Which era

A spool keeps the last era that it heard of. If it joins in that one, there is no doubt, and no clock is asked. It used to forget the era whenever it was
opened empty, which is why clocks decided so often.

Otherwise a batch is sent only if steady clocks prove it younger than the era. Ages cannot go altogether: every new spool in an era above 0 takes
batches in the milliseconds before it joins. So each stream's state keeps for how long its writers have seen the era last. The time between writers on two machines counts
only as far as timing's meetings with their clocks bound it. So it is a lower bound, and a lower bound can only set too much aside. The ingests' wall clocks used to give that age.

At first age alone decided. A test then showed a life that had joined the old era, and made one more batch before it heard of the restart. That batch was young enough, and entered
the new era with an old ID. So no batch of such a life counts as proved.

The spool used to be refused whole, and its source stayed down until someone moved the directory. Now the source carries on.

Two tests had been weakened for this design, and a checker objected to both. Neither needed it.

- A good spool was set aside if the ingest that knew the era's age died, and the other had been paused. The meetings that place readings carry that age from one clock to the other.
- A spool of an old era ended a standby, as any good spool does. But its readout may still count in the old IDs, and the standby has joined with the new. It is refused again until the standby has left.

## Which watermark

The first design had the spool hold back any batch that lay behind one of its own unanswered watermarks. That would have made things worse: those
batches are what shows the ingest that the watermark is wrong, and without them it is believed.

The second was to set a batch aside when its refusal arrives. But a refusal moves the saved cursor, so after a crash in between the next life would have passed over
the batch.

So a batch behind a saved watermark is set aside without being sent. One behind an unanswered watermark is sent with no cursor for its refusal, and only batches
that must share its fate follow it, until it is saved or safely set aside.

A new life used to send any events of closed pulses as `late`, since its join may have closed them. Now that late events count, a program that repeats
its input would count twice. The cursor therefore keeps the program's own watermark, and only pulses beyond that go as late unasked.

Events that are set aside are not tallied as `left_out`. That tally never falls, so a run would have gone on lacking them after they were sent. An omission tells of them.

## How they are sent

| option | why not |
| --- | --- |
| The command joins as the source. | It displaces the running readout. |
| The running source watches its directory for released batches. | It needs a second way for when no source runs, and the operator gets no answer. |
| The command reads the archive, as a recount does, to see what each pulse holds. | That needs a host of the cluster, and the spool is on the readout's machine. The look and the write would also race. |
| Each batch is a command to the stream's writer, which reads its own stream's heads. | Chosen. |

The record names its batch, so one that is sent again is recognised for as long as the record is kept. That needs no ticket, and covers a killed command, a lost ingest
and a copied directory.

A batch for a pulse that holds events is taken only if it is proved or declared new. The proof is the spool's order: the saved cursor is its own, in the era that is named,
and the program had not closed the pulse. Comparing contents was weighed. A monitor's events coincide by chance, so it would prove little, and ingest would have to fetch pieces.

## Costs and limits

- A good spool needs a command if a reboot meets a restart of timing, or if the ingests' machines were off for longer than it had seen the era last.
- Before the first batch, the writer reads every head from that pulse to the stream's end, since late events may lie anywhere.
- Events of a doubtful era are mostly of pulses that their source was not live for. They are then tallied and exported, but have no charge, and so no bins.
- Timing's pulses, and readings that state their pulses, are kept and listed, but cannot be sent late.
- A sensors' spool is refused and kept if one steady clock shows that a life without it came later. [Wall clocks used to decide that](bugs/slow-clock-refuses-a-spool.md). Unless one steady clock shows
  its readings to be the newer, they are saved as `unplaced`.

**Tests.** `tests/source/setting_aside_test.cpp` and `tests/e2e/test_set_aside.py`.
