"""Makes `data.tar.xz` with f716f8f8 and its Python package: `make.py PATH/TO/halvard`.

Its band has an end, and its histograms have slices. Run 1 has late events and a reduction. Run 2 is
under way when every process is killed. `answers.json` has what the release said of them.
"""

import json
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1]))
from harness import wait_for  # noqa: E402
from harness.by_hand import ByHand  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.released import BANDED_BINS, answers_of, play_banded, send_banded_late  # noqa: E402

cluster = Cluster((HERE / "facility.toml").read_text(), program=Path(sys.argv[1]).resolve()).start()
cluster.run("run", "start", "small", "--at", 612)
cluster.run("run", "stop", "small", "--at", 672, "--no-wait")
with ByHand(cluster, "monitor", "sample") as beam:
    play_banded(beam, 600, 684)
    cluster.audited_run(1)
    send_banded_late(beam, 620)
    wait_for(lambda: cluster.api("runs/1")["sources"]["bank1"]["late"] > 0, "the late events")
    cluster.run("reduce", "small", "again", "--run", 1, "--axis", "tof:0:30000:3")
    cluster.run("recount", "small", "--run", 1)
    cluster.run("run", "start", "small", "--at", 690)
    play_banded(beam, 684, 762)
    for source in beam.sources.values():
        source.sign_off()
(HERE / "answers.json").write_text(json.dumps(answers_of(cluster, BANDED_BINS)) + "\n")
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
