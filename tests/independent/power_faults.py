"""Hosts that lose power or their whole disk. A part of `Faults`, for a cluster with `--hosts`."""

import shutil
import signal

from link_faults import both_ways

from cluster import all_are, send_signal


class PowerFaults:
    def power_cards(self):
        cards = [("power_cut", count) for count in ("1", "1", "2", "2", "99", "99")]
        return self.shuffled([*cards, ("power_cut", "1", "empty"), ("power_cut", "99", "empty")])

    def power_cut(self, count, first_disk="kept"):
        """Unsynced writes are lost, no peer is told, and the first disk may return `empty`."""
        cluster = self.cluster
        hosts = self.draw.sample(cluster.hosts, min(int(count), len(cluster.hosts)))
        pids = [cluster.ups[host].pid for host in hosts]
        pids += [process["pid"] for process in self.known if process["host"] in hosts]
        self.notes.update(victims=hosts + self.gateways_on(hosts), ridden_out=len(hosts) == 1)

        def meanwhile():
            self.notes["struck"] = all_are(pids, "T") and self.end(pids)

        send_signal(pids, signal.SIGSTOP)
        for host in hosts:
            cluster.disks[host].cut()
        ways = {way for host in hosts for way in both_ways([host], self.others(host))}
        fired = self.harm(sorted(ways), 3, "drop", meanwhile)
        lost_writes = [cluster.disks[host].restore() for host in hosts]
        if first_disk == "empty":
            for path in cluster.data_of(hosts[0]).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start()
        return fired and self.notes["struck"] and all(lost_writes) and self.await_repair()
