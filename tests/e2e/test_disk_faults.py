"""Disks come back empty, old or damaged, or fail while in use."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

import numpy as np
import pytest
from harness import wait_for
from harness.program import PATIENCE, Child

SYNCS = "fsync,fdatasync"


@contextlib.contextmanager
def while_down(experiment, name):
    """Kills a process, and yields its directory before `halvard up` can restart it."""
    cluster = experiment.cluster
    victim = cluster.process(name=name)
    with experiment.fault():
        with cluster.paused({"pid": cluster.up.pid}):
            cluster.signal(victim, signal.SIGKILL)
            cluster.wait_for_death(victim)
            yield cluster.data / name
        experiment.wait_for_replacements([victim])


def written_bytes(directory):
    """Each larger file, mapped, with the places of its bytes that are not 0."""
    files = [f for f in directory.rglob("*") if f.is_file() and f.stat().st_size > 8192]
    maps = [np.memmap(file, np.uint8) for file in files]
    found = [(data, places) for data in maps if len(places := np.flatnonzero(data)) > 4096]
    assert found, f"there is nothing to damage in {directory}"
    return found


def tear(directory):
    for data, places in written_bytes(directory):
        data[places[-3000] :] = 0
        data.flush()


def flip_bits(directory):
    for data, places in written_bytes(directory):
        data[places[len(places) // 10 :: len(places) // 5]] ^= 0x10
        data.flush()


def lean_on(experiment):
    """Makes log-0 one of the only two, for writing and for a new root's and workers' reading.

    The third stays paused until new pulses are in complete frames, which needs log-0.
    """
    experiment.play(seconds=0.5)
    with experiment.fault(), experiment.cluster.paused(experiment.cluster.process(name="log-1")):
        experiment.strike("node", "kill")
        experiment.strike("root", "kill")
        experiment.play(seconds=1)


@pytest.mark.parametrize("damage", [shutil.rmtree, tear, flip_bits], ids=["wipe", "tear", "flip"])
def test_a_log_node_returns_with_a_damaged_disk(experiment, damage):
    with while_down(experiment, "log-0") as directory:
        damage(directory)
    lean_on(experiment)
    experiment.finish()


def test_a_log_node_returns_with_an_old_disk(experiment):
    old = experiment.cluster.directory / "old"
    with while_down(experiment, "log-0") as directory:
        shutil.copytree(directory, old)
    experiment.play(seconds=1)
    with while_down(experiment, "log-0") as directory:
        shutil.rmtree(directory)
        old.rename(directory)
    lean_on(experiment)
    experiment.finish()


def test_every_log_disk_is_replaced_in_turn(experiment):
    for name in ("log-0", "log-1", "log-2"):
        with while_down(experiment, name) as directory:
            shutil.rmtree(directory)
        experiment.play(seconds=0.5)
        experiment.cluster.wait_for_health()
    experiment.finish()


def has_slow_syncs(cluster):
    def syncs():
        metrics = cluster.process(name="log-0", metrics=True)["metrics"]
        return np.array([metrics["disk_syncs_total"], metrics["disk_sync_seconds_total"]])

    before = syncs()
    time.sleep(0.5)
    count, seconds = syncs() - before
    return count > 0 and seconds / count >= 0.3


SYMPTOMS = {
    "slow-disk": has_slow_syncs,
    "full-disk": lambda cluster: "reserve" in str(cluster.process(name="log-0")["problems"]),
    "fail-sync": lambda cluster: "disk has failed" in (cluster.data / "logs/log-0.log").read_text(),
}


@pytest.mark.parametrize("kind", SYMPTOMS)
def test_a_log_disk_misbehaves(experiment, kind):
    cluster = experiment.cluster
    with experiment.fault():
        chaos = cluster.spawn(
            "chaos", "--roles=log", "--only=log-0", f"--kinds={kind}", "--for=600", "--count=1"
        )
        wait_for(chaos.records, "the fault")
        experiment.play(seconds=1.5)
        wait_for(lambda: SYMPTOMS[kind](cluster), "the node to feel it")
        assert chaos.stop() == 0
    lean_on(experiment)
    experiment.finish()


def take_over_through_etcd_0(experiment):
    """A root and every source need a takeover, while etcd has no majority without that member."""
    cluster = experiment.cluster
    cluster.wait_for_health()
    victims = [cluster.process("root", state="leader"), *cluster.status("ingest")]
    with experiment.fault(), cluster.paused(cluster.process(name="etcd-1")):
        for victim in victims:
            cluster.signal(victim, signal.SIGKILL)
        experiment.play(seconds=0.5)


@pytest.mark.parametrize("damage", [shutil.rmtree, tear, flip_bits], ids=["wipe", "tear", "flip"])
def test_an_etcd_member_returns_empty_or_damaged(experiment, damage):
    with while_down(experiment, "etcd-0") as directory:
        damage(directory)
    take_over_through_etcd_0(experiment)
    experiment.finish()


@contextlib.contextmanager
def ailing(cluster, member, calls, effect, names="*"):
    """Gives these system calls on the member's files an effect, in strace's words.

    Yields a function that tells whether any has had it. etcd makes its calls itself, so no
    preloaded library would see them.
    """
    files = [f"--trace-path={file}" for file in (cluster.data / member["name"]).rglob(names)]
    options = ["-f", f"--trace={calls}", f"--inject={calls}:{effect}", *files]
    log = cluster.directory / f"{member['name']}.strace"
    tracer = Child(["strace", *options, "-p", member["pid"]], log, None)
    try:
        wait_for(lambda: "attached" in tracer.errors() or not tracer.running(), "strace")
        if "Operation not permitted" in tracer.errors():
            pytest.skip("it needs the right to trace a process")
        assert "attached" in tracer.errors()
        yield lambda: re.search(r"\((INJECTED|DELAYED)\)", tracer.errors())
    finally:
        tracer.stop()


def strike_etcd_disks(experiment, stack, members, calls, effect):
    """The fault lasts as long as `stack`. A root is killed, so that its takeover writes to them."""
    cluster = experiment.cluster
    stack.enter_context(experiment.fault())
    felt = [stack.enter_context(ailing(cluster, member, calls, effect)) for member in members]
    cluster.signal(cluster.process("root", state="leader"), signal.SIGKILL)
    wait_for(lambda: all(has_felt() for has_felt in felt), "each member to feel the fault")


@pytest.mark.parametrize(
    ("count", "calls", "error"),
    [(1, SYNCS, "EIO"), (3, SYNCS, "EIO"), (1, "write,pwrite64", "ENOSPC")],
    ids=["one-failed-sync", "three-failed-syncs", "one-full"],
)
def test_the_disks_of_etcd_members_fail(experiment, count, calls, error):
    members = [experiment.cluster.process(name=f"etcd-{index}") for index in range(count)]
    with contextlib.ExitStack() as stack:
        strike_etcd_disks(experiment, stack, members, calls, f"error={error}")
        # None may go on as if it had saved.
        experiment.wait_for_replacements(members)
    take_over_through_etcd_0(experiment)
    experiment.finish()


def test_etcd_elects_a_leader_though_each_sync_outlasts_an_election(start_cluster, tmp_path):
    # While that file exists, members start on slow disks. `-D` leaves them their process IDs.
    slow, trace, etcd = tmp_path / "slow", tmp_path / "trace", shutil.which("etcd")
    delay = f"--seccomp-bpf --trace={SYNCS} --inject={SYNCS}:delay_enter=700ms"
    (tmp_path / "etcd").write_text(
        f'#!/bin/sh\n[ -e {slow} ] && exec strace -DfAo {trace} {delay} {etcd} "$@"\n'
        f'exec {etcd} "$@"\n'
    )
    (tmp_path / "etcd").chmod(0o755)
    if subprocess.run(["strace", "-D", "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("it needs the right to trace a process")
    cluster = start_cluster(env={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    slow.touch()
    with cluster.paused({"pid": cluster.up.pid}):
        cluster.kill_all("etcd")

    def has_leader():
        return [one["state"] for one in cluster.status("etcd")] == ["running"] * 3

    wait_for(has_leader, "a leader", timeout=2 * PATIENCE, pause=0.5)
    assert "(DELAYED)" in trace.read_text()


def test_etcd_is_not_restarted_while_a_stall_silences_it_and_its_leader_lasts(cluster):
    members = cluster.status("etcd")
    with contextlib.ExitStack() as stack:
        # A member answers no call while it syncs its database, but goes on writing to its log.
        stalls = [ailing(cluster, member, SYNCS, "delay_enter=12s", "db") for member in members]
        felt = [stack.enter_context(stall) for stall in stalls]
        # Every writer then keeps trying to change its quorum.
        for node in cluster.status("log")[:2]:
            cluster.signal(node, signal.SIGKILL)
        time.sleep(30)
        assert all(has_felt() for has_felt in felt)
    cluster.wait_for_health()
    assert [one["pid"] for one in cluster.status("etcd")] == [one["pid"] for one in members]


def test_an_etcd_members_disk_is_slow(experiment):
    member = experiment.cluster.process(name="etcd-0")
    with contextlib.ExitStack() as stack:
        strike_etcd_disks(experiment, stack, [member], SYNCS, "delay_enter=300ms")
        experiment.play(seconds=0.5)
    experiment.finish()
