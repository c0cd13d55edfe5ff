"""`halvard export`, checked by numpy, by scipp, and by playing the file again."""

import os
import re
import resource
import signal
import subprocess
import tomllib
from pathlib import Path

import h5py
import numpy as np
import pytest
from harness import PROGRAM, ROOT, halvard
from harness.nexus_files import PULSES, add_log, draw_events, write

CONDA_PYTHON = os.environ.get("HALVARD_CONDA_PYTHON")
LOG_Q = 'name = "q"\naxis = "q"\nrange = [1.5, 40]\nbins = 5000\nlogarithmic = true\n'
MONITOR = "[[instrument.monitor]]"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(edit={MONITOR: f"[[instrument.histogram]]\n{LOG_Q}\n{MONITOR}"})


def export(cluster, run, *options):
    cluster.audited_run(run)
    file = cluster.directory / f"run{run}{''.join(options)}.nxs"
    cluster.run("export", "small", "--run", run, "--output", file, *options)
    return file


def replay_and_export(cluster, file):
    played = cluster.run("replay", file, "--instrument", "small", "--run", "--fast")
    return export(cluster, int(played.stdout.split()[1]))


@pytest.fixture(scope="module")
def generated(cluster):
    """The ledger and the file of run 1."""
    return cluster.generate(2, rate="300k"), export(cluster, 1)


def test_the_file_has_every_pulse_and_event_and_the_totals(cluster, generated):
    ledger, file = generated
    with h5py.File(file) as root:
        entry = root["entry"]
        groups = [entry["bank1_events"], entry["bank2_events"], entry["monitor"]]
        per_pulse = sum(
            np.diff(group["event_index"][()].astype(int), append=group["event_time_offset"].size)
            for group in [*groups, *entry["rejected_events"].values()]
        )
        assert list(per_pulse) == [line["events"] for line in ledger]
        assert list(entry["bank1_events/event_time_zero"]) == [line["time_ns"] for line in ledger]
        assert list(entry["DASlogs/pulse_id/value"]) == [line["pulse"] for line in ledger]
        for name in ("image", "d_spacing", "monitor"):
            counts = entry[f"{name}_histogram/counts"][()].ravel()
            assert np.array_equal(counts, cluster.bins(name, "run:1")[0])
        readings = [one for line in ledger for one in line["readings"] if one["name"] == "field"]
        assert list(entry["DASlogs/field/value"]) == [one["value"] for one in readings]


@pytest.mark.filterwarnings("ignore:divide by zero")
def test_the_documented_rule_gives_the_logarithmic_q_bins(generated):
    rule = {}
    manual = (ROOT / "docs/reference/instrument.md").read_text()
    exec("\n".join(re.findall(r"```python\n(.*?)```", manual, re.S)), rule)
    edges = rule["bin_edges"](1.5, 40, 5000, True)
    counts = np.zeros(5000, int)
    with h5py.File(generated[1]) as root:
        small = tomllib.loads((ROOT / "examples/small.toml").read_text())["instrument"][0]
        for bank in small["bank"]:
            events = root[f"entry/{bank['name']}_events"]
            row, column = np.divmod(events["event_id"][()] - bank["first_id"], bank["width"])
            angle = rule["ramp"](*bank["two_theta"], column.astype(float), bank["width"])
            place = rule["arc_place"](1, angle, bank["pixel_height"], row, bank["height"])
            q = rule["value_of"]("q", events["event_time_offset"][()], *rule["geometry"](8, *place))
            bins = rule["axis_bin"](edges, q)
            counts += np.bincount(bins[(bins >= 0) & (bins < 5000)], minlength=5000)
        assert np.array_equal(edges, root["entry/q_histogram/q"])
        assert np.array_equal(counts, root["entry/q_histogram/counts"])
        assert counts.sum() > 100_000


@pytest.mark.skipif(not CONDA_PYTHON, reason="HALVARD_CONDA_PYTHON names no Python with scipp")
def test_scipp_makes_the_same_histograms_of_its_events(cluster, generated, tmp_path):
    script = Path(__file__).with_name("scipp_histogram.py")
    subprocess.run([CONDA_PYTHON, script, generated[1], tmp_path / "out.npz"], check=True)
    theirs = np.load(tmp_path / "out.npz")
    for name in ("image", "d_spacing"):
        assert np.array_equal(theirs[name].ravel(), cluster.bins(name, "run:1")[0])
    assert theirs["temperature"].size > 0
    assert theirs["time_type"] == "datetime64"
    with h5py.File(generated[1]) as root:
        assert theirs["early"] == root["entry/bank1_events/event_index"][10]


