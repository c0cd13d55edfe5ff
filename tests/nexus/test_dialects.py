"""Files as facilities write them, and what cannot be read of them."""

import tomllib

import h5py
import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import (
    ALONG_BEAM,
    PULSES,
    START,
    add_events,
    add_log,
    add_panel,
    draw_events,
    field,
    group,
    write,
)
from harness.replays import Played, refusal

EVENTS, OTHERS = draw_events(1, 64), draw_events(1, 64, seed=2)
INSTRUMENT = """
[[instrument]]
name = "plain"
pulse_hz = 20
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 16, height = 4, first_id = 1 },
        { name = "b", width = 16, height = 4, first_id = 1001 }]
sensor = [{ name = "heater" }]
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT)


@pytest.fixture
def file(tmp_path):
    """Writes the usual file after `change(entry)`."""
    return lambda change: write(tmp_path / "a.nxs", EVENTS, lambda data: change(data.parent))


def image_of(events):
    return np.bincount(events[1] - 1).tolist()


def drafted(path):
    said = halvard("draft", path, "--output", path.with_suffix(".toml")).stderr
    return tomllib.loads(path.with_suffix(".toml").read_text())["instrument"][0], said


@pytest.mark.parametrize(
    ("path", "option"),
    [
        ("instrument/bank/pixel_mask", "--ignore-masks"),
        ("DASlogs/pause", "--ignore-masks"),
        ("DASlogs/Veto_pulse", "--ignore-masks"),
        ("DASlogs/proton_charge", "--ignore-charge"),
    ],
)
def test_a_broken_link_does_not_pass_for_no_mask_or_charge(cluster, file, path, option):
    def link(entry):
        add_panel(entry)
        entry[path] = h5py.ExternalLink("gone.h5", "/it")

    said = refusal(cluster, file(link)).splitlines()[-1]
    assert f"{path} is a broken link; {option}" in said
    assert Played(cluster, file(link), option).image[:64] == image_of(EVENTS)


def test_a_mask_that_the_library_cannot_open_is_refused(cluster, file):
    path = file(lambda entry: field(add_panel(entry), "pixel_mask", np.ones((4, 16), "i4")))
    with h5py.File(path) as root:
        header = h5py.h5o.get_info(root["entry/instrument/bank/pixel_mask"].id).addr
    with path.open("r+b") as raw:
        raw.seek(header)
        raw.write(b"\x09")  # A version of the header that does not exist yet.
    assert "pixel_mask is damaged, or needs a later HDF5" in refusal(cluster, path)


def test_an_unknown_field_is_told_of_and_refused_if_it_seems_to_veto(cluster, file):
    def flagged(flags):
        return file(lambda entry: field(entry["events"], "veto_flags", flags))

    assert "ignored: veto_flags" in Played(cluster, flagged(np.zeros(PULSES))).said
    assert "veto_flags seems to veto" in refusal(cluster, flagged(np.arange(PULSES)))


@pytest.mark.parametrize(
    ("seconds", "states", "expected"),
    [
        ([0.1, 0.3], [2, 3], [(0.1, 1), (0.3, 0), (0.9, 0)]),
        ([0.3, 0.6], [b"DISCONNECTED", b"CONNECTED"], [(0.1, 1), (0.3, 0), (0.6, 1), (0.9, 1)]),
        ([0.3, 0.1], [3, 2], [(0.1, 1), (0.3, 0), (0.3, 1), (0.9, 1)]),
        ([0.3, 0.7, 0.5], [3, 2, 7], [(0.1, 1), (0.3, 0), (0.9, 0)]),
    ],
)
def test_a_sensor_has_no_value_while_it_is_disconnected(cluster, file, seconds, states, expected):
    def add(entry):
        log = add_log(entry, "heater", [0.1, 0.9], [80, 81])
        field(log, "connection_status_time", seconds, units="s", start=START)
        log["connection_status"] = states

    run = Played(cluster, file(add))
    times = np.round(run["DASlogs/heater/time"], 3)
    assert list(zip(times, run["DASlogs/heater/value_valid"], strict=True)) == expected


def numbered_from_one(*names):
    def add(entry):
        del entry["events"]
        for name, events in zip(names, (EVENTS, OTHERS), strict=True):
            detector = group(entry, name, "NXdetector")
            field(detector, "detector_number", np.arange(1, 65).reshape(4, 16))
            add_events(detector, "events", events)
        field(detector, "pixel_mask", np.arange(64).reshape(4, 16) == 0)

    return add


def test_detectors_that_each_number_from_one_keep_their_own_events_and_masks(cluster, file):
    path = file(numbered_from_one("a", "b"))
    second = [0, *image_of(OTHERS)[1:]]
    assert Played(cluster, path).image == image_of(EVENTS) + second
    assert Played(cluster, path, "--events", "b/events").image == [0] * 64 + second
    assert [bank["first_id"] for bank in drafted(path)[0]["bank"]] == [1, 65]
    assert "a bank of its own name" in refusal(cluster, file(numbered_from_one("a", "c")))


def test_a_writers_private_groups_are_left_out(cluster, file):
    def add(entry):
        add_events(group(entry, "_scratch", "NXcollection"), "events", draw_events(1001, 64))
        add_events(group(entry.parent, ".staging", "NXcollection"), "events", OTHERS)

    run = Played(cluster, file(add))
    assert run.image == image_of(EVENTS) + [0] * 64
    assert "_scratch is private" in run.said


@pytest.mark.parametrize(
    ("probes", "distance"),
    [
        (("proton", "neutron"), 20),
        (("proton", None), 20),
        ((None, "Neutrons"), 20),
        ((None, None), None),
    ],
)
def test_the_flight_path_begins_at_the_source_of_neutrons(file, probes, distance):
    def add(entry):
        for name, probe, metres in zip(
            ("accelerator", "target"), probes, (-26.0, -20.0), strict=True
        ):
            source = group(entry, name, "NXsource")
            source["depends_on"] = field(source, "place", metres, units="m", **ALONG_BEAM).name
            if probe:
                source["probe"] = probe

    draft, said = drafted(file(add))
    assert draft.get("moderator_distance") == distance
    assert ("may be the source" in said) == (distance is None)


@pytest.mark.parametrize(("offset", "shift"), [(250, 250), ("-0.5", -0.5), (START, 0)])
def test_an_offset_of_the_flight_times_is_added_before_they_are_scaled(
    cluster, tmp_path, offset, shift
):
    def state(data):
        data["event_time_offset"].attrs.update({"offset": offset, "scaling_factor": 2})

    run = Played(cluster, write(tmp_path / "a.nxs", EVENTS, state))
    expected = (np.sort(EVENTS[2]) * 1000 + shift) * 2
    assert sorted(run["a_events/event_time_offset"]) == expected.tolist()
