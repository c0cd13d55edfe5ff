"""Runs every machine's part through a launcher such as ssh, and gathers the result files."""

import contextlib
import os
import shlex
import shutil
import subprocess
import sys
import threading
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from setup import Machines


def launch_once(options: Namespace, words: list[str]) -> None:
    """Each machine must have this program and the test's directory at the same paths as here."""
    start = int(time.time() + options.lead)
    program = [sys.executable, str(Path(__file__).resolve().parent), "--halvard", options.halvard]

    machines = Machines.load(options.directory)
    names = machines.names
    begin = start

    def set_beginning() -> None:
        nonlocal begin
        begin = max(start, int(time.time()) + 2)

    all_ready = threading.Barrier(len(names), set_beginning)
    clients_done = threading.Barrier(len(names))

    def run_on(place: int, name: str) -> None:
        command = [*program, "machine", str(options.directory.resolve()), f"--place={place}"]
        command += [f"--start={start}", f"--data={options.data}", f"--results={options.data}"]
        result = f"{start}-{place}.tar.xz"
        left = shlex.quote(str(options.data / result))
        script = f"{shlex.join(command + words)} --await-others; echo; cat {left} && rm {left}"
        launcher = [*shlex.split(options.launcher), name, script]
        with subprocess.Popen(launcher, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as machine:
            # The probe, or a machine that has failed, gives only the empty line.
            is_ready = machine.stdout.readline().strip()
            all_ready.wait()
            if is_ready:
                with contextlib.suppress(BrokenPipeError):
                    os.write(machine.stdin.fileno(), b"%d\n" % begin)
            # A client's next line says that it is done. A host stays until its input ends.
            is_host = place < len(machines.hosts)
            if is_ready and not is_host:
                machine.stdout.readline()
            clients_done.wait()
            machine.stdin.close()
            if is_ready and is_host:
                machine.stdout.readline()
            with (options.results / result).open("wb") as output:
                shutil.copyfileobj(machine.stdout, output)
        if machine.returncode:
            raise subprocess.CalledProcessError(machine.returncode, launcher)

    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(run_on, range(len(names)), names))


def launch(options: Namespace) -> None:
    options.results.mkdir(parents=True, exist_ok=True)
    keys = ("seconds", "rate", "packets", "viewers", "linger", "silence", "seed")
    words = [f"--{key}={getattr(options, key)}" for key in keys]
    words += [f"--traffic={shlex.join(options.traffic)}"] + ["--recount"] * options.recount
    for number in range(options.runs):
        pause = [] if options.pause is None else [f"--pause={options.pause + number}"]
        launch_once(options, words + pause)
        if (options.directory / "probe").exists():
            launch_once(options, [*words, *pause, "--probe"])
