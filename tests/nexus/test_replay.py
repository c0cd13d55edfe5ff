"""`halvard replay` of a real run under faults, and of files in each facility's manner."""

import signal
import time
import tomllib

import h5py
import numpy as np
import pytest
from harness import ROOT, halvard, wait_for
from harness.nexus_files import (
    PULSES,
    add_events,
    add_log,
    add_panel,
    draw_events,
    replace,
    write,
)

DATA = ROOT.parent / "shared/data"
EVENTS = PULSE, PIXEL, TOF_US = draw_events(1, 64)
INSTRUMENT = """
[[instrument]]
name = "plain"
pulse_hz = 20
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [
  { name = "a", width = 8, height = 4, first_id = 1 },
  { name = "b", width = 8, height = 4, first_id = 33 },
]
sensor = [{ name = "heater" }]
histogram = [{ name = "image" }, { name = "tof", axis = "tof", range = [0, 50000], bins = 50000 }]
"""


@pytest.mark.skipif(not DATA.exists(), reason="../shared/data is absent")
def test_the_sans2d_run_gives_its_known_answers_while_workers_are_killed(start_cluster, tmp_path):
    file, draft = DATA / "SANS_test_reduced.hdf5", tmp_path / "sans2d.toml"
    halvard("draft", file, "--spectrum-map", DATA / "spectrum_gastubes_01.dat", "--output", draft)
    banks = tomllib.loads(draft.read_text())["instrument"][0]["bank"]
    assert [(bank["width"], bank["height"]) for bank in banks[1:]] == [(512, 120)] * 2
    cluster = start_cluster(text=draft.read_text())
    frames = cluster.watch()
    replay = cluster.spawn("replay", file, "--instrument", "sans2d", "--run")
    killed = set()
    while replay.running():
        victim = cluster.process("worker", name=f"worker-{len(killed) % 4:03}")
        if victim["pid"] not in killed:
            cluster.signal(victim, signal.SIGKILL)
            killed.add(victim["pid"])
        time.sleep(1.5)
    replay.wait()
    assert len(killed) >= 4

    assert cluster.audited_run(1)["audit"] == "equal"
    cluster.run("recount", "sans2d", "--run", 1)
    image = cluster.bins("image", "run:1")[0]
    ids = np.flatnonzero(image) + 1
    assert (image.sum(), ids.size, ids.min(), ids.max()) == (237_078, 82_847, 57, 122_888)
    # The known answers call the bank with the ids from 2100000 detector_1.
    by_bank = dict(zip([bank["name"] for bank in banks[1:]], image[8:].reshape(2, -1), strict=True))
    assert (by_bank["bank_2100000"].sum(), by_bank["bank_1100000"].sum()) == (60_364, 176_714)
    tenths = cluster.bins("tof", "run:1")[0].reshape(10, -1).sum(axis=1)
    assert list(tenths) == [3499, 67471, 72221, 44107, 22554, 12367, 7123, 4138, 2485, 1113]
    cluster.run("export", "sans2d", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        entry = root["entry"]
        index = sum(entry[f"{bank['name']}_events/event_index"][()] for bank in banks)
        assert (index.size, *index[:3]) == (300, 0, 794, 1564)
        assert entry["proton_charge"][()] == pytest.approx(0.33113072, rel=1e-6)
        assert list(entry["DASlogs/fake_long/value"]) == [7, 42]
    wait_for(lambda: any(f["run_events"] == 237_078 for f in frames.records()), "the last frame")


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT)


def assert_plays_the_events(cluster, file, *options):
    played = cluster.run("replay", file, "--instrument", "plain", "--run", "--fast", *options)
    run = int(played.stdout.split()[1])
    cluster.audited_run(run)
    assert f"saved {PULSES} pulses" in played.stdout
    assert np.array_equal(cluster.bins("image", f"run:{run}")[0], np.bincount(PIXEL - 1))
    assert np.array_equal(cluster.bins("tof", f"run:{run}")[0], np.bincount(TOF_US, None, 50_000))
    return run


def as_sns(data):
    packed = {"compression": "gzip", "shuffle": True, "chunks": (100,)}
    microseconds = np.bytes_("microsecond")
    replace(data, "event_time_offset", TOF_US.astype("f4"), packed, units=microseconds)
    seconds = np.arange(PULSES) / 20
    replace(data, "event_time_zero", seconds, units="second", offset="2024-03-01T07:00:00-05:00")


def in_seconds_and_big_endian(data):
    replace(data, "event_time_offset", (TOF_US / 1e6).astype(">f8"), units="s")
    replace(data, "event_id", PIXEL.astype(">i2"), {"compression": "szip"})


def with_a_closing_index_and_a_second_link(data):
    replace(data, "event_index", np.append(data["event_index"], PIXEL.size))
    data.parent["same_events"] = data
    data.parent["loop"] = data.parent
    data.parent["gone"] = h5py.SoftLink("/nowhere")


