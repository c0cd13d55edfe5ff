# Under a band, pulses in which the beam started or stopped had the wrong charge

**Seen.** Neutrons fly for two periods, and the beam comes on for the last 15 pulses of a sensor's slice. The slice had 15 pulses' charge and 13 pulses' neutrons,
so it read 13% low, and nothing in the answer said so.

**Cause.** An event's window, run and slice go by its stamp. Charge goes by its own pulse. The two differ by the beam in flight at the start, less that at the end.
That holds for any sum, and not only for slices. Our own examples had it: the generator's beam began with each run of 1 s, whose slowest neutrons lacked over a tenth.
Their ratios hid it, since every run lacked the same.

| option | verdict |
| --- | --- |
| Slice by the pulse that made the neutron, as filters do. | Not built. Each frame would need the readings of the 64 IDs before it, and a window's fold up to 70 slices instead of 6. It is wrong for periods, and leaves a run's ends as they are. |
| Move the charge by the flight. | Not built. The flight differs by wavelength and pixel, so a doubt would remain. A monitor and a flipper would each need another move. |
| Give no rate where the charge is off by over 1%. | Built first, and dropped. It failed 21 tests, with all four examples among them. One vetoed pulse at the edge of a run of 1 s took its whole curve away. |
| **State the doubt in every answer, add it to a curve's errors, and give no rate above 10%.** | Chosen. |

## How

Each window records the good pulses that are in flight at its start, and the two lags of the band. So the surplus of any pulse is a function of one window,
and it adds up wherever charge does: in runs, sliding sums, ledgers and reductions. Without a band that is a few bytes.

- The lags are those of the fastest neutron to the nearest detector and of the slowest to the furthest. A lag between them can be worse only if both ends are disturbed.
- Ingest reads no table for them, so a table's pixels count as anywhere within the moderator's distance of the sample.
- Skipped IDs leave their part to the next pulse. Counted one by one, they gave a flipper's slices a doubt of half in a steady beam.
- Where timing states no charge, good pulses are counted instead.
- A ledger's numbers cannot be negative, so each surplus brings a bias that the reader takes off.
- A reduction follows the flight again, with only the pulses that pass its filter.
- A file lacks the charges of the pulses before its run, so its replay has a greater doubt than the original.
- The recount does not check the doubt, which changes no count.

## What the first version missed

**Pulse skipping** was [patched](doubt-ignores-pulse-skipping.md), and then the two lags were [replaced by all](doubt-too-small-with-pulse-skipping.md).

**Files and arrays.** A CSV file and a scipp array gave rates without their doubt. `to_scipp_group` gave a bank that had no rate a charge of 0, so a sum of runs kept its counts without their charge.

**Tests.** `test_beam_doubt.py` plays neutrons of two lags in a beam that trips, and finds each slice's error equal to its doubt.
`test_a_slice_in_which_the_beam_starts_has_the_right_rate_or_none` is the case that was first seen.
