"""Measures how fast one source sends packets, through C++, the pipe and Python.

    ninja -C build halvard packets_main
    export TMPDIR=/dev/shm PYTHONPATH=python/src
    /usr/bin/python3 tests/e2e/packets_bench.py [PACKET_EVENTS [strip]]

With `strip`, the pipe and Python send a reflectometer's narrow strip, in the order of time.

Every event is acknowledged before the clock stops. No timing system plays, so nothing is folded.
"""

import json
import subprocess
import sys
import time

import numpy as np
from halvard.source import Source
from harness.cluster import Cluster
from harness.program import PROGRAM, ROOT

PULSE_EVENTS = 2_000_000
PULSES = 100


def strip(random, size):
    rows, columns = (random.normal(128, width, size).astype(np.uint32) % 256 for width in (2, 30))
    return rows * 256 + columns, np.sort(random.integers(0, 16e6, size, np.int32))


def even(random, size):
    return random.integers(0, 65_536, size, np.uint32), random.integers(0, 16e6, size, np.int32)


def main(packet: int, draw) -> None:
    random = np.random.default_rng(1)
    sizes = random.integers(packet * 9 // 10, packet * 11 // 10 + 1, PULSE_EVENTS // packet)
    packets = [draw(random, size) for size in sizes]
    text = (ROOT / "examples" / "powder.toml").read_text()
    cluster = Cluster(text.replace("200, nodes = 40", "8, nodes = 4, mergers = 0"))

    def report(way: str, start: float) -> None:
        print(f"{way:7}{PULSES * sizes.sum() / (time.monotonic() - start) / 1e6:.1f} M events/s")

    try:
        cluster.start()
        words = [PROGRAM.parent / "tests/packets_main", cluster.client_file, "powder", "bank1"]
        print(
            "C++   ", subprocess.check_output([*words, str(packet), str(PULSES)], text=True), end=""
        )

        path = cluster.directory / "packets"
        with path.open("wb") as piped:
            for pulse in range(PULSES):
                for ids, tofs in packets:
                    line = json.dumps({"pulse": pulse, "events": len(ids)}) + "\n"
                    piped.writelines([line.encode(), ids.tobytes(), tofs.tobytes()])
            piped.write(b'{"sign_off": true}\n')
        start = time.monotonic()
        with path.open("rb") as file:
            words = [cluster.program, "send", "powder", "bank2"]
            subprocess.run(
                words, stdin=file, stdout=subprocess.DEVNULL, env=cluster.env, check=True
            )
        report("pipe", start)

        with Source("powder", "bank3", cluster.client_file, program=cluster.program) as source:
            start = time.monotonic()
            for pulse in range(PULSES):
                for ids, tofs in packets:
                    source.send_events(pulse, ids, tofs)
                source.close_through(pulse)
            source.flush()
            report("Python", start)
    finally:
        cluster.close()


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 4000, strip if "strip" in sys.argv else even)
