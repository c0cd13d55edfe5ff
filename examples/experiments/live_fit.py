"""Fits silicon's 111 line while it counts, until its centre is known to 5 parts in a million."""

import halvard
import numpy as np
from beam import beam_on

instrument = halvard.connect("diffractometer")


def fit(run: int) -> None:
    """A Gaussian is a parabola in the logarithm. Any other fit would do as well."""
    spectrum = instrument.histogram("d_spacing", run=run)
    counts = spectrum.counts.sum(axis=0)
    near = abs(spectrum.centres - 3.136) < 0.05
    top = near & (counts > max(counts[near].max() / 3, 20))
    if top.sum() < 5:
        return
    x, y = spectrum.centres[top] - 3.136, counts[top]
    (a, b, _), covariance = np.polyfit(x, np.log(y), 2, w=np.sqrt(y), cov="unscaled")
    slopes = np.array([b / (2 * a * a), -1 / (2 * a), 0])
    error = np.sqrt(slopes @ covariance @ slopes)
    instrument.publish("centre", 3.136 - b / (2 * a), error=error, unit="angstrom", of=spectrum)


with beam_on("diffractometer", "silicon"):
    run = instrument.start_run("silicon", result="centre", relative_error=5e-6, seconds=60)
    with instrument.subscribe(lambda _: fit(run), every=0.5):
        finished = instrument.wait_for_run(run)
fit(run)  # Of the final counts.

centre = instrument.result("centre", run=run)
print(f"centre: {centre.value:.6f} ± {centre.error:.6f} {centre.unit}")
print(f"seconds: {finished.exposure.seconds:.1f}")
