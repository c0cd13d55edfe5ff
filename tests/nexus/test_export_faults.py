"""Exports of changing units and large ids, and to a disk that fails for a moment."""

import subprocess

import h5py
import numpy as np
import pytest
from halvard import Source
from harness import PROGRAM

INSTRUMENT = """
[[instrument]]
name = "x"
pulse_hz = 20
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 4, height = 1, first_id = 1 }]
sensor = [{ name = "heat", unit = "K" }]
"""


def join(cluster, *names):
    options = {"cluster": cluster.client_file, "program": cluster.program, "follow_timing": False}
    return [Source("x", name, **options) for name in names]


def plan(cluster, first, end):
    cluster.run("run", "start", "x", "--at", first)
    cluster.run("run", "stop", "x", "--at", end, "--no-wait")


def test_each_reading_is_exported_in_the_unit_of_its_own_pulse(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT)
    timing, sample = join(cluster, "timing", "sample")
    plan(cluster, 0, 60)
    plan(cluster, 100, 120)
    for pulse, old, new in ((40, '"K"', '"mK"'), (80, '"mK"', '"C"')):
        cluster.config.write_text(cluster.config.read_text().replace(old, new))
        cluster.run("reload", "--at", pulse)
    for pulse in range(124):
        timing.send_pulse(pulse, time_ns=10**18 + pulse * 50_000_000, charge_uah=1)
        if value := {10: 0.3, 50: 300, 110: -272}.get(pulse):
            sample.send_reading("heat", value, pulse=pulse)
        sample.close_through(pulse)
    for source in (timing, sample):
        source.sign_off()

    def logs(run):
        cluster.audited_run(run)
        cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
        with h5py.File(tmp_path / "run.nxs") as root:
            return {
                name: f"{log['value'][()].tolist()} {log['value'].attrs['units']}"
                for name, log in root["entry/DASlogs"].items()
                if name.startswith("heat")
            }

    assert logs(1) == {"heat": "[0.3, nan] K", "heat_in_mK": "[300.0] mK"}
    # A reading is not in force once its sensor has another unit.
    assert logs(2) == {"heat": "[-272.0] C"}


@pytest.mark.parametrize(("standing", "first"), [(0, 0), (10, 10), (10, 20)])
def test_a_reading_keeps_its_unit_if_that_changes_while_timing_stands(
    start_cluster, tmp_path, standing, first
):
    cluster = start_cluster(text=INSTRUMENT)
    timing, sample = join(cluster, "timing", "sample")

    def play(pulses):
        for pulse in pulses:
            timing.send_pulse(pulse, time_ns=10**18 + pulse * 50_000_000, charge_uah=1)
            sample.close_through(pulse)
        timing.flush()

    plan(cluster, first, 30)
    play(range(standing))
    sample.send_reading("heat", 0.3, pulse=standing)
    sample.flush()
    cluster.config.write_text(cluster.config.read_text().replace('"K"', '"mK"'))
    cluster.run("reload")
    sample.send_reading("heat", 300, pulse=first)
    play(range(standing, 34))
    for source in (timing, sample):
        source.sign_off()
    cluster.audited_run(1)
    cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        logs = [log["value"] for name, log in root["entry/DASlogs"].items() if "heat" in name]
        found = {(one, log.attrs["units"]) for log in logs for one in log if np.isfinite(one)}
    # One from before the run is not in force at its start, as it is in an earlier unit.
    assert found == {(300, "mK")} | ({(0.3, "K")} if standing == first else set())


def test_one_failed_write_fails_the_export(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT)
    plan(cluster, 0, 20)
    timing, bank = join(cluster, "timing", "a")
    for pulse in range(24):
        bank.send_events(pulse, [1, 2], [1000, 2000], last=True)
        timing.send_pulse(pulse, time_ns=10**18 + pulse * 50_000_000, charge_uah=1)
    for source in (timing, bank):
        source.sign_off()
    cluster.audited_run(1)
    file, trace = tmp_path / "run.nxs", tmp_path / "trace"

    def export(*fault):
        command = ["strace", "-o", trace, "-e", "trace=pwrite64", *fault, PROGRAM]
        command += ["export", "x", "--run", "1", "--output", file]
        return subprocess.run(command, env=cluster.env, capture_output=True, check=False)

    assert export().returncode == 0
    good, writes = file.read_bytes(), trace.read_text().count("pwrite64(")
    for write in {*np.linspace(1, writes, 16, dtype=int), writes - 1}:
        failed = export("-e", f"inject=pwrite64:error=ENOSPC:when={write}")
        assert "INJECTED" in trace.read_text()
        assert (failed.returncode, b"No space left" in failed.stderr) == (1, True), write
        assert (set(tmp_path.iterdir()), file.read_bytes()) == ({file, trace}, good)


def test_numbers_from_two_to_the_31st_are_not_stored_as_uint32(start_cluster, tmp_path):
    """scippnexus would clamp them."""
    cluster = start_cluster(text=INSTRUMENT.replace("first_id = 1", f"first_id = {2**31 - 1}"))
    plan(cluster, 0, 20)
    timing, bank = join(cluster, "timing", "a")
    for pulse in range(24):
        bank.send_events(pulse, [2**31, 2**32 - 1], [1000, 2000], last=True)
        timing.send_pulse(pulse, time_ns=10**18 + pulse * 50_000_000, charge_uah=1)
    for source in (timing, bank):
        source.sign_off()
    cluster.audited_run(1)
    cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        names = []
        root.visit(names.append)
        unsigned = [name for name in names if getattr(root[name], "dtype", None) == np.uint32]
        assert not [name for name in unsigned if np.any(root[name][()] >= 2**31)]
        assert list(root["entry/a_events/event_id"]) == [2**31] * 20
        assert list(root["entry/rejected_events/a/event_id"]) == [2**32 - 1] * 20
