"""`halvard draft`, and the checks of a file that it shares with `halvard replay`."""

import tomllib

import h5py
import numpy as np
import pytest
from harness import ROOT, halvard
from harness.nexus_files import (
    PULSES,
    add_events,
    add_log,
    draw_events,
    field,
    group,
    ids_by_row,
    replace,
    write,
)

EVENTS = draw_events(1, 12)
MINIMAL = ROOT.parent / "shared/data/minimal_example_with_geometry.nxs"


def draft(file, folder, *options):
    halvard("draft", file, "--output", folder / "draft.toml", *options)
    return tomllib.loads((folder / "draft.toml").read_text())["instrument"][0]


@pytest.mark.skipif(not MINIMAL.exists(), reason="../shared/data is absent")
def test_a_public_file_gives_its_panel(tmp_path):
    instrument = draft(MINIMAL, tmp_path)
    (bank,) = instrument["bank"]
    assert (instrument["name"], ids_by_row(bank).tolist()) == ("minimal", [[1, 0], [3, 2]])
    assert bank["first_pixel"] == pytest.approx([0.55, -0.55, 5])
    assert bank["row_step"] == pytest.approx([0, 1.1, 0])


@pytest.mark.sanitized
def test_chains_units_and_column_order_give_the_right_places(tmp_path):
    def add_geometry(data):
        instrument = group(data.parent, "instrument", "NXinstrument")
        field(group(instrument, "moderator", "NXmoderator"), "distance", -1500, units="cm")
        bank = group(instrument, "bank one", "NXdetector")
        bank["detector_number"] = np.arange(1, 7).reshape(3, 2).T
        field(bank, "x_pixel_offset", [0, 10, 20], units="mm")
        field(bank, "y_pixel_offset", [0, 5], units="mm")
        bank["depends_on"] = "moves/out"
        moves = group(bank, "moves", "NXtransformations")
        out = {"transformation_type": "translation", "vector": [0, 0, 1], "depends_on": "turn"}
        field(moves, "out", 2, units="m", **out)
        turn = {"transformation_type": "rotation", "vector": [0, 1, 0], "depends_on": "."}
        field(moves, "turn", 90, units="deg", **turn)
        tubes = group(instrument, "tubes", "NXdetector")
        tubes["spectrum_index"] = np.arange(7, 13)
        field(tubes, "distance", np.full(6, 3.0), units="metre")
        field(tubes, "polar_angle", [10, 20, 30, 60, 90, 150], units="degree")

    instrument = draft(write(tmp_path / "a.nxs", EVENTS, add_geometry), tmp_path, "--name", "x")
    panel, tubes = instrument["bank"]
    assert (instrument["pulse_hz"], instrument["moderator_distance"]) == (20, 15)
    assert (panel["name"], ids_by_row(panel).tolist()) == ("bank_one", [[5, 3, 1], [6, 4, 2]])
    assert panel["first_pixel"] == pytest.approx([2, 0, -0.02])
    assert panel["column_step"] == pytest.approx([0, 0, 0.01])
    assert panel["row_step"] == pytest.approx([0, 0.005, 0])
    rows = np.loadtxt(tmp_path / tubes["position_file"], delimiter=",", skiprows=1)
    assert rows[3] == pytest.approx([9, 1.5, 0, 3 * np.cos(np.pi / 6)])


def test_a_rotations_offset_is_added_after_it_has_turned(tmp_path):
    def add_geometry(data):
        bank = group(data.parent, "bank", "NXdetector")
        bank["detector_number"] = [[1, 2]]
        field(bank, "x_pixel_offset", [[0, 0.01]], units="m")
        bank["depends_on"] = "turn"
        turn = {"transformation_type": "rotation", "vector": [0, 1, 0], "depends_on": "."}
        field(bank, "turn", 30, units="deg", offset=[0, 0, 200], offset_units="cm", **turn)

    (bank,) = draft(write(tmp_path / "a.nxs", EVENTS, add_geometry), tmp_path)["bank"]
    first = np.array(bank["first_pixel"])
    places = sorted([first.tolist(), (first + bank["column_step"]).tolist()])
    assert np.allclose(places, [[0, 0, 2], [0.01 * np.cos(np.pi / 6), 0, 1.995]], atol=1e-6)


def test_many_banks_share_a_few_sources_in_the_order_of_their_ids(tmp_path):
    def add_banks(data):
        for bank in range(24):
            group(data.parent, f"bank{bank}", "NXdetector")["detector_number"] = [bank + 1]

    banks = draft(write(tmp_path / "a.nxs", EVENTS, add_banks), tmp_path)["bank"]
    sources = {bank["first_id"]: bank["source"] for bank in banks}
    assert sources == {bank + 1: f"detectors{bank // 3 + 1}" for bank in range(24)}


