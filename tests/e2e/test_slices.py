"""Axes of the pulse, and geometry that follows a motor, against numpy and others' mistakes."""

import contextlib
import csv
import io
import os
import signal
import subprocess

import h5py
import halvard
import numpy as np
import pytest
from harness.program import PATIENCE, ROOT, wait_for

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
ub = [[0.25, 0, 0], [0, 0.25, 0], [0, 0, 0.25]]
processes = { workers = 4, nodes = 2 }
bank = [
  { name = "a", width = 2, height = 1, first_id = 0, distance = 1, two_theta = [90, 2] },
  { name = "b", width = 2, height = 1, first_id = 2, distance = 1, two_theta = [2, 90] },
]
monitor = [{ name = "m", flight_path = 8 }]
"""
SLICED = """
sensor = [{ name = "t", unit = "K" }, { name = "idle", source = "other" }]
histogram = [
  { name = "plain", axis = "tof", range = [0, 16000], bins = 16 },
  { name = "spin", axes = [{ quantity = "period", bins = 2 }, { quantity = "tof", range = [0, 16000], bins = 16 }] },
  { name = "time", axes = [{ quantity = "tof", range = [0, 16000], bins = 16 }, { quantity = "run_time", range = [0, 2], bins = 8 }] },
  { name = "heat", axes = [{ sensor = "t", range = [5, 15], bins = 2 }, { quantity = "tof", range = [0, 16000], bins = 16 }] },
  { name = "both", groups_per_bank = 2, axes = [{ quantity = "period", bins = 2 }, { sensor = "t", range = [4, 12], bins = 8 }, { quantity = "tof", range = [0, 16000], bins = 16 }] },
  { name = "huge", axes = [{ sensor = "t", range = [5, 15], bins = 2 }, { quantity = "tof", range = [0, 16000], bins = 200000 }] },
]
"""  # noqa: E501
MOTORS = """
sensor = [
  { name = "omega", unit = "deg", drives = "omega", offset = 0.1 },
  { name = "arm", unit = "deg", drives = "turn", banks = ["b"], position = 0 },
]
histogram = [
  { name = "plain", axis = "tof", range = [0, 16000], bins = 16 },
  { name = "hl", banks = ["a"], axes = [{ quantity = "h", range = [-3.5, 3.5], bins = 7 }, { quantity = "l", range = [-3.001, 3.001], bins = 3001 }] },
  { name = "q", banks = ["b"], axis = "q", range = [0, 0.4], bins = 40 },
]
"""  # noqa: E501
# 2 angstrom over 10 m.
TWO_ANGSTROM_NS = 5_055_568


class Lab:
    def __init__(self, cluster, stack, sources):
        self.cluster = cluster
        self.view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        self.sources = {
            name: stack.enter_context(
                halvard.Source(
                    "x", name, cluster.client_file, program=cluster.program, follow_timing=False
                )
            )
            for name in ("timing", "a", "b", "m", *sources)
        }

    def play(self, pulse, events, charge=1, veto=0, period=0, delay_ns=0):
        time_ns = round(1.7e18) + pulse * 16_666_667 + delay_ns
        self.sources["timing"].send_pulse(pulse, time_ns, charge, veto, period=period)
        for name in "abm":
            ids, tofs_ns = events.get(name, ([], []))
            self.sources[name].send_events(pulse, None if name == "m" else ids, tofs_ns, last=True)

    def read(self, pulse, **values):
        for name, value in values.items():
            self.sources["sample"].send_reading(name, value, pulse)
        self.sources["sample"].close_through(pulse)

    def flush(self):
        for source in self.sources.values():
            source.flush(PATIENCE)

    def finish(self, run=1):
        assert self.cluster.audited_run(run)["audit"] == "equal"
        self.cluster.run("recount", "x", "--run", run)


@contextlib.contextmanager
def open_lab(start, keys, sources=("sample",)):
    with contextlib.ExitStack() as stack:
        yield Lab(start(text=FACILITY + keys), stack, sources)


@pytest.fixture(scope="module")
def stormy(start_shared_cluster):
    """A run in which processes die, a bank loses pulses, and the sensor is late and has gaps."""
    random = np.random.default_rng(8)
    pulses, events, readings = [], [], {}
    with open_lab(start_shared_cluster, SLICED) as lab:
        lab.view.start_run(at=603, seconds=150 / 60)
        for pulse in range(600, 762):
            if role := {625: "worker", 650: "node", 672: "root", 700: "ingest"}.get(pulse):
                lab.flush()
                victims = lab.cluster.status(role)
                assert victims
                for victim in victims:
                    lab.cluster.signal(victim, signal.SIGKILL)
            if pulse % 5 == 0:
                value = np.nan if pulse % 35 == 0 else random.integers(6, 32) / 2
                readings[pulse] = {"t": None if np.isnan(value) else value}
            charge, veto, period = random.uniform(0.5, 2), pulse % 11 == 3, int(pulse % 7 < 2)
            sent = {
                name: (random.integers(first, first + 2, count), random.integers(0, 17e6, count))
                for name, first, count in zip(
                    "abm", (0, 2, 4), random.integers(0, 90, 3), strict=True
                )
            }
            if lost := 710 <= pulse < 727:
                lab.sources["b"].declare_loss(pulse, pulse)
            lab.play(pulse, sent, charge, int(veto), period)
            # The roots die while windows wait for the sensor.
            for due in {684: range(660, 685)}.get(pulse, [] if 660 <= pulse < 684 else [pulse]):
                lab.read(due, **readings.get(due, {}))
            if 603 <= pulse < 753 and not veto:
                its = (period, (pulse - 603) / 60, value)
                pulses.append((*its, charge, charge * (not lost), len(sent["m"][0])))
                for name in "a" if lost else "ab":
                    events += [(*its, one, ns / 1000) for one, ns in zip(*sent[name], strict=True)]
    lab.pulses, lab.events = np.array(pulses), np.array(events)
    lab.finish()
    return lab


PERIOD, TIME, TOF = (0, range(3)), (1, np.linspace(0, 2, 9)), (4, np.linspace(0, 16000, 17))
AXES = {
    "spin": [PERIOD, TOF],
    "time": [TOF, TIME],
    "heat": [(2, [5, 10, 15]), TOF],
    "both": [(3, range(5)), PERIOD, (2, range(4, 13)), TOF],
}


def binned(rows, axes, weights=None):
    """Unlike numpy's, the last bin lacks its upper edge."""
    columns, edges = zip(*axes, strict=True)
    wider = [[*one, 1e9] for one in edges]
    sums = np.histogramdd(rows[:, columns], wider, weights=weights)[0]
    return sums[(slice(-1),) * len(axes)]


