import contextlib

import pytest

from .cluster import Cluster
from .experiment import Experiment
from .hosts import Hosts
from .network import Network
from .program import PROGRAM, ROOT
from .stepped import FACILITY as STEPPED_FACILITY
from .stepped import Stepped

open_clusters = []


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """`--dist loadgroup` deals tests out singly, but those that share a cluster go together."""
    for item in items:
        if "start_shared_cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.nodeid.partition("::")[0]))


@pytest.fixture(scope="session", autouse=True)
def own_ports():
    """Gives each of pytest's workers a network of its own, where that is permitted.

    A stopped cluster's ports are free, so another worker's could take one and answer its clients.
    """
    host = "10.254.0.1"
    with contextlib.closing(Network()) as network, contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            network.create([host])
            stack.enter_context(network.inside(host))
        yield


@contextlib.contextmanager
def launched_clusters():
    with contextlib.ExitStack() as clusters:

        def start(example="small", *, text=None, edit=None, env=None, program=PROGRAM, up=True):
            """Starts `examples/EXAMPLE.toml`, or the facility file `text`.

            `edit` maps pieces of the file to their replacements. With `up=False` the caller
            calls `start`.
            """
            text = text or (ROOT / "examples" / f"{example}.toml").read_text()
            for old, new in (edit or {}).items():
                assert old in text, f"the facility file has no {old!r}"
                text = text.replace(old, new)
            cluster = Cluster(text, env, program)
            clusters.callback(cluster.close)
            open_clusters.append(cluster)
            clusters.callback(open_clusters.remove, cluster)
            return cluster.start() if up else cluster

        yield start


@pytest.fixture
def start_cluster():
    """A function that starts clusters. They are ended and deleted after the test."""
    with launched_clusters() as start:
        yield start


@pytest.fixture(scope="module")
def start_shared_cluster():
    """The same, for fixtures that a module's tests share."""
    with launched_clusters() as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """A fresh `examples/small.toml`."""
    return start_cluster()


@pytest.fixture
def start_experiment(start_cluster):
    """A function that starts a cluster, as `start_cluster` does, and a run on it."""
    with contextlib.ExitStack() as experiments:

        def start(**options):
            experiment = Experiment(start_cluster(**options))
            experiments.callback(experiment.close)
            return experiment.start()

        yield start


@pytest.fixture
def experiment(start_experiment):
    """`examples/small.toml` in mid-run, with a barrier every second. End with `finish()`."""
    return start_experiment(edit={"pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 60"})


@pytest.fixture
def loopback_hosts(start_cluster):
    hosts = Hosts(start_cluster(up=False))
    yield hosts
    for up in hosts.ups.values():
        with contextlib.suppress(ProcessLookupError):
            up.stop()


@pytest.fixture
def stepped(start_cluster):
    """A tiny instrument that has had one window."""
    with contextlib.closing(Stepped(start_cluster(text=STEPPED_FACILITY))) as played:
        yield played
