"""A backlog on the facility test's 48 simulated hosts."""

import subprocess

from harness.open_bugs import expect, open_bug
from harness.program import PROGRAM


@open_bug("overload-feeds-itself")
def test_a_large_cluster_catches_up_after_a_narrow_network():
    command = [PROGRAM.parent / "tests/backlog_main", "0", "--seconds", "4", "--during", "0.5"]
    played = subprocess.run(command, capture_output=True, text=True, check=False)
    expect("NOT live after" not in played.stdout, "it to be live within 25 s")
    assert played.returncode == 0, played.stdout + played.stderr
