"""Runs, and sources that misbehave, with the history checker as the judge."""

import itertools
import statistics
import time

import numpy as np
import psutil
import pytest
from halvard.source import Source, SourceError
from harness import wait_for
from harness.by_hand import ByHand
from harness.history import FRAME_LIMIT_S, Batch

pytestmark = pytest.mark.needs(cores=2, disk=4)


@pytest.mark.alone
def test_runs_follow_each_other_at_any_pulse(experiment):
    first = experiment.schedule.under_way() + 240
    cuts = [first + offset for offset in (0, 1, 8, 12, 31)]
    # So that no cut passes before it is ordered.
    experiment.players["timing"].fall_silent()
    for cut in cuts:
        experiment.command("stop_run", at=cut)
        experiment.start_run(at=cut)
    experiment.players["timing"].play()
    experiment.play(seconds=5)

    runs = experiment.finish().runs
    assert [run["first_pulse"] for run in runs[1:]] == cuts
    assert all(a["last_pulse"] + 1 == b["first_pulse"] for a, b in itertools.pairwise(runs))


def test_bad_batches_are_refused_and_the_rest_goes_on(experiment):
    cluster, player = experiment.cluster, experiment.players["bank1"]
    with pytest.raises(SourceError, match="bank9"):
        Source("small", "bank9", cluster=cluster.client_file, program=cluster.program)

    with experiment.fault():
        player.fall_silent()
        now = experiment.schedule.under_way()
        for pulse in (experiment.schedule.first, now + 10**9):
            player.record(Batch("bank1", pulse, np.uint32([1]), np.int32([1000])))
            player.source.send_events(pulse, [1], [1000], last=True)
        player.record(Batch("bank1", now + 1, readings=(("temperature", 1.0),)))
        player.source.send_reading("temperature", 1.0, pulse=now + 1)
        player.source.flush()
        player.play()

    closed, wild, misplaced = player.refusals
    assert "closed" in closed
    assert str(now + 10**9) in wild
    assert "sensor" in misplaced or "reading" in misplaced
    experiment.finish()


@pytest.mark.parametrize("name", ["bank2", "timing"])
def test_a_source_falls_silent_and_returns_with_its_backlog(experiment, name):
    player = experiment.players[name]
    with experiment.fault():
        player.fall_silent()
        wait_for(lambda: any(name in f["missing"] for f in experiment.frames()), "it to be named")
        time.sleep(3)
        player.play()
    experiment.finish()


@pytest.mark.parametrize("name", ["bank1", "timing"])
def test_a_source_is_killed_and_starts_again(experiment, name):
    player = experiment.players[name]
    for life in range(3):
        with experiment.fault():
            if life == 1:
                # This one dies with batches that never left it.
                psutil.Process(player.source._process.pid).suspend()
                sent = len(player.batches)
                wait_for(lambda sent=sent: len(player.batches) > sent + 1, "an unsent batch")
            player.kill()
            player.connect()
            player.play()
        experiment.play()
    experiment.finish()


@pytest.mark.alone
def test_the_timing_systems_clock_jumps_a_day_either_way(experiment):
    day_ns = 86_400 * 10**9
    for error_ns in (day_ns, -day_ns):
        experiment.players["timing"].clock_error_ns = error_ns
        experiment.play()
    wait_for(lambda: "a clock is wrong" in experiment.cluster.run("status").stdout, "the warning")
    experiment.finish()


def test_a_stop_names_the_source_that_it_waits_for_though_the_last_frame_is_complete(cluster):
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(at=606)
        beam.declare(606, 618)
        beam.timing.close()
        beam.frame(last_pulse=617, provisional=False)
        beam.count(606, 612)
        beam.frame(last_pulse=611, complete=True)
        stopping = cluster.spawn("run", "stop", "small")
        wait_for(lambda: "Source bank1 " in stopping.errors(), "the advice")
        beam.count(612, 618)
        stopping.wait()


def test_a_silent_source_holds_a_run_open_until_it_is_closed_by_order(experiment):
    cluster, player = experiment.cluster, experiment.players["bank2"]
    with experiment.fault():
        player.fall_silent()
        player.source.flush()
        time.sleep(0.5)
        stopping = cluster.spawn("run", "stop", cluster.name)
        wait_for(lambda: "halvard source close small bank2" in stopping.errors(), "the advice")
        assert cluster.api("runs/1")["state"] == "stopping"
        cluster.run("source", "close", cluster.name, "bank2")
        stopping.wait()

        player.kill()
        player.connect()
        assert player.source.standing.closed_by
        player.play()
    experiment.start_run()
    experiment.finish()


@pytest.mark.alone
def test_slow_workers_never_slow_ingest(experiment):
    cluster = experiment.cluster
    with experiment.fault(), cluster.paused(*cluster.status("worker"), *cluster.status("node")):
        first = experiment.schedule.under_way()
        goal = first + 180
        wait_for(lambda: any(b.saved_ns and b.pulse > goal for b in experiment.batches), "saving")
        during = [b for b in experiment.batches if first < b.pulse <= goal]
        wait_for(lambda: all(b.saved_ns for b in during), "every source's batches")
        waits_ns = [b.saved_ns - b.sent_ns for b in during]
    # The tail depends on what else the machine is doing, so the simulated cluster checks that.
    assert statistics.median(waits_ns) < FRAME_LIMIT_S * 1e9
    experiment.finish()


def test_overload_is_pushed_back_and_memory_stays_bounded(start_cluster):
    cluster = start_cluster()
    servers = [psutil.Process(one["pid"]) for one in cluster.status() if one["role"] != "etcd"]
    # With slow disks and a tenth of the time, the log nodes can take far less than is offered.
    all_logs = ["chaos", "--roles=log", "--every=0.01", "--for=600", "--count=3"]
    storms = [cluster.spawn(*all_logs, f"--kinds={kind}") for kind in ("slow-disk", "slow")]
    wait_for(lambda: all(len(storm.lines) == 3 for storm in storms), "the faults")
    generator = cluster.start_generator(4, rate="30M")
    most_bytes = 0
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        most_bytes = max(most_bytes, *(server.memory_info().rss for server in servers))
        time.sleep(0.1)
    assert len(generator.ledger()) < 240
    assert [storm.stop() for storm in storms] == [0, 0]

    generator.wait()
    cluster.check_run(1, generator.ledger())
    assert most_bytes < 1 << 30
