"""Processes die, pause and crawl under load, and the history checker judges what came out."""

import contextlib
import signal
import statistics
import time

import psutil
import pytest
from harness import wait_for
from harness.history import FRAME_LIMIT_S

ROLES = ["ingest", "log", "worker", "node", "merger", "root", "gateway", "archiver", "etcd"]


@pytest.mark.parametrize("role", ROLES)
def test_a_role_is_killed_and_then_paused(experiment, role):
    experiment.strike(role, "kill")
    experiment.play(seconds=1)
    experiment.strike(role, "pause")
    experiment.finish()


def test_processes_crawl(experiment):
    for role in ROLES:
        experiment.strike(role, "slow")
    experiment.finish()


@pytest.mark.alone
@pytest.mark.parametrize("role", ["worker", "node"])
def test_frames_keep_coming_during_a_pause(experiment, role):
    cluster, schedule = experiment.cluster, experiment.schedule
    victim = cluster.process(role)
    its_workers = [{"pid": one.pid} for one in psutil.Process(victim["pid"]).children()]

    def wait_s(frame):
        return (frame["received_ns"] - schedule.time_ns(frame["last_pulse"] + 1)) / 1e9

    def is_in_time(frame):
        return frame["complete"] and frame["first_pulse"] >= end and wait_s(frame) < FRAME_LIMIT_S

    with experiment.fault(), cluster.paused(victim, *its_workers):
        begin = schedule.under_way()
        end = begin + 120
        wait_for(lambda: any(map(is_in_time, experiment.frames())), "a whole frame in time")
    firsts = {frame["first_pulse"]: frame for frame in reversed(experiment.frames())}
    waits = [wait_s(frame) for pulse, frame in firsts.items() if begin <= pulse < end]
    assert len(waits) == 20
    # The tail depends on what else the machine is doing, so the simulated cluster checks that.
    assert statistics.median(waits) < FRAME_LIMIT_S
    experiment.finish()


def test_a_partial_frame_names_its_missing_worker(start_experiment):
    experiment = start_experiment(edit={"pulse_hz = 60": "pulse_hz = 60\nstand_in = false"})
    fault = experiment.strike("worker", "pause", seconds=2)
    assert any(frame["missing"] == [fault["name"]] for frame in experiment.frames())
    experiment.finish()


@pytest.mark.parametrize(
    "pair",
    [
        ("root", "log"),
        ("ingest", "etcd"),
        ("node", "merger"),
        ("ingest", "log"),
        ("root", "ingest"),
    ],
    ids="+".join,
)
def test_one_role_is_killed_while_another_is_paused(experiment, pair):
    for paused, killed in (pair, pair[::-1]):
        with experiment.striking(paused, "pause", seconds=2):
            experiment.strike(killed, "kill")
    experiment.finish()


@pytest.mark.parametrize("role", ["root", "ingest", "worker", "gateway", "log"])
def test_every_process_of_a_role_is_killed_at_once(experiment, role):
    victims = experiment.cluster.status(role)
    with experiment.fault():
        for victim in victims:
            experiment.cluster.signal(victim, signal.SIGKILL)
        experiment.wait_for_replacements(victims)
    experiment.finish()


def test_faults_come_during_recovery_from_others(experiment):
    with experiment.fault():
        chaos = experiment.cluster.spawn("chaos", "--every=0.3", "--for=0.7", "--count=18")
        chaos.wait()
    assert len(chaos.records()) == 18
    experiment.finish()


