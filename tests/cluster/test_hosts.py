"""One list of hosts, which are added, drained and lost in the middle of a run."""

import json
import shutil
import signal

from harness import wait_for


def processes(cluster):
    return {one["name"]: (one["host"], one["pid"]) for one in cluster.roll_call()}


def assert_only_the_moved_restarted(before, after):
    moved = {name for name in before if after[name][0] != before[name][0]}
    restarted = {name for name in before if after[name][1] != before[name][1]}
    assert restarted == moved
    return moved


def test_hosts_are_added_drained_and_lost_while_a_source_with_a_token_sends(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([9])
    hosts.start_all()
    token = cluster.directory / "readout.toml"
    rights = ("--send", "small", "--steer", "small", "--watch", "small")
    cluster.run("token", "create", "readout", *rights, "--output", token)
    generator = cluster.start_generator(600, "--cluster", token, rate="1M")

    def settle():
        hosts.says("Nothing is wrong")
        pulses = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > pulses + 60, "another second of pulses")
        return processes(cluster)

    def change(numbers, *new):
        hosts.describe_as_one_list(numbers)
        hosts.ups |= {number: hosts.start(number) for number in new}
        wait_for(lambda: all(hosts.ups[number].lines for number in new), "the new hosts")
        cluster.run("reload", "--all")
        return settle()

    settle()
    three = change([9, 1, 2], 1, 2)
    assert len({three[f"etcd-{member}"][0] for member in range(3)}) == 3
    assert "too few hosts" in cluster.run("drain", "--host", f"{hosts.stem}1", check=False).stderr
    six = change([3, 4, 5, 9, 1, 2], 3, 4, 5)
    moved = assert_only_the_moved_restarted(three, six)
    assert {"ingest-0", "ingest-1"} <= moved
    assert not any(name.startswith(("log", "archiver", "etcd", "gateway")) for name in moved)
    wait_for(
        lambda: (
            len(
                {
                    one["host"]
                    for one in cluster.status("log", metrics=True)
                    if one["metrics"].get("pieces_received_bytes_total", 0) > 0
                }
            )
            == 6
        ),
        "pieces to reach the new hosts",
    )

    assert "can be taken out" in cluster.run("drain", "--host", f"{hosts.stem}1").stdout
    drained = settle()
    assert_only_the_moved_restarted(six, drained)
    left = {name.split("-")[0] for name, (host, _) in drained.items() if host == f"{hosts.stem}1"}
    assert left == {"log", "archiver"}
    shown = json.loads(cluster.run("status", "--json").stdout)["hosts"]
    assert [one["host"] for one in shown if one["drained"]] == [f"{hosts.stem}1"]

    # Nothing depends on the drained host any more, so another may be lost with it.
    for number in (1, 2):
        hosts.ups[number].stop()
        shutil.rmtree(hosts.data(number))
    assert_only_the_moved_restarted(drained, change([3, 4, 5, 9]))
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())
    cluster.run("archive", "check", "small")


def test_a_source_outlasts_ingests_that_have_yet_to_learn_the_tokens(cluster):
    token = cluster.directory / "readout.toml"
    rights = ("--send", "small", "--steer", "small", "--watch", "small")
    cluster.run("token", "create", "readout", *rights, "--output", token)
    generator = cluster.start_generator(600, "--cluster", token)
    wait_for(generator.ledger, "pulses")
    ingests = cluster.status("ingest")
    wait_for((cluster.data / "tokens").exists, "the host's list of tokens")
    # Any of these would tell the ingests the tokens.
    with cluster.paused(*cluster.status("etcd"), *cluster.roll_call(roles=["gateway", "log"])):
        # As on a new host.
        (cluster.data / "tokens").unlink()
        for ingest in ingests:
            cluster.signal(ingest, signal.SIGKILL)

        def refusals():
            logs = cluster.data.glob("logs/small+ingest-*.log")
            return min(log.read_text().count("refused a connection") for log in logs)

        # Four sources would have given up after one refusal by each ingest.
        wait_for(lambda: refusals() > 20 or not generator.running(), "repeated refusals")
        assert generator.running(), generator.errors()
    pulses = len(generator.ledger())
    wait_for(lambda: len(generator.ledger()) > pulses + 60, "another second of pulses")
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


def test_a_host_without_a_log_node_is_no_measure_for_the_others_disks(loopback_hosts):
    loopback_hosts.describe([1, 2, 3])
    loopback_hosts.start_all(1, 2, 3)

    def hosts_with(metric):
        return loopback_hosts.cluster.fetch("/metrics").decode().count(f"\nhalvard_{metric}{{")

    wait_for(lambda: hosts_with("host_loss_ratio") == 4, "every host to have measured")
    wait_for(lambda: hosts_with("host_delay_seconds") >= 3, "the log nodes to have answered")
    assert hosts_with("host_delay_seconds") <= 3
    assert hosts_with("host_sync_seconds") <= 3
