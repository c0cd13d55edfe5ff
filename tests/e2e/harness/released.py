"""A data directory that the last release wrote. `released/make.py` says what it holds."""

import json
import subprocess

from .program import ROOT

FOLDER = ROOT / "tests" / "e2e" / "released"
# By run, how many events were acknowledged.
EVENTS = {int(run): n for run, n in json.loads((FOLDER / "events.json").read_text()).items()}


def unpack_release(start_cluster):
    """Returns a cluster on that directory, which the caller starts."""
    cluster = start_cluster(text=(FOLDER / "facility.toml").read_text(), up=False)
    cluster.data.mkdir()
    subprocess.run(["tar", "-xf", FOLDER / "data.tar.xz", "-C", cluster.data], check=True)
    return cluster