def exposures(lab, name):
    """By slice: bank a's charge, bank b's, and the monitor's counts."""
    axes = [axis for axis in AXES[name] if axis[0] < 3]
    return [binned(lab.pulses, axes, lab.pulses[:, column]) for column in (3, 4, 5)]


@pytest.mark.parametrize("span", [{"run": 1}, {"pulses": (603, 752)}])
def test_every_slice_has_its_own_counts_charge_and_monitor_while_processes_die(stormy, span):
    for name, axes in AXES.items():
        found = stormy.view.histogram(name, **span)
        np.testing.assert_array_equal(found.counts, binned(stormy.events, axes), name)
        a, b, monitor = exposures(stormy, name)
        assert found.counts.sum() > 3000
        assert (a != b).any()
        if name == "both":
            np.testing.assert_allclose(found.slices.charge_uah, [a, b], 1e-12)
            np.testing.assert_allclose(found.slices.monitors["m"][0], monitor, 1e-12)
            with np.errstate(invalid="ignore"):
                expected = found.counts / np.array([a, a, b, b])[..., None]
            np.testing.assert_allclose(found.normalised(), expected, 1e-12)
        else:
            np.testing.assert_allclose(found.slices.charge_uah, np.where(a == b, a, np.nan), 1e-12)


def test_a_csv_file_and_an_export_divide_each_slice_by_its_own(stormy, tmp_path):
    def normalised(name, *options):
        text = stormy.cluster.run("histogram", "csv", "x", name, "--run", 1, *options).stdout
        return [float(row["normalised"] or "nan") for row in csv.DictReader(io.StringIO(text))]

    for name in "time", "both":
        expected = stormy.view.histogram(name, run=1).normalised("m").ravel()
        np.testing.assert_allclose(normalised(name, "--normalise", "m"), expected, 1e-12)
    a, b, monitor = exposures(stormy, "both")
    joined = np.where((a.sum(0) == b.sum(0)) & (a.sum(0) > 0), a.sum(0), np.nan)
    counts = binned(stormy.events, AXES["both"])
    np.testing.assert_allclose(
        normalised("both", "--map", "--normalise", "charge"),
        (counts.sum((0, 1)) / joined[:, None]).ravel(),
        1e-12,
    )

    stormy.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        np.testing.assert_array_equal(root["entry/both_histogram/counts"], counts)
        slices = root["entry/slice_exposures/both_histogram"]
        np.testing.assert_allclose(slices["b/proton_charge"], b, 1e-12)
        np.testing.assert_array_equal(slices["m/counts"], monitor)


