# Saving readings first, and placing them afterwards

## The problem

The library stamped each reading before it could be saved. It followed timing by ticks, dated them by guessing which were a
backlog, and held readings until it trusted the guess. `bugs/` has over twenty files on that. Each fix added a rule, and four
known issues were left, each with a proof that no better guess exists:

- [A reading that waited for silent timing died with its source](bugs/waiting-readings-are-lost.md).
- [Six ways into the wrong complete frame](bugs/readings-that-timing-cannot-place.md).
- [The producers' delay beside the bridge](bugs/producers-delay-stamps-early.md).
- [A paused `halvard send`](bugs/paused-send-stamps-late.md).

The proofs were right, but all assumed that a saved reading has exactly one pulse.

## The choice

A reading is saved with a time on a named steady clock. The stream's writer places it by a later record, and only by pulses
that timing has declared. Nothing needs a deadline any more, since no outcome waits for timing. Every quantity is an interval:

| what | bounded by |
| --- | --- |
| When the reading was taken | The call, or the last sight of an empty pipe and the read. |
| A source's clock against an ingest's | A round trip, and 200 ppm of the time since. |
| When a pulse began | Its own time, the moment that it was given, and the pulse before. |

If both ends fall in one window the reading has no mark. Otherwise the two ends are its mark.

| option | why not |
| --- | --- |
| Each reader places for itself. | Readers would have to agree on a prefix of two streams, and a better rule would change old runs. |
| Waiting readings in the stream's state. | It travels in every entry. Two offsets do instead, and the readings are read back from the log. |
| Saving the watermarks that wait too. | A source repeats its watermark when asked, and windows wait for a dead one anyway. |
| The placer dates pulses from what timing's library gave. | The result depends on where it began to read. Timing's writer has every pulse in order, and its state outlasts takeovers. |
| Ingests compare their clocks with each other. | It needs a third kind of measurement, and a place to save it. Sources that ask every ingest always have one in common with timing. |
| Believing no pulse's time, so that each began somewhere in the period before it was given. | By arithmetic one reading in six would be marked with perfect clocks. Nobody would read the marks. |
| Listing an estimate in the middle of its range, or at the pulse being given. | Its latest pulse is then not declared yet, and a jump of IDs would break the range. At the latest, a value is also never in force too soon. |

The last has a price. If timing's clock has always been 30 s behind its machine's, readings were right before, and are now listed 30 s late,
with a range that holds the truth. Late producers look the same, and are the likelier of the two.

## What went wrong on the way

- **Only the upper bound of a pulse's date was carried from pulse to pulse.** When timing's clock was set back by 1 s, readings were
  listed 60 pulses late, marked, where the old library had been right. A pulse cannot begin before the last has ended, so the lower bound is carried too.
- **Drift was counted at each step of a chain of clocks.** After an outage of 77 s that made 30 ms, and readings were two pulses off.
  The middle clock's drift cancels, so the reading's age now counts once.
- **A reading before an era's first pulse was exact at pulse 0,** though it might be from before the restart. Working out the storm's
  judge showed this. An era's first record now has the last date of the era before.
- **A new life's first reading lost to one that the last life had stated ahead.** An [old bug](bugs/first_reading_goes_back.md)'s test caught it.
- **Placing at once when timing closes a window** would put one more commit ahead of the watermark's. The placer waits for the
  answer to its tick, and writes one entry, unless the source has left the last tick unanswered.

- **A backlog of pulses without times was listed 3 s early,** though marked, where the old library had been within two pulses. We had weakened its test, arguing that
  a backlog looks like a stop of the beam. It does so for one pulse only, since the beam never runs fast. Late pulses that gain on the clock now keep the beam's pace in the guess.
  With real jitter a slow backlog will fall back to the earlier guess, and the mark is the same either way.
- **A late reading of a pulse that was never declared had a range that ended too soon** (seed 154 of the storm). IDs were counted on from the pulse before,
  and had jumped. Its range now reaches to the next declared pulse.

## Figures

The simulator ran `ASensorSource.ClosesEachWindowWithOneEntrySoonAfterTiming` on both designs. It times 190 windows, from timing's commit to the sensor's.

| | median, ms | worst, ms | named durations in ingest and the library |
| --- | --- | --- | --- |
| 14da856 | 3.0 | 4.2 | 38 |
| Placing afterwards | 2.9 | 5.2 | 32 |

## What is left

The manual lists three assumptions. None can be checked from inside. A virtual machine that is frozen with no trace in
`CLOCK_BOOTTIME` breaks the first until its next comparison, up to 1 s later.

Take the second. A pulse whose time is 10 ms late, and which is given as it ends, sends the same bytes at the same moment as one that truly began 10 ms later.
A mark for every reading within a period of a window's edge would cover both, but would fall on a third of all readings with perfect clocks, and still assume that the program is prompt.

If timing leaves a real pulse undeclared right beside a jump of IDs, nothing tells on which side of the jump it was. We first took that for a wrong window.
But all the IDs between two declared pulses are one window, unless a command or a bare watermark cuts them. Then the reading is counted from both ends, and marked if those windows differ.
Either way its order among the declared pulses is right, and so is the value in force at each.

## The storm's seeds

Once a backlog of pulses without times could be dated, seeds 0 to 15 no longer left any reading unplaced. The storm then failed its own check that every mark occurs, though it judged no reading wrong.
It now plays seed 16, which has ten such readings, and 17 as well. The first sixteen seeds and every assertion are as before.
