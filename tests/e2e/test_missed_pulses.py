"""A readout misses three pulses of a run of 60, and gives their neutrons the stamp before."""

import halvard
import pytest
from test_beam_doubt import expect_within_doubt
from test_slices import open_lab


def play(lab, missed, strays=0):
    lab.view.start_run(at=624, seconds=1)
    for pulse in range(600, 690):
        held = 0 if pulse in missed else next(n for n in range(1, 9) if pulse + n not in missed)
        times = [5_000_000 + 16_666_667 * period for period in range(held)] * 200
        times += [16_716_667] * strays * (pulse % 4 == 0 and pulse not in missed)
        lab.play(pulse, {"a": ([0] * len(times), times)}, charge=200)


@pytest.mark.parametrize(
    "missed",
    [{633, 645, 657}, {635, 647, 659}, {634, 635, 659}],
    ids=["within_a_window", "at_its_end", "two_at_its_end"],
)
def test_a_habit_of_a_few_stray_events_hides_no_miss(start_cluster, missed):
    keys = """wavelength_start = 1
histogram = [{ name = "tof", axis = "tof", range = [4000, 16000], bins = 1 }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        play(lab, missed, strays=1)
    lab.finish()
    found = lab.view.histogram("tof", run=1)
    assert found.counts.sum() == 57 * 200
    expect_within_doubt(found)


@pytest.mark.parametrize("band_at", [630, 672])
def test_a_reduction_allows_once_for_misses_before_and_after_a_band_was_set(start_cluster, band_at):
    with open_lab(start_cluster, "", sources=()) as lab:
        lab.view.set_band(1, at=band_at)
        play(lab, {633, 645, 657})
    lab.finish()
    axes, parts = [halvard.Axis("tof", 0, 16000, 1)], {"band": {"wavelength_start": 1}}
    found = lab.view.reduce("trial", run=1, axes=axes, parts=parts)
    assert found.counts.sum() == 57 * 200
    expect_within_doubt(found)


def test_nor_does_a_stray_event_hide_them_from_a_band_that_is_tried_out(start_cluster):
    with open_lab(start_cluster, "", sources=()) as lab:
        play(lab, {633, 645, 657}, strays=1)
    lab.finish()
    axes, parts = [halvard.Axis("tof", 4000, 16000, 1)], {"band": {"wavelength_start": 1}}
    found = lab.view.reduce("trial", run=1, axes=axes, parts=parts)
    assert found.counts.sum() == 57 * 200
    expect_within_doubt(found)


@pytest.mark.parametrize("missed", [624, 650, 684], ids=["first", "within", "after_the_last"])
def test_a_miss_by_a_part_of_the_source_that_moves_few_events_is_in_the_doubt(
    start_cluster, missed
):
    keys = """wavelength_start = 1
histogram = [{ name = "tof", axis = "tof", range = [4000, 16000], bins = 1 }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=624, seconds=1)
        for pulse in range(600, 690):
            times = [5_000_000] * (30 if pulse == missed else 50)
            times += [21_666_667] * 20 * (pulse + 1 == missed)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=50)
    lab.finish()
    found = lab.view.histogram("tof", run=1)
    assert found.counts.sum() == 3000 - 20 * (missed < 684)
    assert 20 / 3000 <= found.exposure.beam_doubt < 50 / 3000
    expect_within_doubt(found)
