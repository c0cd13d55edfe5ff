# Three ways in which missed pulses stayed out of a rate's doubt

**Found by.** An independent test of the fixes to rates, by a model.

| trigger | got | cause | fix |
| --- | --- | --- | --- |
| A readout with one stray event in four pulses missed the last pulse of a window. | 0.95 for 1, with a doubt of 0. | Strays are a habit, and a habit's overruns into silence passed for a shutter that closes. The next window is not known yet, so it looked silent. | Overruns are a habit's only if the pulse before had at least a quarter as many. |
| The band was first set during a run, which was then reduced under that band throughout. | 0.95, with a doubt of 0.017. | One window that had been searched for misses turned the estimate off for the whole run. | The planner notes each source that has a window which was not searched. Its estimate is then added to what was found. |
| A run with no band had one stray event in its last window, and was reduced under a band. | 0.95, with a doubt of 0. | Any overlap in that window was a habit, which then explained every overrun of the run. | A habit explains at most four times the part of the events that it moved in that window. |

**Rejected.** Taking every overrun at a window's end for a miss is simpler. But one closing of a shutter in six would then take the rates from short slices.

A habit that is large enough to pass the new test also overruns the missed pulse's own period, and so shows the miss by itself.

**Cost.** One more number for each source in the frame state, appended. A run that had a band for a part of its time may get a wider doubt in a reduction.

**Tests.** `test_missed_pulses.py`. All three fail without the fixes.

## Two holes in those fixes

Another independent test, by a model, found both. Each has a case in the same file, which fails without its fix.

- The second of two misses in a row had as many overruns as the first, and so passed for the habit. The doubt was half the error. A hold that is under way no longer fades.
- Misses after the band was set were both found and estimated, which took a right rate away. The estimate now leaves out as many as were found.

## Misses below the thresholds

A miss that moved under 2 events, or under 32 if only a part of the source missed, was in no doubt. 20 events of 3,000 made a rate 0.7% low with a doubt of 0.

Adding 31 events to every doubt would have taken the rate from any sum of under 310, even of a readout that never overran. So the finder now keeps the most events that overran into one good pulse without being called a miss,
and the doubt has so many for each end of the sum. A clean readout's is still 0.

My first version also counted the overruns of a habit in pulses that had their own stamps. That gave steady slices of such a readout doubts of 1 to 5%, and bounded nothing: a part of that source could miss any number of events unseen.
That case stays an assumption, which the manual states.

**Test.** `test_a_miss_by_a_part_of_the_source_that_moves_few_events_is_in_the_doubt`.
