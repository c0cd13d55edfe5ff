"""Times a bank of 1024 x 1024 pixels whose ids run along rows, and along upright tubes.

Usage, with tests/e2e on PYTHONPATH: id_order_bench.py [PATH/TO/halvard]
"""

import re
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from harness import halvard
from harness.cluster import Cluster
from harness.nexus_files import ALONG_BEAM, draw_events, field, group, write
from harness.program import PROGRAM

SIDE = 1024
ROW, COLUMN = np.indices((SIDE, SIDE))
LAYOUTS = {
    "rows": 1 + ROW * SIDE + COLUMN,
    "tubes": 1 + COLUMN * SIDE + ROW,
    "alternating": 1 + COLUMN * SIDE + np.where(COLUMN % 2, ROW[::-1], ROW),
}
program = Path(sys.argv[1]) if len(sys.argv) > 1 else PROGRAM


def write_file(path, ids, events):
    def add_bank(data):
        bank = group(group(data.parent, "instrument", "NXinstrument"), "bank", "NXdetector")
        bank["detector_number"], bank["depends_on"] = ids, "place"
        field(bank, "x_pixel_offset", (511.5 - COLUMN) * 0.001, units="m")
        field(bank, "y_pixel_offset", (ROW - 511.5) * 0.001, units="m")
        field(bank, "place", 4.0, units="m", **ALONG_BEAM)
        field(group(bank.parent, "moderator", "NXmoderator"), "distance", -20.0, units="m")

    return write(path, events, add_bank)


def seconds(call, *words):
    start = time.perf_counter()
    call(*words)
    return time.perf_counter() - start


def measure(name, folder):
    events = draw_events(1, SIDE * SIDE, most=700_000)
    file, draft = write_file(folder / "a.nxs", LAYOUTS[name], events), folder / f"{name}.toml"
    halvard("draft", file, "--output", draft, "--name", "x", program=program)
    folds = [halvard("bench", "fold", "--config", draft, program=program).stdout for _ in range(3)]
    print(f"{name}: {draft.stat().st_size} bytes of draft")
    print("  fold:", *(re.search(r"(\d+) M events", fold)[1] for fold in folds), "M events/s")
    cluster = Cluster(draft.read_text(), program=program)
    try:
        cluster.start()
        replays, recounts = [], []
        for run in range(1, 6):
            replays.append(
                seconds(cluster.run, "replay", file, "--instrument", "x", "--run", "--fast")
            )
            cluster.audited_run(run)
            recounts.append(seconds(cluster.run, "recount", "x", "--run", run))
    finally:
        cluster.close()
    for step, times in (("replay", replays), ("recount", recounts)):
        print(f"  {step}: {events[0].size / statistics.median(times) / 1e6:.1f} M events/s")


with tempfile.TemporaryDirectory() as scratch:
    for layout in LAYOUTS:
        measure(layout, Path(scratch))
