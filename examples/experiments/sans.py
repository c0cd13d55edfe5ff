"""Finds the radius of spheres, from their scattering less the solvent's."""

import halvard
import numpy as np
from beam import measure

MONITOR_EFFICIENCY = 1e-3

instrument = halvard.connect("sans")
runs = [measure("sans", sample) for sample in ("spheres", "solvent", "empty-beam")]
monitors = [instrument.wait_for_run(run).exposure.monitors for run in runs]
through = [counts["transmission"] / counts["monitor"] for counts in monitors]

curve = instrument.curve(
    "q",
    run=runs[0],
    background=runs[1],
    incident="monitor",
    transmitted="transmission",
    empty_beam=runs[2],
    scale=MONITOR_EFFICIENCY,
)
low = (curve.centres > 0.01) & (curve.centres < 0.06)
q, intensity = curve.centres[low], curve.values[low]

radii = np.arange(30, 70, 0.1)
x = np.outer(radii, q)
heights = np.log(intensity / (3 * (np.sin(x) - x * np.cos(x)) / x**3) ** 2)
best = heights.std(axis=1).argmin()
print(f"radius: {radii[best]:.1f} angstrom")
print(f"I(0): {np.exp(heights[best].mean()):.1f} /sr")
print(f"transmission: {through[0] / through[2]:.3f}")
