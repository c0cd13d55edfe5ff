"""Makes `data.tar.xz` with a build of the release: `make.py PATH/TO/halvard`.

Run 1 is finished and its events are deleted. Run 2 is finished, and the log has trimmed it. Run 3
is under way when every process is killed.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
program = Path(sys.argv[1]).resolve()
scratch = Path(tempfile.mkdtemp())
data = scratch / "data"
os.environ["HALVARD_CLUSTER"] = str(data / "client.toml")


def call(*words):
    return subprocess.run([program, *words], check=True, capture_output=True, text=True).stdout


def pids(role=None):
    processes = json.loads(call("status", "--json"))["processes"]
    return [one["pid"] for one in processes if role in (None, one["role"])]


def play(run, seconds, *options):
    ledger = scratch / f"{run}.ledger"
    words = ["generate", "small", "--rate", "2k", "--seconds", str(seconds), "--ledger", ledger]
    return subprocess.Popen([program, *words, *options], stdout=subprocess.DEVNULL)


def events(run):
    return sum(json.loads(line)["events"] for line in (scratch / f"{run}.ledger").open())


shutil.copy(HERE / "facility.toml", scratch)
up = subprocess.Popen(
    [program, "up", "facility.toml", "--data", data], cwd=scratch, stdout=subprocess.PIPE, text=True
)
next(line for line in up.stdout if line.startswith("ready"))
first = play(1, 7, "--run")
for _ in range(4):  # Each restart ends a chunk, so that the deletion removes whole ones.
    time.sleep(1.5)
    os.kill(pids("archiver")[0], signal.SIGKILL)
first.wait()
play(2, 2, "--run").wait()
call("archive", "delete", "small", "--run", "1")
call("run", "start", "small")
play(3, 5).wait()
for pid in [up.pid, *pids()]:
    os.kill(pid, signal.SIGKILL)
time.sleep(1)
(HERE / "events.json").write_text(json.dumps({run: events(run) for run in (1, 2, 3)}) + "\n")
subprocess.run(
    [
        *("tar", "--sparse", "--owner=0", "--group=0", "--exclude=*.tmp", "--exclude=./logs"),
        *("--exclude=./credentials", "--exclude=./run"),
        *("-cJf", HERE / "data.tar.xz", "-C", data, "."),
    ],
    check=True,
)
shutil.rmtree(scratch)