def test_periods_and_a_sensors_slices_have_exactly_their_own_pulses(start_cluster):
    """Period 0 has 100 counts in 1 uAh, and period 1 has 900 in 3."""
    with open_lab(start_cluster, SLICED) as lab:
        lab.view.start_run(at=600, seconds=100 / 60)
        for pulse in range(594, 708):
            if pulse == 650:
                lab.flush()
                axes = [halvard.Axis("period", 0, 2, 2), halvard.Axis("run_time", 0, 2, 2)]
                lab.view.set_histogram("added", axes=axes, backfill=True)
                with pytest.raises(halvard.RefusedError, match="needs a sensor"):
                    lab.view.set_description({"sensor/t": None})
            period = pulse % 2
            events = {"a": ([0] * (2, 18)[period], [9] * (2, 18)[period])}
            lab.play(pulse, events, (0.02, 0.06)[period], period=period)
            lab.read(pulse, **{594: {"t": 5}, 640: {"t": 10}, 670: {"t": 5}}.get(pulse, {}))
    lab.finish()
    down, up = lab.view.histogram("spin", run=1).normalised().sum(axis=1)
    assert (down, (up - down) / (up + down)) == pytest.approx((100, 0.5))
    heat = lab.view.histogram("heat", run=1)
    assert (heat.slices.pulses.tolist(), heat.axes[0].unit) == ([70, 30], "K")
    assert heat.slices.charge_uah == pytest.approx([2.8, 1.2])
    assert lab.view.histogram("added", run=1).slices.pulses.tolist() == [[30, 20], [30, 20]]

    by_heat = [halvard.Axis("sensor", 5, 15, 2, sensor="t"), halvard.Axis("period", 0, 2, 2)]
    lab.view.reduce("again", run=1, axes=by_heat, seconds=(0, 1))
    again = lab.view.histogram("again", run=1)
    assert again.slices.pulses.tolist() == [[20, 20], [10, 10]]
    assert again.normalised().ravel() == pytest.approx([100, 300, 100, 300])
    lab.finish()


def test_a_silent_sensor_holds_up_only_its_own_histograms(start_cluster):
    def totals(**span):
        return [lab.view.histogram(one, **span).counts.sum() for one in ("plain", "heat", "huge")]

    with open_lab(start_cluster, SLICED, ("sample", "other")) as lab:
        lab.view.start_run(at=600, seconds=6)
        for pulse in range(600, 960):
            lab.play(pulse, {"a": ([0], [9])})
            if pulse < 660:
                lab.read(pulse, t=7)
            elif pulse == 660:
                wait_for(lambda: totals(run=1) == [60, 60, 60], "the first windows")
        lab.flush()
        wait_for(lambda: totals(run=1) == [360, 60, 60], "all that does not need the sensor")
        lab.cluster.stop()
        lab.cluster.start()
        lab.read(959)
        # The large one keeps a window for 30 more.
        wait_for(lambda: totals(run=1) == [360, 360, 60 + 31 * 6], "the waiting windows")
        assert totals(since=600) == totals(last=6) == totals(run=1)
        assert not lab.view.histogram("heat", run=1).complete
    lab.finish()
    assert np.nansum(lab.view.histogram("huge", run=1).normalised()) == 1


