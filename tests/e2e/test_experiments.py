"""Each example's script finds the numbers that docs/reference/generator.md gives its samples."""

import subprocess
import sys

import pytest
from harness.program import ROOT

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


@pytest.mark.parametrize("name", FINDINGS)
def test_the_experiment_finds_the_samples_numbers(start_cluster, name):
    cluster = start_cluster(text=(ROOT / f"examples/{name}.toml").read_text())
    printed = subprocess.check_output(
        [sys.executable, ROOT / f"examples/experiments/{name}.py"],
        env=cluster.env | {"HALVARD": str(cluster.program), "PYTHONPATH": str(ROOT / "python/src")},
        text=True,
    )
    print(printed)
    lines = (line.split(": ") for line in printed.splitlines())
    assert {what: float(value.split()[0]) for what, value in lines} == {
        what: pytest.approx(value, abs=margin) for what, (value, margin) in FINDINGS[name].items()
    }
    record = cluster.audited_run(1)
    assert (record["audit"], record["exposure"]["undeclared"]) == ("equal", 0)
    assert record["exposure"]["events"] == pytest.approx(2e6, rel=0.07)
    cluster.run("recount", name, "--run", 1)
