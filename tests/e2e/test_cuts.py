"""Ranges of other quantities, vectors, and images as maps, against the documented rule."""

import signal
import tomllib

import h5py
import halvard
import numpy as np
import pytest
import test_reduction
import test_slices
from halvard import Axis, RefusedError
from harness.cluster import UNRAISED
from harness.program import PATIENCE, wait_for
from harness.reduction import Reduction
from pytest import approx
from test_growing import reload

CUTS = """histogram = [
  { name = "edge", banks = ["a"], where = { wavelength = [2.6, 3] }, axes = [{ quantity = "column", bins = 40 }, { quantity = "row", bins = 20 }] },
  { name = "hhl", where = { k = { vector = [1, -1, 0], range = [-0.5, 0.5] }, tof = [-inf, 50000] }, axes = [{ quantity = "l", range = [-3, 3], bins = 32 }, { quantity = "h", vector = [1, 1, 0], range = [-3, 3], bins = 30 }] },
  { name = "lab", groups_per_bank = 2, where = { row = [3, 11], two_theta = [2, 100], group = [2, inf] }, axes = [{ quantity = "period", bins = 2 }, { quantity = "q_lab_x", vector = [3, 0, -4], range = [-4, 4], bins = 50 }] },
  { name = "d", where = { column = [5, 15], qy = [0, 1] }, axes = [{ quantity = "d_spacing", range = [1, 90], bins = 500, logarithmic = true }] },
  { name = "beam", monitor = "m", where = { wavelength = [2.5, 3.1] }, axes = [{ quantity = "tof", range = [20000, 60000], bins = 400 }] },
]
"""  # noqa: E501
FACILITY = test_reduction.FACILITY.split("histogram = [")[0] + CUTS
WAVELENGTHS = {"wavelength": (2.6, 3)}


