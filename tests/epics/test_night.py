"""A whole scan against a real IOC, while everything that takes part is killed in turn."""

import itertools
import signal

import h5py
import halvard
import numpy as np
import pytest
from harness.epics import FACILITY, beamline
from harness.program import PATIENCE

POINTS = 200
POINTS_A_FAULT = 9
VICTIMS = ["ioc", "bridge", "exporter", "root", "ingest", "log", "worker", "node", "gateway"]


def kill(line, victim):
    if victim == "ioc":
        assert line.ioc.stop(signal.SIGKILL) == -signal.SIGKILL
        line.start_ioc()
    elif victim == "bridge":
        assert line.bridge.stop(signal.SIGKILL) == -signal.SIGKILL
        line.start_bridge()
    elif victim in ("exporter", "root", "ingest"):
        line.cluster.kill_all(victim)
    else:
        line.cluster.signal(line.cluster.process(victim), signal.SIGKILL)


def check_file(record, point, fault, events):
    pulses = range(record["first_pulse"], record["last_pulse"] + 1)
    with h5py.File(record["file"]["path"]) as file:
        entry = file["entry"]
        lists = []
        entry.visit(lambda name: lists.append(name) if name.endswith("event_time_offset") else None)
        assert sum(len(entry[name]) for name in lists) == sum(events[pulse] for pulse in pulses)
        charges = entry["DASlogs/proton_charge/value"][()]
        assert len(charges) == 6
        assert charges.sum() == pytest.approx(record["exposure"]["charge_uah"])
        assert entry["run_fields/point"][()] == point
        positions = entry["DASlogs/omega/value"][()]
    known = set(positions[~np.isnan(positions)])
    if fault not in ("ioc", "bridge"):
        assert set(positions) == {point}
    elif set(positions) != {point}:
        # A new IOC's motor is at 0.
        assert known <= ({point, 0} if fault == "ioc" else {point})
        assert "omega" in {gap["sensor"] for gap in record["sensor_gaps"]}


def test_each_points_file_is_right_or_says_what_is_not_known(start_cluster, tmp_path):
    facility = FACILITY + f'export = "{tmp_path}/{{scan}}/{{run}}.nxs"\n'
    victims = itertools.cycle(VICTIMS)
    with beamline(start_cluster, facility) as line:
        cluster = line.cluster
        generator = cluster.start_generator(600, "--sources", "timing,a,m", rate="20k", run=False)
        line.start_bridge()
        instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        points = {}
        for point in range(1, POINTS + 1):
            line.put("BL7:OMEGA", point)
            instrument.wait_for_reading(
                "omega", point, tolerance=0, on_change=True, timeout=PATIENCE
            )
            run = instrument.start_run(seconds=0.1, fields={"scan": "rocking", "point": point})
            fault = next(victims) if point % POINTS_A_FAULT == 0 else None
            if fault:
                kill(line, fault)
            instrument.wait_for_run(run, PATIENCE)
            points[run] = point, fault
        assert generator.stop() == 0
        events = {pulse["pulse"]: pulse["events"] for pulse in generator.ledger()}
        for run, (point, fault) in points.items():
            instrument.wait_for_file(run, timeout=PATIENCE)
            check_file(cluster.api(f"runs/{run}"), point, fault, events)
    assert len(list((tmp_path / "rocking").glob("*.nxs"))) == POINTS
