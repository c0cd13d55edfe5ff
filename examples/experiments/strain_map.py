"""Maps the strain in a bent bar. The page's Results show the map as it fills."""

import itertools
import time

import halvard
import numpy as np
from simulation import Simulation, random

UNSTRAINED = 2.0268
two_theta = np.radians(80 + 20 * (np.arange(64 * 4) % 64) / 63)
ns_per_angstrom = 505_556.827 * 10 * np.sin(two_theta / 2)


def neutrons(x: float, y: float) -> dict:
    """The bar is stretched along one side and squeezed along the other, most in its middle."""
    strain = 5e-4 * y * (1 - abs(x) / 40)
    pixels = random.integers(0, len(two_theta), 2000)
    spacings = random.normal(UNSTRAINED * (1 + strain), 0.003, pixels.size)
    return {"north": (pixels, (spacings * ns_per_angstrom[pixels]).astype(int))}


def strain_of(centres: np.ndarray, counts: np.ndarray) -> tuple[float, float]:
    """By the peak's centre of mass, in parts per million. Any fit would do as well."""
    strains = 1e6 * (centres / UNSTRAINED - 1)
    mean = np.average(strains, weights=counts)
    return mean, np.sqrt(np.average((strains - mean) ** 2, weights=counts) / counts.sum())


instrument = halvard.connect("engineering")
scan = time.strftime("bar %H:%M:%S")
xs, ys = np.array([-20.0, -10, 0, 10, 20]), np.array([-2.0, 0, 2])
axes = [halvard.ResultAxis("y", ys, "mm"), halvard.ResultAxis("x", xs, "mm")]
strains, errors, expected = np.full((3, len(ys), len(xs)), np.nan)
spectra: list[halvard.Histogram] = []
with Simulation(instrument, neutrons, x=0, y=0) as simulation:
    for at in itertools.product(range(len(ys)), range(len(xs))):
        simulation.move(y=ys[at[0]], x=xs[at[1]])
        run = instrument.count(seconds=0.3, fields={"scan": scan})
        spectrum = instrument.histogram("d_spacing", run=run.id)
        spectra.insert(0, spectrum)
        strains[at], errors[at] = strain_of(spectrum.centres, spectrum.counts[0])
        instrument.publish("strain", strains[at], error=errors[at], unit="ppm", of=spectrum)
        instrument.publish("strain_map", strains, error=errors, unit="ppm", axes=axes, of=spectra)

        pixels, times_ns = simulation.events_of(run, "north")
        counts = np.histogram(times_ns / ns_per_angstrom[pixels], spectrum.edges)[0]
        expected[at] = strain_of(spectrum.centres, counts)[0]

table = instrument.scan(scan)
published = instrument.result("strain_map").value
unlike = (published != expected) | (table["strain"].reshape(expected.shape) != expected)
print(f"points unlike numpy's: {unlike.sum()}")
most = table["strain"].argmax()
print(f"most strain: {table['strain'][most]:.0f} ± {table['strain_error'][most]:.0f} ppm")
print(f"at x: {table['x'][most]:.0f} mm")
print(f"at y: {table['y'][most]:.0f} mm")
