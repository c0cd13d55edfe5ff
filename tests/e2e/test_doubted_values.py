"""What goes by a sensor's value, while a newer reading is known that is not in force yet."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import h5py
import halvard
import pytest
from harness.program import PATIENCE, wait_for

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
bank = [{ name = "a", width = 2, height = 1, first_id = 0, distance = 1, two_theta = [90, 2] }]
sensor = [
  { name = "t", unit = "K" },
  { name = "probe", unit = "K", stale_after_s = 1 },
  { name = "arm", unit = "deg", drives = "turn", banks = ["a"], position = 0 },
]
histogram = [
  { name = "heat", axes = [{ sensor = "t", range = [0, 20], bins = 2 }] },
  { name = "q", axis = "q", range = [0, 100], bins = 1 },
]
"""


class Bench(contextlib.ExitStack):
    """Each pulse has one event. Every sensor was read at pulse 600."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster
        self.view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        self.timing, self.bank = self.source("timing"), self.source("a")
        self.pulse = 594
        self.play(6)
        with self.source("sample", follow_timing=False) as sample:
            for name, value in ("t", 4), ("probe", 4), ("arm", 0):
                sample.send_reading(name, value, pulse=600)
        self.play(6)
        self.complete()

    def source(self, name, **options):
        options |= {"program": self.cluster.program, "timeout": PATIENCE}
        return self.enter_context(halvard.Source("x", name, self.cluster.client_file, **options))

    def play(self, pulses):
        for _ in range(pulses):
            time.sleep(1 / 60)
            self.timing.send_pulse(self.pulse, charge_uah=1)
            self.bank.send_events(self.pulse, [0], [5_000_000], last=True)
            self.pulse += 1
        self.timing.flush(PATIENCE)

    def complete(self):
        def is_last(frame):
            return frame["complete"] and frame["last_pulse"] == self.pulse - 1

        wait_for(lambda: any(map(is_last, self.frames())), "the last window")

    def frames(self):
        return self.cluster.api("frames", last=1000)["frames"]

    def start(self, **options):
        """Returns once a run's gate on `t` has opened."""
        run = self.view.start_run(**options)
        wait_for(lambda: not self.view.run(run).gated, "the gate to open")
        return run


@pytest.fixture
def bench(start_cluster):
    with Bench(start_cluster(text=FACILITY)) as made:
        yield made


@pytest.mark.parametrize(("t", "arm", "sure"), [(4.5, 0, 12), (15, 30, 0), (None, None, 0)])
def test_a_doubted_pulse_counts_only_where_either_value_would_put_it(bench, t, arm, sure):
    """The readings wait in a pipe for the whole run, so each may be of any of its pulses."""
    view, sample = bench.view, bench.source("sample")
    bench.play(12)
    run = bench.start(at=630, seconds=0.2, gates={"t": (3, 5)})
    next_run = bench.start(at=700, gates={"t": (3, 5)})
    sample._process.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(sample._process.pid, os.WUNTRACED)
        for name, value in ("t", t), ("arm", arm):
            read = {"valid": False} if value is None else {"value": value}
            sample._send({"readings": [{"name": name} | read]})
        bench.play(30)
        # They may then be of the pulse to come, too, so no frame lists them.
        time.sleep(0.1)
    finally:
        sample._process.send_signal(signal.SIGCONT)
    record = view.wait_for_run(run, PATIENCE)
    assert {"sensor": "t", "first_pulse": 630, "last_pulse": 641} in record.sensor_doubts
    heat = halvard.Axis("sensor", 0, 20, 2, sensor="t")
    found = {
        "guarded": 12 - record.gates["t"]["unguarded_pulses"],
        "sliced": view.histogram("heat", run=run).counts.sum(),
        "in step": view.histogram("q", run=run).counts.sum(),
        "sliced again": view.reduce("again", heat, run=run).counts.sum(),
        "filtered": view.reduce(
            "cold", halvard.Axis("tof", 0, 16000, 1), run=run, where={"t": (3, 5)}
        ).counts.sum(),
    }
    assert found == dict.fromkeys(found, sure)
    wait_for(lambda: view.run(next_run).gated == (sure == 0), "the gate to go by the doubt")
    bench.cluster.run("recount", "x", "--run", run)


@pytest.mark.parametrize("pulse", [None, 618])
def test_a_gate_does_not_open_on_a_value_that_was_replaced_while_timing_stood(bench, pulse):
    sample = bench.source("sample")
    bench.play(12)
    bench.complete()
    sample.send_reading("t", 300, pulse=pulse)
    sample.flush(PATIENCE)
    run = bench.view.start_run(charge_uah=6, gates={"t": (3, 5)})
    # Gates are kept in the order of their runs, so the first has been judged by now.
    bench.start(queue=True, gates={"t": (3, 301)})
    assert bench.view.run(run).gated
    sample.send_reading("t", 4, pulse=pulse and pulse + 1)
    if pulse:
        bench.play(6)
    wait_for(lambda: not bench.view.run(run).gated, "the gate to open")


