"""What a drain must not leave behind."""

import json
import re
import shutil
import signal

from harness import wait_for
from harness.hosts import SMALL
from harness.open_bugs import expect, open_bug
from harness.program import halvard


def test_a_host_with_a_removed_instruments_data_is_drained_once_that_is_copied(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    without = cluster.config.read_text()
    with_guest = without + SMALL.replace('"small"', '"guest"')
    cluster.config.write_text(with_guest)
    hosts.start_all(1, 2, 3)
    cluster.generate(1, name="guest", rate="500k")
    cluster.run("recount", "guest", "--run", 1)
    keeper = wait_for(
        lambda: next(
            (n for n in (1, 2, 3) if any(hosts.data(n).glob("*/streams/guest/**/*.entries"))), None
        ),
        "an archive of the guest",
    )
    logs = lambda: cluster.status("log", metrics=True)  # noqa: E731
    wait_for(
        lambda: not any(one["metrics"]["pieces_held_stripes"] for one in logs()),
        "its pieces to leave the log",
    )
    cluster.config.write_text(without)
    cluster.run("reload", "--all")
    assert "can be taken out" in cluster.run("drain", "--host", f"{hosts.stem}{keeper}").stdout
    staying = [cluster.data, *(hosts.data(n) for n in (1, 2, 3) if n != keeper)]
    archives = [one for data in staying for one in data.glob("archiver-*")]
    assert len({one.parent for one in archives}) == len(staying) == 3
    for gone in staying:
        left = [word for one in archives if one.parent != gone for word in ("--archive", one)]
        halvard("recount", "guest", "--run", 1, *left)


def test_a_removed_instruments_archive_is_repaired(cluster):
    without = cluster.config.read_text()
    guest = without[without.index("[[instrument]]") :].replace('"small"', '"guest"')
    cluster.config.write_text(without + guest)
    cluster.run("reload")
    for _ in range(2):
        cluster.generate(0.5, name="guest")
    cluster.run("archive", "delete", "guest", "--run", 2, "--yes")
    # What only the log has when the instrument leaves stays there.
    others = [word for n in (1, 2) for word in ("--archive", cluster.data / f"archiver-{n}")]
    export = ("export", "guest", "--run", 2, "--no-events", "--output", cluster.directory / "2.nxs")
    wait_for(lambda: cluster.run(*export, *others, check=False).returncode == 0, "second copies")
    cluster.stop()
    cluster.config.write_text(without)
    archive = cluster.data / "archiver-0"
    shutil.rmtree(archive)
    cluster.start().wait_for_health()
    halvard("recount", "guest", "--run", 1, "--archive", archive)
    assert (
        "deleted"
        in halvard("recount", "guest", "--run", 2, "--archive", archive, check=False).stderr
    )

    cluster.config.write_text(without + guest)
    cluster.run("reload")
    cluster.check_run(3, cluster.generate(0.5, name="guest"), name="guest")
    cluster.wait_for_health()


@open_bug("removed-instrument-loses-archive", race=True)
def test_a_removed_instruments_last_run_is_archived_before_the_status_is_clean(cluster):
    without = cluster.config.read_text()
    guest = without[without.index("[[instrument]]") :].replace('"small"', '"guest"')
    cluster.config.write_text(without + guest)
    cluster.run("reload")
    with cluster.paused(*cluster.status("archiver")):
        cluster.generate(0.5, name="guest")
        cluster.audited_run(1, name="guest")
        cluster.kill_everything()
    cluster.config.write_text(without)
    cluster.start().wait_for_health()
    mounts = [word for one in cluster.data.glob("archiver-*") for word in ("--archive", one)]
    recount = halvard("recount", "guest", "--run", 1, *mounts, check=False)
    expect(recount.returncode == 0, recount.stderr)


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
