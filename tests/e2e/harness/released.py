"""A data directory that the last release wrote. `released/make.py` says what it holds."""

import json
import shutil
import subprocess

from .program import ROOT

FOLDER = ROOT / "tests" / "e2e" / "released"
TABLES = FOLDER / "tables"
# By run, how many events were acknowledged.
EVENTS = {int(run): n for run, n in json.loads((FOLDER / "events.json").read_text()).items()}


def unpack_release(start_cluster, folder=FOLDER):
    """Returns a cluster on that directory or on that of `TABLES`, which the caller starts."""
    cluster = start_cluster(text=(folder / "facility.toml").read_text(), up=False)
    for table in folder.glob("*.csv"):
        shutil.copy(table, cluster.directory)
    cluster.data.mkdir()
    subprocess.run(["tar", "-xf", folder / "data.tar.xz", "-C", cluster.data], check=True)
    return cluster
