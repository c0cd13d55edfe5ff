"""A backlog on the facility test's 48 simulated hosts."""

import subprocess

from harness.open_bugs import expect, open_bug
from harness.program import PROGRAM


def expect_to_catch_up(seed):
    command = [PROGRAM.parent / "tests/backlog_main", seed, "--seconds", "4", "--during", "0.5"]
    played = subprocess.run(command, capture_output=True, text=True, check=False)
    expect("NOT live after" not in played.stdout, "it to be live within 25 s")
    assert played.returncode == 0, played.stdout + played.stderr


def test_a_large_cluster_catches_up_after_a_narrow_network():
    expect_to_catch_up("0")


def test_an_instrument_with_one_source_catches_up_after_a_narrow_network():
    expect_to_catch_up("11")


@open_bug("overload-feeds-itself")
def test_a_third_instrument_catches_up_after_a_narrow_network():
    expect_to_catch_up("2")
