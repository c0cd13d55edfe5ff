"""Disks that are lost in turn or belong elsewhere, hosts that are gone, and a full archive.
A part of `Faults`."""

import hashlib
import shutil
import signal
import subprocess
import time

import stored
from disk_faults import FILLING_RATE

from cluster import all_are, send_signal, wait_until

REPAIRED = "archive_repaired_entries_total"


def copy(folder, to):
    subprocess.run(["cp", "-a", folder, to], check=True)


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {path: hashlib.sha1(path.read_bytes()).digest() for path in files}


class CopyFaults:
    def refresh(self):
        self.known = [process for process in self.cluster.processes() if process["pid"]]

    def status_of(self, name, *options):
        return next(p for p in self.cluster.processes(*options) if p["name"] == name)

    def every_disk(self, role, how):
        """One after another, with only the repair between. An old run must then recount."""
        names, fired = sorted(p["name"] for p in self.known if p["role"] == role), True
        for name in names:
            self.refresh()
            self.known = [p for p in self.known if p["role"] != role or p["name"] == name]
            self.notes["victims"] = []
            fired &= bool(self.disk(role, how))
            if (role, how) == ("archiver", "damaged"):
                fired &= self.await_scrub(name) and self.await_repair()
            if self.notes["unrepaired"]:
                return fired
        self.notes["victims"] = names
        return fired and all(self.recounts(run) for run in self.finished_runs()[-1:])

    def await_scrub(self, name):
        """Until then a clean status says nothing of damage. Returns whether it found some."""

        def metrics_after_a_pass():
            time.sleep(0.2)
            metrics = self.status_of(name, "--metrics").get("metrics", {})
            return metrics.get("archive_scrub_passes_total") and metrics

        metrics = wait_until(metrics_after_a_pass, 180)
        return bool(metrics and (metrics["archive_damaged_total"] or metrics[REPAIRED]))

    def finished_runs(self):
        """Those that have events, newest first."""
        runs = self.cluster.runs(self.name)
        runs = [run for run in runs if run["audit"] == "equal" and run["exposure"]["events"]]
        return [run for run in runs if run["id"] not in self.deleted]

    def recounts(self, run, *options):
        return self.command("recount", self.name, "--run", run["id"], *options)

    def wrong_disk(self, role, how):
        """It is `foreign`, a `sibling`'s, or `cloned`: of this cluster, with another history.
        A log disk that is `long-cloned` may be too old to compare, and pass for an old copy."""
        pids = self.choose(role)
        name = self.notes["victims"][0]
        folder = self.folder_of(name)
        spare, other = folder.with_suffix(".spare"), f"{role}-{int(name.endswith('-0'))}"
        if how == "sibling":
            sibling = next(p for p in self.cluster.processes() if p["name"] == other)
            there = self.cluster.data_of(self.cluster.host_of(sibling)) / other
            self.hold([sibling["pid"]], 0, lambda: copy(there, spare))
        else:
            found = sorted((self.cluster.folder / how.removeprefix("long-")).glob(f"*/{role}-?"))
            copy(next((one for one in found if one.name == name), found[0]), spare)
        send_signal(pids, signal.SIGSTOP)
        fired = all_are(pids, "T")
        shutil.rmtree(folder)
        spare.rename(folder)
        before = contents(folder)
        fired = self.end(pids) and fired
        if how == "cloned" and role == "etcd":  # it wipes its disk, as after any restart
            return self.await_repair() and fired

        def is_named():
            status = self.status_of(name)
            return status["state"] == "excluded" or "another history" in str(status["problems"])

        if how == "long-cloned" and not wait_until(is_named, 3):
            return self.await_repair() and fired
        if not wait_until(is_named, 20):
            self.notes["failed"] = f"the status does not name it: {self.status_of(name)}"
        time.sleep(1)
        if how == "cloned" and role == "archiver":
            shutil.rmtree(folder / "set-aside", ignore_errors=True)
        else:
            if contents(folder) != before:
                self.notes["failed"] = "the directory was not left untouched"
            shutil.rmtree(folder.rename(spare))
        return self.await_repair() and fired

    def host_gone(self, role="log"):
        """Recount, export and deletion without one host's processes and files. On one machine, a
        host is the log node, archiver and etcd member of one number."""
        for _ in range(2 - len(self.finished_runs())):
            time.sleep(1)
            with self.operator.turn:
                self.operator.change_run()
        runs = wait_until(lambda: (runs := self.finished_runs())[1:] and runs, 90)
        if not runs:
            return False
        self.choose(role)
        victim = next(p for p in self.known if p["name"] == self.notes["victims"][0])
        host, options = self.cluster.host_of(victim), []
        if host:
            gone = [p for p in self.known if p["host"] == host]
            options = ["--cluster", self.cluster.config]
        else:
            number = victim["name"].rpartition("-")[2]
            names = [f"{store}-{number}" for store in ("log", "archiver", "etcd")]
            gone = [p for p in self.known if p["name"] in names]
        folders = [f for p in gone if (f := self.folder_of(p["name"])).is_dir()]
        fired = self.end([self.cluster.ups[host].pid]) and self.end([p["pid"] for p in gone])
        aside = [folder.rename(self.cluster.folder / f"gone-{folder.name}") for folder in folders]
        since = time.time()
        for run in runs[0], runs[-1]:
            self.recounts(run, *options)
        if (run := runs[0])["exposure"]["events"] <= stored.LARGEST_EXPORT:
            layout = self.beam.layout
            self.notes["exported"] = run["id"], stored.export(self.cluster, layout, run, *options)
        self.delete(runs[1]["id"], *options)
        self.notes.update(ridden_out=True, held=(since, time.time()))
        for folder, home in zip(aside, folders, strict=True):
            folder.rename(home)
        self.cluster.start()
        return fired and self.await_repair()

    def delete(self, run, *options):
        self.deleted.add(run)
        self.notes.setdefault("deleted", []).append(run)
        return self.command("archive", "delete", self.name, "--run", run, "--yes", *options)

    def etcd_lost(self, how):
        """All three disks are `empty` or `old` at once, or are emptied with everything `stopped`.
        A token that was revoked meanwhile must stay so."""
        token, pids = f"revoked{self.draw.getrandbits(30)}", self.choose("etcd", 3)
        file = self.cluster.folder / f"{token}.toml"
        folders = [self.folder_of(name) for name in self.notes["victims"]]
        self.command("token", "create", token, "--steer", self.name, "--output", file)
        if how == "old":
            self.hold(pids, 0, lambda: [copy(f, f.with_suffix(".spare")) for f in folders])
            self.end(self.choose("ingest", 9) + self.choose("root"))
        time.sleep(2)
        self.command("token", "revoke", token)
        time.sleep(2)

        def spoil():
            for folder in folders:
                shutil.rmtree(folder)
                if how == "old":
                    folder.with_suffix(".spare").rename(folder)
            return True

        if how == "stopped":
            fired = self.everything(spoil)
        else:
            send_signal(pids, signal.SIGSTOP)
            fired = all_are(pids, "T") and spoil() and self.end(pids)
        self.await_repair()
        self.refresh()
        fired = self.end(self.choose("gateway", 9) + self.choose("ingest", 9)) and fired
        self.notes["end"] = time.time()
        time.sleep(2)
        if not self.cluster.run("mask", "show", self.name, "--cluster", file).returncode:
            self.notes["failed"] = "a revoked token works again"
        return fired

    def etcd_away(self):
        """For as long as it takes to save more than a log node holds."""

        def fill():
            self.beam.strength = max(1, FILLING_RATE / self.beam.rate)
            time.sleep(1.2 * self.cluster.settings["log_limit_gb"] * 2**30 / (4 * FILLING_RATE))
            self.beam.strength = 1

        self.notes["ridden_out"] = True
        return self.hold(self.choose("etcd", 3), 0, fill)

    def full_archive(self):
        """Until sources are held back. The operator stops the run, and deletes what there is."""

        def longest_wait():
            time.sleep(0.2)
            return max(sender.waiting() for sender in self.beam.senders.values())

        def is_stuck():
            return longest_wait() > 3 and "archive is full" in self.cluster.run("status").stdout

        self.beam.strength = max(1, FILLING_RATE / self.beam.rate)
        fired = wait_until(is_stuck, 120)
        self.beam.strength = 1
        with self.operator.turn:
            self.operator.order_run("stop", "--no-wait")
            for run in reversed(self.cluster.runs(self.name)):
                if run["exposure"]["events"] and run["id"] not in self.deleted:
                    self.delete(run["id"])
            self.command("archive", "delete", self.name, "--outside-runs", "--yes")
            self.operator.order_run("start")
        return fired
