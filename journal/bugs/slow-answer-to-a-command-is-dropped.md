# No command could succeed while an answer took over 2 s

**Found by.** `test_each_order_takes_effect_at_its_pulse_through_faults`, which failed once under TSan, at a load of 270 on 32 cores.

**How it showed.** `histogram add` said that "no ingest recorded the command in 8 s; it may yet take effect". Frames were still coming, and the kept logs show saves of up to 3.8 s.

**Wrong guesses.** That the machine was simply too slow for 8 s. Then that the two ingests kept taking the stream from each other, since the source had said so several times.

**Cause.** The client dials each ingest again every 2 s, in case its link is to a machine that has lost power. That closed the old link, which calls the command off and loses its answer.
So an answer that took over 2 s never arrived, however long the client waited. The command might well have acted.

**Fix.** The old link stays open beside the new one, and the first answer on any of them counts.

**What stays.** A command needs two saves, for its ticket and for itself. If each takes 4 s, it still ends in doubt after the documented 8 s.
The logs do not tell whether that one failure was within this limit.

**Cost.** Up to nine links for a command that gets no answer, instead of two.

**Test.** `Timeline.ACommandIsAnsweredThoughEachAnswerTakesOverTwoSeconds` gave the same message without the fix.
