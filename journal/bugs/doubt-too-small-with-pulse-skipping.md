# A rate's doubt was no bound

The doubt had been [built](slices-charge-under-a-band.md) and [patched](doubt-ignores-pulse-skipping.md) as an estimate from two lags. Reading it again gave three cases, and working out what a bound needs gave four more.

| case | cause |
| --- | --- |
| With a stride of 4, 41 pulses were 7.3% off in the middle of the band, with a doubt of 2.4%. | Only the least and the greatest lag were followed. |
| With 20 of 30 pulses in use vetoed, a monitor's doubt was 2.5 times too small. | It was divided by all the charge. |
| A monitor that was live for other pulses than a bank added no doubt. | Only the bank's own surplus was looked at. |
| A monitor's own histogram had the detectors' lags. | Its path was never read. |
| Events with whole times, or stamped by the latest pulse in use, have a lag below the band's least. | The least lag went by the flight, and not by the stamp. |
| Where timing declares only the pulses in use, neutrons that were stamped with the other IDs were given to the next pulse. | That was meant to spare a flipper's slices, whose skipped IDs had all been put in period 0. |
| After a change to a slower band, the pulses in flight had been forgotten. | Only the old band's lags were kept. |

## The mechanism

For a lag L, the events of any set of IDs were made by the beam of that set moved back by L. That is a sum over the set, so it adds up as charge does.
Each exposure keeps it for **every lag from 0 to the longest**. Over its own charge, that gives the least and the greatest factor by which any wavelength is off.
A rate by charge is off by at most their distance from 1. A rate by a monitor is off by at most the ratio of the bank's extreme to the monitor's opposite one, in which the pulses in use cancel by themselves.

| option | verdict |
| --- | --- |
| Every lag of one stride, as first proposed. | Not built. It still misses two disturbed ends, the monitors and the stamps. |
| Each source's own range of lags. | Not built. It is tighter by at most the beam in flight at the ends, but no description says how a detector stamps. |
| A sum of absolute differences between neighbouring lags, which needs one number. | Not built. Wavering charges and vetoes inside a run would add to it, so a long run's doubt would not shrink. |
| **Every lag from 0, stored as differences between neighbours.** | Chosen. Lags beyond the band's are then 0, so sums across a change of band need no rule. |

- Beam is counted in whole units of 2⁻²⁴ µAh, and a good pulse has at least one. That replaced the separate count of pulses for timing that states no charge.
- A ledger with 64 lags in each entry would be 6 times as large to read for every instrument. It has sheets of 6 lags instead, and reading stops at the first empty one.
- Every window has the beam of the last 64 IDs, which is up to 320 bytes, with or without a band.
- A pulse in use stands for as many pulses as timing declares and charges in a stride. Before, timing that declared every second ID of a stride of 4, or gave unused pulses no charge, had no rates at all.
  Timing's first charge stood for 1 when it ended a window, so about one replay in seven had another doubt than `test_together.py` works out. The wrong guesses were a change of the longest lag, and timing's first pulse, which had a like fault.

## Where else a rate is made

Going through every place that divides found five more of the kind.

| case | mend |
| --- | --- |
| A period's slice has the events that passed the flipper in it, but a sum's ends go by the stamp. So even in a steady beam a slice of 20 pulses could have the neutrons of 23, with a doubt of 0. | Its ledger follows each pair of a lag and the IDs since the flipper. Only pulses just after a flip add to those. A fixed allowance for each end was not built, since a ledger cannot count its ends. |
| A reduction that tried out a band or a distance had the doubt of the recorded one. | Its coordinator waits for each window's changed settings. That is why every window has the beam of all 64 IDs. |
| A table's pixels were taken to be no further from the sample than the moderator, which a small-angle instrument breaks. | They are taken to be within 40 m. |
| A transmission is a ratio of two monitors, and had no doubt. | It has that of one monitor's rate by the other. It is 3.4% for an empty beam of 1 s that starts with its run. |
| EPICS, Kafka's histograms and the page's regions gave rates without one. | They have it. |

The sheets made a ledger of 8,192 slices and 50 sources pass the size at which counts are taken for malformed. That limit is now what a page's number can reach, and a histogram beyond it is refused.

**What stayed.** The property test's first readout stamped with the latest declared pulse. Where timing skips an ID just after a sum's end, that readout gives the sum one more pulse's neutrons, and seed 7 was 1.85% off with a doubt of 0.03%.
No function of the sum's own windows can tell, since they are closed before the skip is known. Allowing for it always would leave no single frame a rate.
A reduction takes a lagging motor's flights from the recorded description. Both needed [a second bound](rates-outside-their-doubt.md).

**Tests.** `test_rates_under_a_band.py` asks for rates in every way, of a beam whose true rates are known. `Flight.EveryWavelengthsRateIsWithinItsDoubt` counts the neutrons of 500 made-up beamlines one pulse at a time. `test_with_pulse_skipping_the_doubt_covers_the_middle_of_the_band` is the first case.
