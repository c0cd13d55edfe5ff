"""Makes `data.tar.xz` with a build of 8c0f843: `make.py PATH/TO/halvard`.

Each run has inline batches and pieces. Run 1 is deleted, and so are the events outside runs. Run 2
is finished, and the log has trimmed it. Run 3 is under way when every process is killed.
"""

import json
import signal
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1]))
from harness.cluster import Cluster  # noqa: E402

cluster = Cluster((HERE / "facility.toml").read_text(), program=Path(sys.argv[1]).resolve()).start()
events = {}


def play(run, seconds):
    cluster.run("run", "start", "small")
    ledger = cluster.generate(0.1, run=False, rate="600k")
    for archiver in cluster.status("archiver"):  # This ends a chunk, so that whole ones can go.
        cluster.signal(archiver, signal.SIGKILL)
    ledger += cluster.generate(seconds, run=False, rate="2k")
    ledger += cluster.generate(0.1, run=False, rate="600k")
    events[run] = sum(pulse["events"] for pulse in ledger)


for run in (1, 2):
    play(run, 3)
    cluster.run("run", "stop", "small")
    cluster.generate(0.5, run=False, rate="2k")
    cluster.audited_run(run)
cluster.run("archive", "delete", "small", "--run", 1, "--yes")
cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
play(3, 4)
cluster.kill_everything()
(HERE / "events.json").write_text(json.dumps(events) + "\n")
subprocess.run(
    [
        *("tar", "--sparse", "--owner=0", "--group=0", "--exclude=*.tmp", "--exclude=./logs"),
        *("--exclude=./credentials", "--exclude=./run"),
        *("-I", "xz -9", "-cf", HERE / "data.tar.xz", "-C", cluster.data, "."),
    ],
    check=True,
)
cluster.close()
