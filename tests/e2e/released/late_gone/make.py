"""Makes `data.tar.xz` with 8c0f843 and its Python package: `make.py PATH/TO/halvard`.

Run 1 has 600 events, and is kept. Its 5 late events were deleted with those outside runs, among
which they came. The log has trimmed them.
"""

import random
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1]))
from harness.by_hand import ByHand  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.program import wait_for  # noqa: E402

cluster = Cluster((HERE / "facility.toml").read_text(), program=Path(sys.argv[1]).resolve()).start()


def end_chunk(beam):
    """Only whole ones lose their late events."""
    beam.play(12)
    time.sleep(3)
    cluster.kill_all("archiver")
    beam.play(12)


with ByHand(cluster) as beam:
    beam.play(6)
    beam.small.start_run(charge_uah=6)
    beam.play(6)
    end_chunk(beam)
    end_chunk(beam)
    beam.bank.send_events(607, [1] * 5, [5_000_000] * 5, late=True)
    end_chunk(beam)
    end_chunk(beam)
    wait_for(lambda: cluster.audited_run(1)["sources"]["bank1"]["late"] == 5, "the late events")
    # The same in each pulse, so that they fill the log but not the tar file.
    tofs_ns = random.Random(1).sample(range(16_000_000), 20_000)
    for _ in range(402):
        beam.bank.send_events(beam.pulse, [1] * len(tofs_ns), tofs_ns)
        beam.declare(beam.pulse, beam.pulse + 1)
        beam.bank.close_through(beam.pulse)
        beam.pulse += 1
    end_chunk(beam)
cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
cluster.stop()
subprocess.run(
    [
        *("tar", "--sparse", "--owner=0", "--group=0", "--exclude=*.tmp", "--exclude=./logs"),
        *("--exclude=./credentials", "--exclude=./run"),
        *("-I", "xz -9", "-cf", HERE / "data.tar.xz", "-C", cluster.data, "."),
    ],
    check=True,
)
cluster.close()