@pytest.fixture(scope="module")
def moved(start_shared_cluster):
    """The crystal stands at 0 degrees for 1 pulse and at 90 for 99. The arm goes from 0 to 2."""
    with open_lab(start_shared_cluster, MOTORS) as lab:
        lab.view.start_run(at=600, seconds=100 / 60)
        moves = {600: {"omega": -0.1, "arm": 0.001}, 601: {"omega": 89.9}, 613: {"arm": 2}}
        for pulse in range(600, 702):
            if pulse == 642:
                lab.flush()
                wait_for(
                    lambda: {"position/omega", "position/arm"} <= set(lab.view.changes()["parts"]),
                    "the description to follow",
                )
            events = {"a": ([0], [TWO_ANGSTROM_NS]), "b": ([2], [TWO_ANGSTROM_NS])}
            lab.play(pulse, events | {"m": ([0, 0], [5, 5])})
            lab.read(pulse, **moves.get(pulse, {}))
            if pulse == 600:
                lab.flush()
    lab.finish()
    return lab


def test_no_count_is_placed_by_a_geometry_that_lagged_its_motor(moved):
    assert moved.view.histogram("plain", run=1).counts.sum() == 200
    hl, q = (moved.view.histogram(name, run=1) for name in ("hl", "q"))
    # A quarter turn takes (-2, 0, 2) to (-2, 0, -2). Without the offset, l would be two bins away.
    assert np.argwhere(hl.counts).tolist() == [[1, 500]]
    assert 58 <= hl.counts.sum() < 99
    # Q is 0.110 at 2 degrees, and 0.219 at 4.
    assert np.flatnonzero(q.counts).tolist() == [10, 21]
    assert q.counts[0, 10] == 12
    for histogram in hl, q, moved.view.histogram("q", pulses=(600, 699)):
        assert histogram.normalised().sum() == pytest.approx(1)
        assert histogram.normalised("m").sum() == pytest.approx(0.5)
    assert "motor" in [order["by"] for order in moved.view.orders()]


def test_reducing_again_places_each_pulse_by_its_motors_own_readings(moved):
    for name in "hl", "q":
        live = moved.view.histogram(name, run=1)
        moved.view.reduce(f"{name}2", run=1, axes=live.axes, banks=[{"hl": "a", "q": "b"}[name]])
    hl, q = (moved.view.histogram(name, run=1).counts for name in ("hl2", "q2"))
    assert (hl[1, 2500], hl[1, 500], hl.sum()) == (1, 99, 100)
    assert (q[10], q[21], q.sum()) == (13, 87, 100)
    moved.finish()


def test_slow_neutrons_that_arrive_during_skipped_ids_have_a_slice(start_cluster):
    with open_lab(start_cluster, "wavelength_start = 3\nperiod_distance = 5" + SLICED) as lab:
        lab.view.start_run(at=600, seconds=1)
        lab.view.set_histogram("all", axes=[halvard.Axis("sensor", 0, 2, 2, sensor="t")])
        for pulse in range(600, 667):
            if pulse % 2 == 0:
                lab.play(pulse, {})
            else:
                lab.sources["a"].send_events(pulse, [0], [1000], last=True)
            lab.read(pulse, t=pulse >= 621)
    lab.finish()
    live = lab.view.histogram("all", run=1)
    lab.view.reduce("again", run=1, axes=live.axes)
    assert live.counts.tolist() == lab.view.histogram("again", run=1).counts.tolist() == [10, 20]
    lab.finish()


POSITIONS = """
import sys, scippnexus
with scippnexus.File(sys.argv[1]) as file:
    bank = file["entry/instrument/b"][()]
moves = scippnexus.compute_positions(bank, store_transform="moves")["moves"]
assert moves.sizes == {"time": 2}
coords = next(one for one in bank.values() if "x_pixel_offset" in getattr(one, "coords", ())).coords
pixel = [coords[f"{axis}_pixel_offset"].values.flat[0] for axis in "xyz"]
for move in moves.values:
    print((move @ [*pixel, 1])[0])
"""


