"""A cluster on one list of hosts that are network namespaces, with its clients outside them."""

import contextlib
import signal

import psutil

from .network import network_of
from .program import ROOT, halvard

CLIENTS = "10.0.0.100"


class Site:
    """The cluster's `data` is that of the first host, which must not be killed."""

    def __init__(self, cluster, network, hosts):
        self.cluster, self.network, self.hosts = cluster, network, hosts
        self.own = hosts[0]

    def data(self, host):
        return self.cluster.data if host == self.own else self.cluster.directory / host

    def start(self, host, config=None):
        options = ("--data", self.data(host), "--host", host)
        with self.network.inside(host):
            self.cluster.spawn("up", config or self.cluster.config, *options)

    def kill(self, host):
        """As a loss of power would: none of its processes sees another die."""
        own = {str(self.data(host)), str(self.data(host) / "client.toml")}
        victims = []
        for process in self.cluster.processes():
            with contextlib.suppress(psutil.Error):
                if own & set(process.cmdline()):
                    victims.append(process)
        assert victims, f"nothing runs on {host}"
        for how in (signal.SIGSTOP, signal.SIGKILL):
            for process in victims:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(how)

    def cut_off(self, hosts):
        ways = [(one, other) for one in hosts for other in self.hosts if other not in hosts]
        return self.network.cut(ways + [way[::-1] for way in ways])

    def says(self, words):
        self.cluster.says(words)


def host_names(count):
    return [f"10.0.1.{number}" for number in range(1, count + 1)]


@contextlib.contextmanager
def site_of(start_cluster, count, keys, edit=None):
    """`examples/small.toml` on so many hosts. `keys` are further lines of `[cluster]`."""
    hosts = host_names(count)
    text = f'[cluster]\ncredentials = "credentials"\nhosts = {hosts}\nlog_limit_gb = 0.25\n{keys}\n'
    text += (ROOT / "examples" / "small.toml").read_text()
    with network_of([CLIENTS, *hosts]) as network:
        cluster = start_cluster(text=text, edit=edit, up=False)
        halvard("init", cluster.config)
        with network.running(cluster, hosts, hosts[0]), network.inside(CLIENTS):
            cluster.wait_for_health()
            yield Site(cluster, network, hosts)
