# Slices by period, time and sensor

## The problem

A flipper that turns every 4 pulses gave a ratio of 1.04 for a true 10, and once periods were counted apart they still could not be normalised:
a run kept one charge. A temperature ramp could only be followed by hand, window by window.

## Where a slice's exposure is kept

| option | why not |
| --- | --- |
| A list of exposures in the run's summary | 8,192 slices of 10 sources are megabytes, and a summary must fit an entry. Sliding sums would have to subtract doubles. |
| The root adds exposures beside the bins, from each frame | A backfill, a reduction and a range of windows would each need that again, and a commit does not say which sources it is the first to hear of. |
| **Whole numbers in further bins of the histogram, filled by the fold** | Kept. |

Share 0 of each source is given its live pulses as items without events. So the tree, snapshots, audits, checkpoints, sliding sums and reductions carry exposures with
no code of their own. A charge is two integers, of 2⁻²⁰ and 2⁻⁵⁰ µAh, which makes its sum independent of order. Storing one in units of 10⁻¹² µAh would have overflowed at 18 million µAh,
which a source that sends picocoulombs by mistake reaches in one pulse.

## Where a sensor's value is applied

These were weighed by reading the code. Only the last was built.

| option | why not |
| --- | --- |
| Nodes read the sensor's stream | A silent thermometer would stop every histogram. |
| Ingest writes the last value that it knows into each window | It is a guess. Counts in a wrong slice would need moving, which is the last option anyway. |
| The root sorts before it commits | It must hold a silent sensor's windows where a takeover loses them, and fold them again. |
| Whole windows are sorted, and those in which the bin changed are set aside | The check of 100 pulses with changes at 40 and 70 would give 64 and 24 for the true 70 and 30. A fast sweep would lose everything. |
| **Workers keep a window's pulses apart, and whoever adds frames up moves each pulse to its slice** | Kept. |

The move is a pure function of the frames, so roots and gateways agree, and nothing on a frame's way to its commit waits for it. It costs a delta of up to six times the bins.
The workers' audit can no longer compare those bins, only their number of events. The recount compares them, from the sensor's own stream.

Waiting windows are in memory and in checkpoints, so they need a bound. A bound in bytes or seconds would make totals depend on when a process ran. The root instead
writes in the frame how many pulses late the readings were, and each histogram's limit follows from its size alone.

## Wrong guesses

- A window without pulses seemed to need no value. But where timing declares every second ID, a band puts half the neutrons in the skipped ones, and
  those would have been in no slice while their charge was. That was found while joining reductions to it, and has a test.
- An event was to take its reading from the pulse in which it passed the sample. That needs the readings of earlier windows, for a gain of the flight
  after the sample, which is mostly under a period. It goes by its stamp.
- Under a band a pulse's neutrons pass a flipper during two periods, so no one charge is exact for each wavelength. A slice has its own pulses' charge, and a
  monitor's histogram with the same axes is the exact divisor.

## How long a user waits

For a finished run, on a machine with a load of 110, in seconds. The first figure of each pair includes reading the totals from the log.

| bins | Python, normalised | `histogram csv --rows 65`, normalised | a map of 512 by 256 over HTTP |
| --- | --- | --- | --- |
| 65 slices of 1,000 | 0.014, 0.002 | 0.10 | 0.007 |
| 8,000 slices of 1,000 | 0.59, 0.06 | 0.16 | 0.013 |
| The same with the sensor's axis last | 0.73, 0.07 | 0.49 | 0.007 |
