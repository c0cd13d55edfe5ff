"""A curve's counts, monitors and geometry are of the same pulses and pixels, or it says so."""

import contextlib

import h5py
import halvard
import numpy as np
import pytest
from halvard import Axis
from harness.program import PATIENCE, PROGRAM
from pytest import approx
from test_curves import fair

HEAD = """
[[instrument]]
name = "x"
pulse_hz = 10
moderator_distance = 6
processes = { workers = 1, nodes = 1, mergers = 0 }
monitor = [{ name = "m", flight_path = 5 }, { name = "t", flight_path = 7 }]
"""
BANK = """
[[instrument.bank]]
name = "a"
width = 10
height = 10
first_id = 1
first_pixel = [0, 0, 4]
column_step = [-0.001, 0, 0]
row_step = [0, 0.002, 0]
"""
HISTOGRAMS = """
histogram = [
  { name = "image" },
  { name = "q", axis = "q", range = [0, 1], bins = 1 },
  { name = "m", axis = "wavelength", range = [2, 8], bins = 3, monitor = "m" },
  { name = "t", axis = "wavelength", range = [2, 8], bins = 3, monitor = "t" },
"""
ELASTIC = """
  { name = "rings", axis = "wavelength", range = [4, 7], bins = 2, groups_per_bank = 4 },
  { name = "times", axis = "tof", range = [10000, 16000], bins = 2, groups_per_bank = 4 },
  { name = "ramp", axes = [
      { sensor = "heat", range = [0, 60], bins = 3 }, { quantity = "q", range = [0, 1], bins = 1 },
  ] },
  { name = "kinetic", axes = [
      { quantity = "run_time", range = [0, 1.2], bins = 2 },
      { quantity = "q", range = [0, 1], bins = 1 },
  ] },
  { name = "map", axes = [
      { quantity = "two_theta", range = [0, 2], bins = 2 },
      { quantity = "wavelength", range = [4.2, 6.2], bins = 4 },
  ] },
  { name = "spin", axes = [
      { quantity = "period", bins = 3 }, { quantity = "wavelength", range = [4, 7], bins = 2 },
  ] },
]
sensor = [{ name = "heat", unit = "K" }, { name = "z", unit = "m" }]
"""
Q = Axis("q", 0, 1, 1)
FAR = {"first_pixel": [0, 0, 8], "column_step": [-0.001, 0, 0], "row_step": [0, 0.002, 0]}
SOLID_ANGLE = 200e-6 / 4**2
LENGTH = 12


def flights(metres, *angstroms):
    return [round(252_778 * metres * one) for one in angstroms]


