"""A new host adds a stripe, of which only the hosts that have read the new file know."""

import re
import time

import pytest
from harness import wait_for
from harness.hosts import SMALL

ONE_BANK = """
[[instrument]]
name = "small"
pulse_hz = 60
processes = { workers = 8, nodes = 4 }
bank = [{ name = "bank1", width = 64, height = 64, first_id = 1 }]
histogram = [{ name = "image" }]
"""


# With two copies, those hosts also had both of another stripe's newest pieces.
@pytest.mark.parametrize("copies", [2, 3])
def test_the_loss_of_all_hosts_that_knew_of_a_stripe_is_reported(loopback_hosts, copies):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster

    def describe(*numbers):
        hosts.describe_as_one_list(numbers)
        text = cluster.config.read_text().replace(SMALL, f"piece_copies = {copies}\n{ONE_BANK}")
        cluster.config.write_text(text)

    describe(1, 2, 9)
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    describe(1, 2, 4, 9)
    new = hosts.start(4)
    wait_for(lambda: new.lines, "the new host")
    cluster.run("reload")
    cluster.process(name="log-3", state="running")

    def fills_the_new_stripe():
        cluster.generate(1, rate="1M")
        return any(cluster.directory.glob("*/archiver-*/**/stripe-03/*"))

    # These would copy the stripe once it has stood still for 3 s.
    unaware = [cluster.process(name=f"archiver-{index}", state="running") for index in (0, 1)]
    assert {one["host"] for one in unaware} == {f"{hosts.stem}1", f"{hosts.stem}2"}
    with cluster.paused(*unaware):
        wait_for(fills_the_new_stripe, "the new stripe's archive")
        new.stop()
        # The streams leave the new log node, so that none waits for it.
        cluster.generate(1, rate="1M", seed=2)
        cluster.up.stop()

    describe(1, 2, 5)
    hosts.ups[5] = hosts.start(5)
    wait_for(lambda: hosts.ups[5].lines, "the replacement")
    survivor = ("--cluster", hosts.data(1) / "client.toml")
    cluster.run("reload", "--all", *survivor)
    assert not [copy for n in (1, 2, 5) for copy in hosts.data(n).rglob("stripe-03")]
    # What else is wrong may take longer to pass on a busy machine.
    for _ in range(15):
        assert "Nothing is wrong" not in hosts.status_of(1), "the status is clean"
        time.sleep(1)

    checked = cluster.run("archive", "check", "small", *survivor, check=False)
    assert checked.returncode == 1
    assert "of small/bank1/stripe-03 are in no archive" in checked.stdout
    cluster.run("archive", "write-off", "small", "--yes", *survivor)
    wait_for(lambda: "Nothing is wrong" in hosts.status_of(1), "a clean status")


def with_a_log_node_in_one_file(hosts):
    """Returns the new host's `up`. Only it and host 9 know of its log node."""
    cluster = hosts.cluster
    hosts.describe_as_one_list((1, 2, 9))
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    hosts.describe_as_one_list((1, 2, 4, 9))
    new = hosts.start(4)
    wait_for(lambda: new.lines, "the new host")
    cluster.run("reload")
    lost = [cluster.process(name=name, state="running") for name in ("log-2", "log-3")]
    assert [one["host"] for one in lost] == [f"{hosts.stem}9", f"{hosts.stem}4"]
    return new


def writers_of_open_streams(cluster, *options):
    """Empty while etcd does not answer."""
    listed = cluster.run("log", "list", *options, check=False).stdout
    return dict(re.findall(r"(\S+): open, writer (\d+)", listed))


def test_a_write_off_opens_the_streams_that_wait_for_a_log_node_in_no_file(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    new = with_a_log_node_in_one_file(hosts)

    def one_quorum_has_both():
        cluster.generate(0.2)
        return re.search(r"log-2, log-3\n(?!  from)", cluster.run("log", "list").stdout)

    writers = cluster.roll_call(roles=("root", "ingest"))
    with cluster.paused(*(one for one in writers if one["host"] != f"{hosts.stem}9")):
        wait_for(one_quorum_has_both, "a stream on both log nodes")
        # No stream can leave the first log node before the second goes.
        with cluster.paused(*cluster.status("etcd")[:2]):
            new.stop()
            cluster.up.stop()

    hosts.describe_as_one_list((1, 2, 5))
    hosts.ups[5] = hosts.start(5)
    wait_for(lambda: hosts.ups[5].lines, "the replacement")
    survivor = ("--cluster", hosts.data(1) / "client.toml")
    cluster.run("reload", "--all", *survivor)
    wait_for(lambda: "may have been saved, and log-3 does not" in hosts.status_of(1), "a wait")

    checked = cluster.run("archive", "check", "small", *survivor, check=False)
    assert checked.returncode == 1
    assert "cannot be opened without log-3" in checked.stdout
    with cluster.paused({"pid": hosts.ups[2].pid}):
        refused = cluster.run("archive", "write-off", "small", "--yes", *survivor, check=False)
    assert f"a log node that {hosts.stem}2 knows of may still have" in refused.stderr
    assert "gave up" not in cluster.run("log", "list", *survivor).stdout

    with cluster.paused(*cluster.roll_call(*survivor, roles=("etcd",))):
        checking = cluster.spawn("archive", "check", "small", *survivor)
        time.sleep(3)
    checking.failure()
    assert any("cannot be opened without log-3" in line for _, line in checking.lines)

    cluster.run("archive", "write-off", "small", "--yes", *survivor)
    assert "gave up log-3" in cluster.run("log", "list", *survivor).stdout
    wait_for(lambda: "Nothing is wrong" in hosts.status_of(1), "a clean status")


def test_streams_leave_a_lost_log_node_in_no_file_and_then_need_no_order(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    new = with_a_log_node_in_one_file(hosts)

    def streams_on_it():
        cluster.generate(1, rate="1M")
        return re.findall(r"log-3.*\n(?!  from)", cluster.run("log", "list").stdout)

    writers = cluster.roll_call(roles=("root", "ingest"))
    with cluster.paused(*(one for one in writers if one["host"] != f"{hosts.stem}9")):
        wait_for(streams_on_it, "a stream on the new log node")
        new.stop()
        wait_for(lambda: not streams_on_it(), "every stream to leave it")
        cluster.generate(1, rate="1M")
        before = wait_for(lambda: writers_of_open_streams(cluster), "the streams' writers")
        cluster.up.stop()

    hosts.describe_as_one_list((1, 2, 5))
    hosts.ups[5] = hosts.start(5)
    wait_for(lambda: hosts.ups[5].lines, "the replacement")
    survivor = ("--cluster", hosts.data(1) / "client.toml")
    cluster.run("reload", "--all", *survivor)

    def opened_again():
        now = writers_of_open_streams(cluster, *survivor)
        return all(now.get(stream, writer) != writer for stream, writer in before.items())

    wait_for(opened_again, "every stream to have a new writer")
