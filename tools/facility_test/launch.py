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
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import CUT, KILL
from setup import Failure, Machines

# For the cluster to choose its leaders, and for the generators to make their events.
SETTLING_SECONDS = 6


def launch_once(
    options: Namespace,
    words: list[str],
    inside: Callable[[str], contextlib.AbstractContextManager[object]] = contextlib.nullcontext,
    at_beginning: Callable[[int], object] = lambda _: None,
) -> None:
    """Each machine must have this program and the test's directory at the same paths as here.

    Its launcher is started `inside` its name. `at_beginning` is told when the load will begin.
    """
    start = int(time.time() + options.lead)
    program = [sys.executable, str(Path(__file__).resolve().parent), "--halvard", options.halvard]

    machines = Machines.load(options.directory)
    names = machines.names
    begin = start

    def set_beginning() -> None:
        nonlocal begin
        begin = max(start, int(time.time()) + SETTLING_SECONDS)
        at_beginning(begin)

    all_ready = threading.Barrier(len(names), set_beginning)
    clients_done = threading.Barrier(len(names))

    def run_on(place: int, name: str) -> None:
        command = [*program, "machine", str(options.directory.resolve()), f"--place={place}"]
        command += [f"--start={start}", f"--data={options.data}", f"--results={options.data}"]
        result = f"{start}-{place}.tar.xz"
        left = shlex.quote(str(options.data / result))
        script = f"{shlex.join(command + words)} --await-others; echo; cat {left} && rm {left}"
        launcher = [*shlex.split(options.launcher), name, script]
        with inside(name):
            machine = subprocess.Popen(launcher, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with machine:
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


def load_words(options: Namespace) -> list[str]:
    """The options of the load, as each machine is given them."""
    keys = ("seconds", "rate", "packets", "viewers", "linger", "silence", "seed", "slow", "warm_up")
    words = [f"--{key.replace('_', '-')}={getattr(options, key)}" for key in keys]
    words += [f"--traffic={shlex.join(options.traffic)}", f"--faults={','.join(options.faults)}"]
    words += ["--recount"] * options.recount + ["--slow-source"] * options.slow_source
    return words + [f"--pause={options.pause}"] * (options.pause is not None)


def each_run(options: Namespace) -> Iterator[Namespace]:
    """Each has other events and faults."""
    for number in range(options.runs):
        pause = None if options.pause is None else options.pause + number
        yield Namespace(**vars(options) | {"seed": options.seed + 1000 * number, "pause": pause})


def launch(options: Namespace) -> None:
    has_probe = (options.directory / "probe").exists()
    if CUT in options.faults:
        raise Failure("only the rig can cut a host off")
    if KILL in options.faults and has_probe:
        raise Failure("the probe survives no kill, so prepare the test with --no-probe")
    options.results.mkdir(parents=True, exist_ok=True)
    for run in each_run(options):
        launch_once(run, load_words(run))
        if has_probe:
            launch_once(run, [*load_words(run), "--probe"])