def steady(counts=100, seen=100, through=50, metres=10, angstrom=5):
    """A tenth of the counts are in the first quarter of the pixels, two in the next, and so on."""
    ids = np.repeat([1, 26, 51, 76], np.arange(1, 5) * counts // 10)
    return {
        "a": (ids, flights(metres, angstrom) * len(ids)),
        "m": (None, flights(5, angstrom) * seen),
        "t": (None, flights(7, angstrom) * through),
    }


def count(cluster, runs, plan=lambda x, first_of: None):
    """Each run is a function from its pulses' numbers to their events, readings and period.

    Events of None are declared lost. `cluster.id` gets the runs' numbers by name.
    """
    x = cluster.x = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    cluster.id = {name: number for number, name in enumerate(runs, 1)}
    first_of = {name: 2 * LENGTH * number for name, number in cluster.id.items()}
    plan(x, first_of)
    with contextlib.ExitStack() as stack:
        sources = {
            one["name"]: stack.enter_context(
                halvard.Source(
                    "x", one["name"], cluster.client_file, program=PROGRAM, follow_timing=False
                )
            )
            for one in x.description["sources"]
        }
        for name, pulse_of in runs.items():
            first = first_of[name]
            x.start_run(name, at=first, seconds=LENGTH / 10)
            for pulse in range(first - LENGTH // 2, first + LENGTH * 3 // 2):
                sent = pulse_of(min(max(pulse - first, 0), LENGTH - 1))
                period = sent.pop("period", 0)
                sources["timing"].send_pulse(pulse, 10**18 + pulse * 10**8, 1, period=period)
                for to, what in sent.items():
                    if to not in sources:
                        sources["sample"].send_reading(to, what, pulse)
                    elif what is None:
                        sources[to].declare_loss(pulse, pulse)
                    else:
                        sources[to].send_events(pulse, *what, last=True)
                for source in sources.values():
                    source.close_through(pulse)
            x.wait_for_run(cluster.id[name], PATIENCE)
    return cluster


@pytest.fixture(scope="module")
def lab(start_shared_cluster):
    def plan(x, first_of):
        x.set_mask([1], at=first_of["masked"] + 6)
        x.set_mask([], at=first_of["moved"] - 6)
        x.move_bank("a", **FAR, at=first_of["moved"] + 6)

    def strays(number):
        return steady() | {"m": (None, flights(5, 5) * (100 - number) + flights(5, 9) * number)}

    cold, warm = {"heat": 10, "z": 0}, {"heat": 30}
    runs = {
        "empty": lambda i: steady(counts=0) | cold,
        "near": lambda i: steady() | {"period": 1 + i % 2},
        "ramp": lambda i: steady(80, through=40) | cold if i < 6 else steady(20, through=10) | warm,
        "outage": lambda i: steady() | cold | ({"m": None} if i >= 6 else {}),
        "few strays": lambda i: strays(2),
        "many strays": lambda i: strays(40),
        "slow": lambda i: steady(angstrom=7),
        "masked": lambda i: steady(),
        "moved": lambda i: steady() | cold if i < 6 else steady(30, metres=14) | warm,
        "far": lambda i: steady(30, metres=14),
    }
    return count(start_shared_cluster(text=HEAD + HISTOGRAMS + ELASTIC + BANK), runs, plan)


def test_groups_are_added_unless_some_are_chosen(lab, tmp_path):
    near = lab.id["near"]

    def first_bin(**options):
        return lab.x.curve("rings", run=near, **options).values[..., 0].tolist()

    assert first_bin() == 100
    assert first_bin(y=1, height=1) == 20
    assert first_bin(y=1) == 90
    assert first_bin(rows=4) == [10, 20, 30, 40]
    assert first_bin(y=1, rows=2, background=lab.id["ramp"]) == [25, 20]
    each = np.array([10, 20, 30, 40]) / 100 / (SOLID_ANGLE / 4 * 0.75)
    assert first_bin(rows=4, incident="m") == approx(each, rel=1e-3)
    assert first_bin(y=2, height=1, incident="m") == approx(each[2], rel=1e-3)
    lab.x.save_curve(tmp_path / "banks.gsa", "times", run=near, y=1, height=2, rows=2)
    lines = (tmp_path / "banks.gsa").read_text().splitlines()
    assert [line.split()[1] for line in lines if line.startswith("BANK")] == ["2", "3"]


def test_an_argument_that_cannot_be_obeyed_is_refused(lab, tmp_path):
    near = lab.id["near"]
    lab.x.reduce("whole", Axis("wavelength", 4, 7, 2), run=near)
    lab.x.reduce("holed", Axis("wavelength", 4, 7, 2), run=near, mask=[1])
    for cause, options in {
        "outside": {"y": 4},
        "no layers": {"layer": 1},
        "other groups": {"height": 1, "background": near, "background_histogram": "whole"},
        "another mask": {"angle": 1, "reference": near, "reference_histogram": "holed"},
    }.items():
        with pytest.raises(halvard.RefusedError, match=cause):
            lab.x.curve("rings", run=near, **options)
    with pytest.raises(halvard.RefusedError, match="takes no 'difc'"):
        lab.x.save_curve(tmp_path / "p.gsa", "times", run=near, difc=1000)
    both = (lab.x.run(near).first_pulse, lab.x.run(near + 1).last_pulse)
    with pytest.raises(halvard.RefusedError, match="added to itself"):
        lab.x.curve("q", pulses=both, also=near)


def test_a_density_is_divided_by_the_widths_that_its_unit_names(lab):
    options = {"run": lab.id["near"], "rows": 1, "density": True}
    cell = lab.x.curve("map", x=1, width=1, **options)
    assert (cell.values, cell.unit) == (approx([200]), "counts/uAh/(angstrom)")
    turned = lab.x.curve("map", angle=1, **options)
    assert turned.unit == "counts/uAh/(1/angstrom)"
    assert turned.values @ np.diff(turned.edges) == approx(100)


def test_each_slice_and_each_filter_has_its_own_transmission(lab):
    ramp = lab.id["ramp"]
    recipe = {"run": ramp, "incident": "m", "transmitted": "t", "empty_beam": lab.id["empty"]}
    lab.x.reduce("warm", Q, run=ramp, where={"heat": (20, 40)})

    def level(behind):
        """The counts behind the sample are few, and so are those of the empty beam there."""
        return approx(
            1 / SOLID_ANGLE / fair(600) * fair(1 / (1 / behind + 1 / 1200 + 1 / 600)), rel=1e-3
        )

    for name, cells in ("ramp", [240, 60]), ("kinetic", [240, 60]), ("warm", [60]):
        curve = lab.x.curve(name, **recipe)
        assert curve.values[: len(cells)].tolist() == [level(behind) for behind in cells]
        assert "depends on the wavelength is taken from all pulses of 't'" in curve.notes[0]
    # The counts of the bank, of the monitor behind the sample, and of both in the empty beam.
    below = 1 / 60 + 1 / 1200 + 1 / 600
    relative = np.sqrt(1 / 120 + below) * fair(1 / below)
    assert curve.errors / curve.values == approx([relative])
    whole = lab.x.curve("q", **recipe)
    assert (whole.values[0], whole.notes) == (level(300), [])


@pytest.mark.parametrize("per", [{"monitor": "m"}, {"incident": "m"}])
def test_slices_that_a_monitor_missed_do_not_add_to_the_others(lab, per):
    outage = {"run": lab.id["outage"], **per}
    (whole,) = lab.x.curve("q", **outage).values
    assert whole == approx(fair(600) * (1 if "monitor" in per else 1 / SOLID_ANGLE), rel=1e-3)
    assert lab.x.curve("kinetic", **outage).values == approx([whole, np.nan], nan_ok=True)
    joined = lab.x.curve("kinetic", rows=1, **outage)
    assert np.isnan(joined.values).all()
    assert "a slice with nothing to divide by" in joined.notes[0]


def test_a_monitor_that_lacks_some_wavelengths_is_noted_or_refused(lab):
    (note,) = lab.x.curve("q", run=lab.id["few strays"], incident="m").notes
    assert "'m' lacks the wavelengths of 2.0% of its monitor's neutrons" in note
    with pytest.raises(halvard.RefusedError, match="lacks the wavelengths of 40%"):
        lab.x.curve("q", run=lab.id["many strays"], incident="m")
    # Its cells keep to the monitor's wavelengths, but divide the bin that has them all.
    (note,) = lab.x.curve("rings", run=lab.id["many strays"], incident="m").notes
    assert "too wide to show the spectrum's shape between 4 and 6 angstrom" in note
    recipe = {"incident": "m", "transmitted": "t", "empty_beam": lab.id["empty"]}
    (note,) = lab.x.curve("q", run=lab.id["slow"], **recipe).notes
    assert "'t' of run 1 has no counts at the wavelengths of 100.0%" in note


def test_the_same_events_under_another_name_have_the_same_error(lab):
    near = lab.id["near"]
    less_itself = {"run": near, "background": near, "background_histogram": "q"}
    lab.x.reduce("same", Q, run=near)
    same = lab.x.curve("same", **less_itself)
    assert (same.values.tolist(), same.errors.tolist(), same.notes) == ([0], [0], [])
    lab.x.reduce("some", Q, run=near, seconds=(0, 0.6))
    assert "may share events" in lab.x.curve("some", **less_itself).notes[0]


def test_a_change_during_any_of_its_runs_is_noted(lab):
    moved, far = lab.id["moved"], lab.id["far"]
    note = f"During run {moved} there was a change of calibration/a, place/a."
    assert lab.x.curve("q", run=far, background=moved).notes == [note]
    assert lab.x.curve("q", run=moved).notes == [note]


@pytest.mark.parametrize("only", [{"seconds": (0, 0.6)}, {"where": {"heat": (0, 20)}}])
def test_a_filter_has_the_geometry_of_the_pulses_that_pass(lab, only):
    moved = lab.id["moved"]
    early = lab.x.reduce("early", Q, run=moved, replace=True, **only)
    first = lab.x.run(moved).first_pulse
    assert (early.first_pulse, early.last_pulse) == (first, first + 5)
    curve = lab.x.curve("early", run=moved, incident="m")
    assert (curve.values, curve.notes) == (approx([fair(600) / SOLID_ANGLE], rel=1e-3), [])
    for name, notes in ("near", 0), ("far", 1):
        less = lab.x.curve("early", run=moved, background=lab.id[name], background_histogram="q")
        assert len(less.notes) == notes


def test_a_filter_has_the_mask_of_the_pulses_that_pass(lab):
    with pytest.raises(halvard.RefusedError, match="masked for only a part"):
        lab.x.curve("q", run=lab.id["masked"])
    lab.x.reduce("unmasked", Q, run=lab.id["masked"], seconds=(0, 0.6))
    assert lab.x.curve("unmasked", run=lab.id["masked"]).values == approx([100])


def test_a_sensor_that_a_reduction_makes_a_motor_stands_where_it_was_read(lab):
    near = lab.id["near"]
    for name, offset in ("driven", 0), ("offset", 4):
        motor = {"unit": "m", "drives": "shift", "offset": offset}
        lab.x.reduce(name, Q, run=near, parts={"sensor/z": motor})
    assert lab.x.curve("driven", run=near, incident="m").values == approx(
        [1 / SOLID_ANGLE], rel=1e-3
    )
    less = lab.x.curve("driven", run=near, background=near, background_histogram="offset")
    assert less.notes == [f"Run {near} had another sensor/z."]


def test_whoever_saves_a_curve_is_told_its_notes(lab, tmp_path, caplog):
    far, near = lab.id["far"], lab.id["near"]
    note = f"Run {near} had another calibration/a, place/a."
    assert note in lab.run("curve", "x", "q", "--run", far, "--background", near).stderr
    for name, histogram, more in (
        ("c.h5", "q", {}),
        ("c.gsa", "times", {}),
        ("c.ort", "rings", {"angle": 1}),
    ):
        caplog.clear()
        lab.x.save_curve(tmp_path / name, histogram, run=far, background=near, **more)
        assert caplog.messages == [note]
        assert note.encode() in (tmp_path / name).read_bytes()
    caplog.clear()
    lab.x.save_curve(tmp_path / "c.csv", "q", pulses=(lab.x.run(far).first_pulse, 10**6))
    assert caplog.messages == ["Some events of these pulses are still to come, or lost."]


def test_files_say_which_slice_and_which_quantity_they_hold(lab, tmp_path):
    near = lab.id["near"]
    lab.x.save_curve(tmp_path / "r.ort", "spin", run=near, angle=1)
    lines = (tmp_path / "r.ort").read_text().splitlines()
    sets = [line for line in lines if line.startswith("# data_set")]
    assert sets == ['# data_set: "period 1"', '# data_set: "period 2"']
    lab.x.save_curve(tmp_path / "a.ort", "spin", run=near, angle=1, asymmetry=(1, 2))
    assert 'physical_quantity: "spin asymmetry"' in (tmp_path / "a.ort").read_text()
    lab.x.save_curve(tmp_path / "p.xye", "spin", run=near, columns=1)
    assert np.loadtxt(tmp_path / "p.xye")[:, 0].tolist() == [1, 2]
    assert lab.x.curve("spin", run=near, columns=1).centres.tolist() == [0, 1, 2]
    lab.x.save_curve(tmp_path / "q.h5", "q", run=near)
    with h5py.File(tmp_path / "q.h5") as root:
        data = root["sasentry01/sasdata01"]
        assert (data.attrs["Q_indices"].dtype.kind, list(data.attrs["I_axes"])) == ("i", ["Q"])
        assert data[data.attrs["mask"]][:].tolist() == [0]


def test_a_spectrum_under_another_band_is_refused_until_it_is_reduced_alike(start_cluster):
    """The choppers let 3 and 5 angstrom through at first, and then 5 and 7."""
    keys = """]
wavelength_start = 2
wavelength_end = 6
sensor = [{ name = "c", unit = "angstrom", drives = "wavelength_start", position = 2 }]
"""

    def pulse(number):
        start = 2 if number < 6 else 4
        colours = [start + 1, start + 3] * 10
        return {
            "a": ([1] * 20, flights(10, *colours)),
            "m": (None, flights(5, *colours)),
            "c": start,
        }

    x = count(start_cluster(text=HEAD + HISTOGRAMS + keys + BANK), {"only": pulse}).x
    late = {"run": 1, "where": {"c": (3, 5)}}
    x.reduce("late", Axis("wavelength", 4, 8, 2), **late)
    with pytest.raises(halvard.RefusedError, match="not counted under the same band"):
        x.curve("late", run=1, incident="m")
    x.reduce("late_m", Axis("wavelength", 2, 8, 3), monitor="m", **late)
    assert x.curve("late", run=1, incident="late_m").values == approx(
        [fair(60) / SOLID_ANGLE] * 2, rel=1e-3
    )


def test_groups_whose_pixels_changed_during_a_run_are_refused(start_cluster):
    ids = np.arange(1, 101)
    halves, groups = 1 + (ids > 50), Axis("group", 1, 3, 2)

    def plan(x, first_of):
        x.load_grouping(ids, halves)
        x.set_histogram("groups", groups)
        x.load_grouping(ids, np.where(ids <= 50, 1, 0), at=first_of["only"] + 6)

    cluster = start_cluster(text=HEAD + HISTOGRAMS + "]" + BANK)
    x = count(cluster, {"only": lambda i: steady()}, plan).x
    with pytest.raises(halvard.RefusedError, match="regrouped"):
        x.curve("groups", run=1)
    x.reduce("alike", groups, run=1, parts=x.grouping_parts(ids, halves))
    assert x.curve("alike", run=1).values == approx([30, 70])


def test_a_trial_band_does_not_silently_end_pulse_skipping(start_cluster):
    keys = "]\nwavelength_start = 2\npulse_stride = 2\npulse_phase = 0\n"
    cluster = start_cluster(text=HEAD + HISTOGRAMS + keys + BANK)
    x = count(cluster, {"only": lambda i: steady() if i % 2 == 0 else {}}).x
    band = {"wavelength_start": 2.5}
    with pytest.raises(halvard.HalvardError, match="give 'pulse_stride' = 2 and 'pulse_phase' = 0"):
        x.reduce("trial", Q, run=1, parts={"band": band})
    band |= {"pulse_stride": 2, "pulse_phase": 0}
    assert x.reduce("trial", Q, run=1, parts={"band": band}, replace=True).counts.sum() == 600


def test_each_bin_of_energy_has_its_own_ki_over_kf_before_they_are_joined(start_cluster):
    """Neutrons of 25 meV lose 9 or 21. The background is counted at 36 meV."""
    keys = """incident_energy = 25
histogram = [
  { name = "image" },
  { name = "e", axis = "energy_transfer", range = [-30, 30], bins = 30 },
  { name = "sqe", axes = [
      { quantity = "energy_transfer", range = [-30, 30], bins = 30 },
      { quantity = "q", range = [0, 8], bins = 1 },
  ] },
]"""

    def pulse(incident):
        speeds = 437.393 * np.sqrt([incident, incident - 9, incident - 21])
        return {"a": ([1, 1], [round(1e9 * (6 / speeds[0] + 4 / one)) for one in speeds[1:]])}

    def plan(x, first_of):
        x.set_description({"energy": {"incident_energy": 36}}, at=first_of["hot"] - 6)

    runs = {"cold": lambda i: pulse(25), "hot": lambda i: pulse(36)}
    x = count(start_cluster(text=HEAD + keys + BANK), runs, plan).x
    factors = np.array([5 / 4, 5 / 2])
    for name, cut in ("e", {"columns": 1}), ("sqe", {"rows": 1}):
        curve = x.curve(name, run=1, ki_over_kf=True, **cut)
        assert curve.values == approx([factors.sum()])
        assert curve.errors == approx([np.sqrt(factors @ factors / LENGTH)])
    assert np.isnan(x.curve("e", run=1, ki_over_kf=True).values[-3:]).all()
    less = x.curve("e", run=1, background=2, ki_over_kf=True, columns=1)
    assert less.values == approx([factors.sum() - 6 / 27**0.5 - 6 / 15**0.5])
