# Rates that lay outside their doubt

[The doubt](doubt-too-small-with-pulse-skipping.md) was a bound only if each wavelength at a pixel is stamped a fixed number of IDs after its pulse, and that lag is no greater than the
description allows. Nothing checked either. Counts and charge were exact, and only the stated doubt was too small.

| seen | off by | doubt |
| --- | --- | --- |
| A readout stamps with the latest declared pulse, and timing skips the ID after a run of 60 pulses. | 1.67% | 0 |
| A reduction, while the choppers drift through a slower band than the description's. | 5% | 1.67% |
| A detector moves away during a run in a steady beam. | 3.3% | 0 |

## Two bounds

Three earlier mends each added lags or cases to the one bound. This one adds a second bound, which needs only that no lag is over the longest:
**a stretch of IDs gains at most the beam in flight as it begins, and loses at most that in flight as it ends.** It holds however lags change, and does not grow with the number of upsets.
It is not 0 in a steady beam, and would leave no frame a rate. So a sum has the first bound until its own events, readings or windows show a change of lags.

## What the doubt rests on

| assumption | how it is kept |
| --- | --- |
| No stamp is held past a sum's end. | Observed, [through good pulses](#missed-pulses) too. Workers tally the times that overrun the next due pulse, and by how many pulses. The tallies travel with the others, so late events and reductions need no code for it. |
| No stamp from before a sum is held into it. | No event of the sum can show that, so the IDs before a stretch's first good and charged pulse in use always count as doubt. |
| No neutron is stamped before the pulse that made it. | Observed. Such an event is too slow for the band, and counts as doubt. |
| The band and the distances are as described. | Observed. Each frame has how far its motors' readings strayed in the last 64 IDs, which gives the longest lag. A motor without a reading gives 63. |
| They do not change within a sum, or within a flight before it. | Each window has a hash of its geometry, and the wake of the last change. |
| Nor between a slice's last stamp and the next. | If a sum has a move, and its stamps last over a period, each end of a slice has one more pulse's doubt. |
| Each event takes its own pulse's veto. | While a band may be wrong, all beam that can arrive together with that of a bad pulse counts as doubt. |
| Timing keeps its habit of which pulses it declares and charges. | A change of spacing counts as a move. Beam that a wrong guess gave too little weight counts as doubt where the guess ends. |
| A sum's stretches are known. | Each source's are followed through gaps. A ledger counts how often the sensor entered each slice. What is forgotten is counted twice, never left out. |
| Every event has a period. | Observed. A period's slice has no rate if over a thousandth of its source's events passed the flipper after their stamp. |
| No neutron is stamped with a pulse that comes after it. | Observed. A source has no rate if over a thousandth of its times are negative. |
| A table's pixels are within 40 m. | A description or a trial that has one further, and a band, is refused. |

These cannot be observed, and the manual states them:

- The band and the distances are where their readings or the description say, to within each motor's tolerance, from a sum's last stamp until the next. A trial's band held before the run too.
- Pulses come within a thousandth of a period of their time.
- A hold is hidden by twice as many events that overrun as far at other stamps. It is then smaller than those events' own share.
- Charge makes neutrons in proportion.

## Options

| option | verdict |
| --- | --- |
| Always allow for a skip after a sum's end. | Not built. No sum of under 10 pulses would have a rate, and a longer skip would still be outside it. |
| Close a window only once timing has declared the next pulse. | Not built. It is exact and needs no events, but delays every frame by a period, and a stop by as long as timing is silent. |
| Add a hold's beam in its window, and take it off in the skipped one. | Not built. Where the first goes unseen, as in a weak monitor, the second piles up: timing that skips one ID in four would leave no rates. |
| An allowance for each skip or move. | Not built, for the same reason. |
| Take every time of over a period for a hold. | Not built. Readouts that send whole times, or count from the pulse in use, would lose their frames' rates. |
| Compare the latest time at the end with the latest elsewhere. | Not built. One stray event would hide a hold. |
| One flag for a move, for all of a sum's slices. | Not built. One move would take the rates from all of a run's short slices. A ledger adds up the geometry's hash and its square instead, which tell whether a slice has only one. |
| After a move, count the beam in flight at every flip. | Built first. A polarised run that began just as its motor arrived had no rate at all. Now only the flips outside the geometry that has most count. |
| After a hold, use the second bound on both sides. | Built first. A hold only moves events to an earlier stamp, by no more than was seen, and not out of a stretch that goes on. |

## What it costs

A band that changes in the middle of a run with a fast flipper leaves the periods no rate. Each half's surplus may have either sign, and a ledger has only their sum.
`test_rates_under_a_band.py` had such a run and asked for its rates, so its band now changes in another run. A ledger has two more sheets, and each block under a band one more pass over its times.