def with_pulses_split_and_out_of_order(data):
    index = np.arange(0, PIXEL.size)
    order = np.random.default_rng(1).permutation(index)
    times = data["event_time_zero"][()]
    replace(data, "event_id", PIXEL[order])
    replace(data, "event_time_offset", TOF_US[order], units="µs")
    replace(data, "event_time_zero", np.append(times[PULSE[order]] + index % 90, times[7]))
    replace(data, "event_index", np.append(index, PIXEL.size))


def with_banks_that_list_other_pulses(data):
    entry = data.parent
    del entry["events"]
    odd = PULSE % 2 == 1
    add_events(entry, "odd", [part[odd] for part in EVENTS], range(1, PULSES, 2))
    add_events(entry, "even", [part[~odd] for part in EVENTS], range(0, PULSES, 2))
    entry.file.move("entry", "raw_data_1")


@pytest.mark.parametrize(
    "change",
    [
        as_sns,
        in_seconds_and_big_endian,
        with_a_closing_index_and_a_second_link,
        with_pulses_split_and_out_of_order,
        with_banks_that_list_other_pulses,
    ],
)
@pytest.mark.sanitized
def test_every_manner_of_file_gives_the_same_bins(cluster, tmp_path, change):
    assert_plays_the_events(cluster, write(tmp_path / "a.nxs", EVENTS, change))


@pytest.mark.sanitized
def test_pulses_of_any_size_are_played_whole(cluster, tmp_path):
    # Around the sizes at which reading ahead, packing on threads and cutting a pulse begin.
    counts = np.zeros(PULSES, int)
    counts[:9] = [5000, 8191, 8192, 5000, 7000, 2**20, 16384, 2**20 + 3, 1]
    random = np.random.default_rng(2)
    pixel, tof_us = (random.integers(1, end, counts.sum()) for end in (65, 50_000))
    file = write(tmp_path / "a.nxs", (np.repeat(np.arange(PULSES), counts), pixel, tof_us))
    played = cluster.run("replay", file, "--instrument", "plain", "--run", "--fast")
    run = int(played.stdout.split()[1])
    cluster.audited_run(run)
    assert np.array_equal(cluster.bins("image", f"run:{run}")[0], np.bincount(pixel - 1))
    assert np.array_equal(cluster.bins("tof", f"run:{run}")[0], np.bincount(tof_us, None, 50_000))
    cluster.run("export", "plain", "--run", run, "--output", tmp_path / "b.nxs")
    with h5py.File(tmp_path / "b.nxs") as root:
        groups = [one for name, one in root["entry"].items() if name.endswith("_events")]
        firsts = sum(one["event_index"][()] for one in groups if "event_index" in one)
    assert np.array_equal(firsts, np.cumsum(counts) - counts)


def test_spectrum_numbers_need_their_map(cluster, tmp_path):
    file = write(tmp_path / "a.nxs", (PULSE, 1000 - PIXEL, TOF_US))
    refused = cluster.run("replay", file, "--instrument", "plain", check=False)
    assert refused.returncode == 1
    assert "--spectrum-map" in refused.stderr
    rows = "".join(f"{1000 - pixel};{pixel}\r\n" for pixel in range(1, 65))
    (tmp_path / "map.csv").write_text("Spectrum;Detector\r\n" + rows)
    assert_plays_the_events(cluster, file, "--spectrum-map", tmp_path / "map.csv")


@pytest.mark.sanitized
def test_readings_are_played_from_the_one_in_force_to_the_last_pulse(cluster, tmp_path):
    def add_heater(data):
        seconds = [-60, -5, 0.52, 0.26, 0.7, 900, 9.2e18]
        add_log(data.parent, "heater", seconds, [1, 2, 4, 3, np.nan, 5, 6])

    run = assert_plays_the_events(cluster, write(tmp_path / "a.nxs", EVENTS, add_heater))
    cluster.run("export", "plain", "--run", run, "--output", tmp_path / "b.nxs")
    with h5py.File(tmp_path / "b.nxs") as root:
        heater = root["entry/DASlogs/heater"]
        assert np.array_equal(heater["value"], [2, 3, 4, np.nan], equal_nan=True)
        assert list(heater["time"]) == pytest.approx([-5, 0.26, 0.52, 0.7])


def test_an_interrupted_replay_ends_its_run_and_puts_the_mask_back(cluster, tmp_path):
    def lengthen(data):
        replace(data, "event_time_zero", np.arange(100_000) / 20, units="s")
        replace(data, "event_index", np.minimum(np.arange(100_000), PIXEL.size))
        add_panel(data.parent)["pixel_mask"] = (np.arange(64) < 2).reshape(4, 16)

    file = write(tmp_path / "a.nxs", EVENTS, lengthen)
    replay = cluster.spawn("replay", file, "--instrument", "plain", "--run")
    run = int(wait_for(lambda: replay.lines, "the run to start")[0][1].split()[1])
    wait_for(lambda: cluster.api("state")["mask"] == [[1, 2]], "the file's mask")
    assert replay.stop() == 1
    assert cluster.audited_run(run)["audit"] == "equal"
    assert cluster.api("state")["mask"] == []
