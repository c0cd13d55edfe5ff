"""A cluster that somebody else runs and strikes, as on separate machines. Its pids mean nothing
here, so the check signals only its own sources."""

import json
import os
import time
import tomllib

from faults import Faults

from cluster import Cluster, wait_until

AT_WORK = "running", "leader", "standby"


class OutsideCluster(Cluster):
    def __init__(self, program, client_file, folder):
        self.program, self.client_file, self.folder = str(program), client_file, folder
        self.settings = tomllib.loads(client_file.read_text()).get("cluster", {})
        self.environment = {**os.environ, "HALVARD_CLUSTER": str(client_file)}
        self.errors = (folder / "stderr.txt").open("a")
        self.hosts, self.children, self.ups = [], [], {}

    def processes(self, *options):
        """With every host down there is no status, so this waits for one to return."""
        text = wait_until(lambda: self.run("status", "--json", *options).stdout, 120)
        return json.loads(text)["processes"]


class OutsideFaults(Faults):
    def choose(self, role, count=1):
        return []

    def kill_any(self):
        return True

    def outside(self, seconds):
        """It has fired if the status showed a process that was not at work, or had been replaced.
        When the time is over, the other faults must be too."""
        first, struck, fired = {p["name"]: p["pid"] for p in self.known}, set(), True
        cards = [("killed_mid_batch",), ("killed_mid_batch",), ("declared_loss",)]
        cards += [("timing_gap", how) for how in ("silent", "closes", "fifth")]
        while time.time() < self.notes["start"] + float(seconds):
            name, *arguments = self.draw.choice(cards)
            fired &= bool(getattr(self, name)(*arguments))
            for process in self.cluster.processes():
                if process["state"] not in AT_WORK or process["pid"] != first.get(process["name"]):
                    struck.add(process["name"])
        self.notes["victims"] = sorted(struck)
        self.await_repair()
        if not wait_until(
            lambda: not self.cluster.run("archive", "check", self.name).returncode, 60
        ):
            self.notes["failed"] = self.cluster.run("archive", "check", self.name).stdout
        return fired and struck

    def killed_mid_batch(self):
        sender = self.beam.senders[self.draw.choice(list(self.beam.layout.detectors))]
        lives = len(sender.lives)
        self.hold([sender.child.pid], 0.3)
        time.sleep(self.draw.uniform(0, 0.01))
        self.end([sender.child.pid])
        return wait_until(lambda: len(sender.lives) > lives, 120)
