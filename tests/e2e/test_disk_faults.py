"""Disks come back empty, old or damaged, or fail while in use."""

import contextlib
import shutil
import signal

import numpy as np
import pytest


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


def test_an_etcd_member_returns_empty(experiment):
    with while_down(experiment, "etcd-0") as directory:
        shutil.rmtree(directory)
    experiment.cluster.wait_for_health()
    # A takeover needs etcd, and now it needs that member.
    with experiment.striking("etcd", "pause", seconds=4, only="etcd-1"):
        experiment.cluster.signal(
            experiment.cluster.process("root", state="leader"), signal.SIGKILL
        )
        experiment.play(seconds=0.5)
    experiment.finish()
