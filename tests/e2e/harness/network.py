"""Hosts that are network namespaces, joined by a router that can drop what one sends another.

Nothing touches the machine's own network. The namespaces have no names, so each goes when the last
process in it does.
"""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
from pathlib import Path
from unittest import SkipTest

CLONE_NEWNET = 0x40000000
SINK_TABLE = 9

_libc = ctypes.CDLL(None, use_errno=True)


def _call(function, *arguments):
    if function(*arguments) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _present_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _ip(*commands):
    script = "\n".join(commands)
    done = subprocess.run(["ip", "-batch", "-"], input=script, capture_output=True, text=True)
    if done.returncode != 0:
        raise OSError(f"{script}: {done.stderr}")


class Network:
    def __init__(self):
        self._namespaces = {}

    def create(self, hosts):
        """`hosts` are IPv4 addresses. Raises `OSError` where this is not permitted."""
        for name in ("router", *hosts):
            with self._returning():
                _call(_libc.unshare, CLONE_NEWNET)
                self._namespaces[name] = _present_namespace()
        with self.inside("router"):
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            # With IPv6 the sink would send packets of its own, and count them.
            with contextlib.suppress(FileNotFoundError):
                Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
            _ip(
                "link add name sink arp off type veth peer name nowhere",
                "link set sink up",
                "link set nowhere up",
                f"route add default dev sink table {SINK_TABLE}",
            )
            for number, host in enumerate(hosts):
                namespace = f"/proc/{os.getpid()}/fd/{self._namespaces[host]}"
                _ip(
                    f"link add name port{number} up type veth peer name eth0 netns {namespace}",
                    f"address add 10.255.0.1 peer {host} dev port{number}",
                )
        for host in hosts:
            with self.inside(host):
                _ip(
                    "link set lo up",
                    "link set eth0 up",
                    f"address add {host} peer 10.255.0.1 dev eth0",
                    "route add default via 10.255.0.1",
                )

    def close(self):
        for namespace in self._namespaces.values():
            os.close(namespace)

    @contextlib.contextmanager
    def _returning(self):
        before = _present_namespace()
        try:
            yield
        finally:
            _libc.setns(before, CLONE_NEWNET)
            os.close(before)

    @contextlib.contextmanager
    def inside(self, host):
        """This thread is on `host`, and so are the threads and processes that it starts."""
        with self._returning():
            _call(_libc.setns, self._namespaces[host], CLONE_NEWNET)
            yield

    @contextlib.contextmanager
    def running(self, cluster, hosts, own):
        """Starts `cluster` on these hosts. Its data directory is that of `own`.

        It gives each other host's `halvard up`.
        """
        with contextlib.ExitStack() as stack:
            ups = {}
            for host in set(hosts) - {own}:
                with self.inside(host):
                    data = cluster.directory / host
                    ups[host] = cluster.spawn("up", cluster.config, "--data", data, "--host", host)
                stack.callback(ups[host].stop, signal.SIGKILL)
            with self.inside(own):
                cluster.start("--host", own)
            yield ups

    @contextlib.contextmanager
    def cut(self, ways):
        """Silently drops the packets of each (from, to), where either may be `all`.

        Fails if there were none, as the fault then never fired.
        """
        rules = [f"from {start} to {end} table {SINK_TABLE}" for start, end in ways]
        with self.inside("router"):
            before = self._dropped()
            _ip(*(f"rule add {rule}" for rule in rules))
        try:
            yield
        finally:
            with self.inside("router"):
                _ip(*(f"rule delete {rule}" for rule in rules))
                dropped = self._dropped() - before
        assert dropped > 0, f"nothing was sent along {ways}"

    @staticmethod
    def _dropped():
        shown = subprocess.check_output(["ip", "-json", "-stats", "link", "show", "sink"])
        return json.loads(shown)[0]["stats64"]["tx"]["packets"]


@contextlib.contextmanager
def network_of(hosts):
    """Skips the test where namespaces cannot be made."""
    with contextlib.closing(Network()) as network:
        try:
            network.create(hosts)
        except OSError as error:
            raise SkipTest("it needs `ip`, and the right to make network namespaces") from error
        yield network
