"""A cluster as its operator sees it: the command line, pids and a data directory."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from eras import with_eras
from loop_disk import LoopDisk
from network import Network


def wait_until(condition, seconds):
    deadline = time.time() + seconds
    while not (result := condition()) and time.time() < deadline:
        time.sleep(0.02)
    return result


def kernel_state(pid):
    """The letter in /proc, or X for a process that has ended."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0].replace("Z", "X")
    except (OSError, IndexError):
        return "X"


def all_are(pids, state):
    return bool(pids) and wait_until(lambda: all(kernel_state(pid) == state for pid in pids), 10)


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def in_background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def spread_over_hosts(settings, mergers):
    """The hosts of each role. Only etcd shares its hosts, with the first three log nodes."""
    counts = {"archiver": settings.get("archivers", 1), "log": settings["logs"]}
    counts.update(ingest=3, root=2, merger=2 * bool(mergers), node=3)
    counts["gateway"] = settings.get("gateways", 2)
    addresses = (f"10.9.0.{number}" for number in range(1, 200))
    hosts = {role: [next(addresses) for _ in range(n)] for role, n in counts.items()}
    hosts["merger"] = hosts["merger"] or hosts["root"]
    return {**hosts, "etcd": hosts["log"][:3]}


def toml_table(name, entries):
    return "".join([f"[{name}]\n", *(f"{k} = {json.dumps(v)}\n" for k, v in entries.items())])


class Cluster:
    """On one host, which is called None, or with `spread` on many. With `listed`, that many
    hosts are in one list, each on a disk of its own, and Halvard places the roles."""

    def __init__(self, program, config, folder, spread=False, listed=0, **overrides):
        self.config, self.folder = folder / "facility.toml", folder
        self.program = str(shutil.copy(program, folder / "halvard"))  # which an upgrade replaces
        text = config.read_text()
        self.settings = {"logs": 3, **tomllib.loads(text).get("cluster", {}), **overrides}
        self.hosts, self.network, tables = [None], None, toml_table("cluster", self.settings)
        self.disks = {}
        if listed:
            self.hosts = [f"10.9.0.{number + 1}" for number in range(listed)]
            self.network = Network(self.hosts)
            self.disks = {host: LoopDisk(self.data_of(host)) for host in self.hosts}
            entries = {k: v for k, v in self.settings.items() if k not in ("logs", "archivers")}
            entries.update(hosts=self.hosts, credentials="credentials")
            tables, self.settings["logs"] = toml_table("cluster", entries), listed
        elif spread:
            processes = tomllib.loads(text)["instrument"][0]["processes"]
            roles = spread_over_hosts(self.settings, processes.get("mergers"))
            self.hosts = list(dict.fromkeys(host for hosts in roles.values() for host in hosts))
            self.network = Network(self.hosts)
            tables += 'credentials = "credentials"\n' + toml_table("cluster.hosts", roles)
        self.config.write_text(tables + text[text.index("[[instrument]]") :])
        self.client_file = self.data_of(self.hosts[0]) / "client.toml"
        if listed:  # any host's disk may be lost
            self.client_file = folder / "client.toml"
        self.environment = {**os.environ, "HALVARD_CLUSTER": str(self.client_file)}
        self.environment["HALVARD_DISK_FAULTS"] = "1"
        self.errors = (folder / "stderr.txt").open("a")
        self.children, self.ups = [], {}
        if spread:
            self.run("init", self.config).check_returncode()

    @property
    def unasked(self):
        """While this file exists, viewers ask the last gateway for no pictures."""
        return self.folder / "unasked"

    def data_of(self, host):
        return self.folder / (host or "data")

    def host_of(self, process):
        return self.network and process["host"]

    def spawn(self, *arguments, host=None, **options):
        options = {"stdout": subprocess.PIPE, "stderr": self.errors, **options}
        command = [*(self.network.prefix(host) if host else []), self.program, *map(str, arguments)]
        self.children.append(child := subprocess.Popen(command, env=self.environment, **options))
        return child

    def run(self, *arguments, timeout=200):
        command = [self.program, *map(str, arguments)]
        return subprocess.run(
            command, env=self.environment, capture_output=True, text=True, timeout=timeout
        )

    def start(self):
        """Starts `halvard up` wherever it is not running."""
        down = [h for h in self.hosts if h not in self.ups or self.ups[h].poll() is not None]
        for host in down:
            self.ups[host] = self.spawn("up", self.config, "--data", self.data_of(host), host=host)
        for host in down:
            self.ready = next((r for r in self.ups[host].stdout if r.startswith(b"ready")), None)
            if not self.ready:
                raise RuntimeError(f"halvard up did not become ready: see {self.errors.name}")
        if self.disks and not self.client_file.exists():
            first = self.data_of(self.hosts[0]) / "client.toml"
            self.environment["HALVARD_CLUSTER"] = str(first)
            if not wait_until(lambda: "Nothing is wrong" in self.run("status").stdout, 90):
                raise RuntimeError(f"the hosts did not agree: {self.run('status').stdout}")
            self.environment["HALVARD_CLUSTER"] = str(shutil.copy(first, self.client_file))

    def play_a_run(self, name):
        self.start()
        self.run("generate", name, "--rate", "1M", "--seconds", 2, "--run").check_returncode()
        time.sleep(2)  # for the archive
        self.stop()

    def make_wrong_disks(self, name, config):
        """Leaves another cluster in `foreign`, and in `cloned` a copy that went its own way."""
        (foreign := self.folder / "foreign").mkdir()
        (cloned := self.folder / "cloned").mkdir()
        Cluster(self.program, config, foreign, **self.settings).play_a_run(name)
        self.start()
        self.stop()
        folders = [self.data_of(host) for host in self.hosts]
        subprocess.run(["cp", "-a", *folders, cloned], check=True)
        self.play_a_run(name)
        for folder in folders:
            aside = folder.rename(self.folder / "aside")
            (cloned / folder.name).rename(folder)
            aside.rename(cloned / folder.name)

    def processes(self, *options):
        return json.loads(self.run("status", "--json", *options).stdout)["processes"]

    def runs(self, name):
        return with_eras(json.loads(self.run("run", "list", name, "--json").stdout)["runs"])

    def archives(self):
        return sorted(path for host in self.hosts for path in self.data_of(host).glob("archiver-*"))

    def broken_invariants(self):
        """A process that breaks one is restarted, so only its log tells."""
        logs = [self.errors.name, *self.folder.glob("*/logs/*")]
        search = ["grep", "-aE", "broken invariant|terminate called", *logs]
        return subprocess.run(search, capture_output=True, text=True).stdout.splitlines()

    def watch(self, name, frames, *options):
        """Appends each frame, with its time of arrival, to `frames`."""
        child = self.spawn("watch", name, "--json", *options)

        def read():
            for line in child.stdout:
                frames.append({**with_eras(json.loads(line)), "arrived": time.time()})

        in_background(read)
        return child

    def stop(self):
        for up in self.ups.values():
            up.send_signal(signal.SIGCONT)
            up.send_signal(signal.SIGINT)
        wait_until(lambda: all(up.poll() is not None for up in self.ups.values()), 30)
        for host in self.hosts:
            self.run("down", "--cluster", self.data_of(host) / "client.toml")
        for child in self.children:
            child.kill()
            child.wait()
