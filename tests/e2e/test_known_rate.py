"""A sample of known rate, through every interface, whatever is done to the instrument meanwhile."""

import contextlib
import csv
import random
import urllib.error

import h5py
import halvard
import numpy as np
import pytest
from halvard import Axis
from halvard._records import split_picture
from harness.program import PATIENCE

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [
  { name = "a", width = 2, height = 1, first_id = 0, distance = 1, two_theta = [40, 50] },
  { name = "b", width = 2, height = 1, first_id = 2, distance = 1, two_theta = [40, 50] },
]
monitor = [{ name = "m", flight_path = 8 }]
sensor = [{ name = "t" }, { name = "arm", unit = "deg", drives = "turn", position = 0 }]
"""
# For each uAh, in each pixel and in the monitor.
RATE, MONITOR_RATE = 5, 20
RUN_PULSES = 48
TOF, HEAT = Axis("tof", 0, 16000, 1), Axis("sensor", 0, 2, 2, sensor="t")
# Each has its options, and how many pixels a bin counts.
HISTOGRAMS = {
    "image": ({}, 1),
    "summed": ({"axis": TOF}, 4),
    "by_bank": ({"axis": TOF, "groups_per_bank": 2}, 1),
    "only_a": ({"axis": TOF, "groups_per_bank": 2, "banks": ["a"]}, 1),
    "angle": ({"axis": Axis("two_theta", 0, 180, 1)}, 4),
    "groups": ({"axes": [Axis("group", 0.5, 2.5, 2)]}, 2),
    "heat": ({"axes": [HEAT]}, 4),
    "heat_by_bank": ({"axes": [HEAT, TOF], "groups_per_bank": 1}, 2),
}
UPSETS = ("vetoes", "skips", "pause", "mask", "regroup", "rebin", "motor", "b_away", "m_away")


class Night:
    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        options = {"program": cluster.program, "follow_timing": False, "timeout": PATIENCE}
        self.sources = {
            name: stack.enter_context(halvard.Source("x", name, cluster.client_file, **options))
            for name in ("timing", "a", "b", "m", "sample")
        }
        self.pulse, self.arm = 600, 0.0
        self.view.load_grouping(range(4), [1, 2, 1, 2])
        for name, (binning, _) in HISTOGRAMS.items():
            self.view.set_histogram(name, **binning)

    def play(self, charge=1, veto=False, away=(), heat=0, dead=False):
        pulse, self.pulse = self.pulse, self.pulse + 1
        self.sources["timing"].send_pulse(pulse, None, charge, int(veto))
        for name, ids in {"a": [0, 1], "b": [2, 3], "m": None}.items():
            if name in away:
                self.sources[name].declare_loss(pulse, pulse)
            count = charge * (2 * RATE if ids else MONITOR_RATE)
            pixels = ids and ids * (count // 2)
            if dead and name == "b":
                count //= 2
                pixels = [2] * count
            self.sources[name].send_events(pulse, pixels, [5_000_000] * count, last=True)
        for name, value in {"t": heat, "arm": self.arm}.items():
            self.sources["sample"].send_reading(name, value, pulse)
        self.sources["sample"].close_through(pulse)

    def run(self, upsets, seed=0, fields=None):
        """The upsets come in the run's second half, which has the second of two temperatures."""
        view, chance = self.view, random.Random(seed)
        first = self.pulse + 6
        half, end = first + RUN_PULSES // 2, first + RUN_PULSES
        run = view.start_run(at=first, fields=fields)
        if "pause" in upsets:
            view.pause(run=run, at=half + 3)
            view.resume(run=run, at=half + 8)
        if "mask" in upsets:
            view.set_mask([3], at=half + 6)
            view.set_mask([], at=end)
        if "mask_in_a_pause" in upsets:
            view.pause(run=run, at=end - 6)
            view.set_mask([], at=end - 3)
        if "regroup" in upsets:
            view.load_grouping([0, 1], [1, 0], at=half)
            view.load_grouping([0, 1], [1, 2], at=end)
        if "rebin" in upsets:
            view.set_histogram("summed", Axis("tof", 0, 16000 + run, 1), at=half)
        self.cluster.run("run", "stop", "x", "--at", end, "--no-wait")
        while self.pulse < end + 12:
            late = half <= self.pulse < end
            if late and "skips" in upsets and chance.random() < 0.2:
                self.pulse += 1
            if late and "motor" in upsets:
                # It comes back, so no new position is ever recorded.
                self.arm = 1 + self.pulse / 1000
            else:
                self.arm = 0
            self.play(
                charge=chance.randint(1, 3),
                veto=late and "vetoes" in upsets and chance.random() < 0.3,
                away=[name for name in "bm" if late and f"{name}_away" in upsets],
                heat=int(late),
                dead="dead" in upsets and half + 6 <= self.pulse < end,
            )
        for source in self.sources.values():
            source.flush(PATIENCE)
        view.wait_for_run(run, PATIENCE)
        return run

    def column(self, name, run, per, **view):
        """A CSV file's normalised values, or none if it is refused."""
        query = {"sum": f"run:{run}", "format": "csv", "normalise": per, **view}
        try:
            rows = csv.DictReader(
                self.cluster.fetch(f"histograms/{name}", **query).decode().splitlines()
            )
        except urllib.error.HTTPError as error:
            if error.code != 409:
                raise
            return []
        return [float(row["normalised"] or "nan") for row in rows]

    def answers(self, run):
        """By what gave them, values that must be 1 or NaN."""
        answers = {("scan", None): self.view.scan([run])["counts_per_uah"] / (4 * RATE)}
        for name, (binning, pixels) in HISTOGRAMS.items():
            histogram = self.view.histogram(name, run=run)
            counted = 2 if "banks" in binning else 4
            for monitor, rate in (None, RATE), ("m", RATE / MONITOR_RATE):
                try:
                    rates = histogram.normalised(monitor).ravel()
                except halvard.HalvardError:
                    rates = np.full(histogram.counts.size, np.nan)
                rates = rates[: 2 if "banks" in binning else None]
                answers["python", name, monitor] = rates / (pixels * rate)
                if name in ("image", "groups"):
                    continue
                per = f"monitor:{monitor}" if monitor else "charge"
                joined = self.column(name, run, per, rows=1, columns=1) or [np.nan]
                answers["joined", name, monitor] = np.array(joined) / (counted * rate)
            table = self.view.scan([run], histogram=name)
            answers["scan", name] = table["counts_per_uah"] / (counted * RATE)
            if not histogram.partly_masked.any():
                answers["columns", name] = table["counts"] / table["charge_uah"] / (counted * RATE)
        return answers


