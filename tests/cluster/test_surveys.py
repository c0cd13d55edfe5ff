"""Each host reports for its processes, and none is called down without evidence."""

import json
import re
import signal

import psutil
import pytest
from harness import wait_for
from harness.site import site_of


@pytest.fixture
def hosts(loopback_hosts):
    """Hosts 1 to 3 have the disks, and host 9 has all else."""
    loopback_hosts.describe([1, 2, 3])
    loopback_hosts.start_all(1, 2, 3)
    loopback_hosts.says("Nothing is wrong")
    return loopback_hosts


def scrape(cluster):
    """By process, its `halvard_up`."""
    text = cluster.fetch("/metrics").decode()
    return dict(re.findall(r'^halvard_up\{.*process="(.*)"\} (\S+)$', text, re.MULTILINE))


def states(cluster, *options):
    shown = json.loads(cluster.run("status", "--json", *options).stdout)
    return {one["name"]: one["state"] for one in shown["processes"] + shown["hosts"]}


def test_status_dials_no_process_whose_host_reports_for_it(hosts):
    def received():
        return [
            one["metrics"].get("received_from_status_bytes_total", 0)
            for one in hosts.cluster.status(metrics=True)
            if one["role"] in ("log", "archiver") and one["state"] == "running"
        ]

    # A host that is slow for a moment is passed by.
    wait_for(lambda: len(before := received()) == 6 and received() == before, "two quiet looks")


def test_a_gateway_keeps_its_link_to_each_host(hosts):
    cluster = hosts.cluster
    gateways = [psutil.Process(one["pid"]) for one in cluster.status("gateway")]
    port = min(
        one.laddr.port
        for one in psutil.Process(hosts.ups[1].pid).connections("tcp")
        if one.status == psutil.CONN_LISTEN
    )

    def links_after_a_survey():
        cpu = lambda: re.findall(r"^halvard_cpu.*", cluster.fetch("/metrics").decode(), re.M)  # noqa: E731
        before = cpu()
        wait_for(lambda: cpu() != before, "a new survey")
        links = (one for gateway in gateways for one in gateway.connections("tcp"))
        return {(one.laddr, one.raddr) for one in links if one.raddr and one.raddr.port == port}

    wait_for(
        lambda: len(kept := links_after_a_survey()) >= 3 and kept <= links_after_a_survey(),
        "kept links",
    )


@pytest.mark.parametrize("how", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "dead"])
def test_processes_are_seen_at_work_without_their_hosts_up(hosts, how):
    cluster, host = hosts.cluster, f"{hosts.stem}1"
    wait_for(lambda: set(scrape(cluster).values()) == {"1"}, "all to be seen")
    up = psutil.Process(hosts.ups[1].pid)
    up.send_signal(how)
    try:

        def only_up_is_down():
            seen = scrape(cluster)
            assert "0" not in (seen["log-0"], seen["archiver-0"], seen["etcd-0"])
            return seen.pop(host) == "0" and set(seen.values()) == {"1"}

        wait_for(only_up_is_down, "the metrics to show it")
        wanted = {"log-0": "running", "archiver-0": "running"}
        wanted[f"up-{host}"] = "unknown" if how == signal.SIGSTOP else "unreachable"
        wait_for(lambda: wanted.items() <= states(cluster).items(), "the status to show it")
    finally:
        if how == signal.SIGSTOP:
            up.resume()
        else:
            cluster.run("down", "--cluster", hosts.data(1) / "client.toml")


def test_a_silent_process_is_unknown_until_it_has_been_silent_for_long(hosts):
    cluster, archiver = hosts.cluster, hosts.cluster.process(name="archiver-0")
    wait_for(lambda: set(scrape(cluster).values()) == {"1"}, "all to be seen")
    with cluster.paused(archiver):
        with cluster.paused({"pid": hosts.ups[1].pid}):
            first = wait_for(lambda: {scrape(cluster)["archiver-0"]} - {"1"}, "its silence")
            assert first == {"nan"}
            assert states(cluster)["archiver-0"] == "unknown"
            wait_for(lambda: scrape(cluster)["archiver-0"] == "0", "it to count as down")
        wait_for(lambda: states(cluster)["archiver-0"] == "paused", "its host to tell")
    wait_for(lambda: set(scrape(cluster).values()) == {"1"}, "all to be seen again")


def test_a_kept_link_to_a_host_that_has_restarted_is_no_evidence(hosts):
    cluster = hosts.cluster
    wait_for(lambda: set(scrape(cluster).values()) == {"1"}, "all to be seen")
    with cluster.paused(*cluster.status("gateway")):
        hosts.ups[1].stop(signal.SIGKILL)
        hosts.ups[1] = hosts.start(1)
        wait_for(lambda: hosts.ups[1].lines, "the host to be ready")

    def all_are_seen():
        seen = set(scrape(cluster).values())
        assert "0" not in seen
        return seen == {"1"}

    wait_for(all_are_seen, "all to be seen again")


@pytest.mark.needs(cores=3)
def test_a_machine_that_takes_no_connection_is_unreachable_at_once(start_cluster):
    with site_of(start_cluster, 3, "") as site:
        cluster, away = site.cluster, site.hosts[-1]
        with site.network.cut([("all", away), (away, "all")]):
            assert {one["state"] for one in cluster.status(host=away)} == {"unreachable"}
            assert "its machine does not answer" in cluster.run("status").stdout
