# Numbers on the page that looked exact and were not

## The problem

The page was used in Chromium as a scientist would use it, and its read-outs were compared with its own CSV files. Ten differed or misled.
A reduced curve of 12,000 bins read 101,108.8 where the file had 33,119.6. A cell with 46,611,582 counts read 46611580.
A scan of 60 points was downloaded with 20. The gateway's numbers were right in every case. The faults were of five kinds.

| kind | cause | what holds now |
| --- | --- | --- |
| Joined bins | A plot asks for at most so many cells. Only the spectrum asked again after a zoom; curves, cuts, monitors and regions' spectra just stretched what they had. Curves showed the sum, and the rest the mean. | Each asks for the zoomed bins (`zoomedPart`), shows means, and says "mean of 3 bins". |
| Rounding | `toPrecision` pads a long number with zeros. | `measured` keeps every digit before the point. A 32-bit value over 10 million has an exponent. |
| Downloads | They took what had loaded, or the view behind what was shown. | A scan's waits, side-by-side slices are each fetched, and the list has rows for lost records. |
| Marks that the record has and the page dropped | Missed pulses, a changed mask, a pause, `cancelled`, a reduction's filter, `perhaps_absent`. | Each has its words. |
| State in the wrong place | A zoom belonged to a panel and not to its histogram, a dialog to a row that could leave, and a search to a component. | They belong to the histogram, the list and the address. |

## Choices

- **Sum or mean for a curve's joined bins.** A sum changes threefold with the zoom, and makes a false dip in a short last cell. The mean was chosen, as spectra have it.
  Ratios, densities and slices are already intensive, so they are marked and not divided. With `angle`, cells are in Qz and bins in wavelength, so edges are mapped back before bins are counted.
- **64-bit curves, so that every digit is true.** A map of 128 by 128 cells would be 262 kB an update in place of 131 kB, against a viewer's 2 MB/s. A curve is a rate with an error, and seven digits are plenty, so it stays 32-bit and shows that it is rounded. This was worked out and not measured.
- **Making "Run events" stand still in a pause.** Frames have only `run_events`, which is all that were saved. The run's record has the counts, but comes twice a second and may be older at the next gateway, so the figure could fall.
  It keeps its meaning and says what it includes. The list and its CSV have the counts beside it.
- **A new `state` for cancelled runs.** Programs wait for `finished`, and would wait for ever. Only what people read says "cancelled".
- **The beam in a pause.** No frame had the charge of pulses that do not count, so frames have `beam_uah`. It is derived, and nothing stored changes. The overview, which read 0.0 µA in a pause, uses it too.
- **What a scan steps.** A sensor's steps were scored by how little it moved within runs, and a drifting temperature with one reading in each run scores as well as a motor. A numeric field that most runs differ in now wins, since somebody wrote it down.
  The price is that a field which only numbers the points wins over the motor, until the viewer chooses.

## What went wrong on the way

- The search box got `pattern` only for a run's number. Preact sets a property that becomes undefined to "", and an empty pattern refuses all text, so no search worked after one by number. The browser test found it.
- The zoom was first turned into bins by the present binning. A past window has its own, so it goes by the one that is shown.
- A run whose gate never opened showed 11,423 counts and no charge. That looked like a fault of the new column. It is the record's own figure, on an instrument whose neutrons arrive two or three pulses late, and about two pulses' worth.

## A run that waits for workers blamed its sources

The page joined the run's `waiting_for` to the names in its partial frames. The two were built apart, and first met in a full run of CI: with all workers paused, the page named three healthy sources before them.
`waiting_for` has every source that is not counted to the run's end, whoever holds it up. So the page now goes by the frames where it has any. The API and `halvard run list` went on naming the sources.
Now the gateway looks at the run's first window that lacks the source. If that frame does not name the source, it gives the frame's workers instead, as does the refusal of a start, which advised closing a healthy source.