## Found on the way

The new property test found that a readout which stamps with the latest pulse in use holds a stamp that need not be its window's last.
An independent model, run against a cluster, found five more:

- That readout's hold goes on through declared pulses that are not in use.
- Events with whole times were in no period's bin, which read as a rate of 0 with a doubt of 0.
- A cell that joins banks with different doubts had none, because doubts went by the divisors' rule. The page's caption likewise dropped the banks' doubts when another source had no rate.
- Negative times have a lag beyond the longest.
- A trip just after timing's first pulse was taken for its habit of charging only pulses in use.

**Tests.** `Unrest.*` flies neutrons one by one through made-up beamlines, and counts them with the fold, the root's readings, the sorter and the planner. It has four kinds of readout, skips, trips, vetoes, gaps,
and motors that jump, drift, come back or go unread. `Flight.ARateIsWithinItsDoubtThoughStampsAreHeld` and `test_beam_doubt.py` have the cases above.

## Holds through vetoed pulses, and those with no charge

A readout may also hold its stamp across pulses that timing did declare. In the independent model, one that holds it across vetoed pulses had a rate of 0.926 with a doubt of 0.037,
and one of 0.9944 with none, where the truth is 1. With such a readout, 4 of the property test's 150 nights had wrong rates.
Holds across pulses with no charge, and across every 41st pulse, gave wrong rates too. From the code, there are three ways:

- A stretch that begins with such pulses loses their arrivals to the stamp before it. Only skipped IDs are allowed for there.
- A stretch that ends with them gains later arrivals. Its last stamp is not its window's last, so its overruns pass for a habit, and any declared pulse in use is taken to end a hold.
- Unlike a skipped ID, such a pulse may make neutrons. If the hold outlasts their flight, they are stamped before their own pulse and take an earlier one's veto.
  That changes counts, can happen in the middle of a sum, and is outside both bounds.

### Tried: suspect a source that stamps no event with a marked pulse

[The patch](../alternatives/holds-across-marked-pulses.patch) calls each veto bit, and the lack of a charge, a mark. Workers tally the marks of the pulses that events are stamped with.
If a sum has a mark that a source never stamped, its leading marked pulses count as skipped ones, any overrun counts as a hold, and times too slow for the band add the marked pulses' beam.

| check | without | with |
| --- | --- | --- |
| Nights of 150 with a wrong rate: held across vetoes | 4 | 0 |
| Held across two veto bits of three, one of them outside the mask | 3 | 1 (seed 56, a frame off by 0.43 with a doubt of 0; cause not found) |
| Held across pulses with no charge | 4 | 0 |
| Held across every 41st pulse | fails | fails |
| The model's rate of 0.9944 | wrong | no longer reported |
| The model's rate of 0.926 | wrong | wrong |
| Ordinary readouts' doubts that changed, of 16,644 | | 66, and 11 of their 5,942 rates were withheld |
| 84 process tests of bands, slices and reductions | | 1 fails: a sum in which the beam starts is refused for a held stamp, not for its beam |

So it was not kept. What it taught:

- The guess that one event at a marked stamp clears a readout is wrong. The model's readout never stamps a neutron before its own pulse, so a vetoed pulse still has its own fastest events,
  which is the likely reason for the 0.926. Only an event of an earlier pulse shows that the stamp was renewed.
- An ordinary readout also stamps nothing with a pulse during which nothing arrives, as in a trip. Silence is evidence only where the source's other events say that something was due.
- `added_by` adds a window's `Unrest` again with each correction, so a new sum in it must be left out there. The patch does not do that, and in 11 of 450 nights a run's doubt differs from that of its frames.

### Built: one rule for where a stamp may be held

The failed patch asked the events which pulses a readout ignores. This one does not ask. `Flight::renews_stamps` says that only a declared pulse which is not vetoed and has a charge is sure to renew a stamp.
Every other ID is treated as a skipped one always was, by the same code: it counts as doubt at a stretch's start, it ends no hold, and the stamp before it is one whose overruns may show a hold.
That closes the first two ways. A steady beam has no such IDs, so it keeps its doubt of 0. A pause is no such ID, since no readout knows of it.

The third way can be seen in the event itself. A neutron that is stamped before its own pulse has a time that is too slow for the band, by whole frames. Workers tally those, and each counts as the beam that makes one event.
If they are over a thousandth of the events, they count as whole pulses instead, since they may all be in the nearest pixels. They fall outside the band, so only totals and images gain by them.

