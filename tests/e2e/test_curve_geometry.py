"""Curves where the band, a monitor or a bank is not as simple as a recipe takes it to be."""

import contextlib
import re

import halvard
import numpy as np
import pytest
from harness.cluster import UNRAISED
from harness.program import PATIENCE
from pytest import approx
from test_slices import FACILITY as SMALL
from test_slices import Lab, open_lab

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 8
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [
  { name = "a", width = 2, height = 2, first_id = 0, first_pixel = [0.001, 0, 2], column_step = [0.002, 0, 0], row_step = [0, 0.002, 0] },
  { name = "b", width = 2, height = 2, first_id = 4, distance = 2, two_theta = [10, 11] },
]
sensor = [{ name = "arm", unit = "deg", drives = "turn", banks = ["b"] }]
histogram = [
  { name = "tof", axis = "tof", range = [0, 17000], bins = 2, groups_per_bank = 2 },
  { name = "q", axis = "q", range = [0, 1], bins = 1, banks = ["a"] },
  { name = "colour", axis = "wavelength", range = [0, 6], bins = 6, banks = ["a"] },
  { name = "m", axis = "wavelength", range = [0, 6], bins = 6, monitor = "m" },
  { name = "far", axis = "wavelength", range = [0, 6], bins = 6, monitor = "far" },
]
"""  # noqa: E501
# One pixel of the four, each of a millionth of a steradian, counts as much as the monitor.
PER_STERADIAN = 1 / 4e-6
# Of each wavelength in a pulse. These are enough for every quotient to be the plain one.
REPEATS = 200


def measure(start, end, monitor_m, arms, states_end=True, facility=FACILITY):
    """A run for each list of the arm's readings, in a flat spectrum from 1.25 angstrom to `end`."""
    keys = f"""wavelength_start = 1.25
{f"wavelength_end = {end}" if states_end else ""}
monitor = [{{ name = "m", flight_path = {monitor_m} }}, {{ name = "far", flight_path = 18 }}]"""
    wavelengths = np.repeat(np.arange(1.275, end, 0.05), REPEATS)

    def events(pixel, metres):
        times_ns = wavelengths * metres / 3.956034e-6 % (1e9 / 60)
        return [pixel] * len(wavelengths), times_ns.astype(np.uint32)

    readings = [arms[0][0]] * 12 + [one for run in arms for one in run] + [arms[-1][-1]] * 6
    with contextlib.ExitStack() as stack:
        lab = Lab(start(text=facility + keys), stack, ["sample", "far"])
        for run in range(len(arms)):
            lab.view.start_run(at=612 + 6 * run, seconds=0.1)
        for pulse, arm in enumerate(readings, 600):
            lab.play(pulse, {"a": events(0, 10), "b": events(4, 10), "m": events(0, monitor_m)})
            lab.sources["far"].send_events(pulse, None, events(0, 18)[1], last=True)
            lab.read(pulse, arm=arm)
    for run in range(len(arms)):
        lab.finish(run + 1)
    return lab


@pytest.fixture(scope="module")
def lab(start_shared_cluster):
    return measure(start_shared_cluster, 3.5, 7, [[0] * 6, [60] * 6, [60, 70] * 3])


def test_a_band_that_ends_within_a_bin_of_the_monitor_leaves_a_flat_sample_flat(lab):
    curve = lab.view.curve("colour", run=1, incident="m")
    assert (curve.values[1:4], curve.notes) == (approx([PER_STERADIAN] * 3, rel=1e-4), [])
    assert lab.view.curve("q", run=1, incident="m").values == approx([PER_STERADIAN], rel=1e-4)


def test_a_bank_whose_pixels_have_no_height_is_refused_a_solid_angle(lab):
    lab.view.reduce("both", halvard.Axis("q", 0, 1, 1), run=1)
    with pytest.raises(halvard.RefusedError, match="give bank 'b' a 'pixel_height'"):
        lab.view.curve("both", run=1, incident="m")


def test_a_motor_that_turns_a_counted_bank_gets_a_note_whatever_the_axis(lab):
    assert lab.view.curve("tof", run=1, also=2).notes == ["Run 2 had another position/arm."]
    assert lab.view.curve("tof", run=3).notes == [
        "During run 3 there was a change of position/arm."
    ]
    assert lab.view.curve("colour", run=1, also=[2, 3]).notes == []


def test_a_monitors_part_of_its_own_counts_has_a_binomial_error(lab):
    curve = lab.view.curve("m", run=1, monitor="m")
    parts = np.array([0, 15, 20, 10, 0, 0]) / 45
    assert (curve.values, curve.errors) == (
        approx(parts),
        approx((parts * (1 - parts) / (270 * REPEATS)) ** 0.5),
    )


def test_a_chosen_bank_keeps_its_number_in_a_gsas_file(lab):
    words = ("curve", "x", "tof", "--run", 1, "--bank", "b", "--format", "gsas")
    assert "BANK 2 " in lab.cluster.run(*words).stdout
    assert "BANK 4 " in lab.cluster.run(*words, "--rows", 2).stdout


def test_a_range_of_pulses_gets_the_note_of_a_sweeping_arm(lab):
    (note,) = lab.view.curve("tof", pulses=(624, 629)).notes
    assert "a change of position/arm" in note
    assert lab.view.curve("colour", pulses=(624, 629)).notes == []


def test_a_monitor_at_which_frames_overlap_much_is_refused(start_cluster):
    view = measure(start_cluster, 5.75, 18, [[0] * 6]).view
    with pytest.raises(halvard.RefusedError, match="lacks the wavelengths of 38%"):
        view.curve("q", run=1, incident="m")
    assert "37.8%" in " ".join(view.curve("colour", run=1, incident="m").notes)


