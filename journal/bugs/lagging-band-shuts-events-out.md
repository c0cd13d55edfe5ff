# A lagging band shut events out of images and of a run's counts

**Seen.** A band has a `wavelength_end`, and a motor moves it as a run of 1 s begins. Until the description followed, the events were out of the old band. The image
and the run's `counts` lacked them and kept their charge, so the rate read 0.7 for a true 1. A `shift` did the same, since it changes the flight path.
Histograms with an axis were right, because they leave a lagging window out.

**Cause.** Images and counts do not wait for motors, so they must not depend on the geometry. They did in two ways: by the band's end, and by the pulse
whose veto an event takes.

## The band's end

| option | verdict |
| --- | --- |
| The image waits for those motors, as other histograms do. | No. A dead motor would blank the picture that people fall back on, and the run's counts would still be low. |
| Refuse `wavelength_end` beside such a motor. | No. A small-angle instrument needs both. |
| Drop such events from histograms with an axis, and keep them in images. | Not built. The fold would sift each block twice, and a sensor's slices would no longer add up to the run's counts. |
| Give such an event a flight of NaN, and count it. | Chosen. It falls off each axis that needs its flight by the rule that there already was, in the fold, the recount and numpy alike. |

`out_of_band` is now a part of the counted events. An export has them with their bank. An event from more than 63 IDs before is `undeclared`.

## The veto

A wrong band takes an event for another pulse's. A scan that pauses, moves the choppers and resumes would lose a few pulses' events, or gain them.

| option | verdict |
| --- | --- |
| Images and counts take the veto of the stamp. | No. That is wrong at every veto, to be no worse during a move. |
| Fold the window again once its readings are known. | Not built. A frame's counts only grow, and a run would wait for a reduction. |
| Say so. | Chosen. The root marks a window in which such a motor lags while the last 64 IDs are neither all good nor all bad. Every exposure adds up `doubtful_pulses`. |

The mark errs on the safe side, since the root does not know the longest flight. A reduction places each pulse by its own readings, and has no such mark.

**Tests.** `test_a_lagging_band_lowers_no_rate` and `test_counts_that_a_lagging_band_may_have_vetoed_wrongly_say_so`.
