"""What a drain must not leave behind."""

import json
import signal
import time
import urllib.request

from harness import wait_for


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


def test_a_drain_does_not_wait_for_a_drained_host_that_is_off(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 4, 9])
    hosts.start_all(1, 2, 3, 4)
    ledger = cluster.generate(0.5)
    for number in (1, 2):
        assert "can be taken out" in cluster.run("drain", "--host", f"{hosts.stem}{number}").stdout
        hosts.ups[number].stop()
    cluster.check_run(1, ledger)


def test_a_drain_outlasts_a_stall_of_its_host(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    host = f"{hosts.stem}2"
    with cluster.paused(*cluster.status(host=host), {"pid": hosts.ups[2].pid}):
        drain = cluster.spawn("drain", "--host", host)
        wait_for(lambda: host in cluster.client["places"]["drained"], "the order")
        # Its first survey has ended by then.
        time.sleep(4)
    drain.wait()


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


def test_a_drain_ends_with_advice_if_the_host_cannot_save_its_places(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    (hosts.data(2) / "client.toml").unlink()
    (hosts.data(2) / "client.toml").mkdir()
    drain = cluster.spawn("drain", "--host", f"{hosts.stem}2")
    assert drain.wait(check=False) == 1
    assert "has not taken the new places" in drain.errors()


def test_the_gateways_that_stay_follow_a_drain_without_a_restart(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("hosts =", "gateways = 3\nhosts ="))
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    leaving, *staying = sorted(cluster.status("gateway"), key=lambda one: one["host"])
    cluster.run("drain", "--host", leaving["host"])
    hosts.says("Nothing is wrong")
    assert {one["pid"] for one in staying} < {one["pid"] for one in cluster.status("gateway")}
    urls = cluster.client["gateways"]
    (moved,) = (url for url in urls if not any(f"{one['host']}:" in url for one in staying))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for url in urls:
        request = urllib.request.Request(f"{url}/api/cluster", headers={"Origin": moved})
        with opener.open(request) as answer:
            assert json.load(answer)["gateways"] == urls
        with opener.open(url) as page:
            assert moved in page.headers["Content-Security-Policy"]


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


def test_a_gateway_finds_the_sources_of_ingests_that_have_left_its_host(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    gateways = [one["pid"] for one in cluster.status("gateway")]
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace(*(f"ingest = ['{hosts.stem}{n}']" for n in (9, 1))))
    cluster.run("reload", "--all")
    assert {one["host"] for one in cluster.status("ingest")} == {f"{hosts.stem}1"}
    assert [one["pid"] for one in cluster.status("gateway")] == gateways

    wait_for(cluster.start_generator(600, run=False).ledger, "every source to send")
    assert cluster.api("commands", {"command": "start_run"})["absent"] == []
