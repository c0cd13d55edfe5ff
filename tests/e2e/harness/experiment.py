"""A run in progress, with sources and viewers whose records make a `History`."""

import contextlib
import threading
import time
import tomllib
import urllib.error

from .binning import Binning
from .history import History
from .player import Player, Schedule
from .program import PATIENCE, wait_for

FIRST_PULSE = 9_100_000_001


class Experiment:
    def __init__(self, cluster):
        self.cluster = cluster
        self.binning = Binning(tomllib.loads(cluster.config.read_text())["instrument"][0])
        self.schedule = Schedule(FIRST_PULSE)
        self.players = {}
        self.runs = []
        self._viewers = []
        self._faults = []
        self._glimpses = []
        self._over = threading.Event()
        self._glimpser = threading.Thread(target=self._glimpse, daemon=True)

    def start(self):
        self._viewers = [self.cluster.watch("--after=0") for _ in range(2)]
        for spec in self.cluster.api("")["sources"]:
            bank = self.binning.banks.get(spec["name"])
            self.players[spec["name"]] = Player(self.cluster, spec, bank, self.schedule)
        self.schedule.start_ns = time.time_ns()
        for player in self.players.values():
            player.play()
        self.play(seconds=0.2)
        self.start_run()
        self._glimpser.start()
        self.play(seconds=1.5)
        return self

    def close(self):
        self._over.set()
        self.schedule.end = 0
        for player in self.players.values():
            player.kill()

    @property
    def batches(self):
        return [batch for player in self.players.values() for batch in list(player.batches)]

    def frames(self):
        return self._viewers[0].records()

    def command(self, command, **fields):
        identity = time.time_ns()
        return self.cluster.api("commands", {"command": command, "id": identity, **fields})

    def start_run(self, **fields):
        self.runs.append(self.command("start_run", **fields)["run"])

    def play(self, seconds=0.5):
        """Lets this much more be played, and waits until every viewer has it in complete frames."""
        self._wait_for_windows(self.schedule.under_way() + int(seconds * 60))

    def _wait_for_windows(self, last_pulse):
        def complete(viewer):
            windows = {f["first_pulse"]: f for f in viewer.records()}.values()
            return all(f["complete"] for f in windows if f["first_pulse"] <= last_pulse) and any(
                f["last_pulse"] >= last_pulse for f in windows
            )

        wait_for(lambda: all(map(complete, self._viewers)), f"complete frames up to {last_pulse}")

    @contextlib.contextmanager
    def fault(self):
        """Marks a time of faults. They are undone by the end of the block."""
        start_ns = time.time_ns()
        yield
        self._faults.append((start_ns, time.time_ns()))

    @contextlib.contextmanager
    def striking(self, role, kind, seconds=1, only=None):
        """Has `halvard chaos` strike once, and yields its record while the fault lasts."""
        options = [f"--roles={role}", f"--kinds={kind}", f"--for={seconds}", "--count=1"]
        with self.fault():
            chaos = self.cluster.spawn("chaos", *options, *([f"--only={only}"] if only else []))
            wait_for(lambda: chaos.lines or not chaos.running(), f"a {kind} of a {role}")
            if not chaos.lines:
                chaos.wait()
            (record,) = chaos.records()
            yield record
            chaos.wait()
            if kind == "kill":
                self.wait_for_replacements([{"name": record["name"], "pid": record["pids"][0]}])

    def strike(self, *arguments, **keywords):
        with self.striking(*arguments, **keywords) as record:
            return record

    def wait_for_replacements(self, victims):
        for victim in victims:

            def replaced(victim=victim):
                (now,) = self.cluster.status(name=victim["name"])
                gone = ("dead", "starting", "unreachable", "unknown")
                return now["pid"] not in (None, victim["pid"]) and now["state"] not in gone

            wait_for(replaced, f"{victim['name']} to be replaced")

    def _glimpse(self):
        while not self._over.wait(0.15):
            for histogram in self.binning.histograms:
                with contextlib.suppress(urllib.error.HTTPError, AssertionError, OSError):
                    bins, header = self.cluster.bins(histogram, "run")
                    self._glimpses.append((header["run"], histogram, header["seq"], bins))

    def finish(self):
        """Stops the run and the sources, requires every promise to have held, and says how."""
        self.play()
        end = self.command("stop_run")["at"]
        self.schedule.end = max(end, self.schedule.under_way() + 30)
        for player in self.players.values():
            player.wait()
            player.source.flush(PATIENCE)
        for player in self.players.values():
            player.source.sign_off()
        self._wait_for_windows(self.schedule.end - 1)
        history = self._history()
        violations = history.violations()
        assert not violations, violations
        return history

    def _history(self):
        def all_bins(span):
            return {name: self.cluster.bins(name, span)[0] for name in self.binning.histograms}

        runs = []
        for run in self.runs:
            self.cluster.audited_run(run)
            recount = self.cluster.run("recount", self.cluster.name, "--run", run, check=False)
            print(recount.stdout, recount.stderr)
            found = {"bins": all_bins(f"run:{run}"), "recounted": recount.returncode == 0}
            runs.append(self.cluster.audited_run(run) | found)
        self._over.set()
        self._glimpser.join()
        assert self._glimpses

        viewers = [viewer.records() for viewer in self._viewers]
        firsts = {frame["first_pulse"] for frames in viewers for frame in frames}
        windows = {first: all_bins(f"pulses:{first}-{first}") for first in sorted(firsts)}
        return History(
            self.binning, self.batches, viewers, runs, windows, self._glimpses, self._faults
        )
