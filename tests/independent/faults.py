"""The faults. Each returns whether it was seen to take effect."""

import os
import random
import shutil
import signal
import subprocess
import time

import halvard
import numpy as np

from cluster import in_background, kernel_state, send_signal, wait_until

ROLES = "worker", "node", "whole-node", "merger", "root", "gateway", "ingest", "log", "etcd"
ROLES += ("archiver",)


def all_are(pids, state):
    return bool(pids) and wait_until(lambda: all(kernel_state(pid) == state for pid in pids), 10)


class Faults:
    def __init__(self, cluster, name, beam, seed, longest_pause):
        self.cluster, self.name, self.beam = cluster, name, beam
        self.draw, self.longest_pause = random.Random(seed + 2), longest_pause
        self.notes = {}

    def deck(self):
        """Every fault once, shuffled, as a method's name and its arguments."""
        cards = [(kind, role) for kind in ("kill", "pause", "slow") for role in ROLES]
        cards += [("disk", r, how) for r in ("log", "etcd") for how in ("empty", "old", "damaged")]
        cards += [("everything_and_a_disk", "log", how) for how in ("empty", "old", "damaged")]
        cards += [("everything_and_a_disk", "etcd", how) for how in ("empty", "damaged")]
        plain = ["two_at_once", "second_during_recovery"] * 4 + ["everything"] * 2
        plain += ["up_killed", "up_paused", "no_quorum", "no_etcd", "redeploy", "drain"]
        plain += ["damaged_snapshots", "whole_role", "whole_role", "storm", "storm"]
        if self.beam:
            plain += ["silent_source", "killed_source", "killed_source", "bad_batches"]
            plain += ["wrong_clock", "pulse_jump", "overload", "closed_source"]
        cards += [(name,) for name in plain]
        self.draw.shuffle(cards)
        return cards

    def strike(self, card):
        self.notes = {"name": " ".join(card), "victims": []}
        self.known = [process for process in self.cluster.processes() if process["pid"]]
        self.notes["start"] = time.time()
        fired = getattr(self, card[0])(*card[1:])
        return {"end": time.time(), **self.notes, "fired": bool(fired)}

    def choose(self, role, count=1):
        among = [p for p in self.known if p["role"] == role.removeprefix("whole-")]
        if count == 1 and role == "root":
            among = [p for p in among if p["state"] == "leader"] or among
        chosen = self.draw.sample(among, min(count, len(among)))
        self.notes["victims"] += [process["name"] for process in chosen]
        crew = [p for p in self.known if chosen and p.get("node") == chosen[0]["name"]]
        self.notes["workers"] = [process["name"] for process in crew or chosen]
        if role == "whole-node":
            chosen += crew
        return [process["pid"] for process in chosen]

    def end(self, pids):
        alive = [pid for pid in pids if kernel_state(pid) != "X"]
        send_signal(alive, signal.SIGKILL)
        return all_are(alive, "X")

    def hold(self, pids, seconds, meanwhile=lambda: None):
        send_signal(pids, signal.SIGSTOP)
        try:
            stopped = wait_until(lambda: all(kernel_state(pid) in "TX" for pid in pids), 10)
            fired, since = stopped and "T" in map(kernel_state, pids), time.time()
            meanwhile()
            time.sleep(seconds)
            self.notes["held"] = since, time.time()
        finally:
            send_signal(pids, signal.SIGCONT)
        return fired

    def kill(self, role):
        return self.end(self.choose(role))

    def pause(self, role, seconds=None):
        lengths = [0.05, 0.12, 0.4, 2, 2, self.longest_pause]
        return self.hold(self.choose(role), float(seconds or self.draw.choice(lengths)))

    def slow(self, role):
        pids, stall, fired = self.choose(role), self.draw.uniform(0.02, 0.15), False
        while time.time() < self.notes["start"] + 2:
            fired |= self.hold(pids, stall)
            time.sleep(stall / 9)
        return fired

    def two_at_once(self):
        paused, killed = (self.choose(role) for role in self.draw.sample(ROLES[2:], 2))
        return self.hold(paused, self.draw.uniform(0.1, 2), lambda: self.end(killed))

    def second_during_recovery(self):
        """Kills a process that takes over, and then strikes its heir or what the heir needs."""
        first = self.draw.choice(["root", "ingest", "log", "whole-node", "merger"])
        victims = self.choose(first)
        self.known = [process for process in self.known if process["pid"] not in victims]
        second = self.choose(self.draw.choice([first, first, "log", "etcd", "root"]))
        fired = self.end(victims)
        time.sleep(self.draw.uniform(0, 0.06))
        return fired and (self.end(second) if self.draw.random() < 0.6 else self.hold(second, 1))

    def whole_role(self):
        return self.end(self.choose(self.draw.choice(ROLES[:2] + ROLES[3:]), 1000))

    def storm(self):
        """Kills and pauses that overlap, about ten a second, with no time to recover."""
        threads, fired = [], 0
        while time.time() < self.notes["start"] + 5:
            pids = self.choose(self.draw.choice([*ROLES, "root", "ingest", "log"]))
            if self.draw.random() < 0.5:
                threads.append(in_background(self.hold, pids, self.draw.uniform(0.05, 0.8)))
            elif self.end(pids):
                fired += 1
            else:
                self.known = [process for process in self.cluster.processes() if process["pid"]]
            time.sleep(self.draw.uniform(0, 0.12))
        for thread in threads:
            thread.join()
        time.sleep(2)  # the longest that a process in a crash loop is left dead
        return fired

    def everything(self, while_down=lambda: True):
        senders = [sender.child.pid for sender in self.beam.senders.values()] if self.beam else []
        senders = senders if self.draw.random() < 0.5 else []
        pids = [self.cluster.up.pid, *(process["pid"] for process in self.known), *senders]
        send_signal(pids, signal.SIGSTOP)
        fired = self.end(pids)
        fired = while_down() and fired
        time.sleep(0.5)
        self.cluster.start()
        return fired

    def everything_and_a_disk(self, role, how):
        spoil = self.prepare_disk(self.choose(role), how)
        return self.everything(spoil) and self.await_repair()

    def up_killed(self):
        fired = self.end([self.cluster.up.pid]) and self.kill(self.draw.choice(ROLES))
        time.sleep(1)
        self.cluster.start()
        return fired

    def up_paused(self):
        return self.hold([self.cluster.up.pid], 1.5, lambda: self.kill(self.draw.choice(ROLES)))

    def no_quorum(self):
        logs = sum(process["role"] == "log" for process in self.known)

        def ask_why():
            time.sleep(3)
            problems = halvard.connect(self.name, self.cluster.client_file).state()["problems"]
            if not any("log" in problem for problem in problems):
                self.notes["failed"] = f"viewers are not told why: {problems}"

        return self.hold(self.choose("log", logs - 1), 1, ask_why)

    def no_etcd(self):
        return self.hold(self.choose("etcd", 3), 4)

    def prepare_disk(self, pids, how):
        """Returns the function that spoils the victim's directory."""
        folder = self.cluster.data / self.notes["victims"][0]
        spare = folder.with_suffix(".spare")
        if how == "damaged":
            return lambda: self.flip_bits(folder)
        if how == "old":
            self.hold(pids, 0, lambda: subprocess.run(["cp", "-a", folder, spare], check=True))
            time.sleep(3)

        def replace():
            shutil.rmtree(folder)
            return how == "empty" or spare.rename(folder)

        return replace

    def disk(self, role, how):
        pids = self.choose(role)
        spoil = self.prepare_disk(pids, how)
        send_signal(pids, signal.SIGSTOP)
        fired = all_are(pids, "T") and spoil()
        return self.end(pids) and self.await_repair() and fired

    def await_repair(self):
        """Only one disk may lack an entry at a time, so the runbook says to wait."""
        self.notes["end"] = time.time()
        time.sleep(2)
        self.notes["unrepaired"] = not wait_until(self.is_repaired, 60)
        return True

    def is_repaired(self):
        stores = [p for p in self.cluster.processes("--metrics") if p["role"] in ("log", "etcd")]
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

    def damaged_snapshots(self):
        folders = sorted(self.cluster.data.glob("log-*/blobs"))
        wait_until(lambda: any(any(folder.iterdir()) for folder in folders), 15)
        return sum(map(self.flip_bits, folders)) and self.end(self.choose("worker", 1000))

    def command(self, *arguments):
        done = self.cluster.run(*arguments)
        if done.returncode:
            self.notes["failed"] = f"{arguments}: {done.stderr}"
        return done.returncode == 0

    def redeploy(self):
        workers = [process["pid"] for process in self.known if process["role"] == "worker"]
        return self.command("redeploy", self.name) and all_are(workers, "X")

    def drain(self):
        self.choose("node")
        order = "drain", self.name, self.notes["victims"][0]
        self.command(*order)
        time.sleep(2)
        fired = any(process["state"] == "draining" for process in self.cluster.processes())
        return self.command(*order, "--undo") and fired

    def any_sender(self, name=None):
        sender = self.beam.senders[name or self.draw.choice(list(self.beam.senders))]
        self.notes["victims"].append(sender.name)
        return sender

    def silent_source(self, name=None, seconds=None):
        sender = self.any_sender(name)
        sender.silent = True
        time.sleep(float(seconds or self.draw.choice([1, 3, self.longest_pause])))
        fired, sender.silent = "sent" not in sender.batches[-1], False
        return fired

    def closed_source(self):
        """An operator signs a silent source off. It returns, and its backlog is refused."""
        sender = self.any_sender(self.draw.choice(list(self.beam.layout.detectors)))
        sender.silent = True
        time.sleep(1)
        fired = self.command("source", "close", self.name, sender.name)
        time.sleep(1)
        sender.silent, count = False, len(sender.batches)
        back = wait_until(lambda: "saved" in [b.get("outcome") for b in sender.batches[count:]], 30)
        return fired and back

    def killed_source(self):
        """With a backlog in flight, and at times with its ingest gone as well."""
        sender = self.any_sender()
        lives = len(sender.lives)
        self.hold([sender.child.pid], 0.3)
        time.sleep(self.draw.uniform(0, 0.004))
        self.end([sender.child.pid, *self.choose("ingest", self.draw.randrange(2))])
        return wait_until(lambda: len(sender.lives) > lives, 30)

    def bad_batches(self):
        self.beam.send_bad_batches(self.draw.choice(list(self.beam.layout.detectors)))
        time.sleep(0.5)
        return True

    def wrong_clock(self):
        self.beam.clock_error_ns = self.draw.choice([-86400, -30, 30, 86400]) * 10**9
        self.notes["victims"].append(f"{self.beam.clock_error_ns // 10**9} s")
        fired = self.kill("root") if self.draw.random() < 0.5 else True
        time.sleep(1.5)
        self.beam.clock_error_ns = 0
        return fired

    def pulse_jump(self):
        self.beam.jump_by = self.draw.choice([1, 11, 10**4, 10**10])
        return wait_until(lambda: not self.beam.jump_by, 5)

    def overload(self):
        """Four times the events, while the log nodes and workers run a tenth of the time."""
        self.beam.strength, self.notes["start"] = 4, time.time()
        pids = [p["pid"] for p in self.known if p["role"] in ("log", "worker")]

        def starve(pid):
            while time.time() < self.notes["start"] + 4:
                self.hold([pid], random.uniform(0.1, 0.4))
                time.sleep(0.01)

        for thread in [in_background(starve, pid) for pid in pids]:
            thread.join()
        self.beam.strength = 1
        return "held" in self.notes
