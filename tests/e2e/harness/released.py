"""Data directories that releases wrote. The `make.py` beside each says what it holds."""

import json
import shutil
import subprocess

from .program import ROOT

FOLDER = ROOT / "tests" / "e2e" / "released"
TABLES = FOLDER / "tables"
PIECES = FOLDER / "pieces"
JUDGED = FOLDER / "judged"
STANDSTILLS = FOLDER / "standstills"


def events_in(folder):
    """By run, how many events were acknowledged."""
    return {int(run): n for run, n in json.loads((folder / "events.json").read_text()).items()}


EVENTS = events_in(FOLDER)


def unpack_release(start_cluster, folder=FOLDER):
    """Returns a cluster on the data in `folder`, which the caller starts."""
    cluster = start_cluster(text=(folder / "facility.toml").read_text(), up=False)
    for table in folder.glob("*.csv"):
        shutil.copy(table, cluster.directory)
    cluster.data.mkdir()
    subprocess.run(["tar", "-xf", folder / "data.tar.xz", "-C", cluster.data], check=True)
    return cluster


def answers_of(cluster):
    """What a cluster says of run 1 of `JUDGED`."""
    frames = cluster.api("frames", after=0)["frames"]
    bins = {name: cluster.bins(name, "run:1")[0] for name in ("image", "d_spacing")}
    return {
        "run": cluster.api("runs/1"),
        "frames": [frame for frame in frames if frame["run"] == 1 and frame["complete"]],
        "bins": {
            name: [[int(at), int(counts[at])] for at in counts.nonzero()[0]]
            for name, counts in bins.items()
        },
    }
