"""Counts a run on a small instrument, exports it, and holds its replay against it."""

import contextlib
import os
import subprocess

import halvard
import numpy as np
import pytest

from .program import PATIENCE

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
window_pulses = 6
moderator_distance = 60
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [
  { name = "a", width = 4, height = 1, first_id = 1, distance = 1, two_theta = [40, 85] },
  { name = "b", width = 4, height = 1, first_id = 5, distance = 1, two_theta = [-90, -130] },
]
monitor = [{ name = "m", flight_path = 59 }]
"""
SENSORS = """
sensor = [{ name = "t", unit = "K", stale_after_s = 0.5 }, { name = "label" }]
"""
HISTOGRAMS = """
histogram = [
  { name = "image" },
  { name = "tof", axis = "tof", range = [0, 160000], bins = 80, groups_per_bank = 1 },
  { name = "beam", axis = "tof", range = [0, 160000], bins = 80, monitor = "m" },
  { name = "spin", axes = [{ quantity = "period", bins = 3 }] },
  { name = "time", axes = [{ quantity = "run_time", range = [0, 3], bins = 6 }] },
  { name = "heat", axes = [{ sensor = "t", range = [0, 400], bins = 8 }] },
]
"""
FIRST, END, LAST = 101, 221, 240
PERIOD_NS = 16_666_667
LOAD = """
import sys, warnings, scippnexus
warnings.simplefilter("error", UserWarning)
scippnexus.load(sys.argv[1])
"""


def time_of(pulse):
    return 17 * 10**17 + pulse * PERIOD_NS


class RoundTrip:
    """Run 1 has the pulses from `FIRST` up to `END`. Orders for them go to `view` first."""

    def __init__(self, start_cluster, keys="", rest=SENSORS + HISTOGRAMS, **run):
        self.cluster = start_cluster(text=FACILITY + keys + rest)
        self.view = halvard.connect("x", self.cluster.client_file, patience=PATIENCE)
        self.file = self.cluster.directory / "1.nxs"
        self.view.start_run(at=FIRST, **run)
        self.cluster.run("run", "stop", "x", "--at", END, "--no-wait")

    def count(self, vetoes=(), skipped=(), lost=(), periods=None, readings=None, waits=None):
        """`readings` and `waits` go by pulse. Bank `a` loses the pulses in `lost`."""
        random = np.random.default_rng(1)
        options = {"program": self.cluster.program, "follow_timing": False}
        with contextlib.ExitStack() as stack:
            timing, a, b, m, sample = sources = [
                stack.enter_context(halvard.Source("x", name, self.cluster.client_file, **options))
                for name in ("timing", "a", "b", "m", "sample")
            ]
            for pulse in range(60, LAST):
                if pulse in skipped:
                    timing.close_through(pulse)
                else:
                    period = periods(pulse) if periods else 0
                    timing.send_pulse(pulse, time_of(pulse), 1, int(pulse in vetoes), period=period)
                if pulse in lost:
                    a.declare_loss(pulse, pulse)
                for source, ids in (a, [1, 2, 3, 4]), (b, [5, 6, 7, 8]), (m, None):
                    source.send_events(pulse, ids, random.integers(0, PERIOD_NS, 4), last=True)
                for name, (value, more) in (readings or {}).get(pulse, {}).items():
                    sample.send_reading(name, value, pulse, **{"time_ns": time_of(pulse)} | more)
                sample.close_through(pulse)
                if wait := (waits or {}).get(pulse):
                    for source in sources:
                        source.flush(PATIENCE)
                    wait()
        self.cluster.audited_run(1)
        self.cluster.run("export", "x", "--run", 1, "--output", self.file)

    def play(self, *options, check=True):
        arguments = "replay", self.file, "--instrument", "x", "--run", "--fast", "--all-periods"
        return self.cluster.run(*arguments, *options, check=check)

    def refusal(self):
        refused = self.play(check=False)
        assert (refused.returncode, refused.stdout) == (1, ""), refused
        return refused.stderr

    def outcome(self, run):
        record = self.cluster.audited_run(run)
        assert record["audit"] == "equal"
        found = {
            (name, key): source[key]
            for name, source in record["sources"].items()
            for key in ("counts", "masked", "seconds", "charge_uah")
        }
        found |= {key: record["exposure"][key] for key in ("counts", "seconds", "charge_uah")}
        for key in ("paused_pulses", "gated_pulses"):
            found[key] = [
                [one[end] - record["first_pulse"] for end in ("first_pulse", "last_pulse")]
                for one in record[key]
            ]
        for name in (one["name"] for one in self.view.state()["histograms"]):
            histogram = self.view.histogram(name, run=run)
            found[name, "bins"] = histogram.counts.tolist()
            if name in ("spin", "time", "heat"):
                found[name, "seconds"] = np.nan_to_num(histogram.slices.seconds, nan=-1).tolist()
            for by, monitor in ("charge", None), ("monitor", "m"):
                try:
                    found[name, by] = np.nan_to_num(histogram.normalised(monitor), nan=-1).tolist()
                except halvard.HalvardError:
                    found[name, by] = None
        return found

    def assert_replays(self):
        """Returns what the live run and its replay both gave."""
        live = self.outcome(1)
        again = self.outcome(int(self.play().stdout.split()[1]))
        assert again == live, {
            key: (was, again[key]) for key, was in live.items() if again[key] != was
        }
        return live

    def load_in_scippnexus(self):
        if not (python := os.environ.get("HALVARD_CONDA_PYTHON")):
            pytest.skip("HALVARD_CONDA_PYTHON names no Python with scipp")
        subprocess.run([python, "-c", LOAD, self.file], check=True)
