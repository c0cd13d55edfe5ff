"""Hosts as unnamed network namespaces on a bridge. The machine's own network is never touched."""

import contextlib
import os
import re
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
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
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
        """Harms the packets of every (from, to), all from the same moment. Yields a list, which at
        the end gets how many were hit. Resets come from the first way's sender."""
        host, family, hooks = CLIENTS, "bridge", ("input", "postrouting")
        if harm == "reset":
            host, family, hooks = ways[0][0], "ip", ("input",)
        table, hits = f"{family} cut{os.urandom(4).hex()}", []
        pairs = ", ".join(f"{start} . {end}" for start, end in ways)
        rule = f"ip saddr . ip daddr {{ {pairs} }} {HARMS[harm]}"
        chains = (f"chain at_{h} {{\ntype filter hook {h} priority 0\n{rule}\n}}\n" for h in hooks)
        self.call(host, ["nft", "-f", "-"], f"table {table} {{\n{''.join(chains)}}}\n")
        try:
            yield hits
        finally:
            shown = self.call(host, ["nft", f"list table {table}"])
            self.call(host, ["nft", f"delete table {table}"])
            hits += map(int, re.findall(r"counter packets (\d+)", shown))
