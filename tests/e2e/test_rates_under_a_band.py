"""Every way of asking for a rate, against a beam whose true rates are known.

Each uAh of a pulse in use sends one neutron of each of six wavelengths to each bank and monitor.
"""

import contextlib
import csv
import signal

import h5py
import halvard
import numpy as np
import pytest
from harness.program import PATIENCE, wait_for

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 40
wavelength_start = 2.4
pulse_stride = STRIDE
pulse_phase = 0
period_distance = 20
bank = [
  { name = "a", width = 1, height = 1, first_id = 0, distance = 1, two_theta = [90, 90] },
  { name = "b", width = 1, height = 1, first_id = 1, distance = 4, two_theta = [30, 30] },
]
monitor = [{ name = "m", flight_path = 30 }]
sensor = [{ name = "t", unit = "K" }]
histogram = [
  { name = "plain", groups_per_bank = 1, axes = [COLOURS] },
  { name = "beam", monitor = "m", axes = [COLOURS] },
  { name = "heat", groups_per_bank = 1, axes = [{ sensor = "t", range = [0, 4], bins = 4 }, COLOURS] },
  { name = "spin", groups_per_bank = 1, axes = [{ quantity = "period", bins = 2 }, { quantity = "run_time", range = [0, 4.5], bins = 2 }, COLOURS] },
]
"""  # noqa: E501
PATHS_M = {"a": 41, "b": 44, "m": 30}
NAMES = ("plain", "beam", "heat", "spin")
# The first is steady, the second has every upset, and the third has late events.
RUNS = {1: range(621, 872), 2: range(900, 1167), 3: range(1180, 1301)}
LOST = {"b": range(960, 975), "m": range(1010, 1013)}
SLACK = 1e-6
# The beam is played faster than real time, so at these pulses it waits for the gate to follow.
GATE_ORDERS = {894: "open_gate", 1110: "shut_gate", 1122: "open_gate"}


class Beamline:
    def __init__(self, start, stride, spacing, band_changes):
        self.stride, self.spacing, self.band_changes = stride, spacing, band_changes
        self.colours = halvard.Axis("wavelength", 2.5, 2.5 + 1.44 * stride, 6)
        axis = f'{{ quantity = "wavelength", range = [2.5, {self.colours.high}], bins = 6 }}'
        self.cluster = start(text=FACILITY.replace("STRIDE", str(stride)).replace("COLOURS", axis))
        self.view = halvard.connect("x", self.cluster.client_file, patience=PATIENCE)
        random = np.random.default_rng(3)
        self.charge = random.integers(19, 22, 1400)
        self.charge[:890], self.charge[1040:1051], self.charge[1163:1170] = 20, 0, 9
        self.vetoed = {898, 961, 1008, *random.integers(900, 1300, 12).tolist()}

    def arrivals_ns(self, source, pulse):
        wavelengths = (self.colours.edges[1:] + self.colours.edges[:-1]) / 2
        lags, rests = np.divmod(wavelengths * PATHS_M[source] / 3956.034 * 60, 1)
        made = pulse - lags.astype(int)
        return np.repeat(
            (rests * 1e9 / 60).astype(int), self.charge[made] * (made % self.stride == 0)
        )

    def play(self, sources, pulse):
        if pulse % self.spacing == 0:
            time_ns = round(1.7e18) + pulse * 16_666_667
            facts = int(self.charge[pulse]), int(pulse in self.vetoed)
            sources["timing"].send_pulse(pulse, time_ns, *facts, period=pulse // 12 % 2)
            sources["sample"].send_reading(
                "t", 9 if 1100 <= pulse < 1112 else pulse // 70 % 4, pulse
            )
        sources["sample"].close_through(pulse)
        for name in PATHS_M:
            if pulse in LOST.get(name, ()):
                sources[name].declare_loss(pulse, pulse)
            self.send(sources, name, pulse, hold=(name, pulse // 10) == ("a", 122), last=True)
        if pulse // 10 == 126:
            self.send(sources, "a", pulse - 40, late=True)

    def send(self, sources, name, pulse, hold=False, **flags):
        times = [] if hold else self.arrivals_ns(name, pulse)
        ids = None if name == "m" else [int(name == "b")] * len(times)
        sources[name].send_events(pulse, ids, times, **flags)

    def wait_for_gate(self, order):
        def latest():
            given = (one["command"] for one in self.cluster.api("orders")["orders"])
            return next((one for one in given if one.endswith("_gate")), None)

        wait_for(lambda: latest() == order, order)

    def within(self, rates, doubts, per=None):
        """Returns the fraction of the rates that are given."""
        truth = self.spacing / self.stride if per is None else 1 / 6
        known = ~np.isnan(rates)
        excess = abs(rates / truth - 1) - doubts
        assert (excess[known] <= SLACK).all(), (rates / truth, doubts)
        return known.mean()

    def check(self, found):
        """Returns the least fraction of its rates that are given, by charge or by the monitor."""
        sliced, parts = len(found.axes) > 1, []
        for per, key in ((None, "beam_doubt"), ("m", "monitor_doubt")):
            doubts = (
                getattr(found.slices, key)[..., None] if sliced else getattr(found.exposure, key)
            )
            try:
                parts.append(self.within(found.normalised(per), np.minimum(doubts, 0.1), per))
            except halvard.HalvardError:
                parts.append(0)
        return min(parts)


@pytest.fixture(
    scope="module",
    params=[(1, 1, 1250), (3, 1, 1340), (3, 1, 1250), (2, 2, 1250)],
    ids=["every", "unused", "unused_and_changed", "undeclared"],
)
def line(request, start_shared_cluster):
    line = Beamline(start_shared_cluster, *request.param)
    view, cluster = line.view, line.cluster
    for number, pulses in RUNS.items():
        gates = {"t": (0, 5)} if number == 2 else None
        fields = {"scan": "on time"} if number < 3 else None
        view.start_run(at=pulses.start, seconds=len(pulses) / 60, gates=gates, fields=fields)
    view.set_band(2.4, pulse_stride=line.stride, pulse_phase=0, period_distance=21, at=1075)
    view.set_band(
        2.5, pulse_stride=line.stride, pulse_phase=0, period_distance=21, at=line.band_changes
    )
    with contextlib.ExitStack() as stack:
        options = {"program": cluster.program, "follow_timing": False}
        sources = {
            name: stack.enter_context(halvard.Source("x", name, cluster.client_file, **options))
            for name in ("timing", "sample", *PATHS_M)
        }
        for pulse in range(600, 1400):
            line.play(sources, pulse)
            if pulse % 6 == 0:
                for source in sources.values():
                    source.flush(PATIENCE)
            if pulse in GATE_ORDERS:
                line.wait_for_gate(GATE_ORDERS[pulse])
            if pulse == 912:
                view.pause(at=931)
                view.resume(at=944)
            if pulse == 1062:
                spin = halvard.Axis("period", 0, 2, 2)
                view.set_histogram("back", axes=[spin, line.colours], banks=["a"], backfill=True)
                for victim in cluster.status("ingest"):
                    cluster.signal(victim, signal.SIGKILL)
    line.runs = {run: cluster.audited_run(run) for run in RUNS}
    assert [run["audit"] for run in line.runs.values()] == ["equal"] * 3
    assert line.runs[2]["paused_pulses"]
    assert line.runs[2]["gated_pulses"]
    late = sum(len(line.arrivals_ns("a", pulse)) for pulse in range(1220, 1230))
    wait_for(lambda: cluster.api("runs/3")["late"]["events"] == late, "the late events")
    return line


def test_runs_have_rates_within_their_doubts(line):
    for name in NAMES:
        assert line.check(line.view.histogram(name, run=1)) >= 0.75, name
        assert line.check(line.view.histogram(name, run=2)) >= (0.25 if name == "spin" else 0.5), (
            name
        )
    assert line.check(line.view.histogram("back", run=2)) == 1
    given = line.check(line.view.histogram("plain", run=3, part="all"))
    # With the longest flights, run 3 is too short for a rate across a change of the band.
    assert given == 1 or (line.stride == 3 and line.band_changes in RUNS[3])
    for name in ("beam", "spin"):
        line.check(line.view.histogram(name, run=3, part="all"))


def test_so_do_other_sums(line):
    random = np.random.default_rng(4)
    firsts = random.integers(900, 1100, 20).tolist()
    spans = [{"pulses": (first, first + int(random.integers(6, 110)))} for first in firsts]
    spans += [{"last": 1}, {"last": 2}, {"since": 1241}]
    for name in NAMES:
        given = [line.check(line.view.histogram(name, **span)) for span in spans]
        assert np.count_nonzero(given) > 5, name


def test_so_does_a_scans_sum(line):
    for name in NAMES:
        assert line.check(line.view.histogram(name, scan="on time")) >= 0.25, name
    counts = line.view.histogram("plain", scan="on time").counts
    curve = line.view.curve("plain", scan="on time", rows=2)
    doubts = np.sqrt(np.maximum((curve.errors / curve.values) ** 2 - 1 / counts, 0))
    assert line.within(curve.values, doubts) == 1


def test_so_do_reductions(line):
    filters = [{}, {"veto_mask": 0}, {"seconds": (0, 2.51)}, {"where": {"t": (0.5, 2.5)}}]
    for axes in ([line.colours], line.view.histogram("spin", run=2).axes):
        for options in filters:
            found = line.view.reduce(
                "again", run=2, axes=axes, groups_per_bank=1, replace=True, **options
            )
            assert line.check(found) >= (1 if len(axes) == 1 else 0.1), options


@pytest.mark.parametrize("per", [None, "m"])
def test_the_errors_of_curves_and_csv_files_cover_the_rest(line, per):
    """What an error has beyond that of counting is at least how far the value is off."""

    def doubts(values, errors, counts, monitor=np.inf):
        return np.sqrt(np.maximum((errors / values) ** 2 - 1 / counts - 1 / monitor, 0))

    by = "charge" if per is None else f"monitor:{per}"
    found = line.view.reduce("a", run=2, axes=[line.colours], banks=["a"], replace=True)
    curve = line.view.curve("a", run=2, per=by)
    monitor = min(found.exposure.monitors[per], *(found.counts / curve.values)) if per else np.inf
    assert (
        line.within(curve.values, doubts(curve.values, curve.errors, found.counts, monitor), per)
        == 1
    )
    text = line.cluster.run(
        "histogram", "csv", "x", "a", "--run", 2, "--normalise", per or by
    ).stdout
    keys = ("normalised", "normalised_error", "counts")
    table = np.array(
        [[row[key] for key in keys] for row in csv.DictReader(text.splitlines())], float
    )
    assert line.within(table[:, 0], doubts(*table.T), per) == 1


def test_a_scan_and_a_file_state_the_doubts(line, tmp_path):
    for low, high in zip(line.colours.edges, line.colours.edges[1:], strict=False):
        scan = line.view.scan([1, 2], histogram="beam", within=(low, high))
        assert line.within(scan["counts_per_uah"], scan["beam_doubt"]) == 1
    line.cluster.run("export", "x", "--run", 2, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        beam = root["entry/beam_histogram"]
        rates = beam["counts"][()] / beam["proton_charge"][()]
        assert line.within(rates, beam["beam_doubt"][()]) == 1
        for name in ("heat_histogram", "spin_histogram"):
            for bank, counts in zip("ab", root[f"entry/{name}/counts"][()], strict=True):
                own = root[f"entry/slice_exposures/{name}/{bank}"]
                rates = counts / own["proton_charge"][()][..., None]
                assert line.within(rates, own["beam_doubt"][()][..., None]) == 1
