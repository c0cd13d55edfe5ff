"""Files whose times count from the latest pulse, and Mantid's calibrations."""

import tomllib

import h5py
import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import (
    ALONG_BEAM,
    SECONDS,
    add_log,
    add_panel,
    draw_events,
    field,
    group,
    write,
)
from harness.reduction import RULE
from harness.replays import Played, refusal

EVENTS = PULSE, PIXEL, TOF_US = draw_events(1, 64)
INSTRUMENT = """
[[instrument]]
name = "plain"
pulse_hz = 20
moderator_distance = 150
wavelength_start = 3
pulse_stride = 3
pulse_phase = 2
period_distance = 100
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 16, height = 4, first_id = 1, distance = 4, two_theta = [90, 90] }]
[[instrument.histogram]]
name = "image"
[[instrument.histogram]]
name = "states"
axes = [{ quantity = "period", bins = 2 }, { quantity = "wavelength", range = [2, 8], bins = 60 }]
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT.replace("[90, 90]", "[80, 100]"))


def test_a_file_is_unwrapped_in_the_phase_that_its_user_states(cluster, tmp_path):
    periods = np.arange(len(SECONDS)) // 4 % 2
    file = write(
        tmp_path / "a.nxs",
        EVENTS,
        lambda data: add_log(data.parent, "period_log", SECONDS, periods + 1),
    )
    assert "give --used-pulse" in refusal(cluster, file, "--all-periods")
    for used in (0, 1):
        made_by, flight_ns, _ = RULE["unwrap"](
            PULSE, TOF_US * 1000, 154, 20, 3, stride=3, phase=used
        )
        known = made_by >= 0
        period = periods[RULE["passing_pulse"](made_by, flight_ns, 20, 100, 150, 4)]
        wavelength = RULE["value_of"]("wavelength", flight_ns, 154, 0)
        expected = np.histogram2d(period[known], wavelength[known], (2, 60), [(0, 2), (2, 8)])[0]
        run = Played(cluster, file, "--all-periods", "--used-pulse", used)
        assert run["states_histogram/counts"] == expected.tolist()
        assert run["event_tallies/undeclared"] == (~known).sum() > 0


def test_an_export_replays_with_the_pulses_that_made_its_first_events(cluster, tmp_path):
    first = 50_000_000_000
    ordered = cluster.api(
        "commands", {"command": "start_run", "at": first + 11, "preset": {"seconds": 0.7}}
    )
    cluster.generate(1.5, "--first-pulse", first, rate="20k", run=False)
    record = cluster.audited_run(ordered["run"])
    file = tmp_path / "export.nxs"
    cluster.run("export", "plain", "--run", record["id"], "--output", file)
    again = Played(cluster, file)
    counts = cluster.bins("states", f"run:{record['id']}")[0]
    assert np.ravel(again["states_histogram/counts"]).tolist() == counts.tolist()
    assert again.record["sources"]["a"] == pytest.approx(record["sources"]["a"], rel=1e-12)
    assert counts.sum() > 1000

    halvard("draft", file, "--output", tmp_path / "draft.toml")
    (draft,) = tomllib.loads((tmp_path / "draft.toml").read_text())["instrument"]
    assert [draft[key] for key in ("wavelength_start", "pulse_stride", "period_distance")] == [
        3,
        3,
        100,
    ]
    with h5py.File(file, "r+") as root:
        root["entry/description_history/period_0/wavelength_start"][()] = 2
    assert "has a wavelength_start of 2" in refusal(cluster, file)


def test_a_draft_of_a_long_instrument_does_not_guess_its_band(tmp_path):
    def far(data):
        source = group(add_panel(data.parent).parent, "source", "NXsource")
        source["depends_on"] = "place"
        field(source, "place", -150.0, units="m", **ALONG_BEAM)

    drafted = halvard(
        "draft", write(tmp_path / "a.nxs", EVENTS, far), "--output", tmp_path / "a.toml"
    )
    assert "state the choppers' wavelength_start" in drafted.stderr
    assert "wavelength" not in (tmp_path / "a.toml").read_text()


def convert(file, check=True):
    facility, table = file.with_suffix(".toml"), file.with_suffix(".csv")
    facility.write_text(INSTRUMENT)
    said = halvard(
        "calibration",
        file,
        "--facility",
        facility,
        "--instrument",
        "plain",
        "--output",
        table,
        check=check,
    )
    if not check:
        return said.stderr
    keys = f'first_id = 1, difc_file = "{table.name}", group_file = "{table.name}"'
    facility.write_text(INSTRUMENT.replace("first_id = 1", keys))
    halvard("check", facility)
    return said.stdout, np.loadtxt(table, delimiter=",", skiprows=1)


def test_mantids_hdf5_calibration_becomes_a_table(tmp_path):
    ids = np.arange(70, -3, -1)
    columns = {
        "detid": ids,
        "difc": np.where(ids == 5, np.nan, 5000.125 + ids),
        "difa": -ids / 8,
        "tzero": ids / 4,
        "group": ids % 3 + 1,
        "use": ids != 5,
        "offset": ids * 0.5,
    }
    with h5py.File(tmp_path / "cal.h5", "w") as file:
        for name, values in columns.items():
            file[f"calibration/{name}"] = values * 1
    said, table = convert(tmp_path / "cal.h5")
    assert "mask = [5]" in said
    assert table[3:5].tolist() == [[4, 5004.125, -0.5, 1, 2], [5, 0, 0, 0, 0]]


def test_mantids_offsets_divide_the_difc_of_each_pixels_place(tmp_path):
    rows = [
        f"{one:9d}{one:16d}{one / 1000:16.7f}{int(one > 2):8d}{2:8d}\r\n" for one in range(1, 65)
    ]
    file = tmp_path / "old.cal"
    file.write_text("".join(rows[:-1]))
    assert "pixel 64 of bank 'a' is not listed" in convert(file, check=False)
    file.write_text("".join(rows) + "65 65 0,5 1 1\n")
    assert "line 65 is not five numbers" in convert(file, check=False)
    file.write_text("".join(rows).rstrip())
    assert 'old.cal:64: the file ends in "2" with no line end' in convert(file, check=False)
    file.write_text("# Format: number UDET offset select group\n" + "".join(rows))
    said, table = convert(file)
    assert "mask = [[1, 2]]" in said
    assert table[9].tolist() == pytest.approx([10, 505.556827 * 154 * 0.5**0.5 / 1.01, 0, 0, 2])
