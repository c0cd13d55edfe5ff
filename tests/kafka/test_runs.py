"""Kafka's runs among Halvard's own, and what their records show."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_for

from .beam import Beam, bridge_file, plan, said, start, time_of, wait_for_pulse
from .facility import (
    aborted_gps_run,
    al00,
    da00,
    ep01,
    ev44,
    f144,
    pl72,
    pu00,
    run_stop,
    un00,
    vc00,
)


def runs(cluster):
    return cluster.api("runs")["runs"]


def test_a_backlog_of_fifty_runs_is_played_whole(cluster, kafka):
    beam = Beam(kafka)
    for point in range(50):
        plan(kafka, f"point {point}", 8 * point, 8 * point + 5)
    beam.play(420)
    start(cluster, bridge_file(cluster, kafka, "from_beginning = true\ndisorder_ms = 100"))
    beam.check(cluster, 1, 0, 5)
    wait_for(lambda: [run["state"] for run in runs(cluster)] == ["finished"] * 50, "every run")
    assert {run["title"]: run["exposure"]["counts"] for run in runs(cluster)} == {
        f"point {point}": sum(map(len, beam.pulses[8 * point : 8 * point + 5]))
        for point in range(50)
    }


def test_an_old_stop_does_not_end_someone_elses_run(cluster, kafka):
    file = bridge_file(cluster, kafka, "disorder_ms = 100")
    bridge, beam = start(cluster, file), Beam(kafka)
    kafka.send("runs", pl72("of kafka", time_of(0)))
    beam.play(40)
    wait_for(lambda: runs(cluster), "the run to begin")
    cluster.api("commands", {"command": "stop_run", "at": 45})
    cluster.api("commands", {"command": "start_run", "at": 45, "preset": {"seconds": 2}})
    assert bridge.stop() == 0
    bridge = start(cluster, file)
    kafka.send("runs", run_stop("of kafka", time_of(60)))
    # Nor does the stop of a run that could not start.
    plan(kafka, "refused", 70, 80)
    beam.play(200)
    run = cluster.audited_run(2)
    assert (run["stopped_by"], run["exposure"]["pulses"]) == ("preset", 120)
    assert len(said(bridge, "run")) == 2


def test_what_is_late_left_out_or_invalid_shows_in_the_runs_record(cluster, kafka):
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000"))
    beam, watch = Beam(kafka), cluster.watch("--after", 0)
    plan(kafka, "run", 0, 100)
    for pulse, value, severity in [(5, 80.0, 0), (10, 0.0, 3), (15, 82.0, 1)]:
        kafka.send("motion", f144("SIM:TEMP.RBV", time_of(pulse), value))
        kafka.send("motion", al00("SIM:TEMP.RBV", time_of(pulse), severity))
    kafka.send("motion", ep01("SIM:TEMP.RBV", time_of(20), 3))
    kafka.flush()
    beam.play(50)
    wait_for(lambda: any(f["last_pulse"] > 30 and f["complete"] for f in watch.records()), "frames")
    kafka.send("events", ev44("efu", [time_of(4)], [0], [1, 2], [1, 2]))
    kafka.send("events", ev44("efu", [time_of(50) // 1000], [0], [1, 2, 3], [1, 2, 3]))
    kafka.send("monitors", da00("cbm1", time_of(50)))
    kafka.flush()
    wait_for(lambda: said(bridge, "binned") and said(bridge, "bad_time"), "the reports")
    beam.play(70)

    run = beam.check(cluster, 1, 0, 100)
    bank = run["sources"]["bank1"]
    assert (bank["late"], bank["left_out"], bank["pulses"], run["gaps"]) == (2, 3, 100, [])
    assert "da00" in str(run["omissions"])
    assert "da00" in cluster.run("status", check=False).stdout
    readings = {r["pulse"]: r["value"] for frame in watch.records() for r in frame["readings"]}
    assert readings == {6: 80, 11: None, 16: 82, 21: None}
    cluster.run("recount", "small", "--run", 1)


def test_a_facilitys_own_clock_ids_units_and_vetoes_are_followed(cluster, kafka):
    for message in [
        *aborted_gps_run(time_of(10), time_of(50)),
        vc00(time_of(30) + 1_990_000_000, 1),
    ]:
        kafka.send("runs", message)
    kafka.send("motion", un00("temperature", time_of(20), "mK"))
    kafka.send("motion", f144("temperature", time_of(20), 250.0))
    for pulse in range(100):
        kafka.send("events", pu00(time_of(pulse), 0.25, veto_bits=2))
        for bank, ids in (("bank1", [1, 2, 3]), ("bank2", [1])):
            kafka.send("events", ev44(bank, [time_of(pulse)], [0], [5_000_000] * len(ids), ids))
    kafka.flush()
    settings = "from_beginning = true\ndisorder_ms = 100\nidle_ms = 1000"
    watch = cluster.watch("--after", 0)
    start(cluster, bridge_file(cluster, kafka, settings, True, "[pixel_offsets]\nbank2 = 10000"))
    run = cluster.audited_run(1)
    assert [run["sources"][bank]["counts"] for bank in ("bank1", "bank2")] == [60, 20]
    assert (run["stopped_by"], run["omissions"]) == ("kafka (abort)", [])
    wait_for(
        lambda: [r["value"] for frame in watch.records() for r in frame["readings"]][:1] == [0.25],
        "the reading in kelvin",
    )


def test_events_with_a_time_far_in_the_future_are_saved_with_no_pulse(cluster, kafka):
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000"))
    beam = Beam(kafka)
    plan(kafka, "run", 0, 100)
    kafka.send("events", ev44("efu", [4 * 10**18], [0], [1, 2, 3], [1, 2, 3]))
    beam.play(50)
    wait_for(lambda: said(bridge, "bad_time"), "the report")
    beam.play(70)
    bank = beam.check(cluster, 1, 0, 100)["sources"]["bank1"]
    assert (bank["late"], bank["left_out"]) == (3, 0)


def test_a_new_bridge_goes_on_after_timing_is_restarted(cluster, kafka):
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000")
    bridge, beam = start(cluster, file), Beam(kafka)
    plan(kafka, "before", 0, 30)
    plan(kafka, "after", 70, 100)
    beam.play(50)
    beam.check(cluster, 1, 0, 30)
    cluster.run("timing", "restart", "small")
    beam.play(70)
    wait_for(lambda: not bridge.running(), "the bridge to end")
    start(cluster, file)
    run = beam.check(cluster, 2, 70, 100)
    assert (run["era"], run["gaps"]) == (1, [])


def test_a_first_bridge_takes_up_the_standing_mask_and_no_old_run_or_dead_probe(
    start_cluster, kafka
):
    cluster = start_cluster(edit={'unit = "K"': 'unit = "K"\nstale_after_s = 30'})
    day_ns = 86_400 * 10**9
    kafka.send("runs", vc00(time_of(0) - day_ns, 1))
    kafka.send("runs", pl72("old", time_of(0) - day_ns))
    for sensor in ("temperature", "field"):
        kafka.send("motion", f144(sensor, time_of(0) - day_ns, 77.0))
    kafka.flush()
    start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", timing=True))
    plan(kafka, "run", 10, 50)
    for pulse in range(100):
        kafka.send("events", pu00(time_of(pulse), 0.25, veto_bits=1 if pulse % 4 == 0 else 2))
        for part in range(3):
            kafka.send("events", ev44("efu", [time_of(pulse)], [0], [5_000_000], [1]), part)
        kafka.send("monitors", ev44("cbm1", [time_of(pulse)], [0], [2_000_000], []))
    kafka.flush()
    run = cluster.audited_run(1)
    assert (run["title"], run["exposure"]["good_pulses"]) == ("run", 30)
    frame = next(one for one in cluster.frames()[::-1] if one["complete"])
    assert frame["in_force"] == {"temperature": None, "field": 77}
    assert frame["in_force_from"]["field"]["age_s"] == pytest.approx(86_401, abs=1)


def test_a_run_that_halvard_starts_has_no_pulse_from_before_its_order(cluster, kafka):
    start(cluster, bridge_file(cluster, kafka, "disorder_ms = 1000"))
    beam = Beam(kafka, live=True)
    beam.play(120)
    wait_for_pulse(cluster, 30)
    before_ns = time.time_ns()
    run = cluster.api("commands", {"command": "start_run", "preset": {"seconds": 0.1}})["run"]
    after_ns = time.time_ns()
    beam.play(120)
    first = cluster.audited_run(run)["first_pulse"] - 1
    assert before_ns <= beam.time_of(first) and beam.time_of(first - 1) < after_ns


def test_pauses_and_stops_through_halvard_cut_at_the_pulse_of_their_order(cluster, kafka):
    start(cluster, bridge_file(cluster, kafka, "disorder_ms = 300"))
    beam, sent = Beam(kafka, live=True), []
    for order in ("start_run", "pause_run", "resume_run", "stop_run"):
        sent.append(beam.play(35))
        cluster.api("commands", {"command": order})
    beam.play(35)
    assert cluster.audited_run(1)["exposure"]["counts"] == sent[1] + sent[3]


def test_a_bridge_that_stops_leaves_a_runs_last_pulses_open_for_the_next(cluster, kafka):
    file = bridge_file(cluster, kafka, "disorder_ms = 300")
    bridge, beam = start(cluster, file), Beam(kafka, live=True)
    for order in ("start_run", "stop_run"):
        sent = beam.play(35)
        cluster.api("commands", {"command": order})
    assert bridge.stop() == 0
    kafka.send("events", ev44("efu", [beam.time_of(len(beam.pulses) - 1)], [0], [5_000_000], [1]))
    beam.play(35)
    start(cluster, file)
    run = cluster.audited_run(1)
    assert (run["exposure"]["counts"], run["gaps"]) == (sent + 1, [])


def test_a_run_that_is_started_while_the_bridge_is_away_has_none_of_its_backlog(cluster, kafka):
    file = bridge_file(cluster, kafka, "disorder_ms = 100")
    bridge, beam = start(cluster, file), Beam(kafka, live=True)
    beam.play(35)
    wait_for_pulse(cluster, 12)
    assert bridge.stop() == 0
    beam.play(70)
    assert cluster.api("commands", {"command": "start_run"})["at"] is None
    start(cluster, file)
    sent = beam.play(35)
    cluster.api("commands", {"command": "stop_run"})
    beam.play(35)
    assert cluster.audited_run(1)["exposure"]["counts"] == sent


def test_a_run_has_no_pulse_that_a_lingering_producer_held_at_its_order(cluster, kafka):
    """Each event is on pixel 1 if its pulse was before the order, and otherwise on pixel 2."""
    start(cluster, bridge_file(cluster, kafka, "disorder_ms = 3000\nidle_ms = 600000"))
    ordered_ns = time.time_ns()

    def play(pulses):
        for pulse in pulses:
            times = [ordered_ns + time_of(pulse) - time_of(0)]
            for part in range(3):
                kafka.send("events", ev44("efu", times, [0], [5_000_000], [1 + (pulse >= 0)]), part)
            kafka.send("monitors", ev44("cbm1", times, [0], [2_000_000], []))
        kafka.flush()

    def count():
        cluster.api("commands", {"command": "start_run", "preset": {"seconds": 0.1}})
        return cluster.audited_run(1)

    sent = -90
    with ThreadPoolExecutor() as pool:
        run = pool.submit(count)
        while not run.done():
            due = (time.time_ns() - ordered_ns) * 60 // 10**9 - 30
            play(range(sent, due))
            sent = due
            time.sleep(0.02)
    assert run.result()["exposure"]["pulses"] == 6
    assert cluster.bins("image", "run:1")[0][:2].tolist() == [0, 18]


def test_an_order_in_a_stall_of_every_producer_makes_none_of_their_events_late(cluster, kafka):
    start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100"))
    first_ns = time.time_ns() - 500_000_000

    def play(pulses):
        for pulse in pulses:
            times = [first_ns + time_of(pulse) - time_of(0)]
            for part in range(3):
                kafka.send("events", ev44("efu", times, [0], [5_000_000], [1]), part)
            kafka.send("monitors", ev44("cbm1", times, [0], [2_000_000], []))
        kafka.flush()

    cluster.api("commands", {"command": "start_run", "at": 1, "preset": {"seconds": 5}})
    play(range(30))
    time.sleep(2)
    assert cluster.api("commands", {"command": "resume_run"})["awaits_pulse"]
    time.sleep(11)
    play(range(30, 400))
    run = cluster.audited_run(1)
    assert (run["sources"]["bank1"]["late"], run["exposure"]["counts"]) == (0, 900)


def test_what_is_left_out_in_a_stall_is_noted_in_its_own_run(cluster, kafka):
    """One producer is held up in run 1, and with it the watermark of every bank."""
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100"))
    sent = []

    def send(pulses, *parts):
        for pulse in pulses:
            for part in parts:
                kafka.send("events", ev44("efu", [time_of(pulse)], [0], [5_000_000], [1]), part)
        kafka.flush()

    def play():
        sent.append(len(sent))
        kafka.send("monitors", ev44("cbm1", [time_of(sent[-1])], [0], [2_000_000], []))
        send(sent[-1:], 0, 2)
        return any(frame["last_pulse"] > 70 for frame in cluster.frames())

    plan(kafka, "first", 0, 30)
    plan(kafka, "second", 30, 60)
    send(range(12), 1)
    wait_for(play, "partial frames")
    kafka.send("events", ev44("nobody", [time_of(45)], [0], [5000] * 30, []), 0)
    kafka.flush()
    wait_for(lambda: said(bridge, "unknown_source"), "the report")
    send(range(12, len(sent)), 1)
    runs = [cluster.audited_run(number) for number in (1, 2)]
    assert [run["sources"]["bank1"]["left_out"] for run in runs] == [0, 30]
    assert [(run["audit"], len(run["omissions"])) for run in runs] == [("equal", 0), ("equal", 1)]
