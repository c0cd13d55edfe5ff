"""Tells iron from copper, by an image of the wavelengths that lie between their Bragg edges."""

import halvard
import numpy as np
from simulation import NS_PER_ANGSTROM_METRE, Simulation, random

row, column = np.divmod(np.arange(32 * 32), 32)
iron = np.hypot(row - 16, column - 9) < 6
copper = (abs(row - 16) < 6) & (abs(column - 24) < 5)
edges = np.select([iron, copper], [4.05, 4.17], np.nan)


def open_beam() -> dict:
    wavelengths = random.uniform(3.8, 4.4, 20_000)
    pixels = random.integers(0, 32 * 32, wavelengths.size)
    return {"camera": (pixels, (wavelengths * 10 * NS_PER_ANGSTROM_METRE).astype(int))}


def sample() -> dict:
    """Each metal lets 30% through below its edge, and 80% beyond it."""
    pixels, times_ns = open_beam()["camera"]
    edge_ns = edges[pixels] * 10 * NS_PER_ANGSTROM_METRE
    passing = np.select([times_ns < edge_ns, times_ns >= edge_ns], [0.3, 0.8], 1)
    seen = random.random(pixels.size) < passing
    return {"camera": (pixels[seen], times_ns[seen])}


instrument = halvard.connect("imaging")
runs, images = [], []
with Simulation(instrument, open_beam) as simulation:
    for neutrons in open_beam, sample:
        simulation.neutrons = neutrons
        simulation.move()
        runs.append(instrument.count(neutrons.__name__, seconds=2))
        pixels, times_ns = simulation.events_of(runs[-1], "camera")
        wavelengths = times_ns / NS_PER_ANGSTROM_METRE / 10
        kept = pixels[(wavelengths >= 4.06) & (wavelengths < 4.16)]
        images.append(np.bincount(kept, minlength=32 * 32))

transmission = instrument.curve("edge", run=runs[1].id, reference=runs[0].id).values.ravel()
# Halvard divides by one count more, which takes off the bias of a quotient by few counts.
print(f"pixels unlike numpy's: {(~np.isclose(transmission, images[1] / (images[0] + 1))).sum()}")
print(f"iron: {transmission[iron].mean():.3f}")
print(f"copper: {transmission[copper].mean():.3f}")

spectrum = instrument.curve("wavelength", run=runs[1].id, reference=runs[0].id, columns=12)
below = spectrum.edges[1:-1] < 4.1
print(f"iron's edge: {spectrum.edges[1 + np.diff(spectrum.values)[below].argmax()]:.2f} angstrom")
