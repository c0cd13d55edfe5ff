"""How soon late events count, how fast a flood of them does, and what that costs live frames.

Usage: late_bench.py [MILLIONS_OF_EVENTS]
"""

import sys
import threading
import time

import halvard
import numpy as np
from harness import wait_for
from harness.cluster import Cluster
from harness.program import PROGRAM

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
processes = { workers = 4, nodes = 2, mergers = 0 }
bank = [{ name = "a", width = 1024, height = 512, first_id = 0, distance = 1, difc = [1e3, 4e3] }]
histogram = [
  { name = "image" },
  { name = "d", axis = "d_spacing", range = [0, 4], bins = 8192, groups_per_bank = 64 },
]
"""
RANDOM = np.random.default_rng()


def events(count):
    return RANDOM.integers(0, 1024 * 512, count), RANDOM.integers(0, 16_000_000, count)


def timed(what, action):
    start = time.monotonic()
    action()
    print(f"{what}: {time.monotonic() - start:.3f} s", flush=True)


def play(timing, bank, stop):
    pulse = 1000
    while not stop.wait(1 / 60):
        timing.send_pulse(pulse, None, 1)
        bank.send_events(pulse, *events(10_000), True)
        pulse += 1


def measure(cluster, millions):
    instrument = halvard.connect("x", cluster.client_file)
    timing, bank = (
        halvard.Source("x", name, cluster.client_file, program=PROGRAM) for name in ("timing", "a")
    )
    stop = threading.Event()
    beam = threading.Thread(target=play, args=(timing, bank, stop), daemon=True)
    beam.start()
    run = instrument.count("bench", seconds=3)

    def send_late(batches, size):
        total = instrument.run(1).late.events + batches * size
        for batch in range(batches):
            bank.send_events(run.first_pulse + batch % 180, *events(size), late=True)
        bank.flush()
        timed(
            f"{batches * size} late events, from saved to counted",
            lambda: wait_for(lambda: instrument.run(1).late.events == total, "the late part"),
        )

    def report_waits(what, since_ns):
        stamps = [frame["stamps"] for frame in cluster.frames() if frame["complete"]]
        waits = [s["served_ns"] - s["ingested_ns"] for s in stamps if s["ingested_ns"] > since_ns]
        print(
            f"frames {what}: median {np.median(waits) / 1e6:.0f} ms, worst {max(waits) / 1e6:.0f}"
        )

    for _ in range(3):
        send_late(1, 10)
        time.sleep(1)
    report_waits("before the flood", run.start_ns)
    flood_ns = time.time_ns()
    timed("the whole flood", lambda: send_late(10 * millions, 100_000))
    report_waits("during the flood", flood_ns)
    stop.set()
    beam.join()
    time.sleep(4)
    send_late(1, 10)
    for part in ("on_time", "all", "late"):
        timed(f"histogram of {part}", lambda part=part: instrument.histogram("d", part=part))
    timed("recount", lambda: cluster.run("recount", "x", "--run", 1))
    file = cluster.directory / "run.nxs"
    timed("export", lambda: cluster.run("export", "x", "--run", 1, "--output", file))


if __name__ == "__main__":
    started = Cluster(FACILITY)
    try:
        started.start()
        measure(started, int(sys.argv[1]) if sys.argv[1:] else 50)
    finally:
        started.close()