@pytest.fixture(scope="module")
def night(start_shared_cluster):
    with contextlib.ExitStack() as stack:
        yield Night(start_shared_cluster(text=FACILITY), stack)


def lacking(answers):
    for what, values in answers.items():
        assert values[~np.isnan(values)] == pytest.approx(1), what
    return {what for what, values in answers.items() if np.isnan(values).any()}


def test_no_rate_is_lost_to_what_takes_counts_and_charge_alike(night):
    assert not lacking(night.answers(night.run({"vetoes", "skips", "pause", "rebin", "motor"})))


def test_every_interface_gives_the_samples_rate_or_none(night):
    given = without = 0
    for seed in range(8):
        upsets = set(random.Random(seed).sample(UPSETS, 3))
        answers = night.answers(night.run(upsets, seed))
        given += len(answers)
        without += len(lacking(answers))
    assert without < given / 2


def test_a_scans_sum_gives_the_samples_rate_or_none(night):
    def answers(scan):
        found = {}
        for name, (binning, pixels) in HISTOGRAMS.items():
            only_a = {"bank": "a"} if "banks" in binning else {}
            for monitor, rate in (None, RATE), ("m", RATE / MONITOR_RATE):
                found["python", name, monitor] = np.array([np.nan])
                with contextlib.suppress(halvard.HalvardError):
                    rates = night.view.histogram(name, scan=scan).normalised(monitor).ravel()
                    found["python", name, monitor] = rates[: 2 if only_a else None] / pixels / rate
            if name not in ("image", "groups"):
                found["curve", name] = np.array([np.nan])
                with contextlib.suppress(halvard.RefusedError):
                    curve = night.view.curve(name, scan=scan, rows=1, columns=1, **only_a)
                    found["curve", name] = curve.values / ((2 if only_a else 4) * RATE)
        return found

    for upsets in {"vetoes", "skips"}, {"pause", "motor"}:
        night.run(upsets, fields={"scan": "harmless"})
    assert not lacking(answers("harmless"))
    given = without = 0
    for seed in range(6):
        chance = random.Random(seed)
        for _ in range(2):
            night.run({chance.choice(UPSETS)}, seed, fields={"scan": seed})
        found = answers(seed)
        given += len(found)
        without += len(lacking(found))
    assert without < given / 2


