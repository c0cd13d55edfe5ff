"""Finds a nickel film's thickness, and an iron film's spin asymmetry."""

import halvard
import numpy as np
from beam import measure

DEGREES = 0.8

instrument = halvard.connect("reflectometer")
samples = "film", "direct-beam", "magnetic-film"
runs = [measure("reflectometer", sample, "--angle", str(DEGREES)) for sample in samples]
instrument.wait_for_run(runs[-1])
film, direct = (instrument.histogram("wavelength", run=run) for run in runs[:2])

lit = direct.counts[0] > 500
q = 4 * np.pi * np.sin(np.radians(DEGREES)) / film.centres[lit]
reflectivity = film.normalised()[0, lit] / direct.normalised()[0, lit]
print(f"total reflection: {reflectivity[q < 0.016].mean():.3f}")

# Each minimum has a whole number of waves across the film, where refraction makes Q smaller.
inside = np.sqrt(np.maximum(q * q - 16 * np.pi * 9.4e-6, 0))
second = (inside > 0.032) & (inside < 0.05)
print(f"thickness: {2 * 2 * np.pi / inside[second][reflectivity[second].argmin()]:.0f} angstrom")

states = instrument.histogram("spin_states", run=runs[2])
up, down = states.normalised()[:, abs(states.centres - 0.02) < 0.002].sum(axis=1)
print(f"spin asymmetry at 0.02: {(up - down) / (up + down):.3f}")
