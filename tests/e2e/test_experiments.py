"""Each example's script finds the numbers that docs/reference/generator.md gives its samples."""

import subprocess
import sys

import halvard
import numpy as np
import pytest
from harness.program import ROOT
from test_slices import open_lab

# What each line should say, and how nearly.
FINDINGS = {
    "diffractometer": {
        "a from 111": (5.4315, 0.002),
        "a from 220": (5.4315, 0.002),
        "a from 311": (5.4315, 0.002),
        "left of the can's 111 line": (0, 0.03),
    },
    "sans": {"radius": (60, 0.5), "I(0)": (50, 3), "transmission": (0.87, 0.04)},
    "reflectometer": {
        "total reflection": (1, 0.04),
        "thickness": (300, 6),
        "spin asymmetry at 0.02": (0.96, 0.03),
    },
    "spectrometer": {
        "energy at 2.1": (10, 0.05),
        "energy at 3.1": (8.12, 0.05),
        "energy at 4.2": (6, 0.05),
        "temperature": (100, 6),
    },
}


# By script, its instrument and the same.
BESIDE_NUMPY = {
    "rotation_scan": (
        "crystal",
        {
            "angles": (18, 0),
            "bins unlike numpy's": (0, 0),
            "counts where it is well covered, over the rest": (6.5, 1),
            "intensity where it is well covered, over the rest": (1, 0.03),
            "h of the peak 200": (2, 0.01),
        },
    ),
    "bragg_edge": (
        "imaging",
        {
            "pixels unlike numpy's": (0, 0),
            "iron": (0.8, 0.03),
            "copper": (0.3, 0.02),
            "iron's edge": (4.05, 0.001),
        },
    ),
    "strain_map": (
        "engineering",
        {
            "points unlike numpy's": (0, 0),
            "most strain": (1000, 50),
            "at x": (0, 0),
            "at y": (2, 0),
        },
    ),
}


def findings_of(cluster, script, *words):
    printed = subprocess.check_output(
        [sys.executable, ROOT / f"examples/experiments/{script}.py", *map(str, words)],
        env=cluster.env | {"HALVARD": str(cluster.program), "PYTHONPATH": str(ROOT / "python/src")},
        text=True,
    )
    print(printed)
    lines = (line.split(": ") for line in printed.splitlines())
    return {what: float(value.split()[0]) for what, value in lines}


def approximately(findings):
    return {what: pytest.approx(value, abs=margin) for what, (value, margin) in findings.items()}


@pytest.mark.parametrize("name", FINDINGS)
def test_the_experiment_finds_the_samples_numbers(start_cluster, name):
    cluster = start_cluster(text=(ROOT / f"examples/{name}.toml").read_text())
    assert findings_of(cluster, name) == approximately(FINDINGS[name])
    record = cluster.audited_run(1)
    assert (record["audit"], record["exposure"]["undeclared"]) == ("equal", 0)
    assert record["exposure"]["events"] == pytest.approx(2e6, rel=0.07)
    cluster.run("recount", name, "--run", 1)


@pytest.mark.needs(cores=2)
@pytest.mark.parametrize("script", BESIDE_NUMPY)
def test_the_experiment_equals_numpy_on_the_same_events(start_cluster, script):
    name, expected = BESIDE_NUMPY[script]
    cluster = start_cluster(text=(ROOT / f"examples/{name}.toml").read_text())
    assert findings_of(cluster, script) == approximately(expected)


def test_a_live_fit_stops_its_own_run(start_cluster):
    cluster = start_cluster(text=(ROOT / "examples/diffractometer.toml").read_text())
    found = findings_of(cluster, "live_fit")
    assert found["centre"] == pytest.approx(5.4315 / 3**0.5, abs=0.001)
    assert found["seconds"] < 59
    centre = halvard.connect("diffractometer", cluster.client_file).result("centre", run=1)
    assert centre.error <= 5e-6 * centre.value
    assert (centre.out_of_date, centre.version > 1) == (None, True)


def test_two_angles_are_joined(start_cluster):
    cluster = start_cluster(text=(ROOT / "examples/reflectometer.toml").read_text())
    expected = {"scale": (1, 0.1), "total reflection": (1, 0.04), "highest Q": (0.12, 0.001)}
    assert findings_of(cluster, "joined_angles") == approximately(expected)


def test_a_dead_time_is_corrected(start_cluster):
    random = np.random.default_rng(5)

    def counted(per_us):
        """After 4.2 us of blindness, the wait for the next neutron is as long as ever."""
        times_us = np.cumsum(4.2 + random.exponential(1 / per_us, 1200))
        times_ns = (1000 * times_us[times_us < 16000]).astype(np.uint32)
        return {"a": ([0] * len(times_ns), times_ns)}

    keys = 'histogram = [{ name = "tof", axis = "tof", range = [0, 16000], bins = 8 }]'
    with open_lab(start_cluster, keys, sources=()) as lab:
        for first in 600, 900:
            lab.view.start_run(at=first, seconds=5)
        for pulse in range(594, 1212):
            lab.play(pulse, counted(0.006 if pulse < 900 else 0.06))
    lab.view.wait_for_run(2)
    expected = {"as counted": (0.122, 0.002), "corrected": (0.1, 0.002)}
    assert findings_of(lab.cluster, "dead_time", "x", "tof", 1, 2, 4.2) == approximately(expected)
