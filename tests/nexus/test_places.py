"""Where `halvard draft` puts a file's pixels, in space and in the image."""

import tomllib

import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import (
    ALONG_BEAM,
    add_carriage,
    add_log,
    add_panel,
    draw_events,
    field,
    group,
    replace,
    write,
)


def drafted(tmp_path, change):
    file = write(tmp_path / "a.nxs", draw_events(1, 64), lambda data: change(data.parent))
    said = halvard("draft", file, "--output", tmp_path / "a.toml").stderr
    return tomllib.loads((tmp_path / "a.toml").read_text())["instrument"][0], said


IN_ORDER = np.arange(64).reshape(4, 16)
SNAKING = np.where(np.arange(4)[:, None] % 2, IN_ORDER[:, ::-1], IN_ORDER)
ORDERS = {
    "flat": IN_ORDER.ravel(),
    "top row first": IN_ORDER[::-1],
    "mirrored": IN_ORDER[:, ::-1],
    "by tube": IN_ORDER.T,
    "flat by tube": IN_ORDER.T[::-1].ravel(),
    "snaking": SNAKING.ravel(),
}
TURNS = {"upright": ([0, 1, 0], 0), "behind": ([0, 1, 0], 170), "tilted": ([1, 1, 1], 20)}


@pytest.mark.parametrize("turn", TURNS)
@pytest.mark.parametrize("order", ORDERS)
def test_an_image_is_as_seen_from_the_sample_however_pixels_are_listed(tmp_path, order, turn):
    def relist(entry):
        bank = add_panel(entry)
        for name in ("detector_number", "x_pixel_offset", "y_pixel_offset"):
            replace(bank, name, bank[name][()].ravel()[ORDERS[order]])
        bank["place"].attrs["depends_on"] = "turn"
        axis, degrees = TURNS[turn]
        field(bank, "turn", degrees, transformation_type="rotation", vector=axis, depends_on=".")

    (bank,) = drafted(tmp_path, relist)[0]["bank"]
    assert (bank["height"], bank["width"], bank["first_id"]) == (4, 16, 1)
    assert "id_order" not in bank


def test_a_detector_is_where_it_stood_when_the_run_began(tmp_path):
    def add(entry):
        add_carriage(entry, [-8, -2, -5, 0.5, 9], [2, 10, 6, 10.0001, 1])

    assert drafted(tmp_path, add)[0]["bank"][0]["first_pixel"] == pytest.approx([0.075, -0.015, 10])


def test_a_detector_that_moves_in_the_run_gets_no_place(tmp_path):
    instrument, said = drafted(tmp_path, lambda entry: add_carriage(entry, [-1, 0.5], [2, 6]))
    assert "place: it moves during the run, from 2 to 6 m" in said
    assert instrument["bank"] == [{"name": "bank", "width": 16, "height": 4, "first_id": 1}]


def test_the_draft_masks_what_the_file_does(tmp_path):
    def add(entry):
        mask = np.zeros(64, "u4")
        mask[1:11], mask[20], mask[30] = 2, 1 << 8, 1 << 31
        add_panel(entry)["pixel_mask"] = mask.reshape(4, 16)

    assert drafted(tmp_path, add)[0]["mask"] == [[2, 11], 21]


def add_source(entry, vector, metres=20.0):
    source = group(entry["instrument"], "source", "NXsource")
    source["depends_on"] = "place"
    field(source, "place", metres, units="m", **(ALONG_BEAM | {"vector": vector}))


def add_sample(entry, kind, seconds, values):
    """It stands 1 m along the beam, on a motor."""
    sample = group(entry, "sample", "NXsample")
    sample["depends_on"] = "motor"
    field(sample, "table", 1.0, units="m", **ALONG_BEAM)
    unit = "m" if kind == "translation" else "deg"
    motor = add_log(sample, "motor", seconds, np.array(values, "f8"), units=unit)
    motor.attrs.update(transformation_type=kind, vector=[0, 1, 0], depends_on="table")


@pytest.mark.parametrize("motor", [("translation", [-1, 0.5], [0, 0.005]), ("rotation", [], [])])
def test_places_are_seen_from_a_sample_that_is_scanned_or_has_an_idle_turntable(tmp_path, motor):
    instrument = drafted(tmp_path, lambda entry: (add_panel(entry), add_sample(entry, *motor)))[0]
    assert instrument["bank"][0]["first_pixel"] == pytest.approx([0.075, -0.015, 3])


