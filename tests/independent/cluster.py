"""A cluster as its operator sees it: the command line, pids and a data directory."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path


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


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def in_background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Cluster:
    def __init__(self, program, config, folder):
        self.program, self.config, self.folder = str(program), config, folder
        self.data = folder / "data"
        self.client_file = self.data / "client.toml"
        self.environment = {**os.environ, "HALVARD_CLUSTER": str(self.client_file)}
        self.errors = (folder / "stderr.txt").open("a")
        self.children = []

    def spawn(self, *arguments, **options):
        options = {"stdout": subprocess.PIPE, "stderr": self.errors, **options}
        command = [self.program, *map(str, arguments)]
        self.children.append(child := subprocess.Popen(command, env=self.environment, **options))
        return child

    def run(self, *arguments, timeout=200):
        command = [self.program, *map(str, arguments)]
        return subprocess.run(
            command, env=self.environment, capture_output=True, text=True, timeout=timeout
        )

    def start(self):
        self.up = self.spawn("up", self.config, "--data", self.data)
        self.ready = next((line for line in self.up.stdout if line.startswith(b"ready")), None)
        if not self.ready:
            raise RuntimeError(f"halvard up did not become ready: see {self.errors.name}")

    def processes(self, *options):
        return json.loads(self.run("status", "--json", *options).stdout)["processes"]

    def runs(self, name):
        return json.loads(self.run("run", "list", name, "--json").stdout)["runs"]

    def watch(self, name, frames):
        """Appends each frame, with its time of arrival, to `frames`."""
        child = self.spawn("watch", name, "--json")

        def read():
            for line in child.stdout:
                frames.append({**json.loads(line), "arrived": time.time()})

        in_background(read)
        return child

    def stop(self):
        self.up.send_signal(signal.SIGCONT)
        self.up.send_signal(signal.SIGINT)
        wait_until(lambda: self.up.poll() is not None, 30)
        self.run("down")
        for child in self.children:
            child.kill()
            child.wait()
