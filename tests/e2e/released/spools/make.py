"""Makes `data.tar.xz` with 14da856 and its Python package: `make.py PATH/TO/halvard`.

Each bank saves an event of pulse 600 through a spool, and then spools one more of each pulse up to
605 in an outage. Bank a does so in run 1. Timing is then restarted, and bank b does so in run 2.
The spools are in the archive, as `spool-a` and `spool-b`.
"""

import contextlib
import subprocess
import sys
from pathlib import Path

import halvard

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1]))
from harness.cluster import Cluster  # noqa: E402
from harness.program import PATIENCE  # noqa: E402

cluster = Cluster((HERE / "facility.toml").read_text(), program=Path(sys.argv[1]).resolve()).start()


def source(name, **options):
    return halvard.Source("x", name, cluster.client_file, program=cluster.program, **options)


for name, pixel in (("a", 1), ("b", 3)):
    if name == "b":
        cluster.run("timing", "restart", "x")
    bank = source(name, spool=cluster.data / f"spool-{name}", timeout=2)
    bank.flush(PATIENCE)
    with source("timing") as timing:
        timing.send_pulse(599, charge_uah=1)
        timing.flush(PATIENCE)
        cluster.run("run", "start", "x", "--seconds", 0.1)
        bank.send_events(600, [pixel], [500_000])
        bank.flush(PATIENCE)
        for pulse in range(600, 606):
            timing.send_pulse(pulse, charge_uah=1)
    cluster.stop()
    for pulse in range(600, 606):
        bank.send_events(pulse, [pixel], [500_000], last=True)
    with contextlib.suppress(halvard.SourceError):
        bank.close()
    if name == "a":
        cluster.start()
subprocess.run(
    [
        *("tar", "--sparse", "--owner=0", "--group=0", "--exclude=*.tmp", "--exclude=./logs"),
        *("--exclude=./credentials", "--exclude=./run"),
        *("-I", "xz -9", "-cf", HERE / "data.tar.xz", "-C", cluster.data, "."),
    ],
    check=True,
)
cluster.close()