def test_nothing_is_placed_from_a_sample_whose_own_place_is_unknown(tmp_path):
    def add(entry):
        add_panel(entry)
        add_source(entry, [0, 0, -1])
        add_sample(entry, "translation", [], [])

    instrument, said = drafted(tmp_path, add)
    assert "the sample's place is unknown" in said
    assert "motor: it has no value" in said
    assert "first_pixel" not in instrument["bank"][0]
    assert "moderator_distance" not in instrument


def test_places_are_measured_from_a_sloping_beam(tmp_path):
    sine, cosine = np.sin(0.1), np.cos(0.1)

    def add(entry):
        add_panel(entry)
        add_source(entry, [0, sine, -cosine])

    instrument = drafted(tmp_path, add)[0]
    assert instrument["moderator_distance"] == pytest.approx(20)
    place = [0.075, 4 * sine - 0.015 * cosine, 4 * cosine + 0.015 * sine]
    assert instrument["bank"][0]["first_pixel"] == pytest.approx(place)


@pytest.mark.parametrize("metres", [20, 90])
def test_the_drafts_axes_end_where_the_flights_do(tmp_path, metres):
    def add(entry):
        add_panel(entry)["place"].attrs["vector"] = [1, 0, 0]
        add_source(entry, [0, 0, -1], metres)

    ends = {one["name"]: one.get("range") for one in drafted(tmp_path, add)[0]["histogram"]}
    wavelength = 3.956e-3 * 50_000 / (metres + 4)
    assert ends["wavelength"][1] == pytest.approx(wavelength, rel=0.1)
    assert ends["d_spacing"][1] == pytest.approx(wavelength / 2**0.5, rel=0.1)


def test_the_draft_of_a_very_long_instrument_asks_for_the_choppers_band(tmp_path):
    def add(entry):
        add_panel(entry)["place"].attrs["vector"] = [1, 0, 0]
        add_source(entry, [0, 0, -1], 300)

    instrument, said = drafted(tmp_path, add)
    assert not {"wavelength", "d_spacing"} & {one["name"] for one in instrument["histogram"]}
    assert "wavelength_start" in said


def square(entry):
    """The ids rise along y."""
    bank = add_panel(entry, (8, 8))
    replace(bank, "x_pixel_offset", np.arange(8) * -0.01, units="m")
    replace(bank, "y_pixel_offset", np.arange(8) * 0.02, units="m")
    return bank


@pytest.mark.parametrize(
    "mark",
    [
        lambda bank: bank.attrs.update(x_pixel_offset_indices=0),
        lambda bank: bank.attrs.update(axes=["x_pixel_offset", "y_pixel_offset"]),
        lambda bank: bank["y_pixel_offset"].attrs.update(axis=2),
    ],
)
def test_a_square_detector_runs_the_way_that_it_says(tmp_path, mark):
    (bank,) = drafted(tmp_path, lambda entry: mark(square(entry)))[0]["bank"]
    assert bank["id_order"] == ["up", "right"]
    assert bank["row_step"] == pytest.approx([0, 0.02, 0])


def placed_as_a_whole(entry):
    bank = add_panel(entry)
    del bank["depends_on"]
    field(bank, "distance", 1.0, units="m")
    field(bank, "polar_angle", 60.0, units="deg")


def never_placed(entry):
    replace(add_panel(entry), "depends_on", ".")


def never_placed_in_three_dimensions(entry):
    never_placed(entry)
    field(entry["instrument/bank"], "z_pixel_offset", np.zeros((4, 16)), units="m")


def at_no_distance(entry):
    bank = add_panel(entry)
    del bank["depends_on"]
    field(bank, "distance", np.zeros((4, 16)), units="m")
    field(bank, "polar_angle", np.zeros((4, 16)), units="deg")


def long_vector(entry):
    add_panel(entry)["place"].attrs["vector"] = [1.5, 0, 2]


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (square, "it is square"),
        (placed_as_a_whole, "place it as a whole"),
        (long_vector, "its vector has the length 2.5"),
        (never_placed, "puts it at the sample"),
        (never_placed_in_three_dimensions, "puts it at the sample"),
        (at_no_distance, "puts it at the sample"),
    ],
)
def test_places_with_two_readings_are_left_out(tmp_path, change, cause):
    instrument, said = drafted(tmp_path, change)
    assert cause in said
    assert not {"first_pixel", "position_file"} & set(instrument["bank"][0])


def test_a_gap_between_tubes_stays_where_it_is(tmp_path):
    def add(entry):
        add_panel(entry)["x_pixel_offset"][:, 8:] -= 0.002

    (bank,) = drafted(tmp_path, add)[0]["bank"]
    x = np.loadtxt(tmp_path / bank["position_file"], delimiter=",", skiprows=1)[:16, 1]
    assert -np.diff(x) == pytest.approx([0.01] * 7 + [0.012] + [0.01] * 7)
