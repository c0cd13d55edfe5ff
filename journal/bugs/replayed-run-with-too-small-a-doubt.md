# Two faults in replaying a run whose beam ends early

Both were found by playing a model of neutrons into a cluster, exporting its runs, replaying the files, and comparing the new runs' rates with the truth.

**Too small a doubt.** Under a band, a replay declares the pulses before the run, so that its first events count. It gave them no charge.
The doubt then took the run to begin with nothing in flight. If it also ended so, as in a pause, the doubt was 0, though the rate was 5.4% too high.
A steady run got a doubt that it did not need, and the one test of this had been written around the difference.

| option | verdict |
| --- | --- |
| Leave those pulses undeclared, as for any other file. | Not built. The doubt would be right, but the replay would have fewer counts than the run. |
| Give them the first pulse's charge. | Not built. It is a guess, and wrong after a trip. |
| Export their charges, which the run's first window has in its `Flight`. | Chosen. They are `earlier_charges`, to 2⁻²⁴ µAh, which is all that a doubt uses. |

**A refused export.** An `event_index` of zeros puts all events in the last pulse. In others' files that means that it was never filled in, and the file is refused.
But an export's `rejected_events` has just such an index if only the run's last pulse was vetoed. Exports are now exempt from that rule.

**Left as it is.** An export lists the counted events of a skipped ID under the pulse before. If their source was not live for that pulse, a replay tallies them as `not_live`.
One such replay had 7,000 counts in a bank for the run's 7,010, and a rate within its doubt. That was [mended next](replay-drops-a-skipped-id-after-a-loss.md).

**Test.** `tests/e2e/test_replayed_rates.py`.