@pytest.mark.skipif("HALVARD_CONDA_PYTHON" not in os.environ, reason="it needs scippnexus")
def test_another_reader_of_an_export_finds_the_arm_where_its_motor_was(moved, tmp_path):
    moved.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    command = [os.environ["HALVARD_CONDA_PYTHON"], "-c", POSITIONS, tmp_path / "run.nxs"]
    sines = np.array(subprocess.check_output(command, text=True).split(), float)
    assert np.degrees(np.arcsin(sines)) == pytest.approx([2.001, 4])


ADDED = """
import halvard, numpy
both = halvard.connect("x").histogram("both", run=1)
twice = both.to_scipp_group() + both.to_scipp_group()
assert twice["proton_charge"].dims == ("group", "period", "sensor")
assert twice["counts"].coords["sensor"].unit == "K"
numpy.testing.assert_allclose((twice["counts"] / twice["proton_charge"]).values, both.normalised())
"""


@pytest.mark.skipif("HALVARD_CONDA_PYTHON" not in os.environ, reason="it needs scipp")
def test_runs_that_are_added_in_scipp_keep_each_slices_charge(stormy):
    env = stormy.cluster.env | {"PYTHONPATH": str(ROOT / "python/src")}
    subprocess.check_call([os.environ["HALVARD_CONDA_PYTHON"], "-c", ADDED], env=env)


def test_a_replay_of_an_export_adds_a_motors_offset_once(moved, start_cluster, tmp_path):
    moved.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    again = start_cluster(text=FACILITY + MOTORS)
    again.run("replay", tmp_path / "run.nxs", "--instrument", "x", "--run")
    again.audited_run(1)
    axes = moved.view.histogram("hl", run=1).axes
    counts = (
        halvard.connect("x", again.client_file).reduce("r", run=1, axes=axes, banks=["a"]).counts
    )
    assert (counts[1, 2500], counts[1, 500]) == (1, 99)


def test_a_scan_divides_all_slices_counts_by_all_their_charge(stormy):
    a, b, _ = exposures(stormy, "both")
    counts = binned(stormy.events, AXES["both"])
    expected = counts[:2].sum() / a.sum() + counts[2:].sum() / b.sum()
    assert stormy.view.scan([1], histogram="both")["counts_per_uah"] == pytest.approx([expected])

    stormy.view.reduce("periods", run=1, axes=[halvard.Axis("period", 0, 3, 3)], banks=["a"])
    counts = binned(stormy.events, [PERIOD, (3, [0, 2])]).ravel()
    charges = exposures(stormy, "spin")[0]
    for first in 0, 1:
        table = stormy.view.scan([1], histogram="periods", within=(first, None))
        assert table["counts_per_uah"] == pytest.approx(sum(counts[first:]) / sum(charges[first:]))


def test_a_reduction_follows_motors_that_only_its_parts_describe(start_cluster):
    keys = MOTORS.replace("sensor = [", 'sensor = [{ name = "tilt", unit = "deg" },')
    with open_lab(start_cluster, keys) as lab:
        lab.view.start_run(at=600, seconds=1)
        moves = {600: {"omega": -0.1, "arm": 0, "tilt": 90}, 640: {"arm": 0.0019}}
        for pulse in range(600, 666):
            lab.play(pulse, {"a": ([0], [TWO_ANGSTROM_NS]), "b": ([2], [TWO_ANGSTROM_NS])})
            lab.read(pulse, **moves.get(pulse, {}))
    lab.finish()

    def reduce(name, bank, axes, parts):
        return lab.view.reduce(name, run=1, axes=axes, banks=[bank], parts=parts).counts

    hkl, chi = [halvard.Axis(one, -3.5, 3.5, 7) for one in "hkl"], {"unit": "deg", "drives": "chi"}
    assert (np.argwhere(reduce("r", "a", hkl, {"sensor/tilt": chi})) - 3).tolist() == [[0, 2, 2]]
    exact = {"sensor/arm": {"unit": "deg", "drives": "turn", "banks": ["b"], "tolerance": 0}}
    assert list(reduce("s", "b", [halvard.Axis("two_theta", 1.999, 2.003, 2)], exact)) == [40, 20]
    by_hand = {"goniometer": {"goniometer": [None, 90, 0]}}
    assert (np.argwhere(reduce("u", "a", hkl, by_hand)) - 3).tolist() == [[0, 2, 2]]
    lab.finish()

    turned = {"goniometer": {"goniometer": [90, 0, 0]}}
    for parts, cause in (
        ({"sensor/unread": chi}, "'unread' had no position"),
        (turned, "'omega' drives omega"),
        ({"goniometer": {"goniometer": [0, 90, 0]}}, "give null for that angle"),
        ({"position/omega": {"position": 90}}, "readings of 'omega' give"),
        ({"calibration/b": {"difc": [100, 200]}}, "holds at only one place"),
    ):
        with pytest.raises(halvard.HalvardError, match=cause):
            reduce("t", "a", hkl, parts)
    with pytest.raises(halvard.RefusedError, match="'omega' drives omega"):
        lab.view.set_description(turned)
    lab.view.set_description({"goniometer": {"goniometer": [0, 45, 0]}})


