"""Hosts in three racks."""

import signal
import time

import pytest
from harness import ROOT, halvard, wait_for
from harness.network import network_of

pytestmark = pytest.mark.needs(cores=3)

CLIENTS = "10.0.0.100"
RACKS = [[f"10.0.{rack}.{host}" for host in (1, 2)] for rack in (1, 2, 3)]
HOSTS = [host for hosts in RACKS for host in hosts]
PLACEMENT = f"""
[cluster]
credentials = "credentials"
log_limit_gb = 0.25
hosts = {HOSTS}
racks = {{ a = {RACKS[0]}, b = {RACKS[1]}, c = {RACKS[2]} }}
"""


@pytest.fixture
def network():
    with network_of([CLIENTS, *HOSTS]) as network:
        yield network


@pytest.fixture
def racked(network, start_cluster):
    """`examples/small.toml` on six hosts, with its sources and viewers outside the racks."""
    text = PLACEMENT + (ROOT / "examples" / "small.toml").read_text()
    cluster = start_cluster(text=text, up=False)
    halvard("init", cluster.config)
    with network.running(cluster, HOSTS, HOSTS[0]), network.inside(CLIENTS):
        cluster.wait_for_health()
        yield cluster


def await_complete_frames(viewer, seconds):
    until_ns = time.time_ns() + seconds * 1e9
    wait_for(
        lambda: any(f["complete"] and (f["close_ns"] or 0) > until_ns for f in viewer.records()),
        f"{seconds} s of complete frames",
    )


def test_frames_complete_while_each_rack_is_split_off_and_one_rack_saves_nothing(racked, network):
    viewer = racked.watch()
    generator = racked.start_generator(300, rate="600k")
    await_complete_frames(viewer, 1)
    for rack in RACKS:
        ways = [(one, other) for one in rack for other in HOSTS if other not in rack]
        with network.cut(ways + [way[::-1] for way in ways]):
            await_complete_frames(viewer, 5)
        racked.wait_for_health()

    with racked.paused(*(log for log in racked.status("log") if log["host"] not in RACKS[0])):
        paused_ns = time.time_ns()
        time.sleep(4)
        assert generator.ledger()[-1]["time_ns"] < paused_ns
    await_complete_frames(viewer, 1)
    generator.stop(signal.SIGINT)
    racked.check_run(1, generator.ledger())


def test_crowded_places_are_reported_until_they_are_parted(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    racks = {"a": [1, 2], "b": [9], "c": [3]}

    def warnings():
        checked = cluster.run("check", cluster.config, "--cluster", cluster.client_file).stdout
        return [line for line in checked.splitlines() if "the rack" in line]

    hosts.describe_as_one_list([1, 2, 3, 9], racks)
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    assert not warnings()
    cluster.run("drain", "--host", f"{hosts.stem}3")
    assert any("the rack a has 2 etcd processes" in line for line in warnings())
    cluster.run("drain", "--host", f"{hosts.stem}3", "--undo")
    hosts.says("Nothing is wrong")
    assert not warnings()

    hosts.describe_as_one_list([1, 2, 3, 9], {"a": [1], "b": [2], "c": [3, 9]})
    for data in (cluster.data, *map(hosts.data, (1, 2, 3))):
        cluster.run("reload", "--cluster", data / "client.toml")
    hosts.says("the rack c has 2 etcd processes")
    cluster.run("reload", "--all")
    hosts.says("Nothing is wrong")
