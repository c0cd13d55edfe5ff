"""The facility test's own tool, with loopback addresses for machines."""

import os
import subprocess
import sys
import tarfile

import pytest
from harness import PROGRAM, ROOT
from harness.network import network_of

pytestmark = pytest.mark.needs(cores=3)


def facility_test(*words):
    command = [sys.executable, "-B", ROOT / "tools/facility_test", "--halvard", PROGRAM, *words]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_a_run_with_a_pause_is_judged_and_a_wrong_count_is_found(tmp_path):
    net = f"127.77.{os.getpid() % 256}"
    test, results = tmp_path / "test", tmp_path / "results"
    machines = (f"--hosts={net}.[1-4]", f"--clients={net}.[5-6]")
    small = ("--processes=workers=8, nodes=4, mergers=0", "--no-probe")
    assert facility_test("prepare", test, *machines, *small).returncode == 0

    ran = facility_test(
        *("run", test, "--data", tmp_path / "data", "--results", results),
        """--launcher=sh -c 'exec sh -c "$1"'""",
        *("--runs=1", "--lead=5", "--seconds=5", "--linger=20"),
        *("--rate=200k", "--viewers=1", "--pause=1", "--recount"),
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    assert "on 4 hosts for 5 s, with 1 faults" in ran.stdout
    assert "Every frame equals the ledger" in ran.stdout
    assert "The recounts are equal in every bin" in ran.stdout
    assert "alone" in ran.stdout
    assert "window close to picture" in ran.stdout

    phases = facility_test("breakdown", test, results).stdout
    assert "| a viewer has the frame | 1 |" in phases
    assert "| cores in programs, % |" in phases

    (file,) = results.glob("*-5.tar.xz")
    with tarfile.open(file) as archive:
        archive.extractall(tmp_path / "client")
    ledger = tmp_path / "client/ledger.jsonl"
    ledger.write_text(ledger.read_text().replace('"events":', '"events":1', 1))
    with tarfile.open(file, "w:xz") as archive:
        archive.add(tmp_path / "client", ".")
    judged = facility_test("report", test, results)
    assert judged.returncode == 1
    assert "NOT EXACT: single: the run has" in judged.stdout

    file.unlink()
    assert f"no result file from {net}.6" in facility_test("report", test, results).stderr


def test_the_rig_cuts_and_kills_hosts_and_finds_every_count_right(tmp_path):
    with network_of([]):
        pass
    ran = facility_test(
        *("rig", "--hosts=4", "--processes=workers=8, nodes=4, mergers=0", "--port=200"),
        *("--data", tmp_path, "--seconds=11", "--warm-up=1", "--rate=200k", "--viewers=1"),
        *("--faults=cut,kill", "--slow-source", "--seed=1", "--recount"),
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    assert "on 4 hosts for 11 s, with 2 faults" in ran.stdout
    assert "over 250 ms to the picture: " in ran.stdout
    assert "The recounts are equal in every bin" in ran.stdout
    assert not list(tmp_path.iterdir())