@pytest.mark.parametrize("error", ["#N/A", "#DIV/0!", "#NAME?"])
def test_a_spreadsheets_error_in_a_map_is_no_comment(tmp_path, error):
    table = tmp_path / "map.csv"
    table.write_text(f"Detector,Spectrum\n# NOTE!\n101,1\n{error},2\n")
    options = ("--spectrum-map", table, "--output", tmp_path / "draft.toml")
    refused = halvard("draft", write(tmp_path / "a.nxs", EVENTS), *options, check=False)
    assert "map.csv:4: 'Detector' must be a plain number" in refused.stderr


def second_entry(data):
    add_events(group(data.file, "later", "NXentry"), "events", EVENTS)


def short_flights(data):
    replace(data, "event_time_offset", EVENTS[2] / 50)


def milliseconds(data):
    replace(data, "event_time_zero", np.arange(PULSES) * 50.0)


@pytest.mark.parametrize(
    ("change", "option", "value"),
    [
        (second_entry, "--entry", "later"),
        (short_flights, "--time-unit", "us"),
        (milliseconds, "--pulse-time-unit", "ms"),
    ],
)
def test_an_ambiguous_file_names_the_option_that_settles_it(tmp_path, change, option, value):
    file = write(tmp_path / "a.nxs", EVENTS, change)
    refused = halvard("draft", file, "--output", tmp_path / "draft.toml", check=False)
    assert refused.returncode == 1
    assert option in refused.stderr
    assert draft(file, tmp_path, option, value)["pulse_hz"] == 20


@pytest.mark.parametrize(
    ("name", "values", "cause"),
    [
        ("event_index", np.arange(PULSES) * 10**6, "may be cut short"),
        ("event_index", np.arange(PULSES) + 1, "some events are in no pulse"),
        ("event_id", np.zeros(0), "no event_id"),
        ("event_index", [0, 1], "2 entries for 30 pulse times"),
        ("event_id", [1, 2, 3], "3 ids for"),
        ("event_time_zero", "noon", "no event_time_zero"),
    ],
)
def test_a_wrong_file_is_refused_with_the_cause(tmp_path, name, values, cause):
    file = write(tmp_path / "a.nxs", EVENTS, lambda data: replace(data, name, values))
    refused = halvard("draft", file, "--output", tmp_path / "draft.toml", check=False)
    assert refused.returncode == 1
    assert cause in refused.stderr
    assert not (tmp_path / "draft.toml").exists()


def test_a_cut_file_is_refused_and_no_file_is_overwritten(tmp_path):
    file = write(tmp_path / "a.nxs", EVENTS)
    assert "exists already" in halvard("draft", file, "--output", file, check=False).stderr
    file.write_bytes(file.read_bytes()[:5000])
    refused = halvard("draft", file, "--output", tmp_path / "draft.toml", check=False)
    assert "truncated file" in refused.stderr


@pytest.mark.parametrize(("hz", "written"), [(50 / 3, 16.667), (60.002, 60)])
def test_a_rate_is_rounded_only_by_its_jitter(tmp_path, hz, written):
    def retime(data):
        replace(data, "event_time_zero", np.arange(PULSES) / hz, units="s")

    assert draft(write(tmp_path / "a.nxs", EVENTS, retime), tmp_path)["pulse_hz"] == written


def test_a_unit_in_latin_1_is_kept(tmp_path):
    def add(data):
        add_log(data.parent, "wavelength", [0], [1.5], units=np.bytes_(b"\xc5"))

    assert draft(write(tmp_path / "a.nxs", EVENTS, add), tmp_path)["sensor"][0]["unit"] == "\u00c5"


@pytest.mark.parametrize("kind", ["i4", "u4"])
def test_an_index_of_32_bits_may_wrap(tmp_path, kind):
    each = 200_000_000

    def enlarge(data):
        group(data.parent, "tube", "NXdetector")["detector_number"] = [1]
        del data["event_id"], data["event_time_offset"]
        # The space is taken at once and never filled, so the file has a hole there.
        layout = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        layout.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
        layout.set_fill_time(h5py.h5d.FILL_TIME_NEVER)
        space = h5py.h5s.create_simple((PULSES * each,))
        h5py.h5d.create(data.id, b"event_time_offset", h5py.h5t.NATIVE_UINT8, space, layout)
        data["event_time_offset"].attrs["units"] = "ms"
        replace(data, "event_index", (np.arange(PULSES) * each).astype(kind))
        data.parent.move("events", "tube/events")

    file = write(tmp_path / "a.nxs", EVENTS, enlarge)
    assert "event_index" not in halvard("draft", file, "--output", tmp_path / "a.toml").stderr
    file.unlink()