def test_a_worker_in_a_crash_loop_backs_off_and_its_shares_move(experiment):
    cluster = experiment.cluster
    worker = cluster.process("worker")
    node = psutil.Process(cluster.process(name=worker["node"])["pid"])
    deaths = {}

    def crash():
        for child in node.children():
            with contextlib.suppress(psutil.Error):
                if f"{cluster.name}/{worker['name']}" in child.cmdline():
                    child.kill()
                    deaths.setdefault(child.pid, time.monotonic())

    def shares_kept_by_others():
        everyone = cluster.status("worker", metrics=True)
        others = [one for one in everyone if one["name"] != worker["name"]]
        return sum(one["metrics"].get("shares_kept", 0) for one in others)

    before = shares_kept_by_others()
    with experiment.fault():
        # The pauses double from 25 ms, and the eleventh life starts after the longest, of 2 s.
        wait_for(lambda: crash() or len(deaths) >= 11, "eleven deaths")
        wait_for(lambda: crash() or "times in a row" in cluster.run("status").stdout, "the report")
        wait_for(lambda: crash() or shares_kept_by_others() > before, "its shares to be adopted")
        experiment.play()
        experiment.wait_for_replacements([worker])
    assert sorted(deaths.values())[10] - sorted(deaths.values())[0] > 5
    experiment.finish()


def test_up_is_killed_and_started_again(experiment):
    cluster = experiment.cluster
    with experiment.fault():
        assert cluster.up.stop(signal.SIGKILL) == -signal.SIGKILL
        time.sleep(1)
        cluster.start()
    # It still looks after them.
    experiment.strike("root", "kill")
    experiment.finish()


def test_up_is_paused_while_a_root_dies(experiment):
    cluster = experiment.cluster
    root = cluster.process("root", state="leader")
    with experiment.fault():
        with cluster.paused({"pid": cluster.up.pid}):
            cluster.signal(root, signal.SIGKILL)
            experiment.play(seconds=1)
        experiment.wait_for_replacements([root])
    experiment.finish()


def test_everything_is_killed_at_once(experiment):
    cluster = experiment.cluster
    processes = len(cluster.status())
    with experiment.fault():
        assert cluster.kill_everything() > processes
        cluster.start()
    experiment.finish()


def test_a_redeploy_replaces_every_worker_mid_run(experiment):
    cluster = experiment.cluster
    before = cluster.roll_call(roles=["worker"])
    with experiment.fault():
        cluster.run("redeploy", cluster.name)
    after = cluster.roll_call(roles=["worker"])
    assert len(after) == len(before)
    assert not {worker["pid"] for worker in before} & {worker["pid"] for worker in after}
    experiment.finish()


def test_without_two_log_nodes_nothing_is_acknowledged(experiment):
    cluster = experiment.cluster
    with experiment.fault(), cluster.paused(*cluster.status("log")[:2]):
        lost_ns = time.time_ns()
        problems = wait_for(lambda: cluster.api("state")["problems"], "viewers to be told why")
        time.sleep(1)
        since = [batch for batch in experiment.batches if batch.sent_ns > lost_ns]
        assert since
        assert all(batch.saved_ns is None for batch in since)
    assert "log" in " ".join(problems)
    experiment.finish()


def test_frames_go_on_without_etcd(experiment):
    cluster = experiment.cluster
    with experiment.fault(), cluster.without_etcd():
        experiment.play(seconds=3)
        # Nor does a worker's restart need it.
        worker = cluster.process("worker")
        cluster.signal(worker, signal.SIGKILL)
        experiment.play(seconds=1)
    experiment.finish()


def test_chaos_records_a_workers_own_state(cluster):
    chaos = cluster.spawn("chaos", "--roles=worker", "--kinds=pause", "--for=0.1", "--count=1")
    (fault,) = wait_for(chaos.records, "the fault")
    assert fault["state"] == "running"


def test_chaos_wakes_its_victim_even_if_it_is_killed(cluster):
    chaos = cluster.spawn("chaos", "--roles=root", "--kinds=pause", "--for=600", "--count=1")
    (fault,) = wait_for(chaos.records, "the fault")
    assert fault["state"] == "leader"
    victim = psutil.Process(fault["pids"][0])
    wait_for(lambda: victim.status() == psutil.STATUS_STOPPED, "the victim to stop")
    chaos.stop(signal.SIGKILL)
    wait_for(lambda: victim.status() != psutil.STATUS_STOPPED, "the victim to wake")
