"""Finds a magnon's dispersion, and the sample's temperature from detailed balance."""

import halvard
import numpy as np
from beam import measure

instrument = halvard.connect("spectrometer")
run = instrument.wait_for_run(measure("spectrometer", "magnons"))
sqe = instrument.curve("sqe", run=run.id, ki_over_kf=True)
energy, q = (axis.centres for axis in sqe.axes)

loss = energy > 4
for wanted in 2.1, 3.1, 4.2:
    cut = sqe.values[loss][:, abs(q - wanted) < 0.1].sum(axis=1)
    print(f"energy at {wanted}: {np.average(energy[loss], weights=cut):.2f} meV")

# At the top of the band, 10 meV, compare the pixels that see a loss with those that see a gain.
strengths = []
for transfer in 10, -10:
    ki, kf = np.sqrt(np.array([25, 25 - transfer]) / 2.0721)
    angles = np.arccos((ki * ki + kf * kf - np.array([1.9, 2.3]) ** 2) / (2 * ki * kf))
    strength = sqe.values[abs(energy - transfer) < 3][:, abs(q - 2.1) < 0.2].sum()
    strengths.append(strength / np.ptp(angles))
print(f"temperature: {10 / 0.08617 / np.log(strengths[0] / strengths[1]):.0f} K")