def test_a_gate_does_not_open_though_its_run_cuts_the_window_in_which_timing_stands(bench):
    sample = bench.source("sample")
    # The cut window's frame races with the root's look at the waiting readings.
    for _ in range(8):
        sample.send_reading("t", 4)
        bench.play(22 + -bench.pulse % 6)
        time.sleep(0.3)
        sample.send_reading("t", 300)
        sample.flush(PATIENCE)
        time.sleep(0.3)
        run = bench.view.start_run(charge_uah=6, gates={"t": (3, 5)})
        bench.complete()
        time.sleep(0.2)
        assert bench.view.run(run).gated
        bench.play(14)
        bench.view.stop_run()


def test_refused_events_of_a_pulse_that_was_not_live_are_no_omission(bench):
    bench.bank.sign_off()
    run = bench.view.start_run(seconds=0.1)
    for pulse in range(606, 618):
        bench.timing.send_pulse(pulse, charge_uah=1)
    bench.view.wait_for_run(run, PATIENCE)
    outcomes = []
    bench.bank, bench.pulse = bench.source("a", on_outcome=outcomes.append), 618
    bench.bank.send_events(608, [0], [5_000_000])
    assert wait_for(lambda: outcomes, "the events' outcome")[0].fate == "refused"
    bench.play(12)
    bench.complete()
    assert not bench.view.run(run).omissions


def test_a_run_learns_of_a_long_backlog_that_is_refused_after_a_change_of_ingest(bench):
    bench.bank.close()
    outcomes = []
    bench.bank = bench.source("a", on_outcome=outcomes.append)
    run = bench.view.start_run(seconds=0.2)
    bench.play(6)
    for pulse in range(612, 1332):
        bench.timing.send_pulse(pulse, charge_uah=1)
        bench.bank.close_through(pulse)
    bench.pulse = 1332
    bench.complete()
    bench.cluster.kill_all("ingest")
    bench.bank.send_events(612, [0], [5_000_000])
    wait_for(lambda: any(one.fate == "refused" for one in outcomes), "the events' outcome")
    bench.play(12)
    bench.complete()
    wait_for(lambda: bench.view.run(run).omissions, "the run's omission")


@pytest.mark.parametrize("skips", [False, True])
def test_a_gate_does_not_open_on_a_value_that_went_stale_without_beam(bench, skips):
    time.sleep(1.5)
    if skips:
        bench.timing.close_through(695)
        bench.bank.close_through(695)
        bench.timing.flush(PATIENCE)
    run = bench.view.start_run(charge_uah=6, gates={"probe": (3, 5)})
    bench.start(queue=True, gates={"t": (3, 5)})
    assert bench.view.run(run).gated


def test_no_wait_ends_on_a_value_that_went_stale_without_beam(bench):
    def wait_while_ids_are_skipped(sensor, timeout):
        with ThreadPoolExecutor() as pool:
            found = pool.submit(
                bench.view.wait_for_reading, sensor, 4, tolerance=1, timeout=timeout
            )
            while not found.done():
                time.sleep(0.1)
                bench.pulse += 6
                bench.timing.close_through(bench.pulse - 1)
                bench.bank.close_through(bench.pulse - 1)
        return found.result()

    time.sleep(1.5)
    wait_while_ids_are_skipped("t", PATIENCE)
    with pytest.raises(TimeoutError):
        wait_while_ids_are_skipped("probe", 2)


@pytest.mark.parametrize("spooled", [False, True])
def test_a_finished_run_learns_of_events_that_a_watermark_shut_out(bench, spooled, tmp_path):
    view = bench.view
    bench.bank.close()
    outcomes = []
    spool = tmp_path / "spool" if spooled else None
    bench.bank = bench.source("a", spool=spool, on_outcome=outcomes.append)
    bench.play(6)
    runs = [view.start_run(seconds=0.1, queue=queue) for queue in (False, True)]
    bench.play(18)
    for run in runs:
        assert view.wait_for_run(run, PATIENCE).omissions == []
    bench.bank.send_events(614, [0], [5_000_000])
    wait_for(lambda: any(one.fate != "saved" for one in outcomes), "the events' outcome")
    bench.play(12)
    bench.complete()
    (omission,) = view.run(runs[0]).omissions
    assert (omission["source"], omission["count"]) == ("a", 1)
    assert "pulses 614 to 614" in omission["latest"]
    assert view.run(runs[1]).omissions == []
    bench.cluster.run("recount", "x", "--run", runs[0])

    def exported():
        path = tmp_path / f"{time.monotonic_ns()}.nxs"
        bench.cluster.run("export", "x", "--run", runs[0], "--output", path)
        with h5py.File(path) as root:
            return "omissions" in root["entry/sources/a"]

    wait_for(exported, "the catalogue to have it")
