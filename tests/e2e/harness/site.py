"""A cluster on one list of hosts that are network namespaces, with its clients outside them."""

import contextlib
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil

from .evidence import state_of
from .network import network_of
from .program import ROOT, halvard
from .signals import wait_for_end

CLIENTS = "10.0.0.100"


def _signal(processes, how):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(how)


class Site:
    """The cluster's `data` is that of the first host, which must not be killed."""

    def __init__(self, cluster, network, hosts, ups):
        self.cluster, self.network, self.hosts, self.ups = cluster, network, hosts, ups
        self.own = hosts[0]
        self._machines = ThreadPoolExecutor()
        self._killed = {}

    def data(self, host):
        return self.cluster.data if host == self.own else self.cluster.directory / host

    def start(self, host, config=None):
        # A killed process keeps its locks until it has ended.
        for victim in self._killed.pop(host, ()):
            if victim.is_running():
                wait_for_end(victim.pid)
        options = ("--data", self.data(host), "--host", host)
        with self.network.inside(host):
            self.ups[host] = self.cluster.spawn("up", config or self.cluster.config, *options)
        return self.ups[host]

    def processes_on(self, host):
        own = {str(self.data(host)), str(self.data(host) / "client.toml")}
        etcd = f"--data-dir={self.data(host)}/"
        victims = []
        for process in self.cluster.processes():
            with contextlib.suppress(psutil.Error):
                if any(word in own or word.startswith(etcd) for word in process.cmdline()):
                    victims.append(process)
        assert victims, f"nothing runs on {host}"
        return victims

    def kill(self, host):
        """As a loss of power would: none of its processes sees another die."""
        victims = self._killed[host] = self.processes_on(host)
        for how in (signal.SIGSTOP, signal.SIGKILL):
            _signal(victims, how)

    @contextlib.contextmanager
    def paused(self, host):
        sleepers = self.processes_on(host)
        _signal(sleepers, signal.SIGSTOP)
        yield sleepers
        _signal(sleepers, signal.SIGCONT)

    @contextlib.contextmanager
    def rebooting(self, *hosts, first_takes_s=1):
        """Runs `halvard reboot`, and plays the machines. It gives that, and the hosts so far."""
        asked, order, over = self.cluster.directory / "reboots", [], threading.Event()
        asked.write_text("")
        command = self.cluster.spawn("reboot", *hosts, "--with", f"echo {{host}} >>{asked}")

        def reboot(host, seconds):
            assert self.processes_on(host) == [psutil.Process(self.ups[host].pid)]
            assert self.ups[host].stop(signal.SIGTERM) == 0
            over.wait(seconds)
            self.start(host)

        def play():
            while not over.wait(0.05):
                for host in asked.read_text().split("\n")[len(order) : -1]:
                    jobs.append(pool.submit(reboot, host, 1 if order else first_takes_s))
                    order.append(host)

        # A child is told to stop when the thread that started it ends.
        pool, jobs = self._machines, []
        jobs.append(pool.submit(play))
        try:
            yield command, order
        finally:
            over.set()
            for job in jobs:
                job.result()

    def cut_off(self, hosts):
        ways = [(one, other) for one in hosts for other in self.hosts if other not in hosts]
        return self.network.cut(ways + [way[::-1] for way in ways])

    def says(self, words):
        self.cluster.says(words)


def host_names(count):
    return [f"10.0.1.{number}" for number in range(1, count + 1)]


@contextlib.contextmanager
def site_of(start_cluster, count, keys, edit=None, program=None, example="small"):
    """`examples/EXAMPLE.toml` on so many hosts. `keys` are further lines of `[cluster]`.

    With a `program`, that is installed on each host, and `install` can replace it.
    """
    hosts = host_names(count)
    text = f'[cluster]\ncredentials = "credentials"\nhosts = {hosts}\nlog_limit_gb = 0.25\n{keys}\n'
    text += (ROOT / "examples" / f"{example}.toml").read_text()
    with network_of([CLIENTS, *hosts]) as network:
        cluster = start_cluster(text=text, edit=edit, up=False)
        halvard("init", cluster.config)
        if program:
            cluster.install(program)
        with network.running(cluster, hosts, hosts[0]) as ups, network.inside(CLIENTS):
            try:
                cluster.wait_for_health()
                yield Site(cluster, network, hosts, ups)
            except Exception as error:
                # By the time that the failure is reported, the hosts are gone.
                error.add_note(f"Before the hosts were stopped:\n{state_of(cluster)}")
                raise