def test_groups_that_changed_during_a_sum_have_no_rate(night):
    run = night.run({"regroup"})
    assert {what[1] for what in lacking(night.answers(run))} == {"groups"}
    assert np.isnan(night.column("groups", run, "charge")).all()
    axes = HISTOGRAMS["groups"][0]["axes"]
    assert np.isnan(night.view.reduce("as_it_was", run=run, axes=axes).normalised()).all()
    parts = {"grouping/a": {"table": [1, 2]}}
    again = night.view.reduce("alike", run=run, axes=axes, parts=parts)
    assert again.normalised().tolist() == [2 * RATE] * 2


def test_a_scan_of_all_detectors_has_a_rate_only_under_one_mask(night):
    changing = night.run({"mask"})
    night.view.set_mask([3])
    steady = night.run({"rebin"})
    night.view.set_mask([])
    rates = night.view.scan([changing, steady])["counts_per_uah"]
    np.testing.assert_allclose(rates, [np.nan, 3 * RATE])


def test_a_curve_is_refused_though_its_part_time_mask_caught_no_event(night):
    run = night.run({"mask", "b_away"})
    assert night.view.run(run).exposure.masked == 0
    with pytest.raises(halvard.RefusedError, match="masked for only a part"):
        night.view.curve("by_bank", run=run, bank="b")


def test_a_part_time_mask_takes_rates_away_though_it_caught_no_event(night):
    run = night.run({"mask", "dead"})
    assert night.view.run(run).exposure.masked == 0
    without = lacking(night.answers(run))
    assert {what[1] for what in without} == {None, *HISTOGRAMS} - {"only_a"}
    image = night.view.histogram("image", run=run)
    np.testing.assert_allclose(image.normalised(), [RATE, RATE, RATE, np.nan])


