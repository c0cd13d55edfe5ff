"""The faults. Each returns whether it was seen to take effect."""

import copy
import random
import re
import signal
import time

import halvard
from copy_faults import CopyFaults
from disk_faults import STORES, WRONG_DISKS, DiskFaults
from gap_faults import GapFaults
from handover_faults import HandoverFaults
from link_faults import LinkFaults
from operations import Operations
from power_faults import PowerFaults
from source_faults import SourceFaults

from cluster import all_are, in_background, kernel_state, send_signal, wait_until

ROLES = "worker", "node", "whole-node", "merger", "root", "gateway", "ingest", "log", "etcd"
ROLES += ("archiver",)
HOSTED = "node", "merger", "root", "gateway", "ingest", "log", "archiver"
SPOILT = "empty", "old", "damaged", "torn"
# The log fills in a few seconds if its limit is no more than this.
SMALL_LOG_GB = 0.2


class Faults(
    CopyFaults,
    DiskFaults,
    GapFaults,
    HandoverFaults,
    LinkFaults,
    Operations,
    PowerFaults,
    SourceFaults,
):
    def __init__(self, cluster, layout, beam, operator, viewers, seed, longest_pause):
        self.cluster, self.beam, self.viewers = cluster, beam, viewers
        self.name, self.table = layout.name, layout.table
        self.draw, self.longest_pause = random.Random(seed + 2), longest_pause
        self.notes, self.operator, self.deleted = {}, operator, set()
        self.absent = set() if self.table["processes"].get("mergers") else {"merger"}

    def present(self, roles):
        return [role for role in roles if role not in self.absent]

    def deck(self):
        """Every fault once, shuffled, as a method's name and its arguments."""
        links = self.link_cards() if self.cluster.network else []
        cards = self.process_cards() + links + self.disk_cards() + self.gap_cards()
        return self.shuffled(cards + self.handover_cards())

    def process_cards(self):
        cards = [(kind, role) for kind in ("kill", "pause", "slow") for role in ROLES]
        cards += [("everything_and_a_disk", "log", how) for how in SPOILT]
        cards += [("everything_and_a_disk", "archiver", h) for h in SPOILT if h != "damaged"]
        cards += [("everything_and_a_disk", "etcd", how) for how in SPOILT if how != "old"]
        cards += [
            ("crash_loop", role) for role in ("worker", self.draw.choice(self.present(HOSTED)))
        ]
        cards += [("kill_without", "etcd", r) for r in ("root", "ingest", "log", "gateway")]
        cards += [("kill_without", "log", role) for role in ("root", "ingest", "whole-node")]
        plain = ["two_at_once", "second_during_recovery"] * 4 + ["everything"] * 2
        plain += ["up_killed", "up_paused", "no_quorum", "no_etcd", "redeploy", "drain"]
        plain += ["damaged_snapshots", "whole_role", "whole_role", "storm", "storm"]
        plain += ["pair"] * 8 + ["stuck_viewers", "long_pause"]
        plain += ["up_slow", "redeploy_new", "redeploy_broken", "upgrade", "snapshots_are_spread"]
        for kind in "slow-disk", "full-disk", "fail-sync":
            cards += [("ailing", "log", kind, "one"), ("ailing", "log", kind, "most")]
            cards += [("ailing", "archiver", kind)]
        cards += [
            ("without_archiver", r) for r in ("worker", "snapshots", "root", "gateway", "log")
        ]
        if self.beam and self.cluster.settings.get("log_limit_gb", 16) <= SMALL_LOG_GB:
            cards += [("full_log", role) for role in ("worker", "root", "ingest", "log")]
        if self.cluster.settings["logs"] >= 5:
            cards += [("log_nodes_leave", "2"), ("log_nodes_leave", "3"), ("frames_move_away",)]
        if not self.cluster.network:
            cards += [("grow", "logs"), ("grow", "nodes")]
        if self.beam:
            plain += ["zombie_source", "zombie_source", "paused_source", "slow_source", "node_gone"]
            plain += ["silent_source", "killed_source", "killed_source", "bad_batches"]
            plain += ["wrong_clock", "pulse_jump", "overload", "closed_source"]
        cards += [(name,) for name in plain]
        return self.shuffled(cards)

    def shuffled(self, cards):
        """The last is played first. A cloned log disk is known for one only until every stream has
        a new writer, and a scrub of the archives soon takes minutes. A client that a fault has sent
        to the last gateway goes on asking it."""
        cards = [card for card in cards if self.absent.isdisjoint(card)]
        self.draw.shuffle(cards)
        early = {("every_disk", "archiver", "damaged"): 1, ("every_disk", "log", "cloned"): 2}
        early["unasked_gateway",] = 3
        return sorted(cards, key=lambda card: early.get(card, 0))

    def disk_cards(self):
        cards = [("every_disk", role, how) for role in STORES for how in SPOILT + WRONG_DISKS[:3]]
        cards += [("every_disk", "log", "long-cloned")]
        cards += [("etcd_lost", how) for how in ("empty", "old", "stopped")]
        if self.beam:
            cards += [("host_gone", "log"), ("host_gone", "archiver")]
            if self.cluster.settings.get("log_limit_gb", 16) <= SMALL_LOG_GB:
                cards += [("etcd_away",)]
        return self.shuffled(cards)

    def gap_cards(self):
        cards = [("timing_gap", how) for how in ("silent", "closes", "fifth")]
        cards += [("declared_loss",), ("bank_signs_off",), ("killed_mid_batch",)] * 2
        cards += [("timing_restart", *victim) for victim in ([], ["root"], ["ingest"])]
        cards += [("stale_commands", "gateway"), ("stale_commands", "ingest"), ("closed_source",)]
        return self.shuffled(cards) if self.beam else []

    def link_cards(self):
        cards = [("cut", r, way) for r in (*HOSTED, "clients") for way in ("in", "out", "both")]
        cards += [("cut_from", "root", r) for r in ("root", "merger", "log")]
        cards += [("cut_from", r, "log") for r in ("node", "merger", "ingest", "gateway", "log")]
        cards += [("cut_from", "root", "node")] * len(self.absent)
        cards += [("cut_from", "merger", "node"), ("cut_from", "ingest", "clients")]
        cards += [("flaky", r, harm) for r in HOSTED for harm in ("reset", "lossy")]
        cards += [("lost_host", role) for role in HOSTED]
        cards += [("cut_quorum",), ("gateway_keeps_one_log_node",), *[("split",), ("tangle",)] * 2]
        cards += [("sources_lose_log_nodes", count) for count in ("1", "2", "99")]
        return self.shuffled(cards)

    def strike(self, card):
        self.notes = {"name": " ".join(card), "victims": []}
        self.known = [process for process in self.cluster.processes() if process["pid"]]
        if self.beam and self.beam.swings:
            self.beam.swing_soon(self.draw.uniform(0, 0.4))
            time.sleep(0.2)
        self.notes["start"] = time.time()
        fired = getattr(self, card[0])(*card[1:])
        return {"end": time.time(), **self.notes, "fired": bool(fired)}

    def choose(self, role, count=1):
        among = [p for p in self.known if p["role"] == role.removeprefix("whole-")]
        if count == 1 and role == "root":
            among = [p for p in among if p["state"] == "leader"] or among
        if count == 1 and self.beam and self.beam.swings and self.draw.randrange(2):
            among = among[:2]  # a quiet source's events go to its first shares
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
        self.notes.update(ridden_out=True, held=(time.time() - 0.1, time.time() + 0.1))
        return self.end(self.choose(role))

    def kill_any(self):
        return self.end(self.choose(self.draw.choice(self.present(ROLES))))

    def pause(self, role, seconds=None):
        lengths = [0.05, 0.12, 0.4, 2, 2, self.longest_pause]
        self.notes["ridden_out"] = True
        return self.hold(self.choose(role), float(seconds or self.draw.choice(lengths)))

    def long_pause(self, role=None, seconds=60):
        """Past the 30 s after which sources go home and silent log nodes lose their places."""
        role, self.notes["ridden_out"] = role or self.draw.choice(self.present(ROLES)), True
        if role != "archiver":
            return self.hold(self.choose(role), float(seconds))
        return self.hold(self.choose(role), 0, lambda: self.note_when_log_fills(float(seconds)))

    def pair(self):
        """Any two faults that overlap, on different roles. Only one of them loses data."""
        one, other = self.draw.sample(self.present(HOSTED), 2)
        firsts = [("pause", one, "2"), ("slow", one), ("pause", one, "4")]
        seconds = [("kill", other), ("pause", other, "1"), ("slow", other)]
        if "log" not in (one, other):
            firsts += [("ailing", "log", "slow-disk"), ("ailing", "log", "fail-sync")]
            firsts += [("disk", "log", "empty"), ("disk", "log", "damaged")]
        if self.cluster.network:
            firsts += [("cut", one, way, "3") for way in ("in", "out", "both")]
            seconds += [("cut", other, way, "2") for way in ("in", "out")]
        cards, fired = (self.draw.choice(firsts), self.draw.choice(seconds)), []

        def play(card):
            twin = copy.copy(self)
            twin.notes = {"victims": [], "start": time.time()}
            fired.append(getattr(twin, card[0])(*card[1:]) and not twin.notes.get("unrepaired"))
            self.notes["victims"].append(" ".join([*card, *twin.notes["victims"]]))
            self.notes["end"] = max(twin.notes.get("end", time.time()), self.notes.get("end", 0))

        thread = in_background(play, cards[0])
        time.sleep(self.draw.choice([0, 0.03, 0.08, 0.3]))
        play(cards[1])
        thread.join()
        return fired == [True, True]

    def crawl(self, pids):
        stall, fired = self.draw.uniform(0.02, 0.15), False
        while time.time() < self.notes["start"] + 2:
            fired |= self.hold(pids, stall)
            time.sleep(stall / 9)
        return fired

    def slow(self, role):
        return self.crawl(self.choose(role))

    def crash_loop(self, role):
        """For 8 s, one process is killed as soon as the status shows it."""
        deaths = self.end(self.choose(role))
        while time.time() < self.notes["start"] + 8:
            lives = [p for p in self.cluster.processes() if p["name"] in self.notes["victims"]]
            deaths += self.end([process["pid"] for process in lives if process["pid"]])
            time.sleep(0.02)
        self.notes.update(ridden_out=True, held=(self.notes["start"], time.time()), deaths=deaths)
        time.sleep(2)  # the longest that a process in a crash loop is left dead
        return deaths > 2

    def node_gone(self):
        """A node never wakes. The others must account for its part of the run under way."""
        pids = self.choose("whole-node")

        def others_take_over():
            number = self.cluster.runs(self.name)[0]["id"]

            def is_audited():
                time.sleep(0.5)
                runs = self.cluster.runs(self.name)
                return any(run["id"] >= number and run["audit"] == "equal" for run in runs)

            if not wait_until(is_audited, 120):
                self.notes["failed"] = f"run {number} was not audited without the node"
            self.end(pids)

        self.notes["ridden_out"] = True
        return self.hold(pids, 0, others_take_over)

    def kill_without(self, lacking, role):
        """A takeover is due while etcd, or a quorum of the log, is away."""
        count = sum(process["role"] == lacking for process in self.known)
        paused, killed = self.choose(lacking, count - 1), self.choose(role)
        return (
            self.hold(paused, 3, lambda: self.notes.update(struck=self.end(killed)))
            and (self.notes["struck"])
        )

    def two_at_once(self):
        paused, killed = (
            self.choose(role) for role in self.draw.sample(self.present(ROLES[2:]), 2)
        )
        return self.hold(paused, self.draw.uniform(0.1, 2), lambda: self.end(killed))

    def second_during_recovery(self):
        """Kills a process that takes over, and then strikes its heir or what the heir needs."""
        first = self.draw.choice(self.present(["root", "ingest", "log", "whole-node", "merger"]))
        victims = self.choose(first)
        self.known = [process for process in self.known if process["pid"] not in victims]
        second = self.choose(self.draw.choice([first, first, "log", "etcd", "root"]))
        fired = self.end(victims)
        time.sleep(self.draw.uniform(0, 0.06))
        return fired and (self.end(second) if self.draw.random() < 0.6 else self.hold(second, 1))

    def whole_role(self, role=None):
        role = role or self.draw.choice(self.present(ROLES[:2] + ROLES[3:]))
        return self.end(self.choose(role, 1000))

    def storm(self):
        """Kills and pauses that overlap, about ten a second, with no time to recover."""
        threads, fired = [], 0
        while time.time() < self.notes["start"] + 5:
            pids = self.choose(self.draw.choice([*self.present(ROLES), "root", "ingest", "log"]))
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

    def supervisors(self):
        return [up.pid for up in self.cluster.ups.values()]

    def everything(self, while_down=lambda: True):
        senders = [sender.child.pid for sender in self.beam.senders.values()] if self.beam else []
        senders = senders if self.draw.random() < 0.5 else []
        pids = [*self.supervisors(), *(process["pid"] for process in self.known), *senders]
        send_signal(pids, signal.SIGSTOP)
        fired = self.end(pids)
        fired = while_down() and fired
        time.sleep(0.5)
        self.cluster.start()
        return fired

    def everything_and_a_disk(self, role, how):
        spoil = self.prepare_disk(self.choose(role), how)
        return self.everything(spoil) and self.await_repair()

    def in_a_backlog(self, outage, second, when="during", seconds=10):
        """A second fault while a backlog has only two copies: `during` the catch-up or `after`."""
        if outage == "everything":
            fired = self.everything(lambda: not time.sleep(float(seconds)))
        else:
            count = sum(process["role"] == "log" for process in self.known)
            fired = self.hold(self.choose("log", count - 1), float(seconds))
        self.notes["victims"], restored = [], time.time()

        def behind():
            return max(sender.waiting() for sender in self.beam.senders.values())

        during = when == "during"
        timely = wait_until(lambda: behind() < (0.6 * float(seconds) if during else 0.5), 30)
        timely = timely and (behind() > 1 or not during)
        moment = f"{time.time() - restored:.1f} s on, {behind():.1f} s behind"
        self.refresh()
        if second == "empty":
            struck = self.disk("log", "empty")
        elif second == "everything":
            struck = self.everything_and_a_disk("log", "empty")
        else:
            struck = self.end(self.choose(second)) and self.await_repair()
        self.notes["victims"].append(moment)
        return fired and struck and timely

    def up_killed(self):
        fired = self.end(self.supervisors()) and self.kill_any()
        time.sleep(1)
        self.cluster.start()
        return fired

    def up_paused(self, seconds=1.5):
        return self.hold(self.supervisors(), float(seconds), self.kill_any)

    def up_slow(self):
        return self.kill_any() and self.crawl(self.supervisors())

    def no_quorum(self):
        logs = sum(process["role"] == "log" for process in self.known)

        def ask_why():
            time.sleep(3)
            problems = halvard.connect(self.name, self.cluster.client_file).state()["problems"]
            if not any("log" in problem for problem in problems):
                self.notes["failed"] = f"viewers are not told why: {problems}"

        self.notes["least_acknowledgement"] = 1000
        return self.hold(self.choose("log", logs - 1), 1, ask_why)

    def log_nodes_leave(self, count):
        """One after another, so that streams move to the spares, and then the readers restart."""
        pids = self.choose("log", int(count))

        def next_one(rest):
            time.sleep(4)
            if rest:
                self.hold(rest[:1], 0, lambda: next_one(rest[1:]))
            else:
                self.notes["struck"] = self.whole_role(self.draw.choice(self.present(ROLES[:7])))
                time.sleep(3)

        self.notes["struck"] = False
        return self.hold(pids[:1], 0, lambda: next_one(pids[1:])) and self.notes["struck"]

    def frames_move_away(self):
        """The frames' three nodes are paused in turn, so that only spares are left."""
        listing = self.cluster.run("log", "list").stdout
        stream = re.search(rf"^{self.name}/frames:.*(\n .*)+", listing, re.MULTILINE)
        self.notes["victims"], moved = re.findall(r"log-\d+", stream[1]), []
        pids = [p["pid"] for p in self.known if p["name"] in self.notes["victims"]]

        def next_one(rest):
            time.sleep(4)
            if rest:
                self.hold(rest[:1], 0, lambda: next_one(rest[1:]))
            else:
                moved.append(time.time())
                time.sleep(4)

        fired = self.hold(pids[:1], 0, lambda: next_one(pids[1:]))
        self.notes.update(ridden_out=True, held=(*moved, time.time()))
        return fired and len(pids) == 3

    def no_etcd(self):
        return self.hold(self.choose("etcd", 3), 4)
