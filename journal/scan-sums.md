# A scan as one data set

**Problem.** A crystal's rotation scan could be added up only by a curve's `also`. That takes 32 runs, gathers each again for every answer, and keeps an acceptance for each angle: a weight for each cell and each bin of the monitor.
A model that played an instrument scientist waited 119 s for 33 angles on 524,288 pixels, and got an error. The target was a normalised HKL slice of 360 angles in 1 s.

## The design

`sum=scan:NAME` means the finished runs with that field. A gateway adds each of them once, and keeps the sum.

- **Pictures** add the runs' bins and their `Exposure`s. The result is an ordinary sum, so the divisors, the slices and the files needed no change.
- **Curves** add, for each cell, the counts, the exposure, their variances and their covariance. Each run's come from the same `Rates` as any curve's, and its acceptance is then no longer needed. A test holds the result to that of `also`, in values and in errors.
  Only doubts differ: they are bounds, and are added as they are, where `also` adds them in squares.
- **Late events, omissions and openings** are read from the catalogue for each answer, and are not a part of what is kept. So news of one run does not start a minute's work again. A new reduction of a run, or a run that leaves the list, does.
- **A visitor's** list is filtered by the same `Scope` as the list of runs, each run's sum passes the same `RunGate`, and sums are kept by scope.

| option | why not |
| --- | --- |
| Turn the scan into a long `also`. | 360 angles of 160 × 160 cells and 60 wavelengths are 553 million weights, or 6.6 GB. A gateway also remembers only 256 versions of the settings, and each angle is one, so it would never have had them all at once. Not built. |
| A range of pulses from the first run to the last. | It has the pulses between the runs, other people's runs, and no single geometry. |
| Store the sum in the cluster, as each run ends. | It would make the first answer quick too. But the exposure depends on the view's cells and the monitor that it names, so someone must order it beforehand, and it is a new kind of record. Not built. |
| Include the run that is counting. | Its geometry may still change, and it could not be added once. A scan's table leaves it out too. |

Two questions may hold lists of different ages. At first the older one, being shorter than the sum, would have thrown the sum away. That was found by reading. Now the older list is made again.

## Figures

`tests/e2e/scan_bench.py` takes the plane (H, 0, L) within 0.05 of K = 0, in 160 × 160 cells, on 524,288 pixels, with a monitor of 60 bins from 0.5 to 3.5 Å.

| 360 angles | counts | normalised slice |
| --- | --- | --- |
| The first answer | 1.3 s | 42 s |
| After one more run | 0.005 s | 0.12 s |
| Again | 0.007 s | 0.015 s |

That is one run, with the whole cluster on ten cores of a virtual machine, so with five threads for the acceptances. So the target is met only for a sum that has followed its scan, as an open page's does.

An angle first took 4 s on a crowded machine, where the two changes below together made it 0.2 s. They were not timed apart. It was so slow because every pixel was followed through every wavelength, though only a tenth ever reach so thin a slice. Without gravity, each component of Q only rises or only falls with the wavelength.
So a pixel that is beyond the same end of a range at two wavelengths is left out between them. Threads then share the bins of wavelength, so that they share no weight, and the result does not depend on their number.
They are started by the background thread and so have its low priority, which the painters' pool has not.

The first answer cannot reach 1 s in this way. That is under 3 ms for an angle, whose 56,000 remaining pixels each cross about a hundred cells and bins. It needs the stored sum above.

## Left undone

- **A spectrometer's coverage.** An acceptance follows a white beam. With a fixed energy the path is along the energy transfer, and no monitor gives its weights.
- **A crystal that turns steadily,** counted by each pulse's own angle. It changes the counting path.
- **A scan as a background or a reference,** and transmissions, whose empty beam would correlate all the runs' errors.

## Found on the way

A model that tried it as a user found two mistakes. The motors' positions got no note, since a scan is meant to move them. But without `incident`, an arm that moved halved a rate in silence, so only solid angles now excuse that.
And one point with a dead bank, or a slice that one run never reached, refused the whole curve. Such a run is now left out, counts and exposure alike.

The page wrote a space in a download's query as `+`, which the gateway takes as it stands. No earlier key could have a space, so the first scan named "turn 16:22:17" found it.

## One user could take every place

A gateway holds 256 sums, and at first refused a new one while all were in use. A model that used the manual looped over 400 cuts with a visitor's token, and staff got 503 for as long as that lasted.
Now the proposals that hold the most lose their least recently used sum, if they hold at least two more than the asker's. A fixed share for each would have wasted room while only one group works.
