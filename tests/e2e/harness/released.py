"""Data directories that releases wrote. The `make.py` beside each says what it holds."""

import json
import shutil
import subprocess

from .program import PATIENCE, ROOT

FOLDER = ROOT / "tests" / "e2e" / "released"
TABLES = FOLDER / "tables"
PIECES = FOLDER / "pieces"
JUDGED = FOLDER / "judged"
BANDED = FOLDER / "banded"
BANDED_BINS = ("image", "d_spacing", "spin", "time", "heat", "again")
# All through a period, so that some are out of band.
BANDED_TOFS_NS = range(100_000, 16_600_000, 500_000)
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


def play_banded(beam, first, end):
    """Plays the instrument of `BANDED` with vetoes and periods, and waits for the last frame."""
    ids = [1 + index % 8 for index in range(len(BANDED_TOFS_NS))]
    for pulse in range(first, end):
        flags = {"veto_bits": int(pulse % 13 == 0), "period": pulse // 5 % 2}
        beam.timing.send_pulse(pulse, charge_uah=1, **flags)
        beam.bank.send_events(pulse, ids, BANDED_TOFS_NS, last=True)
        beam.sources["monitor"].send_events(pulse, [0] * len(ids), BANDED_TOFS_NS, last=True)
        beam.sources["sample"].send_reading("temperature", pulse // 20 % 4, pulse=pulse)
        beam.sources["sample"].close_through(pulse)
    beam.frame(last_pulse=end - 1, complete=True)


def send_banded_late(beam, pulse):
    beam.bank.send_events(pulse, [1] * len(BANDED_TOFS_NS), BANDED_TOFS_NS, late=True)
    beam.bank.flush(PATIENCE)


def answers_of(cluster, histograms=("image", "d_spacing")):
    """What a cluster says of run 1 of `JUDGED` or `BANDED`."""
    frames = cluster.api("frames", after=0)["frames"]
    bins = {name: cluster.bins(name, "run:1")[0] for name in histograms}
    return {
        "run": cluster.api("runs/1"),
        "frames": [frame for frame in frames if frame["run"] == 1 and frame["complete"]],
        "bins": {
            name: [[int(at), int(counts[at])] for at in counts.nonzero()[0]]
            for name, counts in bins.items()
        },
    }
