"""A file must not stop the disks that may have the last copies."""

import signal

import psutil
import pytest
from harness import wait_for


@pytest.fixture
def hosts(loopback_hosts):
    """Hosts 1 and 2 join later, and so have no member of etcd."""
    hosts = loopback_hosts
    hosts.describe_as_one_list([5, 6, 9])
    hosts.start_all(5, 6)
    hosts.describe_as_one_list([1, 2, 5, 6, 9])
    hosts.ups |= {number: hosts.start(number) for number in (1, 2)}
    wait_for(lambda: hosts.ups[1].lines and hosts.ups[2].lines, "the new hosts")
    hosts.cluster.run("reload", "--all")
    hosts.cluster.generate(0.5, rate="1M")
    hosts.says("Nothing is wrong")
    return hosts


def whole_host(up):
    return [{"pid": one.pid} for one in (up, *psutil.Process(up.pid).children(recursive=True))]


def refusal(hosts, staying):
    hosts.describe_as_one_list(staying)
    return hosts.cluster.run("reload", check=False).stderr


def test_a_working_host_is_not_dropped_with_one_that_is_paused(hosts):
    with hosts.cluster.paused(*whole_host(hosts.ups[1])):
        assert "Drain them first" in refusal(hosts, [5, 6, 9])
        assert not refusal(hosts, [2, 5, 6, 9])


def test_hosts_whose_up_is_dead_are_still_at_work(hosts):
    for number in (1, 2):
        hosts.ups[number].stop(signal.SIGKILL)
    try:
        assert "Drain them first" in refusal(hosts, [5, 6, 9])
    finally:
        for number in (1, 2):
            hosts.cluster.run("down", "--cluster", hosts.data(number) / "client.toml")


def test_hosts_whose_drains_are_unfinished_are_not_dropped_together(hosts):
    cluster = hosts.cluster
    leaving = [f"{hosts.stem}{number}" for number in (1, 2)]
    staying = [one for one in cluster.status("archiver") if one["host"] not in leaving]
    with cluster.paused(*staying):
        drains = [cluster.spawn("drain", "--host", host) for host in leaving]
        wait_for(lambda: len(cluster.client["places"]["drained"]) == 2, "both orders")
        assert "Drain them first" in refusal(hosts, [5, 6, 9])
    for drain in drains:
        drain.wait()
    assert not refusal(hosts, [5, 6, 9])


def test_a_second_host_is_not_dropped_while_the_first_ones_data_is_copied(hosts):
    cluster = hosts.cluster
    hosts.describe_as_one_list([2, 5, 6, 9])
    successors = [one for one in cluster.status("log") if one["host"] != f"{hosts.stem}1"]
    # Without the log, no archiver can catch up.
    with cluster.paused(*successors):
        cluster.run("reload", "--all")
        assert "Wait for a clean status" in refusal(hosts, [5, 6, 9])
    hosts.says("Nothing is wrong")
    assert not refusal(hosts, [5, 6, 9])


def test_check_warns_of_a_file_that_would_be_refused(hosts):
    cluster = hosts.cluster
    for staying, warns in (([5, 6, 9], True), ([2, 5, 6, 9], False)):
        hosts.describe_as_one_list(staying)
        said = cluster.run("check", cluster.config, "--cluster", cluster.client_file).stdout
        assert ("Drain them first" in said) == warns


def test_two_new_hosts_do_not_evict_the_members_of_a_refused_change(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    members = {one["name"]: one["pid"] for one in cluster.status("etcd")}
    hosts.describe_as_one_list([3, 4, 9])
    new = [hosts.start(number) for number in (3, 4)]
    wait_for(lambda: all(up.lines for up in new), "the new hosts")

    def has_decided(number):
        said = "".join(log.read_text() for log in hosts.data(number).glob("logs/etcd-*.log"))
        assert "joining" not in said
        return "hosts have it on" in said

    wait_for(lambda: has_decided(3) and has_decided(4), "the new members to decide")
    assert "Drain them first" in cluster.run("reload", "--all", check=False).stderr
    assert has_decided(3)
    assert has_decided(4)
    for up in new:
        up.stop()
    hosts.describe_as_one_list([1, 2, 9])
    cluster.run("reload", "--all")
    hosts.says("Nothing is wrong")
    assert {one["name"]: one["pid"] for one in cluster.status("etcd")} == members