@pytest.fixture(scope="module")
def lab(start_shared_cluster, tmp_path_factory):
    """Two runs under a band. In the first, processes die and the crystal is turned."""
    random = np.random.default_rng(6)
    described = tomllib.loads(FACILITY)["instrument"][0]
    folder = tmp_path_factory.mktemp("lab")
    with test_reduction.open_lab(start_shared_cluster, folder, FACILITY) as lab:
        lab.view.set_histogram("picture", where=WAVELENGTHS)
        lab.view.start_run(at=612, seconds=1)
        lab.view.start_run(at=672, seconds=0.5)
        lab.view.set_description({"goniometer": {"goniometer": [90, 10, 0]}}, at=642)
        for pulse in range(600, 714):
            if pulse == 642:
                described = described | {"goniometer": [90, 10, 0]}
            if role := {625: "worker", 650: "root"}.get(pulse):
                lab.flush()
                for victim in lab.cluster.roll_call(roles=[role]):
                    lab.cluster.signal(victim, signal.SIGKILL)
            events = {
                name: (random.integers(*ids, 9000), random.integers(0, 16_666_666, 9000))
                for name, ids in test_reduction.PIXELS.items()
            }
            lab.play(pulse, events, vetoed=pulse % 11 == 3, period=pulse // 4 % 2)
            if 612 <= pulse < 672:
                lab.sent += [(described, name, pulse, *its) for name, its in events.items()]
    for run in 1, 2:
        assert lab.cluster.audited_run(run)["audit"] == "equal"
    return lab


def test_counts_equal_the_rule_and_a_recount(lab):
    expected = Reduction(lab.pulses, lab.tables)
    for batch in lab.sent:
        expected.add(*batch)
    assert len(expected.counts) == 5
    for name, counts in expected.counts.items():
        assert counts.sum() > 1000, name
        np.testing.assert_array_equal(lab.view.histogram(name, run=1).counts, counts, name)
    picture = lab.view.histogram("picture", run=1)
    np.testing.assert_array_equal(picture.bank("a"), expected.counts["edge"].T)
    assert picture.where["wavelength"]["range"] == [2.6, 3]
    lab.cluster.run("recount", "x", "--run", 1)


def test_a_reduction_takes_the_same_and_files_name_them(lab, tmp_path):
    live = lab.view.histogram("hhl", run=1)
    assert live.axis == Axis("h", -3, 3, 30, vector=[1, 1, 0])
    again = lab.view.reduce("again", axes=live.axes, where=live.where, run=1)
    np.testing.assert_array_equal(again.counts, live.counts)
    words = "--axis l:-3:3:32 --axis h:-3:3:30:vector=1,1,0 --where tof=:50000"
    words += " --where k=-0.5:0.5:vector=1,-1,0"
    lab.cluster.run("reduce", "x", "typed", "--run", 1, *words.split())
    np.testing.assert_array_equal(lab.view.histogram("typed", run=1).counts, live.counts)
    picture = lab.view.reduce("once_more", where=WAVELENGTHS, run=1)
    np.testing.assert_array_equal(picture.counts, lab.view.histogram("picture", run=1).counts)
    lab.cluster.run("recount", "x", "--run", 1)
    csv = lab.cluster.run("histogram", "csv", "x", "hhl", "--run", 1).stdout
    assert "h along [1 1 0] from" in csv.splitlines()[0]
    lab.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        data = root["entry/hhl_histogram"]
        assert list(data["h"].attrs["along"]) == [1, 1, 0]
        assert "k along [1 -1 0] from -0.5 to 0.5" in list(data.attrs["where"])


def test_an_image_is_divided_by_an_open_beam_with_the_same_ranges(lab):
    sample, beam = (lab.view.histogram("edge", run=run) for run in (2, 1))
    ratio = lab.view.curve("edge", run=2, reference=1)
    # The few counts of a reference are allowed for.
    assert ratio.values == approx(sample.normalised() / beam.normalised(), rel=0.02)
    assert list(ratio.axes[0].centres[:2]) == [0, 1]
    lab.view.reduce("wider", axes=beam.axes, banks=["a"], where={"wavelength": (2, None)}, run=1)
    with pytest.raises(RefusedError, match="another 'where'"):
        lab.view.curve("edge", run=2, reference=1, reference_histogram="wider")


def test_a_rebin_keeps_them_unless_it_is_told(lab):
    def listed(*words):
        lab.cluster.run("histogram", *words)
        lines = lab.cluster.run("histogram", "list", "x").stdout.splitlines()
        return next(line for line in lines if line.startswith("own"))

    words = ("--axis", "h:0:1:5:vector=1,1,0", "--where", "tof=2:")
    assert "along [1.0,1.0,0.0]" in listed("add", "x", "own", *words)
    rebinned = listed("rebin", "x", "own", "--bins", 7)
    assert ("7 linear bins of h along" in rebinned, "tof is in [2.0,null]" in rebinned) == (1, 1)
    assert "where" not in listed("rebin", "x", "own", "--where", "none")


@pytest.mark.parametrize(
    ("more", "cause"),
    [
        ({"where": {"colour": (1, 2)}}, "no field 'colour'"),
        ({"where": {"tof": (2, 2)}}, "must rise"),
        ({"where": {"tof": 2}}, "low, high"),
        ({"where": {"period": (0, 1)}}, "an axis with one bin"),
        ({"where": {"energy_transfer": (0, 1)}}, "needs 'incident_energy'"),
        ({"where": {"row": (0, 1)}, "monitor": "m"}, "a monitor's axis"),
        ({"where": {"q": {"range": (0, 1), "vector": (1, 0, 0)}}}, "not with q"),
        ({"where": {"h": {"range": (0, 1), "vector": (0, 0, 0)}}}, "not all 0"),
    ],
)
def test_what_cannot_be_counted_is_refused(lab, more, cause):
    with pytest.raises(halvard.HalvardError, match=cause):
        lab.view.set_histogram("bad", Axis("tof", 0, 1, 1), **more)


def test_a_cut_follows_the_motor_that_it_depends_on(start_cluster):
    keys = """sensor = [{ name = "omega", unit = "deg", drives = "omega" }]
histogram = [
  { name = "plain", axis = "h", range = [0, 99], bins = 1 },
  { name = "cut", axis = "tof", range = [0, 16000], bins = 1, where = { h = [0, 99] } },
  { name = "picture", where = { h = [0, 99] } },
]"""
    with test_slices.open_lab(start_cluster, keys) as lab:
        lab.view.start_run(at=612, seconds=2)
        for pulse in range(600, 744):
            lab.play(pulse, {"a": ([0], [5_000_000]), "b": ([3] * 3, [5_000_000] * 3)})
            lab.read(pulse, omega=0 if pulse < 660 else 180)
            if version := {641: 1, 701: 2}.get(pulse):
                lab.flush()
                wait_for(lambda v=version: lab.view.changes()["version"] == v, "the position")
    lab.finish()
    plain, *others = (lab.view.histogram(name, run=1) for name in ("plain", "cut", "picture"))
    assert 0 < plain.counts.sum() < 4 * 120
    for other in others:
        assert other.counts.sum() == plain.counts.sum()
        assert other.normalised().sum() == approx(plain.normalised().sum())


def test_they_wait_for_the_format_level(start_cluster):
    plain = test_slices.FACILITY
    cluster = start_cluster(text=plain, env=UNRAISED)
    view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    for more in (
        {"where": {"tof": (0, 1)}},
        {"axis": Axis("row", 0, 1, 1)},
        {"axis": Axis("h", 0, 1, 1, vector=(1, 1, 0))},
    ):
        with pytest.raises(RefusedError, match="halvard level --raise"):
            view.set_histogram("new", **more)
    other = plain.replace('"x"', '"y"') + 'histogram = [{ name = "i", where = { tof = [0, 1] } }]'
    assert "halvard level --raise" in reload(cluster, plain + other).stderr


def test_a_source_of_the_last_release_meets_no_key_that_it_lacks(start_cluster):
    keys = """emission_delay_us = 5
pulse_clock_lead_s = 1
histogram = [{ name = "i", where = { tof = [0, 1] } }]"""
    sized = test_slices.FACILITY.replace("first_id = 0,", "first_id = 0, pixel_size = [0.1, 0.1],")
    file = tomllib.loads(start_cluster(text=sized + keys).client_file.read_text())
    apart = file["client"]["sensors"].pop("newer keys")
    # That release puts these back.
    read = str([file, *map(apart.get, ("cluster", "instrument x", "parts of x"))])
    for key in "emission_delay_us", "pulse_clock_lead_s", "where", "pixel_size":
        assert (f"'{key}'" in read, f"'{key}'" in str(apart)) == (False, True)
