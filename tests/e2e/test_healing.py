"""Hosts die, return and fall sick, and nobody acts."""

import contextlib
import json
import shutil
import signal
import subprocess
import time

import halvard
import psutil
import pytest
from harness import wait_for
from harness.beam import beam_on
from harness.site import host_names, site_of

pytestmark = pytest.mark.needs(cores=3)


@pytest.fixture
def site(start_cluster):
    with site_of(start_cluster, 5, "replace_after_s = 10") as site:
        yield site


def test_dead_hosts_are_replaced_in_turn_and_taken_back(site):
    cluster = site.cluster
    generator = cluster.start_generator(600, rate="600k")
    wait_for(generator.ledger, "pulses")
    lost = []
    for role in ("etcd", "root"):
        lost.append(next(one["host"] for one in cluster.status(role) if one["host"] != site.own))
        site.kill(lost[-1])
        site.says(f"Replaced, until they answer again: {', '.join(sorted(lost))}")
        site.says("Nothing is wrong")
        assert all(one["pid"] and one["host"] not in lost for one in cluster.status())
        assert len(cluster.status("etcd")) == 3
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())
    cluster.run("archive", "check", "small")

    generator = cluster.start_generator(600, rate="600k")
    shutil.rmtree(site.data(lost[1]))
    for host in lost:
        site.start(host)
    wait_for(lambda: "Replaced" not in cluster.run("status").stdout, "both to be taken back")
    site.says("Nothing is wrong")
    decisions = json.loads(cluster.run("hosts", "--json").stdout)["decisions"]
    assert [host for one in decisions for host in one["replaced"]] == lost
    assert sorted(host for one in decisions for host in one["taken_back"]) == sorted(lost)
    assert f"replaced {lost[0]}, on the word of" in cluster.run("hosts").stdout
    assert generator.stop() == 0
    cluster.check_run(2, generator.ledger())
    cluster.run("recount", "small", "--run", 1)


def test_a_lost_rack_is_replaced_and_then_another_can_be_lost(start_cluster):
    hosts = host_names(8)
    racks = [hosts[first : first + 2] for first in range(0, 8, 2)]
    keys = "".join(f"racks.r{number} = {rack}\n" for number, rack in enumerate(racks))
    with site_of(start_cluster, 8, f"{keys}replace_after_s = 10") as site:
        cluster = site.cluster
        with beam_on(cluster) as beam:
            members = {one["host"] for one in cluster.status("etcd")}
            first = next(rack for rack in racks[1:] if members & set(rack))
            for host in first:
                site.kill(host)
            site.says(f"Replaced, until they answer again: {', '.join(first)}")
            site.says("Nothing is wrong")

            (leader,) = cluster.status("root", state="leader")
            others = [rack for rack in racks[1:] if rack != first]
            second = max(others, key=lambda rack: leader["host"] in rack)
            for host in second:
                site.kill(host)
            site.says("stays silent, and is not replaced")
            beam.await_frames()
        cluster.run("recount", "small", "--run", 1)


def test_clients_find_the_gateways_after_all_have_moved(site):
    cluster = site.cluster
    file = cluster.directory / "desk.toml"
    cluster.run("token", "create", "desk", "--watch", "small", "--output", file)
    generator = cluster.start_generator(600)
    viewer = cluster.watch("--cluster", file)
    wait_for(viewer.records, "frames")
    script = halvard.connect("small", file)
    hosts = sorted(one["host"] for one in cluster.status("gateway"))
    cluster.env["HALVARD_CLUSTER"] = str(cluster.config)
    for count, host in enumerate(hosts, 1):
        site.kill(host)
        site.says(f"Replaced, until they answer again: {', '.join(hosts[:count])}")
        site.says("Nothing is wrong")

    (moved,) = (one["host"] for one in cluster.status(name="gateway-0"))
    # It begins with processes drawn at random, which may all be on the lost hosts.
    for _ in range(100):
        assert cluster.run("viewer", "--cluster", file).stdout.startswith(f"https://{moved}:")
    assert "running" in cluster.run("run", "list", "small", "--cluster", file).stdout
    assert [run.id for run in script.runs()] == [1]
    assert [run.id for run in halvard.connect("small", file).runs()] == [1]
    sent = generator.ledger()[-1]["pulse"]
    wait_for(lambda: viewer.records()[-1]["last_pulse"] >= sent, "the viewer to go on")


def test_a_sick_host_is_named(site):
    cluster, sick = site.cluster, site.hosts[-1]
    generator = cluster.start_generator(600, rate="600k", run=False)
    wait_for(generator.ledger, "pulses")

    @contextlib.contextmanager
    def chaos(kind):
        own = ("--cluster", site.data(sick) / "client.toml", "--roles=log", "--every=0.1")
        fault = cluster.spawn("chaos", *own, f"--kinds={kind}", "--for=600", "--count=1")
        wait_for(lambda: fault.lines, "the fault")
        yield
        fault.stop(signal.SIGINT)

    @contextlib.contextmanager
    def loss():
        rules = "table ip loss { chain in { type filter hook input priority 0; %s }\n}"
        with site.network.inside(sick):
            rule = "iif eth0 numgen random mod 100 < 5 drop;"
            if subprocess.run(["nft", "-f", "-"], input=rules % rule, text=True).returncode != 0:
                pytest.skip("this kernel cannot drop packets at random")
        yield

    for fault, words in (
        (chaos("slow-disk"), "its disk takes"),
        (chaos("slow"), "its processes wait"),
        (loss(), "its network loses"),
    ):
        with fault:
            began = time.monotonic()
            site.says(f"{sick} is sick: {words}")
            print(f"{words}: named after {time.monotonic() - began:.1f} s")


def test_a_replaced_host_that_returns_with_an_old_file_runs_only_its_disks(site):
    cluster = site.cluster
    lost = next(one["host"] for one in cluster.status("root") if one["host"] != site.own)
    old_file = cluster.directory / "old.toml"
    old_file.write_text(cluster.config.read_text())
    site.kill(lost)
    site.says(f"Replaced, until they answer again: {lost}")
    cluster.config.write_text(old_file.read_text().replace("nodes = 2", "nodes = 4"))
    cluster.run("reload", "--all")

    up = site.start(lost, old_file)
    wait_for(lambda: up.lines, "the host to start")
    commands = [one.cmdline() for one in psutil.Process(up.pid).children()]
    assert sorted(words[2].split("-")[0] for words in commands) == ["archiver", "log"]
    site.says("runs nothing that has moved")

    old_file.write_text(cluster.config.read_text())
    cluster.run("reload", "--all")
    wait_for(lambda: "Replaced" not in cluster.run("status").stdout, "it to be taken back")
    site.says("Nothing is wrong")