def test_a_monitor_at_which_frames_overlap_a_little_gets_a_note(start_cluster):
    curve = measure(start_cluster, 5.75, 15, [[0] * 6]).view.curve("q", run=1, incident="m")
    assert "lacks the wavelengths of 4.4%" in " ".join(curve.notes)
    assert curve.values == approx([PER_STERADIAN], rel=0.01)


def test_a_transmission_runs_mean_stands_in_where_the_far_monitor_tells_nothing(start_cluster):
    view = measure(start_cluster, 5.75, 7, [[0] * 6] * 3).view
    curve = view.curve("q", incident="m", transmitted="far", empty_beam=1, transmission_run=2)
    assert "mean transmission stands in" in " ".join(curve.notes)
    assert curve.values == approx([PER_STERADIAN], rel=1e-4)


@pytest.mark.parametrize("states_end", [True, False])
def test_so_does_the_mean_of_a_runs_own_transmission(start_cluster, states_end):
    view = measure(start_cluster, 6, 7, [[0] * 6] * 2, states_end).view
    curve = view.curve("colour", incident="m", transmitted="far", empty_beam=1, columns=1)
    assert "mean transmission stands in" in " ".join(curve.notes)
    assert curve.values == approx([PER_STERADIAN], rel=1e-4)


@pytest.mark.parametrize(("end", "notes"), [(5.75, 1), (3.5, 0)])
def test_a_far_monitor_gets_a_note_if_a_band_with_no_end_may_wrap_there(start_cluster, end, notes):
    view = measure(start_cluster, end, 15, [[0] * 6], states_end=False).view
    curve = view.curve("q", run=1, incident="m")
    assert ["above 5.65 angstrom" in note for note in curve.notes] == [True] * notes


@pytest.mark.parametrize("more", [{}, {"transmission_run": 2}], ids=["own", "of_a_run"])
def test_a_mean_transmission_that_stands_in_brings_its_error(start_cluster, more):
    view = measure(start_cluster, 6, 7, [[0] * 6] * 3, states_end=False).view
    curve = view.curve("colour", incident="m", transmitted="far", empty_beam=1, **more)
    # For each repeat, the pixel and the incident monitor have 120 counts in the last cell, and each
    # total is 570.
    totals = 4 if more else 2
    assert curve.errors[-1] / curve.values[-1] == approx(
        ((2 / 120 + totals / 570) / REPEATS) ** 0.5
    )


def test_chosen_groups_of_a_table_keep_their_numbers_in_a_gsas_file(start_cluster):
    with open_lab(start_cluster, "", sources=()) as lab:
        lab.view.load_grouping([0, 1, 2, 3], [1, 2, 3, 4])
        for name, more in ("two", ()), ("three", ("--axis", "period:1")):
            axes = ("--axis", "group:4", *more, "--axis", "tof:0:16000:2")
            lab.cluster.run("histogram", "add", "x", name, *axes)
        lab.view.start_run(at=612, seconds=0.1)
        for pulse in range(600, 630):
            lab.play(pulse, {"a": ([0, 1], [5_000_000] * 2), "b": ([2, 3], [5_000_000] * 2)})
    lab.finish()

    def banks(words):
        text = lab.cluster.run("curve", "x", *words.split(), "--run", 1, "--format", "gsas").stdout
        return re.findall(r"BANK (\d+)", text)

    assert banks("two --rows 2") == ["1", "2"]
    assert banks("two --y 2 --height 2 --rows 1") == ["2"]
    assert banks("three --layer 2 --layers 1") == ["3"]


def test_a_monitor_that_may_wrap_gets_its_note_though_most_of_its_bins_are_empty(start_cluster):
    fine = FACILITY.replace('bins = 6, monitor = "m"', 'bins = 6000, monitor = "m"')
    view = measure(start_cluster, 5.75, 15, [[0] * 6], states_end=False, facility=fine).view
    assert "above 5.65 angstrom" in " ".join(view.curve("q", run=1, incident="m").notes)


def test_an_arm_that_has_only_been_read_for_the_first_time_gets_no_note(lab):
    assert lab.view.curve("tof", pulses=(600, 611)).notes == []
    (note,) = lab.view.curve("tof", pulses=(600, 623)).notes
    assert "a change of position/arm" in note


def test_a_bank_whose_places_leave_its_pixels_size_open_is_refused_until_it_states_that(
    start_cluster,
):
    one_tube = FACILITY.replace(
        "width = 2, height = 2, first_id = 0", "width = 1, height = 4, first_id = 0"
    )
    view = measure(start_cluster, 3.5, 7, [[0] * 6], facility=one_tube).view
    with pytest.raises(halvard.RefusedError, match=r"bank 'a' .* 'pixel_size'"):
        view.curve("q", run=1, incident="m")
    size = {"size/a": {"pixel_size": [0.004, 0.002]}}
    view.reduce("sized", halvard.Axis("q", 0, 1, 1), run=1, banks=["a"], parts=size)
    assert view.curve("sized", run=1, incident="m").values == approx([PER_STERADIAN / 2], rel=1e-4)

    stated = one_tube.replace("first_id = 0", "first_id = 0, pixel_size = [0.001, 0.002]")
    lab = measure(start_cluster, 3.5, 7, [[0] * 6], facility=stated)
    assert lab.view.curve("q", run=1, incident="m").values == approx([PER_STERADIAN * 2], rel=1e-4)


def test_a_pixel_size_waits_for_the_format_level(start_cluster):
    cluster = start_cluster(text=SMALL, env=UNRAISED)
    view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    with pytest.raises(halvard.RefusedError, match="'pixel_size' needs format level 4"):
        view.set_description({"size/a": {"pixel_size": [0.001, 0.002]}})
