"""Joins a nickel film's reflectivities at two angles, and publishes the whole curve."""

import halvard
import numpy as np
from beam import measure

instrument = halvard.connect("reflectometer")
edges = np.geomspace(0.012, 0.12, 61)


def reflectivity(degrees: float) -> tuple[halvard.Curve, np.ndarray, np.ndarray]:
    """Measures at that angle. Returns the curve, and its values and errors in the common bins."""
    angle = "--angle", str(degrees)
    film, direct = (measure("reflectometer", one, *angle) for one in ("film", "direct-beam"))
    instrument.wait_for_run(direct)
    curve = instrument.curve("wavelength", run=film, reference=direct, angle=degrees)
    beam = instrument.histogram("wavelength", run=direct).counts[0, ::-1]
    lit = (beam > 500) & (curve.errors > 0)

    def total(values: np.ndarray) -> np.ndarray:
        return np.histogram(curve.centres[lit], edges, weights=values[lit])[0]

    with np.errstate(invalid="ignore"):
        errors = np.sqrt(total((beam * curve.errors) ** 2)) / total(beam)
        return curve, total(beam * curve.values) / total(beam), errors


first, low, low_errors = reflectivity(0.8)
second, high, high_errors = reflectivity(1.6)

# The footprint differs between angles, so the higher is scaled to the lower where they overlap.
both = np.isfinite(low * high)
scale = low[both].sum() / high[both].sum()
weights = np.nan_to_num([low_errors**-2, (scale * high_errors) ** -2])
with np.errstate(divide="ignore", invalid="ignore"):
    joined = np.nansum(weights * [low, scale * high], axis=0) / weights.sum(axis=0)
    errors = weights.sum(axis=0) ** -0.5

qz = halvard.ResultAxis("qz", edges, "1/angstrom")
instrument.publish("reflectivity", joined, error=errors, axes=[qz], of=[second, first])

whole = instrument.result("reflectivity", run=second.run)
print(f"scale: {scale:.3f}")
print(f"total reflection: {np.nanmean(whole.value[edges[1:] < 0.016]):.3f}")
print(f"highest Q: {edges[1:][np.isfinite(whole.value)].max():.3f}")
