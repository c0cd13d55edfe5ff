"""Faults of disks, of what is on them, and of the archiver. A part of `Faults`."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter

import numpy as np

from cluster import all_are, in_background, send_signal, wait_until

SLOW_SYNC_SECONDS = 0.3
FILLING_RATE = 4e6
STORES = "log", "archiver", "etcd"
WRONG_DISKS = "foreign", "sibling", "cloned", "long-cloned"
# A log node keeps a quarter of its limit in reserve, and a sixteenth for its next two files.
FULL_FROM = 2 / 3


def bytes_under(folder):
    """Of the journal files, which are what the limit is about."""
    sizes = subprocess.run(
        ["find", folder, "-name", "*.journal", "-printf", "%s\\n"], capture_output=True
    )
    return sum(map(int, sizes.stdout.split()))


class DiskFaults:
    def folder_of(self, name):
        process = next(process for process in self.known if process["name"] == name)
        return self.cluster.data_of(self.cluster.host_of(process)) / name

    def prepare_disk(self, pids, how):
        """Returns the function that spoils the victim's directory."""
        folder = self.folder_of(self.notes["victims"][0])
        spare = folder.with_suffix(".spare")
        if how == "damaged":
            return lambda: self.flip_bits(folder)
        if how == "torn":
            return lambda: self.tear(folder)
        if how == "old":
            self.hold(pids, 0, lambda: subprocess.run(["cp", "-a", folder, spare], check=True))
            time.sleep(3)

        def replace():
            shutil.rmtree(folder)
            return how == "empty" or spare.rename(folder)

        return replace

    def disk(self, role, how):
        if how in WRONG_DISKS:
            return self.wrong_disk(role, how)
        pids = self.choose(role)
        spoil = self.prepare_disk(pids, how)
        send_signal(pids, signal.SIGSTOP)
        fired = all_are(pids, "T") and spoil()
        return self.end(pids) and self.await_repair() and fired

    def await_repair(self):
        """Only one disk may lack an entry at a time, so the runbook says to wait."""
        self.notes["end"] = time.time()
        time.sleep(2)
        repaired = wait_until(self.is_repaired, 60)
        self.notes["unrepaired"] = not repaired and self.cluster.run("status").stdout
        return True

    def is_repaired(self):
        stores = [p for p in self.cluster.processes("--metrics") if p["role"] in STORES]
        return not any(
            p["state"] != "running" or p["problems"] or p["metrics"].get("log_missing_entries")
            for p in ({"metrics": {}, **store} for store in stores)
        )

    def flip_bits(self, folder):
        flipped = 0
        for path in sorted(path for path in folder.rglob("*") if path.is_file()):
            try:
                with path.open("r+b") as file:
                    content = np.frombuffer(file.read(8 << 20), np.uint8)
                    used = np.flatnonzero(content)
                    for at in self.draw.choices(used, k=3) if used.size else []:
                        flipped += os.pwrite(file.fileno(), bytes([content[at] ^ 16]), int(at))
            except FileNotFoundError:
                continue
        return flipped > 0

    def tear(self, folder):
        """Zeroes the last bytes that were written to a journal or to an archive's chunk."""
        files = [path for end in ("journal", "entries", "wal") for path in folder.rglob(f"*.{end}")]
        for path in sorted(files, key=lambda path: path.stat().st_mtime_ns, reverse=True):
            content = np.memmap(path, np.uint8) if path.stat().st_size else []
            if (used := np.flatnonzero(content)).size:
                content[self.draw.choice(used[-3000:]) :] = 0
                return True
        return False

    def snapshots_are_spread(self):
        """Only watches the log nodes' files, for two intervals between barriers."""
        table, written = self.table, set()
        interval = table.get("barrier_pulses", 50 * table["window_pulses"]) / table["pulse_hz"]
        time.sleep(2 * interval)
        for path in self.cluster.folder.glob("*/log-*/blobs/*"):
            if (at := path.stat().st_mtime - self.notes["start"]) > 0:
                written.add((int(10 * at / interval), path.stem))
        most = max(Counter(tenth for tenth, _ in written).values(), default=0)
        owners = len({owner for _, owner in written})
        self.notes["victims"].append(f"{most} of {owners} in a tenth of the interval")
        # Among a few, chance alone puts several together.
        if most > 4 + owners / 4:
            self.notes["failed"] = "the snapshots came in a burst"
        return owners > 0

    def damaged_snapshots(self):
        folders = sorted(self.cluster.folder.glob("*/log-*/blobs"))
        wait_until(lambda: any(any(folder.iterdir()) for folder in folders), 15)
        return sum(map(self.flip_bits, folders)) and self.end(self.choose("worker", 1000))

    def ailing(self, role, kind, how_many="one"):
        """Through `halvard chaos`. `most` leaves one sound disk, so that no quorum is sound."""
        count = sum(process["role"] == role for process in self.known)
        self.choose(role, 1 if how_many == "one" else count - 1)
        seconds, strikes = 4, []
        for name in self.notes["victims"]:
            file = self.folder_of(name).parent / "client.toml"
            options = "--only", name, "--kinds", kind, "--for", seconds, "--count", 1
            strikes.append(
                self.cluster.spawn("chaos", "--cluster", file, *options, "--every", seconds)
            )
        lines = [strike.stdout.readline() for strike in strikes]
        since = time.time() + 0.2  # a sync that had begun is not affected
        if not all(lines):
            return False
        self.notes["held"] = (
            since,
            min(json.loads(line)["time_ns"] for line in lines) / 1e9 + seconds,
        )
        if how_many == "one":
            self.notes["ridden_out"] = True
        elif kind == "slow-disk":
            self.notes["least_acknowledgement"] = SLOW_SYNC_SECONDS
        return not any(strike.wait() for strike in strikes) and self.await_repair()

    def slow_takeover(self, store, delay, role="ingest", seconds=20):
        """Every sync of every log node, or etcd member, takes `delay` s, and all of `role` die."""
        calls, pids = "fsync,fdatasync", self.choose(store, 1000)
        injection = f"--inject={calls}:delay_enter={float(delay) * 1000:.0f}ms"
        traces = [self.cluster.folder / f"{pid}.strace" for pid in pids]
        strace = ["strace", "-fq", f"--trace={calls}", injection]
        tracers = [
            subprocess.Popen([*strace, f"-o{to}", f"-p{pid}"])
            for pid, to in zip(pids, traces, strict=True)
        ]
        try:
            time.sleep(1 + 2 * float(delay))  # so that the writers die with much uncommitted
            fired, since = self.end(self.choose(role, 1000)), time.time()
            time.sleep(float(seconds))
            waits = [
                min((b.get("answered", np.inf) for b in s.batches if b["due"] > since), default=0)
                - since
                for s in self.beam.senders.values()
            ]
        finally:
            for tracer in tracers:
                tracer.terminate()
            for tracer in tracers:
                tracer.wait()
        self.notes["victims"] = [f"each source saved again after {np.sort(waits).round(1)} s"]
        return fired and all("DELAYED" in trace.read_text() for trace in traces)

    def without_archiver(self, role, seconds=9):
        """What restarts has to rebuild its state while trimmed entries are out of reach."""
        archivers = self.choose("archiver", 1000)

        def meanwhile():
            if role == "snapshots":
                self.notes["struck"] = self.damaged_snapshots()
            else:
                self.notes["struck"] = self.end(self.choose(role, self.draw.choice([1, 1000])))

        return self.hold(archivers, float(seconds), meanwhile) and self.notes["struck"]

    def fullness_of_logs(self):
        """The part of its limit that each log node's journals take, fullest first."""
        logs = [self.folder_of(p["name"]) for p in self.known if p["role"] == "log"]
        limit = self.cluster.settings.get("log_limit_gb", 16) * 2**30
        return sorted((bytes_under(folder) / limit for folder in logs), reverse=True)

    def log_is_full(self):
        """The status says that events are held back, and two log nodes' files bear that out."""
        said = "disks are full, so events are held back" in self.cluster.run("status").stdout
        return said and self.fullness_of_logs()[1] >= FULL_FROM

    def note_when_log_fills(self, seconds):
        """Nothing stands in for an archiver: once the log is full, sources have to wait."""
        had_room = time.time()
        until = had_room + seconds
        while (asked := time.time()) < until:
            if self.log_is_full():
                self.notes["full_since"] = had_room
                break
            had_room = asked
            time.sleep(0.05)
        time.sleep(max(0, until - time.time()))

    def full_log(self, role=None):
        """The archiver is away until sources are held back, and `role` is killed meanwhile."""

        def is_held_back():
            return self.log_is_full() and any(s.waiting() > 2 for s in self.beam.senders.values())

        def meanwhile():
            self.beam.strength = max(1, FILLING_RATE / self.beam.rate)
            self.notes["struck"] = wait_until(is_held_back, 90)
            self.beam.strength = 1
            if role:
                self.notes["struck"] &= self.end(self.choose(role))
            if (most := self.fullness_of_logs()[0]) > 1:
                self.notes["failed"] = f"a log node holds {most} times its limit"

        return self.hold(self.choose("archiver", 1000), 2, meanwhile) and self.notes["struck"]

    def delete_run(self):
        """Deletes an old run's events, while workers rebuild the present one."""
        runs = wait_until(self.finished_runs, 60)
        if not runs:
            return False
        time.sleep(3)  # the archive has the whole run a second or two after it finishes
        killing = in_background(self.end, self.choose("worker", 1000))
        lead_in = ["--with-lead-in"] * self.draw.randrange(2)
        fired = self.delete(runs[0]["id"], *lead_in)
        killing.join()
        return fired
