"""One cluster of real processes, in a directory of its own and on ports that it picks."""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import struct
import tempfile
import time
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import numpy as np
import psutil

from .program import PATIENCE, PROGRAM, Child, halvard, wait_for
from .signals import wait_for_end, wait_for_pause

# Processes inherit this variable, so it finds ours even after `halvard up` has been killed.
MARK = "HALVARD_TEST_DIRECTORY"
# `halvard status` gives each process a second. One that misses this many in a row is hung.
STATUS_TRIES = 8

UNHEARD = ("unreachable", "unknown")


def _wind_down(generator):
    """Once it is interrupted, it gives its backlog only 5 s. So that is saved first."""

    def has_caught_up():
        return any(one["time_ns"] > time.time_ns() - 2e9 for one in generator.ledger()[-1:])

    wait_for(lambda: has_caught_up() or not generator.running(), "the backlog to be saved")
    return generator.stop()


def _was_too_slow(process):
    """It runs, but gave no report. A worker's comes from its node, which may be paused."""
    return process["state"] in UNHEARD and process["pid"] and process["role"] != "worker"


# As a cluster's `env`, it begins at the previous release's format level, as after an upgrade.
UNRAISED = {"HALVARD_BEGIN_UNRAISED": "1"}


class Cluster:
    def __init__(self, config, env=None, program=PROGRAM):
        """`config` is the text of a facility file. Methods address its first instrument."""
        self.program = program
        # Short, because the path of a Unix socket holds only 107 bytes.
        self.directory = Path(tempfile.mkdtemp(prefix="halvard-"))
        self.data = self.directory / "data"
        self.client_file = self.data / "client.toml"
        self.config = self.directory / "facility.toml"
        self.config.write_text(config)
        self.name = tomllib.loads(config)["instrument"][0]["name"]
        self.env = os.environ | {
            "HALVARD_CLUSTER": str(self.client_file),
            "HALVARD_DISK_FAULTS": "1",
            "XDG_STATE_HOME": str(self.directory / "state"),
            MARK: str(self.directory),
        }
        for sanitizer in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
            options = os.environ.get(sanitizer, "")
            self.env[sanitizer] = f"{options} log_path={self.directory}/sanitizer"
        self.env |= env or {}
        self.up = None
        self.ready = None
        self._children = []
        self._numbers = itertools.count()

    # Life

    def start(self, *options):
        """Runs `halvard up` until it is ready. After `stop` or a kill, this resumes."""
        self.up = up = self.spawn("up", self.config, "--data", self.data, *options)

        def ready_line():
            assert up.running(), f"halvard up ended:\n{up.errors()[-4000:]}"
            return next((line for _, line in up.lines if line.startswith("ready")), None)

        self.ready = wait_for(ready_line, "the cluster to be ready")
        return self

    def install(self, program):
        """Puts a copy at the path that all later commands run, as a package does."""
        self.program = self.directory / "halvard"
        Path(shutil.copy(program, self.directory / "installing")).rename(self.program)

    def stop(self):
        """Interrupts `halvard up`, and returns its exit code."""
        return self.up.stop()

    def members(self):
        """The live processes that `halvard up` started, directly or not, and itself."""
        clients = {
            child.pid for child in self._children if child is not self.up and child.running()
        }
        return [process for process in self.processes() if process.pid not in clients]

    def kill_everything(self):
        """Kills all members as one, so that none sees another die. Returns how many there were."""
        killed = self._kill(self.members)
        self.up.wait(check=False)
        return killed

    @staticmethod
    def _kill(find):
        killed = set()
        while members := find():
            for how in (signal.SIGSTOP, signal.SIGKILL):
                for process in members:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(how)
            for process in members:
                wait_for_end(process.pid)
                killed.add(process.pid)
        return len(killed)

    def close(self):
        """Ends every process, deletes the data, and fails if a process broke an invariant."""
        # Other hosts' `halvard up` are among the children, and would start their processes again.
        self._kill(self.processes)
        self._kill(self._senders)
        for child in self._children:
            child.stop(signal.SIGKILL)
        reports = [file.read_text(errors="replace") for file in self.directory.glob("sanitizer*")]
        for log in sorted([*self.directory.glob("*.log"), *self.data.glob("logs/*.log")]):
            text = log.read_text(errors="replace")
            reports += re.findall(r".*(?:broken invariant|terminate called).*", text, re.I)
            if text.count("\n") > text.count('"started"'):
                # pytest shows this only if the test failed.
                print(f"--- {log.relative_to(self.directory)}\n{text[-3000:]}")
        if not os.environ.get("HALVARD_KEEP_DATA"):
            shutil.rmtree(self.directory)
        assert not reports, "\n".join(reports)[:20000]

    def processes(self):
        """Every live process of its hosts and its commands."""
        found = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if self._is_ours(process):
                    found.append(process)
        return found

    def _is_ours(self, process):
        return process.environ().get(MARK) == str(self.directory)

    def _senders(self):
        """The `halvard send` of each Python source that is still open. Those lack the mark."""
        return [
            process
            for process in psutil.process_iter(["cmdline"])
            if (words := process.info["cmdline"] or [])[1:2] == ["send"]
            and any(f"{self.directory}/" in word for word in words)
        ]

    # Commands

    def run(self, *arguments, check=True):
        """Runs a `halvard` command against this cluster."""
        return halvard(*arguments, check=check, env=self.env, program=self.program)

    def spawn(self, *arguments):
        """Starts a `halvard` command against this cluster, in the background."""
        log = self.directory / f"{next(self._numbers)}-{arguments[0]}.log"
        self._children.append(Child([self.program, *arguments], log, self.env))
        return self._children[-1]

    def start_generator(self, seconds, *options, rate="100k", seed=7, run=True, name=None):
        """Returns a `Child` whose `ledger()` gives the pulses acknowledged so far.

        Its `wind_down()` is a `stop()` that loses no backlog.
        """
        file = self.directory / f"{next(self._numbers)}-ledger.jsonl"
        file.touch()
        options += ("--rate", rate, "--seconds", seconds, "--seed", seed, "--ledger", file)
        child = self.spawn("generate", name or self.name, *options, *(["--run"] if run else []))
        child.ledger = lambda: [json.loads(line) for line in file.read_text().split("\n")[:-1]]
        child.wind_down = lambda: _wind_down(child)
        return child

    def generate(self, seconds, *options, **keywords):
        """Plays the instrument to the end, and returns the ledger."""
        generator = self.start_generator(seconds, *options, **keywords)
        generator.wait()
        return generator.ledger()

    def watch(self, *options, name=None):
        """Returns a `Child` whose `records()` are the frames, by default those from now on."""
        if not any(str(option).startswith("--after") for option in options):
            # Left to itself, it would begin whenever it has connected.
            options += ("--after", self.api("frames", last=0, name=name)["seq"])
        return self.spawn("watch", name or self.name, "--json", *options)

    def status(self, role=None, metrics=False, **fields):
        """The processes of `halvard status --json` that have these fields."""
        wanted = fields | ({"role": role} if role else {})
        for _ in range(STATUS_TRIES):
            shown = self.run("status", "--json", *(["--metrics"] if metrics else []), check=False)
            everyone = json.loads(shown.stdout)["processes"]
            if not any(map(_was_too_slow, everyone)):
                break
        return [one for one in everyone if all(one.get(k) == v for k, v in wanted.items())]

    def process(self, role=None, **fields):
        """Waits for a live process with these fields, and returns the first."""
        return self._wait_for_status(
            lambda: next((one for one in self.status(role, **fields) if one.get("pid")), None),
            f"a live process with {role or ''} {fields}",
        )

    def roll_call(self, *options, roles=None):
        """Every process, from a status in which none was too slow to give its pid."""

        def attempt():
            shown = json.loads(self.run("status", "--json", *options, check=False).stdout)
            called = [one for one in shown["processes"] if not roles or one["role"] in roles]
            return all(one["pid"] for one in called) and called

        return self._wait_for_status(attempt, "every process to answer")

    def kill(self, role=None, **fields):
        """Kills a live process. If the one that it finds is replaced first, it looks again."""

        def attempt():
            victim = self.process(role, **fields)
            with contextlib.suppress(psutil.NoSuchProcess):
                if self._is_ours(found := psutil.Process(victim["pid"])):
                    found.kill()
                    return victim
            return None

        self.wait_for_death(wait_for(attempt, f"a {role or 'process'} {fields} to kill"))

    def kill_all(self, *roles):
        """Kills every process of these roles, once any that were killed before are back."""
        victims = self.roll_call(roles=roles)
        for victim in victims:
            self.signal(victim, signal.SIGKILL)
        for victim in victims:
            self.wait_for_death(victim)

    def signal(self, process, how):
        """Signals a process from `status`. Fails if it is gone, as the fault then never fired."""
        if process["pid"] is None and process["state"] in UNHEARD:
            # It was too slow for that one status.
            named = {key: process.get(key) for key in ("name", "instrument")}
            process["pid"] = self.process(**named)["pid"]
        victim = psutil.Process(process["pid"])
        assert self._is_ours(victim), f"{process} is not ours"
        victim.send_signal(how)
        if how == signal.SIGSTOP:
            wait_for_pause(victim.pid)

    def wait_for_death(self, process):
        wait_for_end(process["pid"])

    def says(self, words):
        self._wait_for_status(
            lambda: words in self.run("status").stdout, f"status to say {words!r}"
        )

    def _wait_for_status(self, condition, what):
        """Shows what `halvard status` says if the wait is in vain."""
        try:
            return wait_for(condition, what)
        except AssertionError as error:
            error.add_note(self.run("status", check=False).stdout)
            raise

    def wait_for_health(self):
        """Waits until every process answers and has nothing to complain of."""
        unwell = []

        def all_are_well():
            unwell[:] = [
                one for one in self.status() if one["problems"] or one["state"] == "starting"
            ]
            return not unwell

        wait_for(all_are_well, ("these processes to be well:", unwell))

    @contextlib.contextmanager
    def paused(self, *processes):
        for process in processes:
            self.signal(process, signal.SIGSTOP)
        try:
            yield
        finally:
            for process in processes:
                with contextlib.suppress(psutil.Error):
                    psutil.Process(process["pid"]).resume()

    @contextlib.contextmanager
    def without_etcd(self):
        """Pauses every member, at a moment when no ingest or root is taking over."""

        def is_taking_over():
            everyone = self.api("health")["processes"]
            states = {part["state"] for one in everyone for part in (one, *one["parts"])}
            roots = {one["state"] for one in everyone if one["role"] == "root"}
            return "opening" in states or "leader" not in roots

        for _ in range(5):
            wait_for(lambda: not is_taking_over(), "takeovers to end")
            with self.paused(*self.status("etcd")):
                # A gateway's health is up to a second old.
                time.sleep(1)
                if not is_taking_over():
                    yield
                    return
        raise AssertionError("every pause of etcd has left a takeover waiting")

    # The gateways

    @property
    def client(self):
        """The `[client]` table of `client.toml`."""
        return tomllib.loads(self.client_file.read_text())["client"]

    def fetch(self, path, body=None, name=None, retry_503=True, gateway=None, **query):
        """Asks any gateway. A path without a leading slash is relative to the instrument."""
        if path == "commands" and "id" not in body:
            body = self._repeatable(body, name, gateway)
        if not path.startswith("/"):
            path = f"/api/instruments/{name or self.name}/{path}".rstrip("/")
        if query:
            path += "?" + urllib.parse.urlencode(query)
        headers = {"Authorization": f"Bearer {self.client['token']}"}
        if body is not None:
            headers["Content-Type"] = "application/json"
            body = json.dumps(body).encode()
        handlers = [urllib.request.ProxyHandler({})]
        if self.client["gateways"][0].startswith("https:"):
            trust = ssl.create_default_context(cadata=self.client["authority"])
            handlers.append(urllib.request.HTTPSHandler(context=trust))
        opener = urllib.request.build_opener(*handlers)
        urls = self.client["gateways"]
        turns = itertools.cycle(urls if gateway is None else [urls[gateway]])

        def attempt():
            try:
                request = urllib.request.Request(next(turns) + path, body, headers)
                with opener.open(request, timeout=PATIENCE / 6) as answer:
                    return [answer.read()]
            except urllib.error.HTTPError as error:
                if error.code != 503 or not retry_503:
                    error.add_note(error.read().decode())
                    raise
            except (OSError, http.client.HTTPException):
                pass
            return None

        return wait_for(attempt, f"an answer to {path}")[0]

    def _repeatable(self, command, name, gateway):
        """A try that got a 503, or no answer, may have acted. The next must not act again."""
        own = {"source": command["name"]} if command["command"] == "close_source" else {}
        ticket = self.api("ticket", name=name, gateway=gateway, **own)
        return command | ticket | {"id": time.time_ns()}

    def api(self, path, body=None, **query):
        return json.loads(self.fetch(path, body, **query))

    def frames(self, **query):
        """A gateway's frames of real windows, oldest first.

        While timing is silent, provisional frames follow them at the rate of windows. So which
        frames are among the last few depends on how soon a test asks.
        """
        held = self.api("frames", last=1_000_000, **query)["frames"]
        return [frame for frame in held if not frame["provisional"]]

    def all_frames(self):
        """The same from the log's beginning. A gateway may not hold a new cluster's first few."""
        newest, after, found = self.api("frames", last=0)["seq"], 0, []
        while after < newest:
            page = self.api("frames", after=after, wait=0)
            found += page["frames"]
            after = page["seq"]
        return [frame for frame in found if not frame["provisional"]]

    def bins(self, histogram, span, **query):
        """Every bin of a histogram, summed over a span such as `run:1`, and the header."""
        picture = self.fetch(f"histograms/{histogram}", sum=span, **query)
        (length,) = struct.unpack_from("<I", picture, 4)
        header = json.loads(picture[8 : 8 + length])
        cells = np.frombuffer(picture, f"<u{int(header['dtype'][1:]) // 8}", offset=8 + length)
        return cells.astype(np.int64), header

    def audited_run(self, run, name=None):
        """Waits until a run is finished and the workers have checked it, and returns it."""

        def audited():
            runs = self.api("runs", name=name, before=run + 1, limit=1)["runs"]
            return next((r for r in runs if r["id"] == run and r["audit"] != "pending"), None)

        return wait_for(audited, f"run {run} to be finished and audited")

    def check_run(self, run, ledger, name=None):
        """Requires a run to equal the generator's ledger, the workers' totals and the recount."""
        found = self.audited_run(run, name)
        assert found["audit"] == "equal"
        assert (found["first_pulse"], found["last_pulse"]) == (
            ledger[0]["pulse"],
            ledger[-1]["pulse"],
        )
        assert found["exposure"]["events"] == sum(line["events"] for line in ledger) > 0
        self.run("recount", name or self.name, "--run", run)