@pytest.fixture(scope="module")
def chopped(start_shared_cluster):
    """Each pulse with charge makes one neutron. The choppers move as run 1 begins.

    In run 2 the beam comes on half way through the first slice.
    """
    keys = """
    wavelength_start = 3
    wavelength_end = 5
    sensor = [
      { name = "t", unit = "K" },
      { name = "band", unit = "angstrom", drives = "wavelength_start", position = 3 },
    ]
    histogram = [
      { name = "image" },
      { name = "heat", axes = [{ sensor = "t", range = [0, 2], bins = 2 }] },
    ]
    """
    with open_lab(start_shared_cluster, keys) as lab:
        lab.view.start_run(at=606, seconds=1)
        lab.view.start_run(at=720, seconds=1)
        for pulse in range(600, 786):
            if pulse == 642:
                lab.flush()
                wait_for(lambda: "position/band" in lab.view.changes()["parts"], "the new band")
            # 15.2 angstrom, from two pulses before.
            arrived = {} if 702 <= pulse < 737 else {"a": ([0], [5_000_000])}
            lab.play(pulse, arrived, charge=int(not 700 <= pulse < 735))
            lab.read(pulse, t=int(pulse >= 750), band=3 if pulse < 604 else 14)
    lab.finish(2)
    return lab


def test_a_motors_rest_outlasts_a_change_of_the_leading_root(start_cluster):
    keys = """
    wavelength_start = 3
    sensor = [{ name = "band", unit = "angstrom", drives = "wavelength_start", position = 3 }]
    histogram = [{ name = "image" }]
    """
    with open_lab(start_cluster, keys) as lab:
        for pulse in range(600, 618):
            if pulse == 612:
                lab.flush()
                next(
                    one
                    for one in lab.view.summaries(after=0)
                    if one.complete and one.last_pulse == 611
                )
                for root in lab.cluster.status("root"):
                    lab.cluster.signal(root, signal.SIGKILL)
            lab.play(pulse, {})
            lab.read(pulse, band=14)
        wait_for(lambda: "position/band" in lab.view.changes()["parts"], "the new band")


def test_a_reduced_image_has_the_events_that_a_lagging_band_shut_out(chopped):
    assert chopped.view.reduce("again", run=1).normalised().sum() == 1
    chopped.finish()


def test_a_trial_band_leaves_its_start_to_the_motor_or_is_refused(chopped):
    def reduce(name, **band):
        axes = [halvard.Axis("wavelength", 15, 16, 1)]
        return chopped.view.reduce(name, run=1, axes=axes, parts={"band": band}).counts.sum()

    with pytest.raises(halvard.HalvardError, match="leave wavelength_start out"):
        reduce("first", wavelength_start=3, wavelength_end=5)
    assert (reduce("wide", wavelength_end=5), reduce("narrow", wavelength_end=4)) == (60, 0)
    assert chopped.view.curve("wide", run=1).values == pytest.approx([1])
    chopped.finish()


def test_a_lagging_band_lowers_no_rate(chopped):
    rates = (
        chopped.view.histogram("image", run=1).normalised()[0],
        chopped.view.scan([1])["counts_per_uah"][0],
    )
    assert rates == (1, 1)
    assert chopped.view.run(1).sources["a"].out_of_band > 0


