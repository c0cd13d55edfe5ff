"""One machine's part in one run, of the product or of the probe."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
import time
from argparse import Namespace
from collections.abc import Callable

import host_load
from faults import (
    FAULT_SECONDS,
    KILL,
    PAUSE,
    crawl,
    hold,
    kill,
    planned_faults,
    sleep_until,
    slow_hosts,
)
from setup import Failure, Machines, facility_of_run, name_in_run, sources_of

# How far into --linger one run is recounted again, by itself.
ALONE_AT = 2 / 3
LONGEST_DELAY_SECONDS = 120
SILENCE_AFTER_SECONDS = 5
# The bytes of one pulse at this rate.
PROBE_RATE, PROBE_PULSE_BYTES = 40e6, 2_070_000


class Machine:
    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.machines = Machines.load(options.directory)
        if not 0 <= options.place < len(self.machines.names):
            raise Failure(f"--place must be from 0 to {len(self.machines.names) - 1}")
        self.name = self.machines.names[options.place]
        self.is_host = options.place < len(self.machines.hosts)
        # When the load begins. `options.start` goes on naming the run if this is put off.
        self.begin = options.start
        # Only a launcher can have the others wait for a machine that is late.
        self.grace = LONGEST_DELAY_SECONDS if options.await_others else 0
        self.ready_by = self.end + self.grace
        # A host that lost power finds these again.
        run = f"{options.start}-{options.place}"
        self.data = options.data / f"halvard-{run}"
        self.records = options.results / run
        self.facility = self.records / "facility.toml"
        self.children = contextlib.ExitStack()

    @property
    def end(self) -> float:
        return self.begin + self.options.seconds

    def seconds_left(self) -> float:
        return self.end + self.options.linger + self.grace - time.time()

    def run(self) -> None:
        """Leaves `records` as one archive, even if it fails or is told to end."""
        self.records.mkdir(parents=True, exist_ok=True)
        self.data.mkdir(parents=True, exist_ok=True)
        self.facility.write_text(facility_of_run(self.options.directory, self.options.start))
        self.describe_run()
        # Only a program that was built for `breakdown` writes anything there.
        os.environ["HALVARD_TRACE"] = str(self.records.resolve())
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        load = (self.name, self.records / "load.jsonl")
        threading.Thread(target=host_load.record, args=load, daemon=True).start()
        try:
            with self.children:
                if self.options.probe is not None:
                    self.run_probe()
                elif self.is_host:
                    self.run_host()
                else:
                    self.run_client()
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            self.pack()

    def describe_run(self) -> None:
        about = ("place", "start", "seconds", "probe", "rate", "recount", "warm_up")
        about_run = {key: getattr(self.options, key) for key in about} | {"begin": self.begin}
        (self.records / "run.json").write_text(json.dumps(about_run))

    def await_others(self) -> None:
        if self.options.await_others:
            print("ready", flush=True)
            self.begin = int(sys.stdin.readline() or self.begin)
            self.describe_run()

    def pack(self) -> None:
        with tarfile.open(f"{self.records}.tar.xz", "w:xz", preset=0) as archive:
            archive.add(self.records, ".")
            if (self.data / "logs").exists():
                archive.add(self.data / "logs", "logs")
        shutil.rmtree(self.records)
        shutil.rmtree(self.data)

    def start(self, log: str, *command: object) -> subprocess.Popen[bytes]:
        with (self.records / log).open("ab") as output:
            child = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output)
        self.children.enter_context(child)
        self.children.callback(child.terminate)
        return child

    def halvard(self, log: str, *words: object) -> subprocess.Popen[bytes]:
        return self.start(log, self.options.halvard, *words)

    def until_ready(self, child: subprocess.Popen[bytes], log: str) -> None:
        while "ready" not in (printed := (self.records / log).read_text()).split():
            if child.poll() is not None or time.time() > self.ready_by:
                raise Failure(f"{self.name} did not get ready:\n{printed[-2000:]}")
            time.sleep(0.1)

    def take_faults(
        self, child: subprocess.Popen[bytes], restart: Callable[[], subprocess.Popen[bytes]]
    ) -> None:
        """A cut is left to the rig, which has the network."""
        hosts = self.machines.hosts
        if self.name in slow_hosts(self.options, hosts):
            crawl(child, self.begin, self.end)
        for moment, kind, host in planned_faults(self.options, hosts, self.begin):
            if host != self.name or moment < time.time():
                continue
            if kind == PAUSE:
                hold(child, moment, FAULT_SECONDS)
            elif kind == KILL:
                kill(child, moment)
                sleep_until(moment + FAULT_SECONDS)
                child = restart()
            with (self.records / "faults").open("a") as faults:
                print(moment, file=faults)

    def run_probe(self) -> None:
        options = self.options
        rate = options.rate * len(self.machines.instruments) / len(self.machines.clients)
        probe = self.start(
            "probe.json",
            options.directory.resolve() / "probe",
            f"me={options.place}",
            f"start={options.start}",
            f"seconds={options.seconds}",
            f"hosts={len(self.machines.hosts)}",
            f"bytes={round(PROBE_PULSE_BYTES * rate / PROBE_RATE)}",
            f"dir={self.data}",
            *options.probe,
            *self.machines.names,
        )
        self.take_faults(probe, lambda: probe)
        if probe.wait() != 0:
            raise Failure(f"the probe failed: {(self.records / 'probe.json').read_text()}")

    def start_up(self) -> subprocess.Popen[bytes]:
        return self.halvard("up.log", "up", self.facility, "--data", self.data, "--host", self.name)

    def run_host(self) -> None:
        (self.records / "up.log").unlink(missing_ok=True)
        up = self.start_up()
        self.until_ready(up, "up.log")
        cluster = f"--cluster={self.data / 'client.toml'}"
        self.halvard("meter.log", "bench", "meter", "--records", self.records, cluster)
        self.await_others()
        self.take_faults(up, self.start_up)
        sleep_until(self.end + self.options.linger)
        if self.options.await_others:
            sys.stdin.read()

    def recount(self, name: str, common: tuple[str, str]) -> None:
        began = time.time()
        child = self.halvard(f"{name}.log", "recount", *common, "--run", 1, "--json")
        code = child.wait(self.seconds_left())
        outcome = {"equal": code == 0, "began": began, "seconds": time.time() - began, "events": 0}
        for line in (self.records / f"{name}.log").read_text().splitlines():
            if line.startswith("{"):
                outcome["events"] = json.loads(line)["events"]
        (self.records / f"{name}.json").write_text(json.dumps(outcome))

    def start_viewers(self, common: tuple[str, str]) -> subprocess.Popen[bytes]:
        """The last run's cluster refuses them for as long as it lingers."""
        options = ("--viewers", self.options.viewers, "--records", self.records)
        while True:
            viewers = self.halvard("viewers.log", "bench", "view", *common, *options)
            try:
                self.until_ready(viewers, "viewers.log")
            except Failure:
                if time.time() > self.ready_by:
                    raise
                time.sleep(0.5)
            else:
                return viewers

    def run_client(self) -> None:
        options = self.options
        client = options.place - len(self.machines.hosts)
        shared = self.machines.one_instrument
        instrument = self.machines.instruments[0 if shared else client]
        leads = client == 0 or not shared
        sources = sources_of(self.facility, client, len(self.machines.clients)) if shared else []
        seed = options.seed + (len(self.machines.hosts) if shared else options.place)
        common = (name_in_run(instrument, options.start), f"--cluster={self.facility}")
        viewers = self.start_viewers(common)
        self.await_others()
        generator = self.halvard(
            "generator.log",
            *("generate", *common, "--ledger", self.records / "ledger.jsonl", *["--run"] * leads),
            *("--rate", options.rate, "--seconds", options.seconds, "--seed", seed),
            *(f"--sources={source}" for source in sources),
            *("--start-at", self.begin, "--first-pulse", 6_000_000, *options.traffic),
            *([f"--packets={options.packets}"] if options.packets else []),
        )
        if options.silence:
            hold(generator, self.begin + SILENCE_AFTER_SECONDS, options.silence)
            (self.records / "resumed").write_text(str(time.time_ns()))
        if options.slow_source and client == 0:
            crawl(generator, self.begin, self.end)
        try:
            for child in (generator, viewers):
                child.wait(self.seconds_left())
            if options.recount and leads:
                self.recount("recount", common)
            if options.recount and client == 0:
                sleep_until(self.end + options.linger * ALONE_AT)
                self.recount("recount-alone", common)
        except subprocess.TimeoutExpired as late:
            raise Failure(f"`halvard {late.cmd[1]}` of {instrument} outlasted --linger") from None
