"""A source that a file has no group of events for is not live in its replay."""

import h5py
import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import PULSES, SECONDS, add_events, add_log, draw_events, group, write

INSTRUMENT = """
[[instrument]]
name = "x"
pulse_hz = 20
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [
  { name = "a", width = 4, height = 1, first_id = 1 },
  { name = "b", width = 4, height = 1, first_id = 5 },
  { name = "c", width = 4, height = 1, first_id = 9, source = "third" },
]
monitor = [{ name = "beam" }]
"""
EVENTS = draw_events(1, 4)
NOTHING = [np.zeros(0, int)] * 3


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT)


def one_group_for_all(entry):
    add_events(group(entry, "beam", "NXmonitor"), "events", NOTHING)


def one_group_for_the_listed_pixels(entry):
    group(entry, "west", "NXdetector")["detector_number"] = np.arange(1, 9)


def named_for_one_bank(entry):
    entry.move("events", "a_events")


def an_empty_group(entry):
    add_events(entry, "c_events", NOTHING)


def an_empty_group_in_a_detector(entry):
    for name, first in (("west", 5), ("east", 9)):
        group(entry, name, "NXdetector")["detector_number"] = np.arange(first, first + 4)
    add_events(entry["west"], "data", NOTHING)


def one_event_of_another_bank(entry):
    entry["events/event_id"][-1] = 9
    named_for_one_bank(entry)


@pytest.mark.parametrize(
    ("change", "absent"),
    [
        (one_group_for_all, []),
        (one_group_for_the_listed_pixels, ["third", "beam"]),
        (named_for_one_bank, ["b", "third", "beam"]),
        (an_empty_group, ["b", "beam"]),
        (an_empty_group_in_a_detector, ["third", "beam"]),
        (one_event_of_another_bank, ["b", "beam"]),
    ],
)
def test_only_sources_with_a_group_get_the_charge(cluster, tmp_path, change, absent):
    def add(data):
        add_log(data.parent, "proton_charge", SECONDS, np.ones(PULSES), units="uAh")
        change(data.parent)

    file = write(tmp_path / "a.nxs", EVENTS, add)
    played = cluster.run("replay", file, "--instrument", "x", "--run", "--fast")
    assert (f"are not live: {', '.join(absent)}" in played.stderr) == bool(absent)
    run = int(played.stdout.split()[1])
    assert cluster.audited_run(run)["audit"] == "equal"
    assert cluster.bins("image", f"run:{run}")[0].sum() == EVENTS[0].size
    cluster.run("export", "x", "--run", run, "--output", tmp_path / "b.nxs")
    with h5py.File(tmp_path / "b.nxs") as root:
        for source in ("a", "b", "third", "beam"):
            charge = root["entry/sources"][source]["proton_charge"][()]
            assert charge == (0 if source in absent else PULSES), source


def test_the_events_of_a_retired_bank_make_no_other_live(cluster, tmp_path):
    def add(data):
        add_log(data.parent, "proton_charge", SECONDS, np.ones(PULSES), units="uAh")
        data.parent.move("events", "b_events")
        add_events(data.parent, "gone_events", gone)

    gone = draw_events(100, 4, most=9)
    file = write(tmp_path / "a.nxs", draw_events(5, 4), add)
    played = cluster.run("replay", file, "--instrument", "x", "--run", "--fast")
    assert "gone_events: x has no pixel for any" in played.stderr
    sources = cluster.audited_run(int(played.stdout.split()[1]))["sources"]
    assert (sources["a"]["charge_uah"], sources["b"]["charge_uah"]) == (0, PULSES)
    assert sources["b"]["unknown"] == gone[0].size


def test_a_bank_with_no_group_is_masked_if_its_source_is_live(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT.replace("= 1 },\n  {", '= 1, source = "third" },\n  {'))
    file = write(tmp_path / "a.nxs", EVENTS, lambda data: data.parent.move("events", "a_events"))
    played = cluster.run("replay", file, "--instrument", "x", "--run", "--fast")
    assert "so they are masked: c" in played.stderr
    cluster.audited_run(1)
    cluster.run("export", "x", "--run", 1, "--output", tmp_path / "b.nxs")
    with h5py.File(tmp_path / "b.nxs") as root:
        assert root["entry/description_history/period_0/mask"][()].tolist() == [[9, 12]]


def test_the_draft_of_an_export_spreads_no_sources_gap_to_another(start_cluster, tmp_path):
    banks = ", ".join(
        f'{{ name = "b{n}", width = 4, height = 1, first_id = {4 * n + 1} }}' for n in range(9)
    )
    cluster = start_cluster(text=INSTRUMENT[: INSTRUMENT.index("bank = ")] + f"bank = [{banks}]")
    file = write(tmp_path / "a.nxs", EVENTS, lambda data: data.parent.move("events", "b0_events"))
    cluster.run("replay", file, "--instrument", "x", "--run", "--fast")
    cluster.audited_run(1)
    cluster.run("export", "x", "--run", 1, "--output", tmp_path / "b.nxs")
    halvard("draft", tmp_path / "b.nxs", "--output", tmp_path / "b.toml")
    again = start_cluster(text=(tmp_path / "b.toml").read_text())
    again.run("replay", tmp_path / "b.nxs", "--instrument", "x", "--run", "--fast")
    assert again.audited_run(1)["exposure"]["counts"] == EVENTS[0].size
