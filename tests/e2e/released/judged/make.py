"""Makes `data.tar.xz` with 14da856 and its Python package: `make.py PATH/TO/halvard`.

Run 1 has what later versions judge otherwise: late events, a mask for part of it, a sensors' source
that was closed by an order, and skipped IDs at its end. Run 2 has pieces, and is under way when
every process is killed. `answers.json` has what the release said of them.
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
from harness.program import PATIENCE  # noqa: E402
from harness.released import answers_of  # noqa: E402

cluster = Cluster((HERE / "facility.toml").read_text(), program=Path(sys.argv[1]).resolve()).start()
cluster.run("run", "start", "small", "--at", 600)
cluster.run("run", "stop", "small", "--at", 660, "--no-wait")
with ByHand(cluster, "sample") as beam:
    beam.sources["sample"].send_reading("temperature", 4, pulse=601)
    beam.play(24)
    beam.small.set_mask([1])
    beam.play(6)
    beam.small.set_mask([])
    beam.bank.send_events(603, [2] * 7, [5_000_000] * 7, late=True)
    beam.sources.pop("sample").close()
    cluster.run("source", "close", "small", "sample")
    beam.play(24)
    beam.pulse = 660
    beam.play(12)
    beam.bank.send_events(604, [3] * 5, [5_000_000] * 5, late=True)
    beam.bank.flush(PATIENCE)
    beam.play(12)
    for source in beam.sources.values():
        source.sign_off()
wait_for(lambda: cluster.audited_run(1)["sources"]["bank1"]["late"] == 12, "the late events")
cluster.run("run", "start", "small")
ledger = cluster.generate(0.1, run=False, rate="600k") + cluster.generate(1, run=False, rate="2k")
answers = answers_of(cluster) | {"under_way": sum(pulse["events"] for pulse in ledger)}
(HERE / "answers.json").write_text(json.dumps(answers) + "\n")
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
