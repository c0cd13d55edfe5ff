"""A run's late part through every interface, and what an export lets a deletion take."""

import csv
import signal
import subprocess

import h5py
import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.program import PATIENCE, PROGRAM

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 10
window_pulses = 2
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 4, height = 1, first_id = 1 }]
monitor = [{ name = "m", flight_path = 7 }]
histogram = [{ name = "image" }]
"""


class Lab:
    """Run 1 has pulses 10 to 19. Each has one event in pixel 1 and in the monitor; 13 is vetoed."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        self.instrument.start_run(at=10)
        cluster.run("run", "stop", "x", "--at", 20, "--no-wait")
        self.sources = [self.source(name) for name in ("timing", "a", "m")]
        self.timing, self.bank, self.monitor = self.sources

    def source(self, name):
        return halvard.Source("x", name, self.cluster.client_file, program=PROGRAM)

    def play(self, first, end):
        for pulse in range(first, end):
            self.timing.send_pulse(pulse, None, 1, veto_bits=int(pulse == 13))
            self.bank.send_events(pulse, [1], [5], True)
            self.monitor.send_events(pulse, None, [5], True)
        for source in self.sources:
            source.flush()

    def end(self):
        for source in self.sources:
            source.sign_off()
        self.cluster.audited_run(1)

    def send_without_beam(self, pulse, pixels):
        with self.source("a") as bank:
            bank.send_events(pulse, pixels, [5] * len(pixels), late=True)

    def await_late(self, events):
        def counted():
            late = self.instrument.run(1).late
            return late and late.events == events

        wait_for(counted, f"{events} late events to be counted")

    def counts(self, part, name="image"):
        histogram = self.instrument.histogram(name, run=1, part=part)
        assert histogram.part == part
        return histogram.counts.ravel().tolist()

    def export(self, path, *options):
        self.cluster.run("export", "x", "--run", 1, "--output", path, *options)
        return h5py.File(path)

    def delete(self):
        """Starts a deletion with no terminal."""
        command = [PROGRAM, "archive", "delete", "x", "--run", "1"]
        return subprocess.Popen(
            [*command, "--cluster", self.cluster.client_file],
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )


@pytest.fixture
def lab(start_cluster):
    return Lab(start_cluster(text=FACILITY))


def test_curves_and_scans_say_that_they_leave_late_events_out(lab):
    instrument = lab.instrument
    instrument.set_histogram("tof", halvard.Axis("tof", 0, 2, 2))
    lab.play(10, 22)
    lab.end()
    lab.send_without_beam(19, [4, 4])
    lab.await_late(2)
    for histogram in None, "tof":
        assert instrument.scan([1], histogram=histogram)["late_events"].tolist() == [2]
    note = "Run 1 has late events that this leaves out (2). The part 'all' has them."
    assert list(instrument.curve("tof", run=1).notes) == [note]
    assert not instrument.curve("tof", run=1, part="all").notes
    assert note in lab.cluster.fetch("curves/tof", sum="run:1", format="gsas").decode()


