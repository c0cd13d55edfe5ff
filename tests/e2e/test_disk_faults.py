"""Disks come back empty, old or damaged, or fail while in use."""

import contextlib
import shutil
import signal

import numpy as np
import pytest
from harness import wait_for
from harness.program import Child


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
    """Makes log-0 one of the only two, for writing and for a new root's and workers' reading."""
    experiment.play(seconds=0.5)
    with experiment.striking("log", "pause", seconds=2, only="log-1"):
        experiment.strike("node", "kill")
        experiment.strike("root", "kill")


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


@pytest.mark.parametrize("kind", ["slow-disk", "full-disk", "fail-sync"])
def test_a_log_disk_misbehaves(experiment, kind):
    experiment.strike("log", kind, seconds=2, only="log-0")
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


def test_an_etcd_member_returns_empty(experiment):
    with while_down(experiment, "etcd-0") as directory:
        shutil.rmtree(directory)
    take_over_through_etcd_0(experiment)
    experiment.finish()


@contextlib.contextmanager
def failing_syncs(cluster, member):
    """Every sync of this process fails. Yields a function that tells whether one has."""
    # etcd makes its system calls itself, so no preloaded library would see them.
    log = cluster.directory / f"{member['name']}.strace"
    options = ["-f", "--trace=fsync,fdatasync", "--inject=fsync,fdatasync:error=EIO"]
    tracer = Child(["strace", *options, "-p", member["pid"]], log, None)
    try:
        wait_for(lambda: "attached" in tracer.errors() or not tracer.running(), "strace")
        if "Operation not permitted" in tracer.errors():
            pytest.skip("it needs the right to trace a process")
        assert "attached" in tracer.errors()
        yield lambda: "(INJECTED)" in tracer.errors()
    finally:
        tracer.stop()


@pytest.mark.parametrize("count", [1, 3])
def test_the_syncs_of_etcd_members_fail(experiment, count):
    cluster = experiment.cluster
    members = [cluster.process(name=f"etcd-{index}") for index in range(count)]
    with experiment.fault(), contextlib.ExitStack() as stack:
        failed = [stack.enter_context(failing_syncs(cluster, member)) for member in members]
        # The takeover writes to etcd.
        cluster.signal(cluster.process("root", state="leader"), signal.SIGKILL)
        wait_for(lambda: all(has_failed() for has_failed in failed), "a sync to fail in each")
        # None may go on as if it had synced.
        experiment.wait_for_replacements(members)
    take_over_through_etcd_0(experiment)
    experiment.finish()
