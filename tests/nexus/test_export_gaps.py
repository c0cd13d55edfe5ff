"""A run's gaps, in its export and in a replay of that."""

import h5py
import numpy as np
from halvard import Source

INSTRUMENT = """
[[instrument]]
name = "x"
pulse_hz = 20
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [
  { name = "a", width = 4, height = 1, first_id = 1, source = "north" },
  { name = "b", width = 4, height = 1, first_id = 5 },
]
monitor = [{ name = "sources" }]
"""
UNDECLARED = (5, 6, 30)
LOST = range(10, 20)


def play(cluster):
    """40 pulses of 1 uAh, each with 3 events for every source. `north` loses ten of them."""
    cluster.run("run", "start", "x", "--at", 0)
    cluster.run("run", "stop", "x", "--at", 40, "--no-wait")
    timing, north, b, monitor = sources = [
        Source("x", name, cluster=cluster.client_file, program=cluster.program)
        for name in ("timing", "north", "b", "sources")
    ]
    for pulse in range(44):
        if pulse == LOST[0]:
            north.declare_loss(LOST[0], LOST[-1])
        if pulse == 25:
            b.send_events(3, [6, 6], [9, 9], late=True)
        for source, ids in ((north, [1] * 3), (b, [5] * 3), (monitor, None)):
            source.send_events(pulse, ids, [1000] * 3, last=True)
        if pulse not in UNDECLARED:
            timing.send_pulse(pulse, time_ns=10**18 + pulse * 50_000_000, charge_uah=1)
    for source in sources:
        source.sign_off()


def test_an_export_and_its_replay_keep_what_each_source_was_live_for(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT)
    play(cluster)
    for run in (1, 2):
        if run == 2:
            cluster.run("replay", tmp_path / "1.nxs", "--instrument", "x", "--run", "--fast")
        assert cluster.audited_run(run)["exposure"]["seconds"] == 2
        cluster.run("export", "x", "--run", run, "--output", tmp_path / f"{run}.nxs")
        with h5py.File(tmp_path / f"{run}.nxs") as root:
            entry = root["entry"]
            first = entry["DASlogs/pulse_id/value"][0]
            for bank, pulses in (("a", 27), ("b", 37)):
                assert entry[f"{bank}_events/event_id"].size == 3 * pulses
                assert entry[f"instrument/{bank}/proton_charge"][()] == pulses
                assert entry[f"bank_exposures/image_histogram/{bank}/good_frames"][()] == pulses
            assert list(entry["image_histogram/counts"]) == [81, 0, 0, 0, 111, 0, 0, 0]
            assert np.isnan(entry["image_histogram/proton_charge"][()])
            assert entry["sources_/event_time_offset"].size == 111
            assert (entry["sources/north/not_live_pulses"] - first).tolist() == [[10, 20]]
            assert entry["rejected_events/north/event_id"].size == 30
            tallies = entry["event_tallies"]
            assert (tallies["undeclared"][()], tallies["not_live"][()]) == (27, 30)
            undeclared = entry["undeclared_events/b"]
            assert tuple(undeclared["pulse_id"] - first) == UNDECLARED
            assert np.array_equal(
                undeclared["event_time_zero"], 10**18 + np.array(UNDECLARED) * 50_000_000
            )
            assert entry["sources/b/late" if run == 1 else "sources/b/left_out"][()] == 2
            if run == 1:
                assert list(entry["late_events/b/event_id"]) == [6, 6]
                assert list(entry["late_events/b/pulse_id"]) == [3]


def test_after_a_restart_of_timing_an_export_has_the_timing_systems_ids(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT)
    for run in (1, 2):
        play(cluster)
        cluster.audited_run(run)
        cluster.run("timing", "restart", "x")
    cluster.run("export", "x", "--run", 2, "--output", tmp_path / "a.nxs")
    with h5py.File(tmp_path / "a.nxs") as root:
        entry, image = root["entry"], root["entry/image_histogram"]
        assert list(entry["DASlogs/pulse_id/value"]) == sorted(set(range(40)) - set(UNDECLARED))
        assert (image["first_pulse"][()], image["end_pulse"][()]) == (0, 40)
        assert entry["sources/north/not_live_pulses"][()].tolist() == [[10, 20]]
        assert tuple(entry["undeclared_events/b/pulse_id"]) == UNDECLARED


def test_every_gap_is_exported_also_after_a_deletion(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT)
    cluster.run("run", "start", "x", "--at", 0)
    cluster.run("run", "stop", "x", "--at", 800, "--no-wait")
    timing, north = (
        Source("x", name, cluster=cluster.client_file, program=cluster.program)
        for name in ("timing", "north")
    )
    for pulse in range(804):
        if pulse % 40 == 5:
            north.declare_loss(pulse, pulse)
        north.send_events(pulse, [1], [1000], last=True)
        if not 10 <= pulse % 40 < 36:
            timing.send_pulse(pulse, time_ns=10**18 + pulse * 50_000_000, charge_uah=1)
    timing.sign_off()
    north.sign_off()
    cluster.audited_run(1)

    def gaps(file):
        cluster.run("export", "x", "--run", 1, "--no-events", "--output", file)
        with h5py.File(file) as root:
            return [root[f"entry/sources/{name}/not_live_pulses"][:].tolist() for name in sent]

    sent = {"north": (5, 6), "timing": (10, 36)}
    expected = [[[at + a, at + b] for at in range(0, 800, 40)] for a, b in sent.values()]
    assert gaps(tmp_path / "before.nxs") == expected
    cluster.run("archive", "delete", "x", "--run", 1, "--yes")
    assert gaps(tmp_path / "after.nxs") == expected
