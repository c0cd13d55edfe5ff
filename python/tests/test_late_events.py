"""Events that come after their run has finished, and what deleting does to them."""

import getpass
import time

import h5py
import halvard
from harness import wait_for
from harness.program import PATIENCE, PROGRAM

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 10
window_pulses = 2
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 8, height = 1, first_id = 1 }]
"""


def exported(cluster, run, path):
    """The pulse and pixel of each late event in a run's export, which must tally them too."""
    cluster.run("export", "x", "--run", run, "--output", path)
    with h5py.File(path) as root:
        late = root["entry"].get("late_events/a")
        pairs = list(zip(late["pulse_id"], late["event_id"], strict=True)) if late else []
        assert root["entry/sources/a/late"][()] == len(pairs)
    path.unlink()
    return pairs


def test_late_events_show_with_the_run_of_their_own_pulse(start_cluster, tmp_path):
    cluster = start_cluster(text=FACILITY)
    instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    timing, bank = (
        halvard.Source("x", name, cluster.client_file, program=PROGRAM) for name in ("timing", "a")
    )

    def play(first, end, late=()):
        for pulse, pixel in late:
            bank.send_events(pulse, [pixel], [5], late=True)
        for pulse in range(first, end):
            timing.send_pulse(pulse, None, 1)
            bank.send_events(pulse, [1], [5], True)
        timing.flush()
        bank.flush()

    def tallies():
        return [run.sources["a"].late for run in reversed(instrument.runs())]

    for first in (10, 22, 32):
        instrument.start_run(at=first)
        cluster.run("run", "stop", "x", "--at", first + 10, "--no-wait")
    play(10, 14)
    play(14, 36, late=[(11, 2)])
    cluster.audited_run(2)
    # Run 3 is going on. Pulse 21 is in no run.
    play(36, 44, late=[(19, 3), (21, 4), (31, 5), (33, 6)])
    cluster.audited_run(3)
    # No run is going on.
    play(44, 46, late=[(10, 7)])
    wait_for(lambda: tallies() == [3, 1, 1], "each run to have its own")
    heading, *rows = map(str.split, cluster.run("run", "list", "x").stdout.splitlines())
    assert [row[heading.index("late")] for row in rows] == ["1", "1", "3"]

    own = [[(11, 2), (19, 3), (10, 7)], [(31, 5)], [(33, 6)]]
    for run, pairs in enumerate(own, 1):
        assert exported(cluster, run, tmp_path / "a.nxs") == pairs
        assert instrument.run(run).exposure.counts == 10
        cluster.run("recount", "x", "--run", run)

    assert instrument.run(2).deleted is None
    cluster.run("archive", "delete", "x", "--run", 2, "--yes")
    deleted = instrument.run(2).deleted
    assert getpass.getuser() in deleted["by"]
    assert abs(deleted["time_ns"] / 1e9 - time.time()) < PATIENCE

    for source in (bank, timing):
        source.sign_off()
    cluster.stop()
    assert exported(cluster, 1, tmp_path / "a.nxs") == own[0]
    cluster.start()
    assert tallies() == [3, 1, 1]
