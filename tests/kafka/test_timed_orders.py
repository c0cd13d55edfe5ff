"""Orders through Halvard beside a bridge, each judged by the time that its history gives."""

import signal

import halvard
from harness import wait_for

from .beam import start, wait_for_pulse
from .live_beam import LiveBeam


def times_of_orders(cluster):
    return [order["time_ns"] for order in reversed(cluster.api("orders", limit=100)["orders"])]


def test_each_order_acts_at_the_first_pulse_after_it(cluster, kafka):
    small = halvard.connect("small", cluster.client_file)
    beam = LiveBeam(cluster, kafka, "disorder_ms = 300")
    start(cluster, beam.file)
    with beam:
        wait_for_pulse(cluster, 30)
        small.start_run()
        small.pause()
        small.resume()
        small.set_mask([range(1, 8193)])
        small.set_mask([])
        run = small.stop_run()
        started, paused, resumed, masked, unmasked, stopped = times_of_orders(cluster)
    counted = [(started, paused), (resumed, masked), (unmasked, stopped)]
    assert run.exposure.counts == sum(beam.events_between(*span) for span in counted) > 0
    assert run.exposure.masked == beam.events_between(masked, unmasked)
    assert not run.gaps


def test_orders_in_a_stall_keep_their_times_through_a_new_ingest_and_a_new_bridge(cluster, kafka):
    small = halvard.connect("small", cluster.client_file)
    beam = LiveBeam(cluster, kafka, "disorder_ms = 300")
    bridge = start(cluster, beam.file)
    with beam:
        wait_for_pulse(cluster, 30)
        beam.stalled = {"events", "monitors"}
        bridge.stop(signal.SIGKILL)
        answer = cluster.api("commands", {"command": "start_run"})
        assert (answer["at"], answer["awaits_pulse"], answer["run"]) == (None, True, 1)
        assert small.run(1).queued
        assert "has not come yet" in cluster.run("run", "stop", "small", "--no-wait").stdout
        assert (small.run(1).state, small.run(1).waiting_for) == ("stopping", ["timing"])
        assert small.start_run(seconds=0.5) == 2
        cluster.kill_all("ingest")
        start(cluster, beam.file)
        cluster.says("An order has waited")
        beam.stalled = set()
        first, second = (cluster.audited_run(run) for run in (1, 2))
        started, stopped, again = times_of_orders(cluster)
    assert first["sources"]["bank1"]["counts"] == beam.events_between(started, stopped) > 0
    assert second["sources"]["bank1"]["counts"] == beam.events_between(again, again + 500_000_010)
    assert not first["gaps"] + second["gaps"]
    assert not any(source["late"] for source in first["sources"].values())


def test_a_scan_of_short_points_at_a_few_events_a_second_is_exact(cluster, kafka):
    small = halvard.connect("small", cluster.client_file)
    beam = LiveBeam(cluster, kafka, events_per_pulse=5 / 60)
    start(cluster, beam.file)
    with beam:
        wait_for_pulse(cluster, 30)
        runs = [small.count(seconds=0.5) for _ in range(5)]
        wait_for(lambda: len(times_of_orders(cluster)) == len(runs), "the history")
    for run, started in zip(runs, times_of_orders(cluster), strict=True):
        assert (run.exposure.pulses, run.gaps) == (30, [])
        assert run.exposure.counts == beam.events_between(started, started + 500_000_010)
