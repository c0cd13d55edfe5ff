"""Allotments, the evidence of a failure, and the tally, on little tests that start no cluster."""

import contextlib
import json
import os
import subprocess
import sys
import threading

import pytest
from harness import ROOT, allotment
from harness.allotment import Machine, Needs
from harness.program import PATIENCE, wait_for

HEAD = """
import json, os, time
from pathlib import Path
import pytest

def note(name):
    began = time.monotonic()
    time.sleep(0.2)
    cores = sorted(os.sched_getaffinity(0))
    Path(f"{name}.json").write_text(json.dumps([began, time.monotonic(), cores]))
"""


def run_pytest(folder, text, *options):
    (folder / "test_it.py").write_text(HEAD + text)
    (folder / "conftest.py").write_text((ROOT / "conftest.py").read_text())
    return subprocess.run(
        [sys.executable, "-m", "pytest", "-o", "markers=needs", *options],
        cwd=folder,
        env=os.environ | {"PYTHONPATH": f"{ROOT}/tests/e2e:{ROOT}/python/src"},
        capture_output=True,
        text=True,
        check=False,
    )


@pytest.mark.needs(cores=4)
def test_tests_that_overlap_share_neither_their_cores_nor_all_of_the_disk(tmp_path):
    text = """
@pytest.mark.parametrize("n", range(6))
@pytest.mark.needs(cores=2)
def test_cores(n): note(f"cores-{n}")

@pytest.mark.parametrize("n", range(3))
@pytest.mark.needs(disk=1000)
def test_disk(n): note(f"disk-{n}")
"""
    done = run_pytest(tmp_path, text, "-n3", f"--allotments={tmp_path}")
    assert "9 passed" in done.stdout, done.stdout
    everything = os.sched_getaffinity(0)
    common = set(Machine(tmp_path, everything).common)
    notes = {file.stem: json.loads(file.read_text()) for file in tmp_path.glob("*.json")}
    for name, (began, ended, cores) in notes.items():
        own = set(cores) - common
        assert common < set(cores)
        assert len(own) == min(2 if "cores" in name else 1, len(everything - common))
        for other, (other_began, other_ended, other_cores) in notes.items():
            if other != name and other_began < ended and began < other_ended:
                assert own.isdisjoint(other_cores)
                assert "disk" not in name


@pytest.fixture
def machine_without_room(tmp_path, monkeypatch):
    """It has three cores to own. `looks` counts the waits, which end once `room` is set."""
    machine = Machine(tmp_path, range(6))
    machine.looks, machine.room = 0, threading.Event()

    def has_room(cores):
        assert cores == machine.common
        machine.looks += 1
        return machine.room.wait(0.01)

    monkeypatch.setattr(allotment, "has_room", has_room)
    monkeypatch.setattr(os, "sched_setaffinity", lambda *_: None)
    return machine


@pytest.mark.parametrize("end", ["room", "a neighbour's end"])
def test_on_a_pressed_machine_a_third_of_the_cores_are_kept_back(machine_without_room, end):
    machine, started = machine_without_room, threading.Event()

    def third():
        with machine.allotted(Needs()):
            started.set()

    with machine.allotted(Needs()), contextlib.ExitStack() as second:
        second.enter_context(machine.allotted(Needs()))
        assert machine.looks == 0
        threading.Thread(target=third, daemon=True).start()
        wait_for(lambda: machine.looks > 3, "the third to wait")
        assert not started.is_set()
        (machine.room.set if end == "room" else second.close)()
        assert started.wait(PATIENCE)


def test_a_busy_core_has_no_room():
    core = max(os.sched_getaffinity(0))
    command = ["taskset", "-c", str(core), sys.executable, "-uc", "print()\nwhile True: pass"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as spinner:
        try:
            spinner.stdout.readline()
            assert not allotment.has_room([core])
        finally:
            spinner.kill()


def test_a_failure_keeps_the_pressure_and_is_tallied(tmp_path):
    text = """
def test_steady(): pass

def test_fickle():
    assert Path("round-1.xml").exists(), "it was too early"
"""
    for number in (1, 2):
        run_pytest(tmp_path, text, f"--evidence={tmp_path}", f"--junitxml=round-{number}.xml")
    (report,) = tmp_path.glob("failed-test_fickle-*/report.txt")
    assert "it was too early" in report.read_text()
    assert "The load is" in report.read_text()
    tally = subprocess.run(
        [sys.executable, ROOT / "scripts/tally", tmp_path], capture_output=True, text=True
    )
    assert tally.returncode == 1
    assert (
        "Failed 1 of 2: test_it::test_fickle\n    round-1: AssertionError: it was too"
        in tally.stdout
    )
    assert "1 of 2 tests failed" in tally.stdout
