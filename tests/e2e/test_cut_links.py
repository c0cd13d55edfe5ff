"""Links between real processes are cut, one way and both, and frames go on meanwhile."""

import contextlib
import time

import pytest
from halvard import connect
from harness import ROOT, halvard
from harness.experiment import Experiment
from harness.network import network_of
from harness.program import PATIENCE

pytestmark = pytest.mark.needs(cores=3)

CLIENTS = "10.0.0.100"
STORES, INGESTS, ROOTS, RACKS, WEBS = ROLE_HOSTS = [
    [f"10.0.{role}.{number + 1}" for number in range(count)]
    for role, count in enumerate([3, 2, 2, 2, 2], 1)
]
HOSTS = [host for hosts in ROLE_HOSTS for host in hosts]
PLACEMENT = f"""
[cluster]
credentials = "credentials"

[cluster.hosts]
etcd = {STORES}
log = {STORES}
ingest = {INGESTS}
root = {ROOTS}
merger = {RACKS}
node = {RACKS}
gateway = {WEBS}
archiver = "{WEBS[0]}"
"""


@pytest.fixture
def network():
    with network_of([CLIENTS, *HOSTS]) as network:
        yield network


@pytest.fixture
def spread(network, start_cluster):
    """`examples/small.toml` on 11 hosts, with its sources and viewers on another."""
    text = PLACEMENT + (ROOT / "examples" / "small.toml").read_text()
    cluster = start_cluster(text=text, up=False)
    halvard("init", cluster.config)
    with network.running(cluster, HOSTS, WEBS[0]), network.inside(CLIENTS):
        cluster.roll_call()
        cluster.process("root", state="leader")
        yield cluster


@pytest.fixture
def experiment(spread):
    with contextlib.closing(Experiment(spread)) as experiment:
        yield experiment.start()


def leading_root(cluster):
    return cluster.process("root", state="leader")["host"]


def busiest_ingest(cluster):
    def sources(ingest):
        return sum(part["state"] == "connected" for part in ingest["parts"])

    # The gateway's answers are up to a second old, and sources move at each cut.
    time.sleep(1.2)
    ingests = [one for one in cluster.api("health")["processes"] if one["role"] == "ingest"]
    return cluster.process(name=max(ingests, key=sources)["name"])["host"]


def play_through(experiment, network, ways):
    """Windows that begin during the cut must be complete before it is mended."""
    print("cutting", ways)
    with experiment.fault(), network.cut(ways):
        experiment.play(seconds=0.5)
    experiment.play(seconds=0.2)


@pytest.mark.parametrize("way", ["out", "in", "both"])
def test_a_host_of_each_role_is_cut_off(experiment, network, way):
    cluster = experiment.cluster
    for choose in (
        lambda: STORES[1],
        lambda: busiest_ingest(cluster),
        lambda: leading_root(cluster),
        lambda: RACKS[0],
        lambda: WEBS[0],
    ):
        host = choose()
        ways = {"out": [(host, "all")], "in": [("all", host)]}
        play_through(experiment, network, ways.get(way, ways["out"] + ways["in"]))
    experiment.finish()


def test_a_leader_loses_only_some_of_its_peers(experiment, network):
    cluster = experiment.cluster
    for peers in (ROOTS, RACKS, STORES[:2]):
        root = leading_root(cluster)
        play_through(experiment, network, [(root, peer) for peer in peers if peer != root])
    for peers in (STORES[1:], [CLIENTS]):
        ingest = busiest_ingest(cluster)
        play_through(experiment, network, [(peer, ingest) for peer in peers])
    experiment.finish()


def test_python_leaves_a_gateway_that_has_lost_the_log(experiment, network):
    cluster = experiment.cluster
    assert WEBS[0] in cluster.client["gateways"][0]
    looping, asking = (connect("small", cluster.client_file, patience=PATIENCE) for _ in range(2))
    windows = looping.windows("image", timeout=PATIENCE)
    with experiment.fault(), network.cut([(store, WEBS[0]) for store in STORES]):
        cut_ns = time.time_ns()
        later = next(frame for frame in windows if frame.time_ns > cut_ns + 1e9)
        assert asking.histogram("image").seq >= later.seq
    experiment.finish()


@pytest.mark.parametrize("cut_off", [0, 1])
def test_commands_pass_over_a_gateway_that_has_lost_the_other_hosts(spread, network, cut_off):
    ways = [(host, WEBS[cut_off]) for host in HOSTS if host != WEBS[cut_off]]
    spread.spawn("generate", "small", "--rate", "10k")
    spread.run("mask", "set", "small", 17)
    with network.cut(ways):
        spread.run("mask", "set", "small", "100-199")
        spread.run(
            *[
                "histogram",
                "add",
                "small",
                "fine",
                "--quantity",
                "tof",
                "--low",
                "1",
                "--high",
                "2",
                "--bins",
                "9",
            ]
        )
        assert "100-199" in spread.run("mask", "show", "small").stdout
        assert "fine" in spread.run("histogram", "list", "small").stdout
        spread.run("histogram", "rebin", "small", "fine", "--bins", 5)
        state = connect("small", spread.client_file, patience=PATIENCE).state()
        assert (state["mask"], state["stale"]) == ([[100, 199]], False)
        assert "finished" in spread.run("run", "start", "small", "--seconds", 3, "--wait").stdout
        assert "absent" not in spread.run("source", "list", "small").stdout
        behind = spread.api("state", gateway=cut_off)
        assert (behind["mask"] != [[100, 199]], behind["stale"]) == (True, True)


def test_the_sources_and_viewers_are_cut_off_from_everything(experiment, network):
    with experiment.fault(), network.cut([(CLIENTS, "all"), ("all", CLIENTS)]):
        time.sleep(4)
    experiment.finish()


def test_a_source_that_reaches_no_log_node_saves_everything_inline(spread, network):
    with network.cut([(CLIENTS, store) for store in STORES]):
        ledger = spread.generate(1, rate="4M")
    spread.check_run(1, ledger)
    logs = spread.status("log", metrics=True)
    assert [one["metrics"]["pieces_received_bytes_total"] for one in logs] == [0, 0, 0]
