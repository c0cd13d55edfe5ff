"""Finds silicon's lattice constant, from its pattern less the empty can's, over vanadium's."""

import halvard
import numpy as np
from beam import measure

instrument = halvard.connect("diffractometer")
samples = "silicon", "empty-can", "vanadium"
silicon, can, vanadium = (measure("diffractometer", sample) for sample in samples)
instrument.wait_for_run(vanadium)
pattern = instrument.curve("d_spacing", run=silicon, background=can, reference=vanadium)

for h, k, m in (1, 1, 1), (2, 2, 0), (3, 1, 1):
    edge = pattern.centres * np.sqrt(h * h + k * k + m * m)
    peak = abs(edge - 5.43) < 0.05
    a = np.average(edge[peak], weights=pattern.values[peak])
    print(f"a from {h}{k}{m}: {a:.4f} angstrom")

line = np.flatnonzero(abs(pattern.centres - 2.338) < 0.01)
as_one_bin = {"x": int(line[0]), "width": len(line), "columns": 1}
left = instrument.curve("d_spacing", run=silicon, background=can, reference=can, **as_one_bin)
print(f"left of the can's 111 line: {left.values[0]:.3f} ± {left.errors[0]:.3f}")