@pytest.mark.parametrize("drives", ["wavelength_start", "shift"])
def test_counts_that_a_lagging_band_may_have_vetoed_wrongly_say_so(start_cluster, drives):
    """The motor moves as each run begins. Before run 2 the beam is off, and its pulses vetoed."""
    unit, near, far = {"shift": ("m", 0, 37), "wavelength_start": ("angstrom", 3, 14)}[drives]
    keys = f"""
    sensor = [{{ name = "motor", unit = "{unit}", drives = "{drives}", position = {near} }}]
    histogram = [{{ name = "image" }}]
    """
    with open_lab(
        start_cluster, ("" if drives == "shift" else "wavelength_start = 3") + keys
    ) as lab:
        lab.view.set_description({"band": {"wavelength_start": 3}})
        lab.view.start_run(at=672, seconds=0.5)
        lab.view.start_run(at=720, seconds=0.5)
        for pulse in range(600, 756):
            off = 708 <= pulse < 720
            arrived = {} if 710 <= pulse < 722 else {"a": ([0], [5_000_000])}
            lab.play(pulse, arrived, veto=int(off))
            lab.read(pulse, motor=near if pulse < 672 else far * (1 + pulse / 1e4))
    lab.finish(2)
    assert lab.view.scan([1, 2])["doubtful_pulses"].tolist() == [0, 30]
    for span in {"run": 2}, {"pulses": (720, 749)}:
        assert lab.view.histogram("image", **span).exposure.doubtful_pulses == 30
    assert lab.view.reduce("again", run=2).exposure.doubtful_pulses == 0


def test_a_filter_has_the_exact_rate_though_the_beam_starts_within_it(chopped):
    assert chopped.view.reduce("cold", run=2, where={"t": (0, 1)}).normalised().sum() == 1


def test_a_slice_in_which_the_beam_starts_has_the_right_rate_or_none(chopped):
    rates = chopped.view.histogram("heat", run=2).normalised()
    assert rates[1] == 1
    assert rates[0] == 1 or np.isnan(rates[0])


@pytest.mark.parametrize("band", ["", "wavelength_start = 0.5\nperiod_distance = 5"])
def test_the_most_slices_of_many_sources_count_and_have_rates_unless_under_a_band(
    start_cluster, band
):
    banks = [
        f'{{ name = "b{n}", width = 2, height = 1, first_id = {2 * n}, distance = 1, two_theta = [90, 80] }}'  # noqa: E501
        for n in range(15)
    ]
    cluster = start_cluster(
        text=f"""[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
{band}
processes = {{ workers = 2, nodes = 1 }}
bank = [{", ".join(banks)}]
histogram = [{{ name = "spin", axes = [{{ quantity = "period", bins = 2 }}, {{ quantity = "run_time", range = [0, 3600], bins = 3600 }}] }}]
"""  # noqa: E501
    )
    cluster.check_run(1, cluster.generate(1))
    spin = halvard.connect("x", cluster.client_file, patience=PATIENCE).histogram("spin", run=1)
    assert spin.counts.sum() == cluster.audited_run(1)["exposure"]["counts"] > 0
    if band:
        with pytest.raises(halvard.HalvardError, match="no proton charge with a doubt of at most"):
            spin.normalised()
    else:
        assert spin.normalised()[0, 0] > 0


def test_a_rebin_splits_no_period(start_cluster):
    with open_lab(start_cluster, "", sources=()) as lab:
        lab.play(600, {})
        lab.flush()
        olds = {"more": "period:2", "fewer": "period:5", "joined": "period:8"}
        for name, axis in (olds | {"other": "tof:1:9:2:log"}).items():
            lab.cluster.run("histogram", "add", "x", name, "--axis", axis)
            quantity = ("--quantity", "period") if name == "other" else ()
            lab.cluster.run("histogram", "rebin", "x", name, "--bins", 4, *quantity)
        lab.cluster.run("histogram", "add", "x", "wider", "--axis", "period:4")
        lab.cluster.run("histogram", "rebin", "x", "wider", "--high", 6)
        axes = {one["name"]: one["axis"] for one in lab.view.state()["histograms"]}
    assert [axes["wider"][key] for key in ("low", "high", "bins")] == [0, 6, 6]
    for name, high in ("more", 4), ("fewer", 4), ("joined", 8), ("other", 4):
        assert [axes[name][key] for key in ("low", "high", "bins")] == [0, high, 4]
