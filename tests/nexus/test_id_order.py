"""Banks whose ids run in each direction: drafted, replayed, shown, masked and exported."""

import tomllib

import h5py
import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import (
    ALONG_BEAM,
    draw_events,
    field,
    group,
    ids_by_row,
    write,
)
from harness.with_scipp import run_with_scipp

FLAT, UPRIGHT = ("right", "left"), ("up", "down")
ORDERS = [[a, b] for a in FLAT for b in UPRIGHT] + [[a, b] for a in UPRIGHT for b in FLAT]
BANKS = [
    {"name": f"b{n:02}", "width": 8, "height": 5, "first_id": 1 + 100 * n, "id_order": order}
    | ({"row_stride": 10} if n % 3 == 0 else {})
    | ({"alternating": True} if n >= len(ORDERS) else {})
    for n, order in enumerate(ORDERS * 2)
]
IDS = np.array([ids_by_row(bank) for bank in BANKS])
ROW, COLUMN = np.indices((5, 8))
X, Y = (3.5 - COLUMN) * 0.01, (ROW - 2) * 0.01
PULSE, CELL, TOF_US = draw_events(0, IDS.size)
IMAGE = np.bincount(CELL, minlength=IDS.size).reshape(IDS.shape)


def add_banks(data):
    instrument = group(data.parent, "instrument", "NXinstrument")
    for described, ids in zip(BANKS, IDS, strict=True):
        bank = group(instrument, described["name"], "NXdetector")
        bank["detector_number"], bank["depends_on"] = ids, "place"
        field(bank, "x_pixel_offset", X, units="m")
        field(bank, "y_pixel_offset", Y, units="m")
        field(bank, "place", 4.0, units="m", **ALONG_BEAM)


@pytest.fixture(scope="module")
def file(tmp_path_factory):
    file = tmp_path_factory.mktemp("orders") / "a.nxs"
    write(file, (PULSE, IDS.ravel()[CELL], TOF_US), add_banks)
    halvard("draft", file, "--output", file.with_suffix(".toml"), "--name", "x")
    return file


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, file):
    cluster = start_shared_cluster(text=file.with_suffix(".toml").read_text())
    cluster.run("replay", file, "--instrument", "x", "--run", "--fast")
    assert cluster.audited_run(1)["audit"] == "equal"
    return cluster


def test_a_draft_states_the_order_and_lists_no_ids(file):
    drafted = tomllib.loads(file.with_suffix(".toml").read_text())["instrument"][0]["bank"]
    for bank, wanted in zip(drafted, BANKS, strict=True):
        assert wanted.items() <= ({"id_order": ["right", "up"]} | bank).items()


def test_pictures_are_by_row_whatever_the_order(cluster):
    assert np.array_equal(cluster.bins("image", "run:1")[0], IMAGE.ravel())
    part = {"x": 1, "y": 1, "width": 5, "height": 3, "columns": 3, "rows": 2}
    sums = np.add.reduceat(np.add.reduceat(IMAGE[:, 1:4, 1:6], [0, 2], 1), [0, 2, 4], 2)
    assert np.array_equal(cluster.bins("image", "run:1", **part)[0], sums.ravel())


def test_python_gives_each_count_its_id(cluster):
    script = """import halvard
image = halvard.connect("x").histogram("image", run=1).to_scipp()
print(*image.coords["detector_number"].values)"""
    assert list(map(int, run_with_scipp(cluster, script).split())) == IDS.ravel().tolist()


def test_a_shape_masks_the_pixels_under_it_and_an_export_is_by_row(cluster, file, tmp_path):
    corners = [[1, 0], [6.2, 0], [1, 3.9]]
    inside = (COLUMN >= 1) & ((COLUMN - 0.5) / 5.2 + (ROW + 0.5) / 3.9 < 1)
    shapes = [{"bank": bank["name"], "polygon": corners} for bank in BANKS]
    cluster.api("commands", {"command": "set_mask", "shapes": shapes})
    run = int(cluster.run("replay", file, "--instrument", "x", "--run", "--fast").stdout.split()[1])
    cluster.api("commands", {"command": "set_mask", "mask": []})
    cluster.audited_run(run)
    assert np.array_equal(cluster.bins("image", f"run:{run}")[0], (IMAGE * ~inside).ravel())
    cluster.run("recount", "x", "--run", run)
    cluster.run("export", "x", "--run", run, "--output", tmp_path / "b.nxs")
    with h5py.File(tmp_path / "b.nxs") as root:
        for described, ids in zip(BANKS, IDS, strict=True):
            bank = root["entry/instrument"][described["name"]]
            assert np.array_equal(bank["detector_number"], ids)
            assert np.array_equal(bank["pixel_mask"][()] != 0, inside)
            assert np.allclose([bank["x_pixel_offset"], bank["y_pixel_offset"]], [X, Y])
        image = root["entry/image_histogram"]
        counts = dict(zip(image["detector_number"], image["counts"], strict=True))
        assert [counts[pixel] for pixel in IDS.ravel()] == (IMAGE * ~inside).ravel().tolist()


def test_an_order_needs_two_directions_that_cross(file, tmp_path):
    text = file.with_suffix(".toml").read_text().replace('["up", "left"]', '["up", "down"]')
    (tmp_path / "a.toml").write_text(text)
    assert (
        "'id_order' is the direction" in halvard("check", tmp_path / "a.toml", check=False).stderr
    )
