"""Runs every machine's part through a launcher such as ssh, and gathers the result files."""

import shlex
import subprocess
import sys
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from setup import Machines


def launch_once(options: Namespace, words: list[str]) -> None:
    """Each machine must have this program and the test's directory at the same paths as here."""
    start = int(time.time() + options.lead)
    program = [sys.executable, str(Path(__file__).resolve().parent), "--halvard", options.halvard]

    def run_on(place: int, name: str) -> None:
        command = [*program, "machine", str(options.directory.resolve()), f"--place={place}"]
        command += [f"--start={start}", f"--data={options.data}", f"--results={options.data}"]
        result = f"{start}-{place}.tar.xz"
        left = shlex.quote(str(options.data / result))
        script = f"{shlex.join(command + words)} >&2; cat {left} && rm {left}"
        with (options.results / result).open("wb") as output:
            launcher = [*shlex.split(options.launcher), name, script]
            subprocess.run(launcher, stdin=subprocess.DEVNULL, stdout=output, check=True)

    names = Machines.load(options.directory).names
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(run_on, range(len(names)), names))


def launch(options: Namespace) -> None:
    options.results.mkdir(parents=True, exist_ok=True)
    keys = ("seconds", "rate", "packets", "viewers", "linger")
    words = [f"--{key}={getattr(options, key)}" for key in keys]
    words += [f"--traffic={shlex.join(options.traffic)}"] + ["--recount"] * options.recount
    for number in range(options.runs):
        pause = [] if options.pause is None else [f"--pause={options.pause + number}"]
        launch_once(options, words + pause)
        if (options.directory / "probe").exists():
            launch_once(options, [*words, *pause, "--probe"])