| check | before | now |
| --- | --- | --- |
| Nights with a wrong rate: held across vetoes | 4 of 150 | 0 of 1,500 |
| Held across pulses with no charge | 4 of 150 | 0 of 1,500 |
| Held across both | not run | 0 of 1,500 |
| `Flight.ARateIsWithinItsDoubtThoughStampsAreHeld`: rates that reach their doubt | over 2,900 | 2,585 |

At first every span that began with a vetoed pulse had one pulse's more doubt, which `test_together.py` caught with a readout that never holds.
But one neutron of an earlier pulse at the first stamp proves that this stamp was renewed, so the tallies keep the first such stamp, and the allowance then goes.
The last row is the cost where there is no such neutron, as that test tallies none. A block with times of over a period takes one more pass.
A slice's allowance for holds that began in other slices now needs the sum to show a hold. Otherwise a readout that overruns by habit would have had every vetoed pulse of a slice counted against it.

**Test.** `Unrest.EveryRateIsWithinItsDoubtThoughStampsAreHeldAcrossVetoesAndTrips`.

## Missed pulses

A readout that keeps its stamp through a good pulse, as one that now and then misses its timing signal does, put a rate outside its doubt by one pulse's neutrons at each end of a span.
A span whose first pulse was missed has only the events of a steady span, less one pulse's. No function of the span's own charges can tell, and allowing for it always would leave no frame of a steady beam its rate.

### Not built: go by silence, not by marks

Marks cannot cover a readout that misses a good pulse. Each window's tallies could have a bit for each ID that has an event of an earlier pulse, and the latest ID in which any event arrived.
A stretch's silent first IDs would then count as skipped, and arrivals past a silent end as held. A reduction adds up its exposure before its tallies come, and a ledger can only add, so both need a new path.
A weak monitor is often silent, so it needs a rule for how much silence is chance.

### Tried: take overruns in the middle of windows for misses

With [this patch](../alternatives/missed-pulses-seen-within-a-sum.patch), a sum that has such overruns allows for a miss at each of its own and its slices' ends.

| wrong rates in 600 nights with a miss at every 41st pulse | without | with any such overrun counted |
| --- | --- | --- |
| Of runs and reductions | 2 | 0 |
| Of their slices | 9 | 0 |
| Of single frames | 134 | 134 |

It was not kept, because it cannot tell a miss from a habit. The readout of `test_beam_doubt.py` always stamps one wavelength a pulse early. Its run's doubt grew 23 times, and most slices lost rates that were right.
Tallying how many stamps have overruns, and not only how many events, would tell the two apart.

### Built: follow each source from window to window

A missed pulse's events are overruns at the stamp before, which may be in the window before. So a window's tallies now have a `Trail`: for each ID, how many events have its stamp, and how many arrived in it with an earlier one.
Trails add up over shares. When a source's window is whole, the root's `MissFinder` reads the trail, and the frame lists the misses. Windows become whole in order, so one finder for each source is enough, and it is a part of the frame state.
Events of pulses that the source was not live for leave a trail too, so a miss just after a gap is seen.

An ID was held through if events arrived in it and none has its stamp. The finder also learns whether a readout overruns by habit. If it does not, many overruns alone show that a part of it missed the pulse.
A reduction that tries a band out on a run without one has no such frames, and allows for a miss wherever its own tallies cannot rule one out.
An independent test of this fix, by a model, found that a reduction under another band kept the frames' verdict on whether the missed neutrons left the band, and was 7.5% off with no doubt. It now goes by its own tallies for that.
It also found right rates withheld from a readout that overruns by habit. A dark spell unlearnt the habit, so a shutter that opened passed for misses, and a trial's band took the habit itself for them.
Now only stamps with many events rule a habit out, overruns that fade into silence are no miss, and a trial looks for a habit too.
Last, a hold of 10 pulses by half of a bank passed for a habit. Now nothing is learnt in a hold's first 64 IDs, so a habit that begins suddenly widens the doubt for that long.

| wrong rates with a miss at every 41st pulse | before, in 600 nights | now, in 1,500 |
| --- | --- | --- |
| Of runs, reductions, slices and frames | 145 | 0 |

**Cost.** Tallies, frames, exposures and checkpoints each have an appended field. A trail takes about 25 bytes under a band. A ledger does not say where a miss lies, so one miss gives every slice of its sum one pulse's doubt.
A weak source whose times outlast their period can be silent by chance, and then has that doubt too.

**Tests.** `Unrest.EveryRateIsWithinItsDoubtThoughAReadoutMissesGoodPulses`, and the tests of missed pulses in `test_beam_doubt.py`.

### The floor of the test of held stamps

`Flight.ARateIsWithinItsDoubtThoughStampsAreHeld` now tallies the first renewed stamp, as workers do. That raised the rates which reach their doubt from 2,585 to only 2,594, so its floor is 2,590 and not the first 3,000.
