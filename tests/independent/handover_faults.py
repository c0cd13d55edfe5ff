"""Faults at the moments when something has been shown or acknowledged, and few hold it yet.
A part of `Faults`."""

import contextlib
import signal
import subprocess
import time
from functools import partial

import raw_api
from link_faults import both_ways

from cluster import send_signal, wait_until

# A source sends each piece to only two log nodes while more batches than this wait.
BACKLOG_BATCHES = 64
# A gateway that is not one of the instrument's own stops reading bins this long after a picture.
UNASKED_SECONDS = 30
FATES = "killed", "empty", "old"


def metric(processes, name):
    parts = [part for process in processes for part in (process, *process.get("parts", []))]
    return sum(part.get("metrics", {}).get(name, 0) for part in parts)


class HandoverFaults:
    def handover_cards(self):
        cards = [("one_copy_left", role, how) for role in ("root", "ingest") for how in FATES]
        if self.cluster.network:
            cards += [("unanswered_writer", role) for role in ("root", "ingest")]
        if self.beam:
            cards += [("leaders_die", how) for how in ("one", "both", "paused")]
            cards += [("backlog_loses_a_disk", state) for state in ("counted", "uncounted")]
        if self.cluster.settings.get("gateways", 2) > 2:
            cards += [("unasked_gateway",)]
        return self.shuffled(cards)

    def one_copy_left(self, role, how):
        """Readers take entries that one log node never gets. Then the writer and that node die,
        and one of the two that have them is `killed`, or returns `empty` or `old`."""
        holder, lacking = self.choose("log", 2)
        spoil = self.prepare_disk([holder], how) if how != "killed" else lambda: True
        writers = self.choose(role, 1 if role == "root" else 1000)
        send_signal([lacking], signal.SIGSTOP)
        time.sleep(self.draw.uniform(0.15, 0.5))
        send_signal(writers, signal.SIGSTOP)
        fired = self.hold([holder], 0, lambda: (spoil(), self.end([holder, lacking, *writers])))
        return fired and self.await_repair()

    def unanswered_writer(self, role):
        """The log nodes hear the writer, which does not hear them, and dies before it would."""
        host, fired = self.host_with(role), []
        victims = [p["pid"] for p in self.known if p["host"] == host and p["role"] == role]

        def meanwhile():
            time.sleep(self.draw.uniform(0.15, 0.3))
            fired.append(self.end(victims + self.choose("log")))

        ways = both_ways(self.hosts_of("log"), [host])[::2]
        return self.harm(ways, 2, "drop", meanwhile) and all(fired) and self.await_repair()

    def leaders_die(self, how):
        """Each is struck as a frame appears, until a root has had to save another's bins."""
        for turn in range(60):
            self.known = [p for p in self.cluster.processes("--metrics") if p["pid"]]
            roots = [process for process in self.known if process["role"] == "root"]
            inherited = metric(roots, "inherited_frames_total")
            if turn and inherited > self.notes["inherited"]:
                return True
            leader = [root for root in roots if root["state"] == "leader"]
            survivors = {"one": [r for r in roots if r not in leader], "both": []}.get(how, roots)
            self.notes.update(inherited=metric(survivors, "inherited_frames_total"))
            self.notes["victims"] = [f"{turn + 1} leaders"]
            pids = [root["pid"] for root in (roots if how == "both" else leader)]
            with self.sending_slowly(leader):
                time.sleep(self.draw.uniform(0.2, 0.4))
                self.as_a_frame_is_published(partial(send_signal, pids, signal.SIGSTOP))
            self.hold(pids, 0.3) if how == "paused" else self.end(pids)
            time.sleep(2.5)  # the longest that a process in a crash loop is left dead
        return False

    @contextlib.contextmanager
    def sending_slowly(self, processes):
        """On an idle machine, a frame's bins are saved before a signal can follow its summary."""
        calls = "sendmsg,sendto,writev"
        strace = ["strace", "-fq", f"--trace={calls}", f"--inject={calls}:delay_enter=5ms"]
        traces = {p["pid"]: self.cluster.folder / f"{p['pid']}.strace" for p in processes}
        for trace in traces.values():
            trace.write_text("")
        tracers = [subprocess.Popen([*strace, f"-o{to}", f"-p{pid}"]) for pid, to in traces.items()]
        try:
            wait_until(lambda: all("DELAYED" in trace.read_text() for trace in traces.values()), 5)
            yield
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()

    def as_a_frame_is_published(self, strike):
        frames = self.operator.frames
        count, deadline = len(frames), time.time() + 1
        while len(frames) == count and time.time() < deadline:
            time.sleep(0.0002)
        strike()

    def backlog_loses_a_disk(self, state, seconds=4):
        """The archivers have none of the backlog, and if it is `uncounted` nor have the nodes."""
        away = self.choose("archiver", 1000) + self.choose("node", 1000 * (state == "uncounted"))
        logs = sum(process["role"] == "log" for process in self.known)

        def behind():
            return max(sender.waiting() for sender in self.beam.senders.values())

        def meanwhile():
            fired = self.hold(self.choose("log", logs - 1), float(seconds))
            fired &= behind() * self.table["pulse_hz"] > BACKLOG_BATCHES
            fired &= wait_until(lambda: behind() < 0.5, 60)
            self.notes["victims"] = []
            pids = self.choose("log")
            spoil = self.prepare_disk(pids, "empty")
            self.notes["struck"] = fired and self.hold(pids, 0, lambda: (spoil(), self.end(pids)))

        return self.hold(away, 1, meanwhile) and self.await_repair() and self.notes["struck"]

    def unasked_gateway(self):
        """Nobody asks the last gateway for pictures until it has dropped the bins."""
        last = max(p["name"] for p in self.known if p["role"] == "gateway")

        def has_no_bins():
            time.sleep(1)
            processes = raw_api.health(self.cluster, self.name)["processes"]
            return not metric([p for p in processes if p["name"] == last], "gateway_window_bytes")

        had_bins = not has_no_bins()
        self.cluster.unasked.touch()
        fired = wait_until(has_no_bins, 3 * UNASKED_SECONDS)
        self.cluster.unasked.unlink()
        return had_bins and fired
