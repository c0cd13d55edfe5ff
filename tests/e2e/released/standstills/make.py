"""Makes `data.tar.xz` with 8c0f843 and its Python package: `make.py PATH/TO/halvard`.

Timing stands three times, and each time a sensor's unit changes after a reading of 1 K. The last
standstill, at pulse 648, goes on when every process is killed. The readings of 2 are right.
"""

import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1]))
from harness.by_hand import ByHand  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.program import PATIENCE  # noqa: E402

cluster = Cluster((HERE / "facility.toml").read_text(), program=Path(sys.argv[1]).resolve()).start()
with ByHand(cluster, "sample") as beam:

    def read(name, value, pulse):
        beam.sources["sample"].send_reading(name, value, pulse=pulse)
        beam.sources["sample"].flush(PATIENCE)

    beam.play(12)
    read("kept", 2, 612)
    # Another change is planned throughout, and timing stands within a window.
    beam.small.add_sensor("later", "K", at=100_000)
    beam.small.add_sensor("planned", "mK", at=618)
    beam.declare(612, 615)
    read("counted", 1, 617)
    beam.small.add_sensor("counted", "mK")
    read("planned", 2, 619)
    beam.declare(615, 618)
    beam.count(612, 618)
    beam.pulse = 618
    beam.play(18)

    # From here on, the sensors' source closes nothing.
    read("behind", 1, 637)
    beam.small.add_sensor("behind", "mK")
    beam.declare(636, 648)
    beam.count(636, 648)
    beam.frame(first_pulse=642, provisional=False)
    for name in ("standing", "renewed"):
        read(name, 1, 648)
        beam.small.add_sensor(name, "mK")
    read("renewed", 2, 648)
    cluster.kill_everything()
subprocess.run(
    [
        *("tar", "--sparse", "--owner=0", "--group=0", "--exclude=*.tmp", "--exclude=./logs"),
        *("--exclude=./credentials", "--exclude=./run"),
        *("-I", "xz -9", "-cf", HERE / "data.tar.xz", "-C", cluster.data, "."),
    ],
    check=True,
)
cluster.close()