def test_a_scan_scales_a_monitor_that_was_away_and_says_if_a_detector_was(night):
    table = night.view.scan([night.run({"m_away"}), night.run({"b_away"})])
    np.testing.assert_allclose(table["m"], MONITOR_RATE * table["charge_uah"])
    assert table["missed_pulses"].tolist() == [0, RUN_PULSES // 2]


@pytest.mark.parametrize("low", [0.5, 1])
def test_a_range_of_groups_goes_by_their_numbers(night, low):
    run = night.run(set())
    found = night.view.reduce("numbered", run=run, axes=[Axis("group", low, low + 2, 2)])
    assert found.centres.tolist() == [1, 2]
    assert night.view.curve("numbered", run=run).centres.tolist() == [1, 2]
    points = night.cluster.fetch("curves/numbered", sum=f"run:{run}", format="xye")
    assert np.loadtxt(points.splitlines())[:, 0].tolist() == [1, 2]
    table = night.view.scan([run], histogram="numbered", within=(1, 2))
    assert table["counts_per_uah"] == pytest.approx([4 * RATE])


def test_a_mask_under_which_nothing_could_count_takes_no_rate_away(night, tmp_path):
    night.view.set_mask([3])
    run = night.run({"mask_in_a_pause"})
    for histogram in None, "summed":
        rates = night.view.scan([run], histogram=histogram)["counts_per_uah"]
        assert rates == pytest.approx([3 * RATE])
    assert night.view.curve("summed", run=run).values == pytest.approx([3 * RATE])
    mask = split_picture(night.cluster.fetch("histograms/image", sum=f"run:{run}", mask="true"))[0]
    assert (mask["masked"], mask["partly_masked"]) == ([[3, 3]], [])
    night.cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as file:
        assert file["entry/image_histogram/proton_charge"][()] == file["entry/proton_charge"][()]


def test_a_scan_says_which_points_had_which_mask(night):
    runs = []
    for mask in [3], [2], [3]:
        night.view.set_mask(mask)
        runs.append(night.run(set()))
    night.view.set_mask([])
    for histogram in None, "summed":
        assert night.view.scan(runs, histogram=histogram)["mask"].tolist() == [0, 1, 0]
        assert "mask" not in night.view.scan(runs[::2], histogram=histogram)
    for run in runs:
        night.view.reduce("one_mask", run=run, axis=TOF, mask=[2, 3])
    assert "mask" not in night.view.scan(runs, histogram="one_mask")


@pytest.mark.parametrize(
    ("upsets", "marks"),
    [
        ({"mask", "dead"}, {"image": [0, 0, 0, 1], "by_bank": [0, 0, 0, 1], "groups": 1}),
        ({"regroup"}, {"groups": 1}),
    ],
)
def test_an_export_marks_what_was_masked_or_regrouped_meanwhile(night, tmp_path, upsets, marks):
    run = night.run(upsets)
    night.view.reduce("unmasked", run=run, axis=TOF, mask=[3])
    night.cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
    charge = night.view.run(run).exposure.charge_uah
    with h5py.File(tmp_path / "run.nxs") as file:
        for name in "image", "by_bank", "groups", "only_a", "reductions/unmasked/unmasked":
            data = file[f"entry/{name}_histogram"]
            marked = data["partly_masked"][()].tolist() if "partly_masked" in data else None
            assert marked == marks.get(name), name
            np.testing.assert_equal(data["proton_charge"][()], np.nan if marked else charge)


def test_a_lagging_motor_takes_charge_and_monitor_counts_alike(night):
    run = night.run({"motor"})
    angle = night.view.histogram("angle", run=run)
    assert angle.exposure.pulses == RUN_PULSES // 2
    assert angle.exposure.monitors["m"] == MONITOR_RATE * angle.exposure.charge_uah
    assert angle.counts.sum() == 4 * RATE * angle.exposure.charge_uah


def test_a_bank_that_is_not_counted_takes_no_rate_away(night):
    assert night.column("only_a", night.run({"b_away"}), "charge", rows=1) == [2 * RATE]


def test_slices_are_not_joined_by_a_monitor_that_missed_one(night):
    assert np.isnan(night.column("heat", night.run({"m_away"}), "monitor:m", columns=1)).all()


def test_a_rebinned_point_of_a_scan_has_the_exposure_of_its_counts(night):
    table = night.view.scan([night.run({"rebin"})], histogram="summed")
    assert table["counts"] == 4 * RATE * table["charge_uah"]
    assert table["m"] == MONITOR_RATE * table["charge_uah"]
    assert table["seconds"] == pytest.approx(RUN_PULSES / 2 / 60)


def test_a_change_of_the_band_keeps_the_keys_that_it_does_not_name(start_cluster):
    keys = "wavelength_start = 2\nwavelength_end = 9\npulse_stride = 2\npulse_phase = 1\n"
    cluster = start_cluster(text=FACILITY + keys)
    view, other = (halvard.connect("x", cluster.client_file, patience=PATIENCE) for _ in "ab")
    view.set_band(3.1)
    band = {"wavelength_start": 3.1, "wavelength_end": 9, "pulse_stride": 2, "pulse_phase": 1}
    assert view.changes()["parts"]["band"] == band
    with pytest.raises(halvard.HalvardError, match="needs 'pulse_phase'"):
        view.set_band(3, pulse_stride=3)

    view.set_band(3.2, None, pulse_stride=3, pulse_phase=2, at=606)
    view.set_band(3.3, at=612)
    with pytest.raises(halvard.HalvardError, match="give every key"):
        other.set_band(3.4, at=618)
    with halvard.Source("x", "timing", cluster.client_file, program=cluster.program) as timing:
        for pulse in range(600, 624):
            timing.send_pulse(pulse, None, 1)
    band = {"wavelength_start": 3.3, "pulse_stride": 3, "pulse_phase": 2}
    assert view.changes()["parts"]["band"] == band


def test_runs_of_other_banks_and_monitors_are_refused_what_they_cannot_have(start_cluster):
    heat = 'histogram = [{ name = "heat", axes = [{ sensor = "t", range = [0, 2], bins = 2 }] }]'
    cluster = start_cluster(text=FACILITY + heat)
    cluster.generate(0.3)
    joined = """{ name = "c", source = "b", width = 2, height = 1, first_id = 4, distance = 1, two_theta = [9, 10] },
]
monitor = [{ name = "added", flight_path = 9 }, """  # noqa: E501
    cluster.config.write_text(cluster.config.read_text().replace("]\nmonitor = [", joined))
    cluster.run("reload")
    cluster.generate(0.3)

    view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    for histogram in None, "heat":
        with pytest.raises(halvard.HalvardError, match="run 2 counted other banks than run 1"):
            view.scan([1, 2], histogram=histogram)
    with pytest.raises(urllib.error.HTTPError, match="409"):
        cluster.fetch("histograms/heat", sum="run:1", format="csv", normalise="monitor:added")
