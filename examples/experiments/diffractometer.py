"""Finds silicon's lattice constant, from its pattern less the empty can's, over vanadium's."""

import halvard
import numpy as np
from beam import measure

instrument = halvard.connect("diffractometer")
runs = [measure("diffractometer", sample) for sample in ("silicon", "empty-can", "vanadium")]
instrument.wait_for_run(runs[-1])
silicon, can, vanadium = (instrument.histogram("d_spacing", run=run) for run in runs)

seen = vanadium.counts[0] > 50
d = silicon.centres[seen]
pattern = (silicon.normalised() - can.normalised())[0, seen] / vanadium.normalised()[0, seen]

for h, k, m in (1, 1, 1), (2, 2, 0), (3, 1, 1):
    edge = d * np.sqrt(h * h + k * k + m * m)
    peak = abs(edge - 5.43) < 0.05
    print(f"a from {h}{k}{m}: {np.average(edge[peak], weights=pattern[peak]):.4f} angstrom")
line = abs(can.centres - 2.338) < 0.01
left = silicon.normalised()[0, line].sum() / can.normalised()[0, line].sum() - 1
print(f"left of the can's 111 line: {left:.3f}")
