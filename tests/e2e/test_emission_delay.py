"""Neutrons leave the moderator after their pulse's time, and every converted axis allows for it."""

import tomllib

import h5py
import halvard
import numpy as np
import pytest
import test_reduction
from halvard import Axis
from harness.cluster import UNRAISED
from harness.program import PATIENCE, wait_for
from harness.program import halvard as run_halvard
from harness.reduction import Reduction
from pytest import approx
from test_growing import reload
from test_slices import FACILITY, open_lab

SPECTROMETER = """
incident_energy = 20
histogram = [{ name = "transfer", axis = "energy_transfer", range = [-10.05, 10.05], bins = 201 }]
"""
DELAYED = {"emission": {"emission_delay_us": 100}}
# 20 meV over 10 m, and then 100 us.
ELASTIC_NS = 5_112_259 + 100_000


def count_elastic_line(lab, first):
    run = lab.view.start_run(at=first, seconds=0.1)
    for pulse in range(first, first + 12):
        lab.play(pulse, {"a": ([0], [ELASTIC_NS])})
    return lab.view.wait_for_run(run, PATIENCE).id


def line_of(curve):
    return curve.centres[curve.values.argmax()]


def test_the_delay_moves_the_elastic_line_that_tzero_only_gets_a_note_for(start_cluster):
    with open_lab(start_cluster, SPECTROMETER, sources=()) as lab:
        x = lab.view
        x.load_calibration([0, 1], [5000, 5000], tzero=100, at=594)
        before = count_elastic_line(lab, 600)
        x.set_description(DELAYED, at=612)
        after = count_elastic_line(lab, 612)
    ignoring, heeding = (x.curve("transfer", run=run) for run in (before, after))
    assert line_of(ignoring) == approx(6.0)
    assert ["TZERO of as much as 100 us" in note for note in ignoring.notes] == [True]
    assert (line_of(heeding), heeding.notes) == (approx(0, abs=1e-9), [])

    x.reduce("tried", Axis("energy_transfer", -10.05, 10.05, 201), run=before, parts=DELAYED)
    assert line_of(x.curve("tried", run=before)) == approx(0, abs=1e-9)
    for run in (before, after):
        x.reduce("d", Axis("d_spacing", 1.022, 1.023, 1), run=run)
        assert x.histogram("d", run=run).counts.sum() == 6
        lab.finish(run)


def test_a_raw_histogram_says_that_it_ignores_tzero(start_cluster, tmp_path):
    with open_lab(start_cluster, SPECTROMETER, sources=()) as lab:
        x = lab.view
        x.load_calibration([0, 1], [5000, 5000], tzero=100, at=594)
        ignoring = count_elastic_line(lab, 600)
        x.set_description(DELAYED, at=612)
        heeding = count_elastic_line(lab, 612)
    notes = x.curve("transfer", run=ignoring).notes
    assert len(notes) == 1
    for span in ({"run": ignoring}, {"pulses": (600, 605)}, {"pulses": (600, 617)}):
        assert x.histogram("transfer", **span).notes == notes
    assert x.histogram("transfer", run=heeding).notes == []
    axis = Axis("energy_transfer", -10.05, 10.05, 201)
    x.reduce("tried", axis, run=ignoring, parts=DELAYED)
    x.reduce("d", Axis("d_spacing", 1.022, 1.023, 1), run=ignoring)
    x.reduce("again", axis, run=ignoring)
    found = {name: x.histogram(name, run=ignoring).notes for name in ("tried", "d", "again")}
    assert {name: len(its) for name, its in found.items()} == {"tried": 0, "d": 0, "again": 1}
    csv = lab.cluster.run("histogram", "csv", "x", "transfer", "--run", ignoring)
    assert notes[0] in csv.stderr

    for run, wanted in ((ignoring, {"transfer", "again"}), (heeding, set())):
        lab.finish(run)
        lab.cluster.run("export", "x", "--run", run, "--output", tmp_path / f"{run}.nxs")
        with h5py.File(tmp_path / f"{run}.nxs") as root:
            names = []
            root.visit(names.append)
            noted = {
                name.split("/")[-1].removesuffix("_histogram")
                for name in names
                if "TZERO" in str(root[name].attrs.get("note"))
            }
        assert noted == wanted


