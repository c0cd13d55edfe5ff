"""Turns a crystal through a circle, and takes the plane (H, 0, L) of all angles as one data set.

To watch it grow, open the page's Runs, and follow "Show its sum".
"""

import sys
import time

import halvard
import numpy as np
from simulation import NS_PER_ANGSTROM_METRE, Simulation, random

row, column = np.divmod(np.arange(256 * 16), 256)
two_theta = np.radians(30 + 100 * column / 255)
places = np.array([0.5 * np.sin(two_theta), 0.004 * (row - 7.5), 0.5 * np.cos(two_theta)])
distances = np.linalg.norm(places, axis=0)


def hkl_of(pixels: np.ndarray, times_ns: np.ndarray, omega: float) -> np.ndarray:
    wavelengths = times_ns / NS_PER_ANGSTROM_METRE / (10 + distances[pixels])
    x, y, z = ([[0], [0], [1]] - places[:, pixels] / distances[pixels]) * 4 / wavelengths
    sine, cosine = np.sin(np.radians(omega)), np.cos(np.radians(omega))
    return np.array([x * cosine - z * sine, y, x * sine + z * cosine])


def spectrum(count: int) -> np.ndarray:
    return 1.4 + 2.7 * random.beta(3, 3, count)


def neutrons(omega: float) -> dict:
    """A peak at each whole HKL, on an even background."""
    pixels = random.integers(0, len(distances), 20_000)
    paths = 10 + distances[pixels]
    times_ns = (spectrum(pixels.size) * paths * NS_PER_ANGSTROM_METRE).astype(int)
    hkl = hkl_of(pixels, times_ns, omega)
    strength = 0.1 + 0.9 * np.exp(-((hkl - hkl.round()) ** 2).sum(axis=0) / 0.01)
    seen = random.random(pixels.size) < strength * (0.5 / distances[pixels]) ** 3
    monitor = (spectrum(2000) * 9 * NS_PER_ANGSTROM_METRE).astype(int)
    return {"arc": (pixels[seen], times_ns[seen]), "monitor": (None, monitor)}


instrument = halvard.connect("crystal")
scan = time.strftime("turn %H:%M:%S")
expected = np.zeros((81, 81))
edges = np.linspace(-4.05, 4.05, 82)
with Simulation(instrument, neutrons, omega=0) as simulation:
    for omega in range(0, 360, 20):
        simulation.move(omega=omega)
        run = instrument.count(seconds=0.3, fields={"scan": scan})
        h, k, m = hkl_of(*simulation.events_of(run, "arc"), omega)
        expected += np.histogram2d(m, h, [edges, edges], weights=(k >= -0.1) & (k < 0.1))[0]

counts = instrument.histogram("h0l", scan=scan).counts
plane = instrument.curve("h0l", scan=scan, incident="monitor")
coverage = instrument.curve("h0l", scan=scan, incident="monitor", coverage=True).values
for note in plane.notes:
    print(note, file=sys.stderr)
print(f"angles: {len(plane.runs)}")
print(f"bins unlike numpy's: {(counts != expected).sum()}")

# Between the peaks the crystal scatters evenly, however often the scan has covered a cell.
h, m = np.meshgrid(plane.centres, plane.centres)
between = (np.hypot(h - h.round(), m - m.round()) > 0.35) & (coverage > coverage.max() / 100)
often = coverage > np.median(coverage[between])
for what, values in ("counts", counts), ("intensity", plane.values):
    ratio = values[between & often].mean() / values[between & ~often].mean()
    print(f"{what} where it is well covered, over the rest: {ratio:.2f}")
around = np.hypot(h - 2, m) < 0.25
peak = plane.values[around] - plane.values[between].mean()
print(f"h of the peak 200: {np.average(h[around], weights=peak):.3f}")
