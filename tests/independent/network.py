"""Hosts as unnamed network namespaces on a bridge. The machine's own network is never touched."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

CLIENTS = "10.9.0.200"
HARMS = {
    "drop": "counter drop",
    "reset": "meta l4proto tcp counter reject with tcp reset",
    "lossy": "numgen random mod 100 lt 15 counter drop",
}
MARK = "HALVARD_CHECK_HAS_OWN_NETWORK"


def leave_the_machines_network():
    """Starts this program again in an empty namespace, which becomes the clients' host."""
    if MARK not in os.environ:
        command = ["unshare", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, MARK: "1"})


class Network:
    def __init__(self, hosts):
        self.holders = {}
        self.configure(
            CLIENTS, "link add name hub up type bridge", f"addr add {CLIENTS}/24 dev hub"
        )
        for number, host in enumerate(hosts):
            command = "unshare", "--net", "sh", "-c", "echo; read -r line"
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.holders[host] = holder
            cable = f"link add name to{number} up master hub type veth peer name wire netns"
            self.configure(CLIENTS, f"{cable} {holder.pid}")
            self.configure(host, f"addr add {host}/24 dev wire", "link set wire up")

    def prefix(self, host):
        """What goes before a command that is to run on that host."""
        if host == CLIENTS:
            return []
        return ["nsenter", f"--net={Path('/proc', str(self.holders[host].pid), 'ns/net')}"]

    def call(self, host, command, script=""):
        return subprocess.check_output([*self.prefix(host), *command], input=script, text=True)

    def configure(self, host, *lines):
        self.call(host, ["ip", "-batch", "-"], "\n".join(["link set lo up", *lines]))

    @contextlib.contextmanager
    def harmed(self, ways, harm="drop"):
        """Harms the packets of each (from, to) as they arrive. Yields a list, which at the end
        gets how many were hit at each receiver."""
        table, hits = f"ip cut{os.urandom(4).hex()}", []
        receivers = {to: [start for start, end in ways if end == to] for _, to in ways}
        for host, senders in receivers.items():
            rule = f"iifname != lo ip saddr {{ {', '.join(senders)} }} {HARMS[harm]}"
            chain = f"chain arrivals {{\ntype filter hook input priority 0\n{rule}\n}}"
            self.call(host, ["nft", "-f", "-"], f"table {table} {{\n{chain}\n}}\n")
        try:
            yield hits
        finally:
            for host in receivers:
                shown = json.loads(self.call(host, ["nft", "-j", f"list table {table}"]))
                self.call(host, ["nft", f"delete table {table}"])
                steps = shown["nftables"][-1]["rule"]["expr"]
                hits += [step["counter"]["packets"] for step in steps if "counter" in step]
