"""Times recount and export of a run of `examples/powder.toml`, on hosts that are all this machine.

Usage: recount_bench.py PROGRAM HOSTS SECONDS
"""

import json
import random
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

POWDER = Path(__file__).parents[2] / "examples" / "powder.toml"


def main(program: str, hosts: int, seconds: str, directory: Path) -> None:
    stem = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}."
    text = POWDER.read_text().replace("200, nodes = 40", "16, nodes = 8, mergers = 2")
    spread = f'[cluster]\nhosts = "{stem}[1-{hosts}]"\ncredentials = "credentials"\n'
    config = directory / "facility.toml"
    config.write_text((spread if hosts > 1 else "") + text)
    subprocess.run([program, "init", config], check=True, capture_output=True)
    places = [["--host", f"{stem}{n + 1}"] if hosts > 1 else [] for n in range(hosts)]
    ups = [
        subprocess.Popen(
            [program, "up", config, "--data", directory / f"host{n}", *place],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for n, place in enumerate(places)
    ]

    def run(*words: str | Path) -> subprocess.CompletedProcess[str]:
        cluster = directory / "host0" / "client.toml"
        command = [program, *words, "--cluster", cluster]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    def timed(*words: str | Path) -> str:
        began, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        result = run(*words)
        cores = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used
        said = (result.stdout + result.stderr).strip().splitlines()[0]
        return f"{time.monotonic() - began:.2f} s, {cores:.2f} core-s in the command: {said}"

    def archivers_seconds() -> float:
        processes = json.loads(run("status", "--json", "--metrics").stdout)["processes"]
        return sum(p["metrics"]["cpu_seconds_total"] for p in processes if p["role"] == "archiver")

    try:
        deadline = time.monotonic() + 60
        while run("status").returncode != 0 and time.monotonic() < deadline:
            time.sleep(1)
        run("generate", "powder", "--rate", "40M", "--seconds", seconds, "--run")
        time.sleep(4)
        for _ in range(3):
            before = archivers_seconds()
            print(timed("recount", "powder", "--run", "1"), end="; ")
            print(f"{archivers_seconds() - before:.2f} core-s in archivers", flush=True)
        for _ in range(2):
            print(timed("export", "powder", "--run", "1", "--output", directory / "run.nxs"))
            (directory / "run.nxs").unlink(missing_ok=True)
    finally:
        for up in ups:
            up.terminate()
        for up in ups:
            up.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(sys.argv[1], int(sys.argv[2]), sys.argv[3], Path(scratch))
