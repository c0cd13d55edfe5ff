"""Reduced curves, against numbers worked out by hand and against the generator's physics."""

import contextlib
import json
import pickle
import signal

import h5py
import halvard
import numpy as np
import pytest
from halvard import Axis
from harness.program import PATIENCE, PROGRAM, ROOT, wait_for
from harness.with_scipp import run_with_scipp
from pytest import approx

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 10
moderator_distance = 6
processes = { workers = 1, nodes = 1, mergers = 0 }
monitor = [{ name = "m", flight_path = 5 }]
sensor = [{ name = "field", unit = "T" }]
histogram = [
  { name = "image" },
  { name = "tof", axis = "tof", range = [10000, 16000], bins = 3, groups_per_bank = 110 },
  { name = "wavelength", axis = "wavelength", range = [4.97, 5.03], bins = 3 },
  { name = "spin", axes = [
      { quantity = "period", bins = 2 }, { quantity = "tof", range = [10000, 16000], bins = 1 },
  ] },
]
[[instrument.bank]]
name = "a"
width = 10
height = 11
first_id = 1
first_pixel = [0, 0, 4]
column_step = [-0.001, 0, 0]
row_step = [0, 0.002, 0]
"""
FIVE_ANGSTROM_NS = 12_639_000
RUNS = {
    # The mask, and for each pulse its period, charge, monitor counts, and counts by pixel from 1.
    "flat": ([], [(0, 2, 100, [100] * 100)]),
    "masked": ([range(101, 111)], [(0, 2, 100, [100] * 110)]),
    "sample": ([], [(0, 1, 10, [10, 10, 10])]),
    "vanadium": ([2], [(0, 1, 10, [5, 0, 20])]),
    "even": ([], [(0, 3, 1, [300]), (1, 1, 1, [100])]),
    "again": ([], [(0, 3, 1, [300]), (1, 1, 1, [100])]),
    "flipped": ([], [(0, 1, 1, [100]), (1, 3, 1, [900])]),
}
ID = {name: number for number, name in enumerate(RUNS, 1)}


def fair(counts):
    """What a quotient by few counts is multiplied by. Its error is multiplied by the square."""
    return counts / (counts + 1)


@contextlib.contextmanager
def open_sources(cluster):
    options = {"program": PROGRAM, "follow_timing": False}
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(halvard.Source("x", name, cluster.client_file, **options))
            for name in ("timing", "a", "m", "sample")
        ]


@pytest.fixture(scope="module")
def lab(start_shared_cluster):
    cluster = start_shared_cluster(text=FACILITY)
    cluster.x = x = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    with open_sources(cluster) as sources:
        timing, bank, monitor, sample = sources
        for name, (mask, pulses) in RUNS.items():
            first = 6 * ID[name]
            x.set_mask(mask, at=first)
            x.start_run(name, at=first)
            cluster.run("run", "stop", "x", "--at", first + len(pulses), "--no-wait")
            for pulse, (period, charge, seen, counts) in enumerate(pulses, first):
                timing.send_pulse(pulse, 10**18 + pulse * 10**8, charge, period=period)
                ids = np.repeat(1 + np.arange(len(counts)), counts)
                bank.send_events(pulse, ids, np.full(len(ids), FIVE_ANGSTROM_NS), last=True)
                monitor.send_events(pulse, None, [5] * seen, last=True)
                sample.send_reading("field", pulse, pulse)
            for source in sources:
                source.close_through(first + 5)
            x.wait_for_run(ID[name], PATIENCE)
    return cluster


def test_a_monitors_error_does_not_vanish_in_a_sum_over_pixels(lab):
    for name in ("flat", "masked"):
        curve = lab.x.curve("tof", run=ID[name], monitor="m", columns=1)
        assert curve.values == approx([100 * fair(100)])
        assert curve.errors == approx([10.05 * fair(100) ** 2], abs=0.005)
    itself = lab.x.curve("tof", run=1, monitor="m", background=1)
    assert (itself.values.tolist(), itself.errors.tolist()) == ([0] * 3, [0] * 3)


def test_a_pattern_less_its_can_over_vanadium_has_every_runs_error(lab):
    runs = {"run": ID["flat"], "background": ID["sample"], "reference": [ID["even"], ID["again"]]}
    curve = lab.x.curve("tof", background_scale=0.5, scale=2, **runs)
    above, below = 5000 - 15, 100 / fair(800)
    error = 2 * above / below * fair(800) * np.sqrt((2500 + 30 / 4) / above**2 + 1 / 800)
    assert curve.values == approx([np.nan, 2 * above / below, np.nan], nan_ok=True)
    assert (curve.errors[1], curve.unit, curve.run, curve.notes) == (approx(error), "", 1, [])
    assert lab.x.curve("tof", run=1, density=True).values == approx([0, 2.5, 0])


def test_an_empty_pixel_of_vanadium_must_be_masked_in_both(lab):
    runs = {"run": ID["sample"], "reference": ID["vanadium"]}
    with pytest.raises(halvard.RefusedError, match="another mask"):
        lab.x.curve("tof", **runs)
    lab.x.reduce("alike", Axis("tof", 10000, 16000, 3), run=ID["sample"], mask=[2])
    assert lab.x.curve("alike", reference_histogram="tof", **runs).values[1] == approx(
        0.8 * fair(25)
    )


def test_a_strip_beside_the_beam_is_a_background_for_as_many_pixels(lab):
    run, colour = ID["masked"], Axis("wavelength", 4, 6, 1)
    rows = {"peak": (0, 10, 1), "strip": (8, 10, 3)}
    regions = {name: halvard.Region.rectangle("a", 0, *where) for name, where in rows.items()}
    for name, region in regions.items():
        lab.x.reduce(name, colour, run=run, region=region)
        lab.x.reduce(f"{name}_q", Axis("q", 0, 1, 1), run=run, region=region)
    curve = lab.x.curve("peak", run=run, background=run, background_histogram="strip")
    assert (curve.values, curve.errors) == (approx([0]), approx([(1000 + 2000 / 4) ** 0.5 / 2]))
    assert ["taken 0.5 times" in note for note in curve.notes] == [True]

    with pytest.raises(halvard.RefusedError, match="do not go by a pixel's direction"):
        lab.x.curve("peak_q", run=run, background=run, background_histogram="strip_q")


def test_the_zeros_of_a_wholly_masked_group_get_a_note(lab):
    def notes(**more):
        return lab.x.curve("tof", run=ID["masked"], **more).notes

    assert notes() == notes(y=95, height=10) == []
    assert notes(y=99, height=3, rows=3) == [
        "Every pixel of groups 101, 102 is masked, so the zeros there are no measurement."
    ]
    assert ["Every pixel that it counts" in note for note in notes(y=100)] == [True]

    axes = [Axis("group", 1, 3, 2), Axis("tof", 10000, 16000, 1)]
    groups = lab.x.grouping_parts(range(1, 111), [1] * 100 + [2] * 10)
    lab.x.reduce("focused", axes=axes, run=ID["masked"], parts=groups)
    assert ["of group 2 is" in note for note in lab.x.curve("focused", run=ID["masked"]).notes] == [
        True
    ]


def test_each_period_keeps_its_own_charge_when_runs_are_added_or_filtered(lab):
    added = lab.x.curve("spin", run=ID["even"], also=ID["again"])
    assert added.values == approx([100, 100])
    assert added.errors == approx([600**0.5 / 6, 200**0.5 / 2])
    axes = lab.x.histogram("spin").axes
    lab.x.reduce("later", axes=axes, run=ID["even"], where={"field": (6 * ID["even"] + 1, None)})
    assert lab.x.curve("later", run=ID["even"]).values == approx([np.nan, 100], nan_ok=True)


def test_an_asymmetry_goes_by_the_periods_that_are_named_and_their_charges(lab):
    curve = lab.x.curve("spin", run=ID["flipped"], asymmetry=(1, 0))
    # Their sum has the error of 800 counts.
    assert curve.values == approx([0.5 * fair(800)])
    assert curve.errors == approx([2 * np.hypot(100 * 10, 300 * 10) / 400**2 * fair(800) ** 2])


def test_reflection_up_or_down_has_the_same_q_in_an_orso_file(lab, tmp_path):
    for angle in (1, -1):
        options = ("--run", ID["sample"], "--reference", ID["even"], f"--angle={angle}")
        lab.run("curve", "x", "wavelength", *options, "--output", tmp_path / "r.ort")
        q, reflectivity, error = np.loadtxt(tmp_path / "r.ort")
        assert (q, reflectivity) == (approx(0.04386, abs=1e-5), approx(0.3 * fair(400)))
        assert error == approx(0.3 * fair(400) ** 2 * np.sqrt(1 / 30 + 1 / 400))
    assert (tmp_path / "r.ort").read_text().startswith("# # ORSO reflectivity data file | 1.1")


READ_BY_ORSOPY = """
import sys
from orsopy.fileio import load_orso
(one,) = load_orso(sys.argv[1])
print(one.info.data_source.measurement.instrument_settings.polarization, one.data[0, 1])
"""


def test_an_orso_file_claims_no_polarization(lab, tmp_path):
    options = ("--run", ID["sample"], "--reference", ID["even"], "--angle=1")
    lab.run("curve", "x", "wavelength", *options, "--output", tmp_path / "r.ort")
    assert '"polarization":null' in (tmp_path / "r.ort").read_text()
    polarization, reflectivity = run_with_scipp(lab, READ_BY_ORSOPY, tmp_path / "r.ort").split()
    assert (polarization, float(reflectivity)) == (b"None", approx(0.3 * fair(400)))


def test_patterns_are_saved_as_xye_gsas_and_csv(lab, tmp_path):
    for name in ("p.xye", "p.gsa"):
        lab.x.save_curve(tmp_path / name, "tof", run=ID["sample"], reference=ID["even"])
    assert np.loadtxt(tmp_path / "p.xye")[:2] == approx([13000, 0.3 * fair(400)])
    _, bank, *rows = lines = (tmp_path / "p.gsa").read_text().splitlines()
    assert bank.strip() == "BANK 1 3 3 CONST 10000 2000 0 0 FXYE"
    assert np.loadtxt(rows)[:, :2].ravel() == approx([10000, 0, 12000, 600 * fair(400), 14000, 0])
    assert {len(line) for line in lines} == {80}
    assert lab.run("curve", "x", "tof", "--run", 1).stdout.splitlines()[::2] == [
        "tof from (us),tof to (us),value (counts/uAh),error",
        "12000,14000,5000,50",
    ]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("image", "needs an axis"),
        ("tof --background 99", "no run 99"),
        ("tof --background 1,1", "twice"),
        ("tof --background one", "whole number"),
        ("tof --run 1 --also 1", "added to itself"),
        ("tof --reference 1 --reference-histogram wavelength", "other bins"),
        ("tof --incident wavelength", "must count a monitor"),
        ("tof --transmitted tof", "need each other"),
        ("tof --angle 1", "wavelengths"),
        ("tof --asymmetry 0,1", "period"),
        ("tof --ki-over-kf", "energy transfer"),
        ("tof --format nxcansas", "axis of q"),
        ("tof --output curve.doc", "give --format"),
    ],
)
def test_a_wrong_recipe_is_told_why(lab, words, cause):
    result = lab.run("curve", "x", *words.split(), check=False)
    assert result.returncode != 0
    assert cause in result.stderr


IN_SCIPP = """
import json, halvard
x = halvard.connect("x")
image = x.histogram("image", run=4).to_scipp("a")
field = x.histogram("tof", run=5).to_scipp().coords["field"].value
curve = x.curve("tof", run=3, reference=5).to_scipp()
print(json.dumps([
    image.coords["position"].values[3, 2].tolist(), image.coords["source_position"].value.tolist(),
    image.coords["detector_number"].values[image.masks["masked"].values].tolist(),
    str(field.unit), field.values.tolist(),
    (field.coords["time"].values.astype(int) - 10**18).tolist(),
    curve.sum().value,
]))
"""


def test_scipp_gets_the_positions_mask_and_logs_of_the_sums_own_pulses(lab):
    lab.x.move_bank("a", first_pixel=[0, 0, 2], column_step=[-0.001, 0, 0], row_step=[0, 0.002, 0])
    place, source, masked, unit, values, times, total = json.loads(run_with_scipp(lab, IN_SCIPP))
    assert (place, source, masked) == (approx([-0.002, 0.006, 4]), [0, 0, -6], [2])
    assert (unit, values, times) == ("T", [24, 30, 31], [24e8, 30e8, 31e8])
    assert total == approx(0.3 * fair(400))
    assert pickle.loads(pickle.dumps(lab.x.histogram("image", run=3))).counts.sum() == 30


SHIFTED = """
sensor = [{ name = "z", unit = "m", drives = "shift", position = 0 }]
histogram = [
  { name = "image" },
  { name = "q", axis = "q", range = [0, 1], bins = 1 },
  { name = "m", axis = "wavelength", range = [4, 6], bins = 1, monitor = "m" },
]
"""


def test_the_solid_angle_is_that_of_where_the_motor_was_read(start_cluster):
    before, after = FACILITY.partition("sensor =")[0], FACILITY.partition("[[instrument.bank]]")
    cluster = start_cluster(text=before + SHIFTED + after[1] + after[2])
    x = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    # The position is recorded during run 1, and never for runs 2 and 3.
    shifts = [4] * 60 + [-2] * 6 + [4, -2] * 3 + [4] * 6
    with open_sources(cluster) as (timing, bank, monitor, sample):
        for pulse, shift in enumerate(shifts, 600):
            if length := {600: 60, 660: 6, 666: 6}.get(pulse):
                x.start_run(at=pulse)
                cluster.run("run", "stop", "x", "--at", pulse + length, "--no-wait")
            timing.send_pulse(pulse, 10**18 + pulse * 10**8, 1)
            counts = 64 // (4 + shift) ** 2
            flight_ns = FIVE_ANGSTROM_NS * (10 + shift) // 10
            bank.send_events(pulse, [5] * counts, [flight_ns] * counts, last=True)
            monitor.send_events(pulse, None, [FIVE_ANGSTROM_NS // 2] * 400, last=True)
            sample.send_reading("z", shift, pulse)
            sample.close_through(pulse)
            if pulse == 629:
                wait_for(lambda: "position/z" in x.changes()["parts"], "the position")
            if run := {659: 1, 665: 2}.get(pulse):
                x.wait_for_run(run, PATIENCE)
    x.wait_for_run(3, PATIENCE)
    for name, run, where in ("r", 1, {}), ("r", 2, {}), ("r", 3, {}), ("near", 3, {"z": (None, 0)}):
        x.reduce(name, Axis("q", 0, 1, 1), run=run, where=where)
    for name, run in ("q", 1), ("r", 1), ("r", 2), ("near", 3):
        assert x.curve(name, run=run, incident="m").values == approx([64 / 400 / 220e-6], rel=1e-3)
    with pytest.raises(halvard.RefusedError, match="a motor moved"):
        x.curve("r", run=3, incident="m")
    assert x.curve("r", run=1, background=2).notes == ["Run 2 had another position/z."]


def test_a_solvent_is_flat_in_q_and_in_the_plane_within_its_errors_and_live(
    start_cluster, tmp_path
):
    cluster = start_cluster(text=(ROOT / "examples/sans.toml").read_text())
    sans = halvard.connect("sans", cluster.client_file, patience=PATIENCE)
    cluster.generate(1, "--sample", "empty-beam", rate="2M")
    sans.set_mask([range(1, 3000)])
    beam = cluster.start_generator(5, "--sample", "solvent", rate="1M")
    sans.wait_for_counts(500_000, PATIENCE)
    recipe = {"incident": "monitor", "transmitted": "transmission", "empty_beam": 1, "scale": 1e-3}
    since = sans.histogram("q").first_pulse + 1
    # While a worker is late, the curve lacks its counts and says so.
    live = wait_for(
        lambda: (one := sans.curve("q", since=since, **recipe)).complete and one, "a whole curve"
    )
    for process in (cluster.process("root", state="leader"), cluster.status("gateway")[0]):
        cluster.signal(process, signal.SIGKILL)
    beam.wait()
    sans.wait_for_run(2, PATIENCE)

    line, plane = (sans.curve(name, **recipe) for name in ("q", "qxy"))
    for curve in (live, line, plane):
        # The doubts, of the rate and of the empty beam's transmission, move all cells alike.
        own, empty = (curve.values * one.exposure.monitor_doubt for one in (curve, sans.run(1)))
        scatter = np.sqrt(curve.errors**2 - own**2 - empty**2)
        # Choosing by the errors would favour the cells that happened to count more.
        sure = scatter < 0.05 * 0.1
        sure &= sans.histogram(curve.name).counts.reshape(sure.shape) > 200
        misses = (curve.values - 0.05)[sure]
        assert sure.sum() > 30
        assert (misses / np.hypot(scatter, own)[sure]).mean() == approx(0, abs=0.6)
        assert (misses / scatter[sure]).std() == approx(1, abs=0.35)

    sans.save_curve(tmp_path / "q.h5", "q", thickness=0.1, **recipe)
    sans.save_curve(tmp_path / "qxy.h5", "qxy", **recipe)
    with h5py.File(tmp_path / "q.h5") as one, h5py.File(tmp_path / "qxy.h5") as two:
        data, seen = one["sasentry01/sasdata01"], ~np.isnan(line.values)
        assert (data["I"][:], data["I"].attrs["units"]) == (approx(10 * line.values[seen]), "1/cm")
        assert data["Q"][:] == approx(line.centres[seen])
        assert two["sasentry01/sasdata01/Qx"][7] == approx(plane.centres)


@pytest.mark.parametrize("lead_in", [0.2, 0], ids=["steady", "starting"])
def test_vanadium_over_the_solid_angle_is_flat_in_d_for_each_angle(start_cluster, lead_in):
    cluster = start_cluster(text=(ROOT / "examples/diffractometer.toml").read_text())
    cluster.generate(2, "--sample", "vanadium", "--lead-in", lead_in, rate="2M")
    instrument = halvard.connect("diffractometer", cluster.client_file, patience=PATIENCE)
    instrument.wait_for_run(1, PATIENCE)
    curve = instrument.curve("angle_and_d", incident="monitor", scale=1e-3, columns=25, rows=6)
    # A beam that starts with the run leaves out up to 3 of its 120 pulses' neutrons.
    doubt = instrument.run(1).exposure.monitor_doubt
    assert doubt == approx(0 if lead_in else 3 / 117, abs=0.01)
    sure = (curve.errors > 0) & (curve.errors < 0.02 * np.hypot(0.02, 0 if lead_in else doubt))
    assert sure.sum() > 20
    assert np.abs((curve.values - 0.02)[sure] / curve.errors[sure]).max() < 4.5