def test_it_has_the_fields_that_mantid_asks_for(generated):
    with h5py.File(generated[1]) as root:
        monitor = root["entry/monitor"]
        assert (monitor["monitor_number"][()], monitor["detector_id"][()]) == (1, -1)
        assert root["entry/instrument/bank2/local_name"][()] == b"bank2"


def assert_same_run(file, again):
    with h5py.File(file) as one, h5py.File(again) as other:
        names = []
        one.visit(names.append)
        wanted = r"counts|event_|proton_charge|veto"
        names = [n for n in names if isinstance(one[n], h5py.Dataset) and re.search(wanted, n)]
        assert len(names) > 20
        for name in names:
            assert np.array_equal(one[name][()], other[name][()]), name


def test_replayed_it_gives_the_same_run_again(cluster, generated):
    assert_same_run(generated[1], replay_and_export(cluster, generated[1]))


@pytest.mark.usefixtures("generated")
def test_vetoed_and_unknown_events_are_kept_apart_and_replay_too(cluster, tmp_path):
    pulse, pixel, _ = events = draw_events(5000, 10_000)
    bits = np.arange(PULSES) % 4 == 1

    def add_pulse_logs(data):
        seconds = np.arange(PULSES) / 20
        add_log(data.parent, "veto_bits", seconds, bits * 4)
        add_log(data.parent, "proton_charge", seconds, np.full(PULSES, 3.6e6), units="picoCoulomb")

    file = replay_and_export(cluster, write(tmp_path / "a.nxs", events, add_pulse_logs))
    unknown = (pixel > 8192) & (pixel < 10_001)
    with h5py.File(file) as root:
        entry = root["entry"]
        assert entry["event_tallies/vetoed"][()] == bits[pulse].sum()
        assert entry["event_tallies/unknown"][()] == (unknown & ~bits[pulse]).sum()
        assert list(entry["bank2_events/event_id"]) == list(pixel[(pixel > 10_000) & ~bits[pulse]])
        assert entry["DASlogs/proton_charge/value"][()] == pytest.approx(~bits * 0.001)
    assert_same_run(file, replay_and_export(cluster, file))


def test_vetoed_events_of_masked_pixels_replay_where_nothing_is_masked(start_cluster, tmp_path):
    pulse, pixel, _ = events = draw_events(1, 8000)
    bits = np.arange(PULSES) % 4 == 1

    def add_vetoes(data):
        add_log(data.parent, "veto_bits", np.arange(PULSES) / 20, bits * 4)

    own = start_cluster("small")
    own.run("mask", "set", "small", "1-4000")
    file = replay_and_export(own, write(tmp_path / "a.nxs", events, add_vetoes))
    own.run("mask", "clear", "small")
    with h5py.File(replay_and_export(own, file)) as root:
        assert root["entry/event_tallies/vetoed"][()] == bits[pulse].sum()
        assert (
            root["entry/image_histogram/counts"][()].sum() == (~bits[pulse] & (pixel > 4000)).sum()
        )


def test_without_events_it_still_has_the_histograms(cluster, generated):
    with h5py.File(export(cluster, 1, "--no-events")) as root, h5py.File(generated[1]) as full:
        assert "bank1_events" not in root["entry"]
        assert np.array_equal(root["entry/q_histogram/counts"], full["entry/q_histogram/counts"])


def test_a_draft_from_it_has_the_same_banks(generated, tmp_path):
    halvard("draft", generated[1], "--output", tmp_path / "a.toml")
    drafted = tomllib.loads((tmp_path / "a.toml").read_text())["instrument"][0]
    assert (drafted["name"], drafted["pulse_hz"], drafted["moderator_distance"]) == ("small", 60, 8)
    banks = [(bank["name"], bank["width"], bank["first_id"]) for bank in drafted["bank"]]
    assert banks == [("bank1", 128, 1), ("bank2", 128, 10_001)]
    assert drafted["monitor"] == [{"name": "monitor", "flight_path": 7}]
    assert sorted(sensor["name"] for sensor in drafted["sensor"]) == ["field", "temperature"]


@pytest.mark.usefixtures("generated")
def test_a_failed_write_leaves_the_old_file_and_nothing_else(cluster, tmp_path):
    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2_000_000, 2_000_000))

    file = tmp_path / "run.nxs"
    file.write_text("earlier")
    command = [PROGRAM, "export", "small", "--run", "1", "--output", file]
    failed = subprocess.run(
        command, env=cluster.env, preexec_fn=limit_files, capture_output=True, check=False
    )
    assert failed.returncode == 1
    assert b"File too large" in failed.stderr
    assert list(tmp_path.iterdir()) == [file]
    assert file.read_text() == "earlier"
