"""Faults of the network and of whole hosts. A part of `Faults`, for a spread cluster."""

import re
import signal
import time

from network import CLIENTS

from cluster import send_signal


def both_ways(these, those):
    return [way for one in these for other in those for way in ((one, other), (other, one))]


class LinkFaults:
    def host_with(self, role):
        if role == "clients":
            return CLIENTS
        pid = self.choose(role)[0]
        host = next(process["host"] for process in self.known if process["pid"] == pid)
        self.notes["victims"] += self.gateways_on([host]) if role != "gateway" else []
        return host

    def gateways_on(self, hosts):
        """They are victims too, where a host has several roles."""
        return [p["name"] for p in self.known if p["role"] == "gateway" and p["host"] in hosts]

    def others(self, *hosts):
        return [host for host in [CLIENTS, *self.cluster.hosts] if host not in hosts]

    def hosts_of(self, role):
        hosts = {process["host"] for process in self.known if process["role"] == role}
        return sorted(hosts) or [CLIENTS]

    def harm(self, ways, seconds=None, harm="drop", meanwhile=lambda: None):
        seconds = float(seconds or self.draw.choice([0.1, 0.5, 3, 3, self.longest_pause]))
        with self.cluster.network.harmed(ways, harm) as hits:
            since = time.time()
            meanwhile()
            time.sleep(seconds)
            self.notes["held"] = since, time.time()
        if not sum(hits) and seconds < 2:  # too short for a host that has little to say
            return self.harm(ways, 2, harm)
        self.notes["packets"] = sum(hits)
        return sum(hits) > 0

    def cut(self, role, way, seconds=None):
        """One host hears nobody (`in`), is heard by nobody (`out`), or `both`."""
        host = self.host_with(role)
        ways = both_ways([host], self.others(host))
        self.notes["ridden_out"] = role != "clients"
        return self.harm({"out": ways[::2], "in": ways[1::2], "both": ways}[way], seconds)

    def cut_from(self, role, peers, seconds=None):
        """One host loses all hosts of another role, and keeps the rest."""
        if peers == "clients":
            # A source also keeps a link to a second ingest, and sends nothing on it.
            links = self.cluster.network.call(CLIENTS, ["ss", "-HtniO", "state", "established"])
            used = re.sub(r".* lastsnd:\d{4}.*", "", links)
            self.known = [process for process in self.known if f"{process['host']}:" in used]
        host = self.host_with(role)
        self.notes["ridden_out"] = True
        others = [other for other in self.hosts_of(peers) if other != host]
        return self.harm(both_ways([host], others), seconds or 4)

    def gateway_keeps_one_log_node(self):
        """It may still get frames, and can no longer know that they are the newest."""
        host, logs = self.host_with("gateway"), self.hosts_of("log")
        self.notes.update(ridden_out=True, gateways_respond=True)
        return self.harm(both_ways([host], self.draw.sample(logs, len(logs) - 1)), 8)

    def sources_lose_log_nodes(self, count):
        """As behind a firewall that lets sources reach only the ingests and gateways."""
        logs = self.hosts_of("log")
        self.notes["victims"] = self.draw.sample(logs, min(int(count), len(logs)))
        self.notes["ridden_out"] = True
        return self.harm(both_ways([CLIENTS], self.notes["victims"]), 5)

    def flaky(self, role, harm):
        host = self.host_with(role)
        return self.harm(both_ways([host], self.others(host)), 3, harm)

    def split(self):
        """The hosts fall into two random halves, three times over."""
        fired = True
        for _ in range(3):
            half = self.draw.sample(self.others(), len(self.cluster.hosts) // 2)
            fired &= self.harm(both_ways(half, self.others(*half)), self.draw.uniform(0.3, 2.5))
        return fired

    def tangle(self):
        """A fifth of all the ways between hosts are cut."""
        ways = [(one, other) for one in self.others() for other in self.others(one)]
        return self.harm(self.draw.sample(ways, len(ways) // 5), 4)

    def cut_quorum(self):
        """All log nodes but one are cut off."""
        logs = self.hosts_of("log")
        lost = self.draw.sample(logs, len(logs) - 1)
        self.notes["least_acknowledgement"] = 1000
        return self.harm([way for h in lost for way in both_ways([h], self.others(h))], 4)

    def lost_host(self, role):
        """Every process of a host dies, and no peer is told that its connection has closed."""
        host = self.host_with(role)
        pids = [self.cluster.ups[host].pid, *(p["pid"] for p in self.known if p["host"] == host)]

        def meanwhile():
            send_signal(pids, signal.SIGSTOP)
            self.notes["struck"] = self.end(pids)

        self.notes["ridden_out"] = True
        fired = self.harm(
            both_ways([host], self.others(host)), self.longest_pause, "drop", meanwhile
        )
        self.cluster.start()
        return fired and self.notes["struck"] and self.await_repair()
