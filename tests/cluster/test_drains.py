"""What a drain must not leave behind."""

import json
import re
import signal

from harness import wait_for
from harness.open_bugs import expect, open_bug


def test_a_nodes_drain_and_its_undoing_follow_it_from_host_to_host(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")

    def state_after_a_move():
        home = cluster.process(name="node-00")["host"]
        cluster.run("drain", "--host", home)
        cluster.run("drain", "--host", home, "--undo")
        hosts.says("Nothing is wrong")
        return cluster.process(name="node-00")["state"]

    cluster.run("drain", "small", "node-00")
    assert state_after_a_move() == "draining"
    cluster.run("drain", "small", "node-00", "--undo")
    assert state_after_a_move() == "running"


def test_a_drain_ends_with_advice_if_a_log_disk_is_lost(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    node = cluster.process(name="log-1")
    cluster.signal(node, signal.SIGSTOP)
    directory = hosts.data(2) / "log-1"
    directory.rename(cluster.directory / "lost")
    directory.touch()
    cluster.signal(node, signal.SIGKILL)
    wait_for(lambda: cluster.status(name="log-1", state="excluded"), "the log node's exclusion")

    drain = cluster.spawn("drain", "--host", node["host"])
    assert drain.wait(check=False) == 1
    assert f"log-1 on {node['host']} is excluded" in drain.errors()


def drain_a_host_that_cannot_save_its_places(hosts):
    """A directory in the file's place stands for a full file system."""
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    (hosts.data(2) / "client.toml").unlink()
    (hosts.data(2) / "client.toml").mkdir()
    return hosts.cluster.spawn("drain", "--host", f"{hosts.stem}2")


def test_a_drain_ends_with_advice_if_the_host_cannot_save_its_places(loopback_hosts):
    drain = drain_a_host_that_cannot_save_its_places(loopback_hosts)
    assert drain.wait(check=False) == 1
    assert "has not taken the new places" in drain.errors()


@open_bug("full-host-is-not-drained")
def test_a_host_that_cannot_save_its_places_is_drained(loopback_hosts):
    drain = drain_a_host_that_cannot_save_its_places(loopback_hosts)
    done = drain.wait(check=False) == 0
    assert done or "has not taken the new places" in drain.errors()
    expect(done, drain.errors())


@open_bug("drain-restarts-gateways-together", race=True)
def test_a_drain_restarts_the_gateways_that_stay_one_at_a_time(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("hosts =", "gateways = 3\nhosts ="))
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    leaving, *staying = sorted(cluster.status("gateway"), key=lambda one: one["host"])
    cluster.run("drain", "--host", leaving["host"])

    def time_down(name):
        """From when its host ends it until it has started again, or None if it has not yet."""
        ups = "".join(up.errors() for up in (cluster.up, *hosts.ups.values()))
        ended = re.search(rf'time=(\S+) .*"replacing {name},', ups)
        (log,) = cluster.directory.glob(f"*/logs/{name}.log")
        starts = re.findall(r'time=(\S+) .*"started"', log.read_text())
        return (ended[1], starts[-1]) if ended and starts[-1] > ended[1] else None

    first, second = sorted(
        wait_for(lambda one=one: time_down(one["name"]), "a gateway's restart") for one in staying
    )
    expect(first[1] <= second[0], f"both were down: {first} and {second}")


def test_an_order_goes_past_a_host_that_cannot_use_its_directory(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    (hosts.data(1) / "client.toml").unlink()
    drain = cluster.spawn("drain", "--host", f"{hosts.stem}1")

    def is_drained():
        shown = json.loads(cluster.run("status", "--json").stdout)["hosts"]
        return any(one["drained"] for one in shown)

    wait_for(lambda: not drain.running() or is_drained(), "the order to be taken or refused")
    assert is_drained(), drain.errors()
