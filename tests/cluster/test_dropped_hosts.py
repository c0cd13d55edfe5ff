"""A file must not stop the disks that may have the last copies."""

import signal

import psutil
import pytest
from harness import halvard, wait_for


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


def test_a_drained_host_that_does_not_answer_is_not_taken_for_finished(hosts):
    cluster = hosts.cluster
    leaving = [f"{hosts.stem}{number}" for number in (1, 2)]
    staying = [one for one in cluster.status("archiver") if one["host"] not in leaving]
    with cluster.paused(*staying, *whole_host(hosts.ups[1])):
        cluster.spawn("drain", "--host", leaving[0])
        wait_for(lambda: cluster.client["places"]["drained"], "the order")
        assert "Drain them first" in refusal(hosts, [5, 6, 9])


def test_a_second_host_is_not_dropped_while_the_first_ones_data_is_copied(hosts):
    cluster = hosts.cluster
    hosts.describe_as_one_list([2, 5, 6, 9])
    left = cluster.process("log", host=f"{hosts.stem}1")["name"]
    successors = [one for one in cluster.status("log") if one["name"] != left]
    # Without the log, no archiver can catch up.
    with cluster.paused(*successors):
        cluster.run("reload", "--all")
        assert "Wait for a clean status" in refusal(hosts, [5, 6, 9])

    def metrics(**fields):
        return [one["metrics"] for one in cluster.status(metrics=True, **fields)]

    # Its streams move one by one, and the status may be clean between two of them.
    wait_for(lambda: metrics(name=left)[0].get("log_streams_placed") == 0, "its streams to move")
    wait_for(
        lambda: all(
            one and not one.get("archive_streams_filling") for one in metrics(role="archiver")
        ),
        "the archivers to hear from each other",
    )
    hosts.says("Nothing is wrong")
    assert not refusal(hosts, [5, 6, 9])


def test_check_warns_of_a_file_that_would_be_refused(hosts):
    cluster = hosts.cluster
    for staying, warns in (([5, 6, 9], True), ([2, 5, 6, 9], False)):
        hosts.describe_as_one_list(staying)
        said = cluster.run("check", cluster.config, "--cluster", cluster.client_file).stdout
        assert ("Drain them first" in said) == warns


@pytest.mark.parametrize("returning", [False, True])
def test_hosts_that_a_refused_file_adds_run_no_doubles(loopback_hosts, returning):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([5, 6, 9])
    hosts.start_all(5, 6)

    def start(*numbers):
        hosts.ups |= {number: hosts.start(number) for number in numbers}
        wait_for(lambda: all(hosts.ups[number].lines for number in numbers), "the hosts to start")

    def change(numbers, *new):
        hosts.describe_as_one_list(numbers)
        start(*new)
        cluster.run("reload", "--all")
        hosts.says("Nothing is wrong")
        notes = [(cluster.data if n == 9 else hosts.data(n)) / "agreed-places" for n in numbers]
        assert not any(note.exists() for note in notes)

    if returning:
        change([1, 2, 5, 6, 9], 1, 2)
        for number in (1, 2):
            hosts.ups[number].stop()
        change([5, 6, 9])
    generator = cluster.start_generator(600)
    wait_for(generator.ledger, "pulses")
    hosts.says("Nothing is wrong")
    before = hosts.places()

    # A returning host refuses by itself to drop hosts that it knows, so it starts without that.
    hosts.describe_as_one_list([1, 2, 5, 6, 8, 9] if returning else [1, 2, 9])
    start(1, 2)
    hosts.describe_as_one_list([1, 2, 9])
    for through in (hosts.data(1), cluster.data):
        tried = cluster.run("reload", "--cluster", through / "client.toml", check=False)
    assert "Drain them first" in tried.stderr
    for number in (1, 2):
        commands = [one.cmdline() for one in psutil.Process(hosts.ups[number].pid).children()]
        assert all(words[2].startswith("gateway") for words in commands), commands
        hosts.ups[number].stop()

    change([5, 6, 9])
    assert hosts.places() == before
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


def test_a_new_host_without_disks_joins_though_a_host_misses_the_reload(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    hosts.describe([1, 2, 3], fronts=[9, 4])
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines, "the new host")
    assert (hosts.data(4) / "guessing").exists()
    cluster.run("reload")
    cluster.process(name="node-01", host=f"{hosts.stem}4", state="running")


def test_a_returning_host_that_is_reloaded_first_leaves_an_edit_to_the_others(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster

    def describe(front, added=""):
        hosts.describe([9])
        text = cluster.config.read_text()
        moved = text.replace(f"ingest = ['{hosts.stem}9']", f"ingest = ['{hosts.stem}{front}']")
        assert (moved != text) == (front != 9)
        cluster.config.write_text(moved + added)
        halvard("init", cluster.config)

    describe(4)
    hosts.start_all(4)
    hosts.says("Nothing is wrong")
    hosts.ups[4].stop()
    describe(9)
    cluster.run("reload")
    describe(4, '\n[[instrument.sensor]]\nname = "extra"\nunit = "K"\n')
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines, "the host that returns")
    reload = cluster.spawn("reload", "--all", "--cluster", hosts.data(4) / "client.toml")
    wait_for(lambda: not reload.running(), "the reload to end")
    assert reload.wait() == 0
    hosts.says("Nothing is wrong")
    assert "sensor/extra" in cluster.api("description")["parts"]
