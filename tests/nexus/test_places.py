"""Where `halvard draft` puts a file's pixels, in space and in the image."""

import tomllib

import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import add_carriage, add_panel, draw_events, field, replace, write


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
