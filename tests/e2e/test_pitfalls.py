"""Mistakes that other programs have made, on a running cluster, against values worked out by hand.

test_curves.py, test_slices.py and the C++ tests named Pitfalls have more.
"""

import contextlib

import h5py
import halvard
import pytest
from harness.program import PATIENCE

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 14
barrier_pulses = 3
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 2, height = 1, first_id = 0, distance = 4, two_theta = [90, 2] }]
sensor = [{ name = "t", unit = "K" }]
"""
SKIPPING = """
moderator_distance = 56
wavelength_start = 0.1
pulse_stride = 2
pulse_phase = 0
histogram = [{ name = "live", axis = "wavelength", range = [5.3688, 5.369], bins = 1 }]
"""
DIRECT = """
moderator_distance = 10
incident_energy = 50
histogram = [{ name = "live", axis = "energy_transfer", range = [-60, 60], bins = 3001 }]
"""


@contextlib.contextmanager
def player(cluster):
    def play(pulse, tofs_ns, veto=0, reading=None):
        timing.send_pulse(pulse, 10**18 + pulse * 71_428_571, 1, veto)
        bank.send_events(pulse, [0] * len(tofs_ns), tofs_ns, last=True)
        if reading is not None:
            sample.send_reading("t", reading, pulse)
        sample.close_through(pulse)

    options = {"program": cluster.program, "follow_timing": False}
    with contextlib.ExitStack() as stack:
        timing, bank, sample = sources = [
            stack.enter_context(halvard.Source("x", name, cluster.client_file, **options))
            for name in ("timing", "a", "sample")
        ]
        play.flush = lambda: [source.flush(PATIENCE) for source in sources]
        yield play


def test_a_skipped_pulses_neutron_has_one_wavelength_wherever_counting_begins(start_cluster):
    """Runs begin on an even pulse and on an odd one, and each lacks an odd number of pulses."""
    cluster = start_cluster(text=FACILITY + SKIPPING)
    x = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    axis = halvard.Axis("wavelength", 5.3688, 5.369, 1)
    starts = {1: 600, 2: 651}
    for first in starts.values():
        x.start_run(at=first, seconds=3)
    with player(cluster) as play:
        for run, first in starts.items():
            for pulse in [*range(first - 3, first + 10), *range(first + 13, first + 48)]:
                if pulse == first + 24:
                    play.flush()
                    x.set_histogram(f"backfilled{run}", axis, backfill=True)
                play(pulse, [10_000_000] if pulse % 2 and pulse != first + 13 else [])
    for run in starts:
        assert cluster.audited_run(run)["audit"] == "equal"
        x.reduce("again", axis, run=run)
        for name in "live", f"backfilled{run}", "again":
            assert x.histogram(name, run=run).counts.sum() == 19, (run, name)
        cluster.run("recount", "x", "--run", run)


@pytest.fixture(scope="module")
def spectrometer(start_shared_cluster):
    """A run of 100 pulses. The sensor reads 5, except in pulses 40 to 69, which are vetoed."""
    cluster = start_shared_cluster(text=FACILITY + DIRECT)
    cluster.x = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    cluster.x.start_run(at=600, seconds=100 / 14)
    with player(cluster) as play:
        for pulse in range(594, 705):
            # The second is as long before the pulse reaches the sample as the first is after it.
            tofs_ns = [4_902_930, 1_563_630]
            play(pulse, tofs_ns, int(640 <= pulse < 670), {594: 5, 640: 10, 670: 5}.get(pulse))
    assert cluster.audited_run(1)["audit"] == "equal"
    cluster.run("recount", "x", "--run", 1)
    return cluster


def test_a_loss_of_energy_is_positive_and_an_event_that_is_too_early_has_no_bin(spectrometer):
    counts = spectrometer.x.histogram("live", run=1).counts.ravel()
    assert (counts[2000], counts.sum()) == (70, 70)


def test_a_sensors_mean_leaves_out_vetoed_pulses(spectrometer, tmp_path):
    assert spectrometer.x.run(1).sensors["t"].mean == 5
    spectrometer.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as file:
        log = file["entry/DASlogs/t"]
        assert [log[f"{one}_value"][()] for one in ("average", "minimum", "maximum")] == [5, 5, 5]
