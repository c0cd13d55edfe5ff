"""A scan as one data set, against numpy and against its runs taken one by one."""

import collections
import contextlib
import signal

import halvard
import numpy as np
import pytest
from halvard import Axis, RefusedError
from harness.program import PATIENCE, wait_for
from pytest import approx
from test_slices import Lab, open_lab

KEYS = """
sensor = [{ name = "t", unit = "K" }]
histogram = [
  { name = "image" },
  { name = "tof", axis = "tof", range = [0, 16000], bins = 8, groups_per_bank = 1 },
  { name = "spin", banks = ["a"], axes = [{ quantity = "period", bins = 2 }, { quantity = "tof", range = [0, 16000], bins = 8 }] },
  { name = "heat", banks = ["a"], axes = [{ sensor = "t", range = [0, 4], bins = 4 }, { quantity = "tof", range = [0, 16000], bins = 8 }] },
  { name = "beam", axis = "tof", range = [0, 16000], bins = 8, monitor = "m" },
]
"""  # noqa: E501
NAME = "ramp: 100% & <b>é"


class Scanner:
    """Takes runs with uneven charges, vetoes and a bank that loses pulses, and counts along."""

    def __init__(self, lab, seed=1):
        self.lab, self.view, self.pulse = lab, lab.view, 600
        self.random = np.random.default_rng(seed)
        self.counts = collections.defaultdict(lambda: np.zeros((2, 8), int))
        self.charges = collections.defaultdict(lambda: np.zeros(2))
        self.play(None)

    def play(self, scan, beam=1):
        random = self.random
        for pulse in range(self.pulse, self.pulse + 12):
            charge, veto = beam * random.uniform(0.5, 2), random.random() < 0.1
            sizes = {name: random.poisson(100 * charge) for name in "abm"}
            if pulse % 5 == 0:
                self.lab.sources["b"].declare_loss(pulse, pulse)
                sizes["b"] = 0
            events = {
                name: (random.integers(2, size=size) + 2 * (name == "b"), times_ns)
                for name, size in sizes.items()
                for times_ns in [random.integers(1, 16_000_000, size)]
            }
            self.lab.play(pulse, events, charge, int(veto), period=pulse % 2)
            self.lab.read(pulse, t=pulse // 7 % 4)
            for bank, name in enumerate("" if veto else "a" if pulse % 5 == 0 else "ab"):
                self.counts[scan][bank] += np.bincount(events[name][1] // 2_000_000, minlength=8)
                self.charges[scan][bank] += charge
        self.pulse += 12
        self.lab.flush()

    def count(self, scan, beam=1):
        run = self.view.start_run(at=self.pulse, seconds=0.2, fields={"scan": scan})
        self.play(scan, beam)
        self.play(None)
        return self.view.wait_for_run(run, PATIENCE).id


@pytest.fixture(scope="module")
def scanner(start_shared_cluster):
    """Two scans in turns, while processes die."""
    with open_lab(start_shared_cluster, KEYS) as lab:
        scanner = Scanner(lab)
        scanner.runs = []
        for point in range(11):
            scanner.runs.append(scanner.count(NAME))
            if point % 4 == 0:
                scanner.other = scanner.count(7)
            if role := {2: "gateway", 5: "root", 8: "worker"}.get(point):
                victims = lab.cluster.roll_call(roles=[role])
                assert victims
                for victim in victims:
                    lab.cluster.signal(victim, signal.SIGKILL)
            # Each answer has every run that has finished.
            assert scanner.view.histogram("tof", scan=NAME).runs == scanner.runs
            assert scanner.view.curve("tof", scan=NAME, bank="a").runs == scanner.runs
        yield scanner


@pytest.mark.parametrize("scan", [NAME, 7])
def test_counts_and_rates_equal_numpys(scanner, scan):
    counts, charges = scanner.counts[scan], scanner.charges[scan][:, None]
    whole = scanner.view.histogram("tof", scan=scan)
    np.testing.assert_array_equal(whole.counts, counts)
    assert (whole.run, whole.complete) == (None, True)
    assert whole.normalised() == approx(counts / charges)
    curve = scanner.view.curve("tof", scan=scan, rows=2)
    assert curve.values == approx(counts / charges)
    assert curve.errors == approx(np.sqrt(counts) / charges)
    assert curve.notes == []
    coverage = scanner.view.curve("tof", scan=scan, rows=2, coverage=True)
    assert (coverage.values, coverage.unit) == (approx(charges * np.ones(8)), "uAh")
    assert scanner.view.histogram("image", scan=scan).counts.sum() == counts.sum()


@pytest.mark.parametrize("name", ["spin", "heat"])
def test_each_slice_has_the_sum_of_its_own_exposures(scanner, name):
    each = [scanner.view.histogram(name, run=run) for run in scanner.runs]
    counts = sum(one.counts for one in each)
    charges = sum(one.slices.charge_uah for one in each)
    assert scanner.view.histogram(name, scan=NAME).normalised() == approx(counts / charges[:, None])
    assert scanner.view.curve(name, scan=NAME).values == approx(counts / charges[:, None])


@pytest.mark.parametrize("name", ["tof", "spin", "heat", "beam"])
def test_a_curve_is_that_of_its_runs_added_by_name(scanner, name):
    first, *rest = scanner.runs
    part = {"bank": "b"} if name == "tof" else {}
    for recipe in (
        {"monitor": "m"},
        {"columns": 2, "background": scanner.other, "background_scale": 0.5},
        {"monitor": "m", "reference": scanner.other},
    ):
        found = scanner.view.curve(name, scan=NAME, **part, **recipe)
        expected = scanner.view.curve(name, run=first, also=rest, **part, **recipe)
        np.testing.assert_allclose(found.values, expected.values, rtol=1e-9)
        np.testing.assert_allclose(found.errors, expected.errors, rtol=1e-9)
        assert found.notes == expected.notes


def test_files_have_it_too(scanner, tmp_path):
    cluster, rates = scanner.lab.cluster, scanner.counts[NAME][0] / scanner.charges[NAME][0]
    cluster.run("curve", "x", "tof", "--scan", NAME, "--bank", "a", "--output", tmp_path / "1.xye")
    scanner.view.save_curve(tmp_path / "2.xye", "tof", scan=NAME, bank="a")
    for file in "1.xye", "2.xye":
        assert np.loadtxt(tmp_path / file)[:, 1] == approx(rates)
    lines = cluster.run("histogram", "csv", "x", "beam", "--scan", NAME).stdout.splitlines()
    counts = scanner.view.histogram("beam", scan=NAME).counts[0]
    assert [int(line.split(",")[3]) for line in lines[1:]] == list(counts)


def test_a_scan_is_reduced_again_as_one(scanner):
    view, counts = scanner.view, scanner.counts[7][0]

    def reduce(bins, **options):
        return view.reduce("again", Axis("tof", 0, 16000, bins), banks=["a"], **options)

    for bins, replace in (4, False), (2, True):
        again = reduce(bins, scan=7, replace=replace)
        np.testing.assert_array_equal(again.counts[0], counts.reshape(bins, -1).sum(axis=1))
    reduce(3, run=scanner.other, replace=True)
    with pytest.raises(RefusedError, match=f"run {scanner.other} has other bins"):
        view.histogram("again", scan=7)
    with pytest.raises(RefusedError, match=f"run {scanner.other} has other bins"):
        view.curve("again", scan=7)
    reduce(3, scan=7, replace=True)
    assert view.curve("again", scan=7).values.sum() == approx(counts.sum() / scanner.charges[7][0])
    view.remove_reduction("again", scan=7)
    with pytest.raises(RefusedError, match="has no histogram 'again'"):
        view.histogram("again", scan=7)


def test_what_has_no_answer_is_refused(scanner):
    view = scanner.view
    for options, cause in (
        ({"scan": "none"}, "no finished run of the scan 'none'"),
        ({"scan": ""}, "'sum' must be"),
        ({"scan": NAME, "run": 1}, "only one of"),
        ({"scan": NAME}, "not live for the same beam"),
        ({"scan": NAME, "bank": "a", "also": scanner.runs[3]}, "added to itself"),
        ({"scan": NAME, "coverage": True, "reference": 1}, "exposure alone"),
        ({"scan": NAME, "incident": "a", "transmitted": "b", "empty_beam": 1}, "no 'transmitted'"),
    ):
        with pytest.raises(halvard.HalvardError, match=cause):
            view.curve("tof", **options)
    with pytest.raises(halvard.HalvardError, match="is of a scan"):
        view.publish("total", 1, run=1, of=view.histogram("tof", scan=NAME))


def test_late_events_a_mask_and_a_point_without_beam_are_told(start_cluster):
    with open_lab(start_cluster, KEYS) as lab:
        scanner, view = Scanner(lab, seed=2), lab.view
        first = view.run(scanner.count("s"))
        blank = scanner.count("s", beam=0)
        scanner.count("s")
        counts = scanner.counts["s"]
        curve = view.curve("tof", scan="s", bank="a")
        assert curve.values == approx(counts[0] / scanner.charges["s"][0])
        lack = "these pulses have no proton charge to normalise by"
        assert curve.notes == [f"It leaves out 'tof' of run {blank}: {lack}."]
        assert view.histogram("tof", scan="s", part="all").counts.sum() == counts.sum()

        for pulse in range(first.first_pulse, first.last_pulse + 1):
            lab.sources["a"].send_events(pulse, [0], [1000], late=True)
        scanner.play(None)
        wait_for(lambda: view.histogram("tof", scan="s").late_events == 12, "the late events")
        whole = counts.sum() + first.exposure.good_pulses
        wait_for(lambda: view.histogram("tof", scan="s", part="all").counts.sum() == whole, "all")
        assert view.histogram("tof", scan="s").counts.sum() == counts.sum()
        assert "Run 1 has late events" in view.curve("tof", scan="s", bank="a").notes[0]
        assert view.curve("tof", scan="s", bank="a", part="all").notes == curve.notes

        view.set_mask([1], at=scanner.pulse)
        scanner.count("s")
        image = view.histogram("image", scan="s")
        assert list(np.isnan(image.normalised())) == [False, True, False, False]
        with pytest.raises(RefusedError, match="another mask"):
            view.curve("tof", scan="s", bank="a")


def test_a_point_with_nothing_to_divide_by_spoils_no_curve(start_cluster):
    with open_lab(start_cluster, KEYS) as lab:
        points = ({"t": 0}, {"t": 1, "charge": 0}, {"t": 2, "dead": "b"}, {"t": 3, "dead": "m"})
        for place, point in enumerate(points):
            first = 600 + 12 * place
            lab.view.start_run(at=first, seconds=0.2, fields={"scan": "s"})
            for pulse in range(first, first + 12):
                events = {"a": ([0] * 5, [1] * 5), "b": ([2] * 5, [1] * 5), "m": (None, [1] * 100)}
                if dead := point.get("dead"):
                    lab.sources[dead].declare_loss(pulse, pulse)
                    del events[dead]
                lab.play(pulse, events, point.get("charge", 1))
                lab.read(pulse, t=point["t"])
            lab.flush()
    lab.view.wait_for_run(4, PATIENCE)
    for name, options, rate, left_out in (
        ("tof", {}, 10, [2, 3]),
        ("tof", {"bank": "b"}, 5, [2, 3]),
        ("tof", {"bank": "a", "monitor": "m"}, 0.05, [4]),
        ("heat", {"y": 2, "height": 1}, 5, []),
    ):
        curve = lab.view.curve(name, scan="s", **options)
        assert curve.values[0] == approx(rate), options
        told = [f"It leaves out '{name}' of run {run}" for run in left_out]
        assert [note.split(":")[0] for note in curve.notes] == told


def test_a_slice_whose_monitor_has_few_counts_has_no_rate_in_a_scan_either(start_cluster):
    with open_lab(start_cluster, KEYS) as lab:
        for first in 600, 612:
            lab.view.start_run(at=first, seconds=0.2, fields={"scan": "s"})
            for pulse in range(first, first + 12):
                monitor = [1] * (200 if pulse % 12 >= 6 else int(pulse == 600))
                lab.play(pulse, {"a": ([0] * 5, [1] * 5), "m": (None, monitor)})
                lab.read(pulse, t=3 * (pulse % 12 >= 6))
            lab.flush()
    lab.view.wait_for_run(2, PATIENCE)
    curve = lab.view.curve("heat", scan="s", monitor="m", y=0, height=1, columns=1, rows=1)
    assert np.isnan(curve.values).all()
    assert any("too few counts" in note for note in curve.notes)
    assert lab.view.curve("heat", scan="s", monitor="m").values[3, 0] == approx(0.025)


CRYSTAL = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
ub = [[0.25, 0, 0], [0, 0.25, 0], [0, 0, 0.25]]
processes = { workers = 2, nodes = 1 }
bank = [
  { name = "a", width = 400, height = 48, first_id = 0, distance = 1, two_theta = [30, 130], pixel_height = 0.01 },
  { name = "b", width = 2, height = 2, first_id = 20000, distance = 1 },
]
monitor = [{ name = "m", flight_path = 8 }]
histogram = [
  { name = "h0l", banks = ["a"], where = { k = [-0.1, 0.1] }, axes = [{ quantity = "l", range = [-4, 4], bins = 16 }, { quantity = "h", range = [-4, 4], bins = 16 }] },
  { name = "flux", axis = "wavelength", range = [1, 4], bins = 30, monitor = "m" },
]
"""  # noqa: E501


def test_a_crystals_coverage_equals_numpys_integral(start_cluster):
    row, column = np.divmod(np.arange(400 * 48), 400)
    angles = np.radians(30 + 100 * column / 399)
    places = np.array([np.sin(angles), 0.01 * (row - 23.5), np.cos(angles)])
    distances = np.linalg.norm(places, axis=0)
    solid_angles = np.radians(100 / 399) * 0.01 / distances**3
    directions = [[0], [0], [1]] - places / distances
    wavelengths = 1 + 3 * (np.arange(600) + 0.5) / 600
    ns_per_metre = wavelengths / 3.956034006e-6
    random, expected = np.random.default_rng(3), 0
    with contextlib.ExitStack() as stack:
        lab = Lab(start_cluster(text=CRYSTAL), stack, ())
        for point, omega in enumerate((0, 25, 140)):
            first = 600 + 6 * point
            lab.view.set_description({"goniometer": {"goniometer": [omega, 0, 0]}}, at=first)
            lab.view.start_run(at=first, seconds=0.1, fields={"scan": "turn"})
            monitor = np.repeat(8 * ns_per_metre, point + 1).astype(int)
            for pulse in range(first, first + 6):
                events = random.integers(len(row), size=600), (10 * ns_per_metre).astype(int)
                lab.play(pulse, {"a": events, "m": (None, monitor)})
            lab.flush()
            sine, cosine = np.sin(np.radians(omega)), np.cos(np.radians(omega))
            x, k, z = directions[:, :, None] * 4 / wavelengths
            inside = abs(k) < 0.1
            weights = np.broadcast_to(6 * (point + 1) * solid_angles[:, None], k.shape)[inside]
            x, z = x[inside], z[inside]
            plane = x * sine + z * cosine, x * cosine - z * sine
            expected += np.histogram2d(*plane, 16, [[-4, 4]] * 2, weights=weights)[0]
    view = lab.view
    view.wait_for_run(3, PATIENCE)
    coverage = view.curve("h0l", scan="turn", incident="flux", coverage=True).values
    np.testing.assert_allclose(coverage, expected, rtol=0.005, atol=1e-4 * expected.max())
    assert 50 < (coverage == 0).sum() < 200
    plane = view.curve("h0l", scan="turn", incident="flux")
    by_name = view.curve("h0l", run=1, also=[2, 3], incident="flux")
    np.testing.assert_allclose(plane.values, by_name.values, rtol=1e-9)
    np.testing.assert_allclose(plane.errors, by_name.errors, rtol=1e-6)
    assert (np.isnan(plane.values) == (coverage == 0)).all()
    assert plane.notes == []
    assert view.curve("h0l", scan="turn").notes == ["The scan's runs differ in their goniometer."]
