"""Finds a nickel film's thickness, and an iron film's spin asymmetry."""

import halvard
import numpy as np
from beam import measure

DEGREES = 0.8

instrument = halvard.connect("reflectometer")
samples = "film", "direct-beam", "magnetic-film"
film, direct, iron = (measure("reflectometer", one, "--angle", str(DEGREES)) for one in samples)
instrument.wait_for_run(iron)

curve = instrument.curve("wavelength", run=film, reference=direct, angle=DEGREES)
lit = instrument.histogram("wavelength", run=direct).counts[0, ::-1] > 500
q, reflectivity = curve.centres[lit], curve.values[lit]
print(f"total reflection: {reflectivity[q < 0.016].mean():.3f}")

# Each minimum has a whole number of waves across the film, where refraction makes Q smaller.
inside = np.sqrt(np.maximum(q * q - 16 * np.pi * 9.4e-6, 0))
second = (inside > 0.032) & (inside < 0.05)
print(f"thickness: {2 * 2 * np.pi / inside[second][reflectivity[second].argmin()]:.0f} angstrom")

spin = instrument.curve("spin_states", run=iron, asymmetry=(0, 1), columns=10)
at = np.searchsorted(spin.edges, 0.02) - 1
print(f"spin asymmetry at 0.02: {spin.values[at]:.3f} ± {spin.errors[at]:.3f}")