def test_the_delay_waits_for_the_level_and_earlier_runs_still_recount(start_cluster):
    def unraised(text):
        return start_cluster(text=text, env=UNRAISED)

    with open_lab(unraised, SPECTROMETER, sources=()) as lab:
        run = count_elastic_line(lab, 600)
        with pytest.raises(halvard.RefusedError, match="halvard level --raise"):
            lab.view.set_description(DELAYED)
        with pytest.raises(halvard.RefusedError, match="halvard level --raise"):
            lab.view.reduce("tried", Axis("tof", 0, 9000, 1), run=run, parts=DELAYED)
        lab.cluster.run("level", "--raise", "--yes")
        wait_for(lambda: takes_delay(lab.view), "the gateway to know the level")
        assert line_of(lab.view.curve("transfer", run=count_elastic_line(lab, 612))) == approx(
            0, abs=1e-9
        )
    lab.finish(run)


def takes_delay(view):
    try:
        return view.set_description(DELAYED, at=612)
    except halvard.RefusedError:
        return None


def test_every_bin_follows_the_documented_rule_under_a_band_and_in_its_file(
    start_cluster, tmp_path
):
    key = "emission_delay_us = 2345.678\n"
    random = np.random.default_rng(2)

    def delayed(text):
        return start_cluster(text=text.replace("wavelength_start", key + "wavelength_start"))

    with test_reduction.open_lab(delayed, tmp_path) as lab:
        described = tomllib.loads(test_reduction.FACILITY)["instrument"][0] | tomllib.loads(key)
        lab.view.start_run(at=612, seconds=0.4)
        for pulse in range(601, 642):
            events = {
                name: (random.integers(*ids, 1500), random.integers(0, 16_666_667, 1500))
                for name, ids in test_reduction.PIXELS.items()
            }
            lab.play(pulse, events, vetoed=pulse % 11 == 3, period=pulse // 4 % 2)
            lab.sent += [
                (described, name, pulse, *its) for name, its in events.items() if 612 <= pulse < 636
            ]
    expected = Reduction(lab.pulses, lab.tables)
    for batch in lab.sent:
        expected.add(*batch)
    assert lab.cluster.audited_run(1)["audit"] == "equal"
    lab.cluster.run("recount", "x", "--run", 1)
    for name, counts in expected.counts.items():
        assert counts.sum() > 1000
        np.testing.assert_array_equal(lab.view.histogram(name, run=1).counts, counts, name)

    lab.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    lab.cluster.run("draft", tmp_path / "run.nxs", "--output", tmp_path / "draft.toml")
    assert key in (tmp_path / "draft.toml").read_text()
    lab.view.set_description({"emission": None})
    words = ("replay", tmp_path / "run.nxs", "--instrument", "x", "--all-periods")
    refused = lab.cluster.run(*words, check=False)
    assert "emission_delay_us" in refused.stderr


@pytest.mark.parametrize("is_new", [False, True], ids=["edited", "new_instrument"])
def test_a_files_delay_waits_for_the_level_too(start_cluster, is_new):
    cluster = start_cluster(text=FACILITY, env=UNRAISED)
    delayed = FACILITY + "emission_delay_us = 100\n"
    text = FACILITY + delayed.replace('name = "x"', 'name = "y"') if is_new else delayed
    assert "halvard level --raise" in reload(cluster, text).stderr
    cluster.run("level", "--raise", "--yes")
    wait_for(lambda: reload(cluster, text).returncode == 0, "the reload to be taken")


def test_check_warns_of_a_tzero_that_an_axis_does_not_use(tmp_path):
    (tmp_path / "table.csv").write_text("id,difc,tzero\n0,5000,100\n1,5000,100\n")
    text = (
        FACILITY.replace("first_id = 0,", 'first_id = 0, difc_file = "table.csv",') + SPECTROMETER
    )
    for more, warns in (("", True), ("emission_delay_us = 100", False)):
        (tmp_path / "facility.toml").write_text(text + more)
        assert ("TZERO" in run_halvard("check", tmp_path / "facility.toml").stdout) == warns
