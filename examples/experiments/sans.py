"""Finds the radius of spheres, from their scattering less the solvent's."""

import halvard
import numpy as np
from beam import measure

instrument = halvard.connect("sans")
runs = [measure("sans", sample) for sample in ("spheres", "solvent", "empty-beam")]
monitors = [instrument.wait_for_run(run).exposure.monitors for run in runs]
through = [counts["transmission"] / counts["monitor"] for counts in monitors]
spheres, solvent = (instrument.histogram("q", run=run) for run in runs[:2])

# The solvent scatters 0.05 into each steradian at any Q, so it shows what each bin can see.
low = (spheres.centres > 0.01) & (spheres.centres < 0.06)
q = spheres.centres[low]
ratio = spheres.normalised("monitor")[0, low] / solvent.normalised("monitor")[0, low]
intensity = 0.05 * (ratio * through[1] / through[0] - 1)

radii = np.arange(30, 70, 0.1)
x = np.outer(radii, q)
heights = np.log(intensity / (3 * (np.sin(x) - x * np.cos(x)) / x**3) ** 2)
best = heights.std(axis=1).argmin()
print(f"radius: {radii[best]:.1f} angstrom")
print(f"I(0): {np.exp(heights[best].mean()):.1f} /sr")
print(f"transmission: {through[0] / through[2]:.3f}")
