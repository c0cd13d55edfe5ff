"""What a real machine does to a host: mounts, modes, hang-ups, name servers and copies."""

import contextlib
import os
import shutil
import signal
import socket
import stat
import struct
import subprocess
import sys
import threading
import urllib.parse

import pytest
from harness import ROOT, Child, halvard, wait_for
from harness.network import network_of
from harness.open_bugs import expect, open_bug

pytestmark = pytest.mark.needs(cores=2)

SMALL = (ROOT / "examples" / "small.toml").read_text()
ROLES = ("etcd", "log", "archiver", "gateway", "ingest", "root", "merger", "node")


def all_on(host):
    lists = "".join(f'{role} = "{host}"\n' for role in ROLES)
    return f'[cluster]\ncredentials = "credentials"\n[cluster.hosts]\n{lists}{SMALL}'


@pytest.fixture
def private_mounts(start_cluster):
    """A function that runs a cluster's commands with mounts of their own. It returns `sh`, which
    runs a command there. The machine's mounts are untouched, and these go with the last process."""
    holder = subprocess.Popen(
        ["unshare", "--mount", "--propagation", "private", "sh", "-c", "echo; read -r line"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    enter = ["nsenter", "--mount", "--target", str(holder.pid)]

    def confine(cluster):
        wrapper = cluster.directory / "confined"
        wrapper.write_text(f'#!/bin/sh\nexec {" ".join(enter)} {cluster.program} "$@"\n')
        wrapper.chmod(0o700)
        cluster.program = wrapper
        return lambda *words: subprocess.run([*enter, *map(str, words)], check=True)

    with holder:
        if not holder.stdout.readline():
            pytest.skip("it needs the right to make a mount namespace")
        yield confine


@pytest.fixture
def machines():
    with network_of(["10.0.0.1", "10.0.0.2"]) as network:
        yield network


def test_disks_that_are_late_read_only_or_mounted_stop_nothing_else(private_mounts, start_cluster):
    cluster = start_cluster(up=False)
    sh = private_mounts(cluster)
    archive, etcd, log = (cluster.data / name for name in ("archiver-0", "etcd-1", "log-2"))
    for place in (archive, etcd):
        place.mkdir(parents=True)
        (cluster.directory / place.name).mkdir()
        sh("mount", "--bind", cluster.directory / place.name, place)
    first = cluster.start().generate(1)
    member = cluster.process(name="etcd-1")
    cluster.signal(member, signal.SIGKILL)
    cluster.wait_for_death(member)
    cluster.wait_for_health()
    assert "joining as a new member" in (cluster.data / "logs" / "etcd-1.log").read_text()

    cluster.stop()
    sh("umount", archive)
    sh("mount", "--bind", "-o", "ro", log, log)
    second = cluster.start().generate(1, seed=2)
    for name, cause in (("archiver-0", "No disk is mounted"), ("log-2", "Read-only file system")):
        assert cause in cluster.process(name=name, state="excluded")["problems"][0]
    assert not list(archive.iterdir())

    sh("mount", "--bind", cluster.directory / archive.name, archive)
    sh("umount", log)
    cluster.wait_for_health()
    cluster.check_run(1, first)
    cluster.check_run(2, second)

    # A disk that is mounted over a directory in use, and is full.
    hidden = cluster.process(name="log-2")
    full = cluster.directory / "full"
    full.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=4k", "none", full)
    sh("fallocate", "-l", "4k", full / "filler")
    sh("mount", "--bind", full, log)
    cluster.wait_for_death(hidden)
    text = cluster.data / "logs" / "log-2.log"
    wait_for(lambda: "starting without a new label" in text.read_text(), "a start on the full disk")


@pytest.mark.parametrize(
    "kind",
    [
        "in_place",
        "copy_on_write",
        pytest.param("snapshot", marks=open_bug("full-host-is-not-drained")),
    ],
)
def test_a_host_whose_file_system_is_full_is_drained(private_mounts, loopback_hosts, kind):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    sh = private_mounts(cluster)
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.data(2).mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=8m", "none", hosts.data(2))
    # These would be full from the start.
    for name in ("log-1", "archiver-1", "etcd-0", "etcd-1", "etcd-2"):
        (cluster.directory / name).mkdir()
        sh("ln", "-s", cluster.directory / name, hosts.data(2))
    hosts.start_all(1, 2, 3)
    ledger = cluster.generate(0.5)
    hosts.says("Nothing is wrong")
    if kind != "in_place":
        # As with copy-on-write, writing over a spare file then takes new space.
        sh("sh", "-c", f"truncate -s 0 {hosts.data(2)}/spare/*")
    if kind == "snapshot":
        # Removing the file then frees nothing.
        sh("ln", hosts.data(2) / "ballast", hosts.data(2) / "snapshot")
    sh("sh", "-c", f"! cat /dev/zero > {hosts.data(2)}/filler")
    drain = cluster.run("drain", "--host", f"{hosts.stem}2", check=False)
    expect("has not taken the new places" not in drain.stderr, drain.stderr)
    assert "can be taken out" in drain.stdout
    assert drain.returncode == 0
    hosts.ups[2].stop()
    hosts.describe_as_one_list([1, 3, 9])
    cluster.run("reload", "--all", "--cluster", cluster.config)
    cluster.check_run(1, ledger)


def test_events_are_private_and_a_hang_up_under_nohup_ends_nothing(start_cluster):
    cluster = start_cluster(up=False)
    (cluster.data / "log-0").mkdir(mode=0o755, parents=True)
    command = ["nohup", cluster.program, "up", cluster.config, "--data", cluster.data]
    cluster.up = Child(command, cluster.directory / "up.log", cluster.env)
    wait_for(lambda: cluster.up.lines, "the cluster to be ready")
    before = {process.pid for process in cluster.members()}
    for pid in before:
        os.kill(pid, signal.SIGHUP)
    cluster.check_run(1, cluster.generate(0.5))
    assert {process.pid for process in cluster.members()} == before
    disks = [*cluster.data.glob("log-*"), *cluster.data.glob("archiver-*")]
    assert {stat.S_IMODE(disk.stat().st_mode) for disk in disks} == {0o700}


@contextlib.contextmanager
def name_server(address, answer):
    """Gives `answer` for every name. Yields an object whose `silent` can be set."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.bind((address, 53))
        port.settimeout(0.1)
        state = threading.Event()
        state.silent, state.ignored = False, 0

        def serve():
            while not state.is_set():
                with contextlib.suppress(TimeoutError):
                    query, peer = port.recvfrom(512)
                    state.ignored += state.silent
                    question = query[12 : query.index(0, 12) + 5]
                    head = query[:2] + struct.pack(">5H", 0x8180, 1, 1, 0, 0)
                    record = struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(answer)
                    if not state.silent:
                        port.sendto(head + question + record, peer)

        thread = threading.Thread(target=serve)
        thread.start()
        yield state
        state.set()
        thread.join()


def test_name_servers_that_are_away_stop_no_connection(machines, private_mounts, start_cluster):
    cluster = start_cluster(text=all_on("rack01.test"), up=False)
    halvard("init", cluster.config)
    settings = cluster.directory / "resolv.conf"
    settings.write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    private_mounts(cluster)("mount", "--bind", settings, "/etc/resolv.conf")
    token = cluster.directory / "daq.toml"
    with (
        machines.inside("10.0.0.1"),
        # As Debian's /etc/hosts has it for the machine's own name.
        name_server("127.0.0.53", "127.0.1.1") as first,
        name_server("127.0.0.54", "127.0.1.1") as second,
    ):
        cluster.start()
        cluster.run("token", "create", "daq", "--administer", "*", "--output", token)
        with machines.inside("10.0.0.2"):
            port = urllib.parse.urlsplit(cluster.client["gateways"][0]).port
            socket.create_connection(("10.0.0.1", port)).close()

        first.silent = True
        generator = cluster.start_generator(600, "--cluster", token)
        wait_for(generator.ledger, "a new source to be acknowledged")
        second.silent = True
        for ingest in cluster.status("ingest"):
            cluster.signal(ingest, signal.SIGKILL)
            cluster.wait_for_death(ingest)
        pulses = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > pulses + 60, "saving to go on")
        assert generator.stop() == 0
        assert first.ignored and second.ignored


def test_a_copy_of_a_host_displaces_no_etcd_member(machines, start_cluster):
    cluster = start_cluster(text=all_on("10.0.0.1"), up=False)
    halvard("init", cluster.config)
    # It stands for etcd 3.7, which knows one flag only by a new name.
    flag = "peer-skip-client-san-verification"
    newer = cluster.directory / "etcd"
    newer.write_text(f"""#!{sys.executable}
import os, sys
if "--help" in sys.argv:
    sys.exit("--{flag}")
assert "--{flag}=true" in sys.argv
os.execv("{shutil.which("etcd")}", [word for word in sys.argv if "{flag}" not in word])
""")
    newer.chmod(0o700)
    cluster.env["PATH"] = f"{cluster.directory}:{cluster.env['PATH']}"
    with machines.inside("10.0.0.1"):
        cluster.start().wait_for_health()
        members = cluster.status("etcd")
    copy = cluster.directory / "copy"
    subprocess.run(["cp", "-a", cluster.data, copy], check=False)

    # While the original's `up` does not answer, only the members themselves can notice.
    with cluster.paused({"pid": cluster.up.pid}), machines.inside("10.0.0.2"):
        twin = cluster.spawn("up", cluster.config, "--data", copy, "--host", "10.0.0.1")
        logs = [copy / "logs" / f"{member['name']}.log" for member in members]
        wait_for(lambda: all("is a copy of it" in log.read_text() for log in logs), "a refusal")
        twin.stop()
    with machines.inside("10.0.0.1"):
        assert cluster.status("etcd") == members
        cluster.generate(0.5)