def test_a_saved_late_event_counts_in_its_runs_totals(lab, tmp_path):
    instrument, cluster = lab.instrument, lab.cluster
    instrument.set_mask([2], at=16)
    lab.play(10, 18)
    # Binned, as the mask came later; masked; vetoed; and unknown.
    for pulse, pixel in ((11, 2), (16, 2), (13, 3), (11, 4_000_000_000)):
        lab.bank.send_events(pulse, [pixel], [1500], late=True)
    lab.monitor.send_events(12, None, [5], late=True)
    lab.await_late(5)
    assert instrument.run(1).state == "running"
    assert lab.counts("late") == [0, 1, 0, 0]

    instrument.set_histogram("tof", halvard.Axis("tof", 0, 2, 2), backfill=True)
    lab.play(18, 22)
    lab.end()
    # Each gateway stamps a frame with its own time.
    frames = cluster.frames(gateway=0)
    cluster.signal(cluster.process("root", state="leader"), signal.SIGKILL)
    lab.send_without_beam(19, [4, 4])
    lab.await_late(7)
    assert cluster.frames(gateway=0)[: len(frames)] == frames

    cluster.kill_everything()
    cluster.start()
    run = instrument.run(1)
    assert (run.exposure.counts, run.sources["a"].events, run.sources["a"].late) == (9, 10, 6)
    assert (run.late.counts, run.late.uncounted) == (3, 0)
    assert [run.late.sources["a"][key] for key in ("masked", "vetoed", "unknown")] == [1, 1, 1]
    assert lab.counts("on_time") == [9, 0, 0, 0]
    # A gateway that has just started may not have the catalogue yet, and then says None.
    wait_for(lambda: instrument.histogram("image", run=1).late_events == 7, "the sum to tell")
    wait_for(
        lambda: "has late events" in cluster.run("histogram", "csv", "x", "image").stderr,
        "the command to tell",
    )
    assert lab.counts("late") == [0, 1, 0, 2]
    assert lab.counts("all") == [9, 1, 0, 2]
    assert lab.counts("all", "tof") == [11, 1]
    both = instrument.histogram("image", part="all")
    assert both.complete
    # A pixel that was masked part of the time has no rate.
    np.testing.assert_allclose(both.normalised(), np.array([9, np.nan, 0, 2]) / 9)
    np.testing.assert_allclose(both.normalised("m"), np.array([9, np.nan, 0, 2]) / 10)
    with pytest.raises(halvard.HalvardError, match="only a run's sum"):
        instrument.histogram("image", last=1, part="all")

    table = cluster.run("histogram", "csv", "x", "image", "--run", 1, "--part", "all").stdout
    assert [row["counts"] for row in csv.DictReader(table.splitlines())] == ["9", "1", "0", "2"]
    assert "7 events of its late part" in cluster.run("recount", "x", "--run", 1).stdout
    with lab.export(tmp_path / "a.nxs") as root:
        assert root["entry/duration"][()] == run.exposure.seconds == 1
        assert root["entry/image_histogram/counts"][()].tolist() == [9, 0, 0, 0]
        assert root["entry/late_part/image_histogram/counts"][()].tolist() == [0, 1, 0, 2]
        assert root["entry/late_part/sources/a/masked"][()] == 1
        assert sorted(root["entry/late_events/a/event_id"]) == [2, 2, 3, 4, 4, 4_000_000_000]


def test_a_backfilled_histogram_is_complete_only_with_its_late_events(lab):
    lab.play(10, 18)
    lab.bank.send_events(11, [2, 2], [1500, 1500], late=True)
    lab.await_late(2)
    lab.instrument.set_histogram("tof", halvard.Axis("tof", 0, 2, 2), backfill=True)
    lab.play(18, 22)

    def complete():
        late = lab.instrument.histogram("tof", run=1, part="late")
        return late if late.complete and late.first_pulse == 10 else None

    assert wait_for(complete, "the backfill's late events").counts.tolist() == [[0, 2]]
    assert lab.instrument.run(1).late.uncounted == 0


def test_a_deletion_takes_only_the_late_events_that_were_exported_or_named(lab, tmp_path):
    lab.play(10, 22)
    lab.end()
    lab.send_without_beam(11, [2])
    lab.await_late(1)
    file = tmp_path / "a.nxs"
    lab.export(file).close()
    manifest = lab.instrument.run(1).export
    assert (manifest["path"], manifest["bytes"]) == (str(file), file.stat().st_size)
    assert manifest["sources"] == {"a": {"events": 10, "late": 1}, "m": {"events": 10, "late": 0}}

    lab.send_without_beam(12, [3, 3])
    lab.await_late(3)
    with lab.delete() as deletion:
        question = "".join(iter(lambda: deletion.stderr.read(1) or "?", "?"))
        assert "2 late events that no export is known to hold" in question
        # These come between the check and the deletion.
        lab.send_without_beam(14, [4, 4, 4])
        deletion.communicate("yes\n", timeout=PATIENCE)
    assert deletion.returncode == 0
    lab.send_without_beam(15, [1])
    lab.await_late(7)
    assert lab.counts("late") == [1, 1, 2, 3]

    def kept():
        archives = [
            part for one in lab.cluster.data.glob("archiver*") for part in ("--archive", one)
        ]
        with lab.export(tmp_path / "kept.nxs", "--only-late", *archives) as root:
            return sorted(root.get("entry/late_events/a/event_id", []))

    with lab.export(tmp_path / "late.nxs", "--only-late") as root:
        assert {14, 15} <= set(root["entry/late_events/a/pulse_id"])
    wait_for(lambda: kept() == [1, 4, 4, 4], "the archives to hold just the later events")
    lab.export(tmp_path / "late.nxs", "--only-late").close()
    with lab.delete() as deletion:
        deletion.communicate(timeout=PATIENCE)
    assert deletion.returncode == 0
    assert kept() == []
    assert lab.counts("late") == [1, 1, 2, 3]
