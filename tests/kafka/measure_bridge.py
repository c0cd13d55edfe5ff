"""Plays a beam through the mock brokers and the bridge into examples/powder.toml, in real time.

PYTHONPATH=tests/e2e /usr/bin/python3 tests/kafka/measure_bridge.py --rate 40 --style efu
"""

import argparse
import struct
import time

import numpy as np
import psutil
from facility import Kafka, ev44, pl72, run_stop
from harness import ROOT, Cluster, wait_for

PERIOD_NS = 16_666_250
BANKS, BANK_PIXELS = 8, 65536
# A mock partition keeps only 5 MB, so the bridge's slack is spread over many.
PARTITIONS = 64
STAMP = struct.pack("<q", 0x1122334455667788)
NUMBER = 0x0102030405060708
# Only later pulses close the run's last ones.
LATER_PULSES = 90
SPOKEN_PULSES = 30
QUIET_PIXEL = BANKS * BANK_PIXELS - 1


def one_pulse(events, style, banks):
    """Each of a pulse's messages, as the bytes before, between and after its id and its time."""
    random = np.random.default_rng(1)
    size = 12_400 if style == "efu" else 100_000
    for index, first in enumerate(range(0, events, size)):
        count = min(size, events - first)
        pixels = random.integers(0, BANK_PIXELS * (1 if style == "efu" else banks), count)
        tofs = random.integers(0, PERIOD_NS, count)
        if style == "efu":
            pixels += index % banks * BANK_PIXELS
        else:
            tofs.sort()
        message = ev44("detector", struct.unpack("<q", STAMP), [0], tofs, pixels, NUMBER)
        before, rest = message.split(struct.pack("<q", NUMBER))
        yield before, *rest.split(STAMP)


def play(kafka, messages, pulses, silent, each_second):
    """With `silent`, the last bank's producer is silent for all of the run but its beginning."""
    quiet_id = 0
    start_ns = time.time_ns()
    kafka.send("runs", pl72("measured", start_ns))
    kafka.send("runs", run_stop("measured", start_ns + pulses * PERIOD_NS - PERIOD_NS // 2))
    for pulse in range(pulses + LATER_PULSES):
        time_ns = start_ns + pulse * PERIOD_NS
        time.sleep(max(time_ns + PERIOD_NS - time.time_ns(), 0) / 1e9)
        for index, (before, between, after) in enumerate(messages):
            number = pulse * len(messages) + index
            parts = before, struct.pack("<q", number), between, struct.pack("<q", time_ns), after
            kafka.send("events", b"".join(parts), number % PARTITIONS)
        if silent and not SPOKEN_PULSES <= pulse < pulses:
            quiet_id += 1
            kafka.send("events", ev44("quiet", [time_ns], [0], [1], [QUIET_PIXEL], quiet_id), 0)
        if pulse % 60 == 0:
            each_second()
    kafka.flush()
    return (time.time_ns() - start_ns) / 1e9


def measure(cluster, kafka, options):
    events, pulses = int(options.rate * 1e6 / 60), options.seconds * 60
    messages = list(one_pulse(events, options.style, BANKS - options.silent))
    file = cluster.directory / "bridge.toml"
    topics = '[topics]\ndetectors = ["events"]\nruns = ["runs"]'
    file.write_text(f'brokers = "{kafka.brokers}"\n{topics}')
    bridge, watch = cluster.spawn("bridge", "powder", file), cluster.watch()
    wait_for(bridge.records, "the bridge")
    process = psutil.Process(bridge.pid)
    sizes = []
    seconds = play(
        kafka, messages, pulses, options.silent, lambda: sizes.append(process.memory_info().rss)
    )
    assert bridge.running(), bridge.errors()
    cores, memory = sum(process.cpu_times()[:2]) / seconds, process.memory_info().rss
    frames = [frame for frame in watch.records() if frame["complete"] and frame["close_ns"]]
    delays = [(frame["received_ns"] - frame["close_ns"]) / 1e6 for frame in frames]
    saved = cluster.audited_run(1)["exposure"]["events"]
    rate = events * (pulses + LATER_PULSES) / seconds
    print(f"sent {events * pulses:,} events in the run, at {rate / 1e6:.1f} M/s")
    print(f"saved {saved:,}; {len(bridge.records()) - 1} incidents")
    print(f"bridge: {cores:.2f} cores, {cores * seconds:.1f} s of processor, {memory >> 20} MiB")
    if options.silent:
        times = [frame["received_ns"] for frame in watch.records()]
        print(f"MiB along the way: {[size >> 20 for size in sizes[:: len(sizes) // 10 or 1]]}")
        print(f"longest wait for a frame: {np.diff(times).max() / 1e6:.0f} ms")
        print(f"the run's gaps: {cluster.audited_run(1)['gaps']}")
        return
    print(f"window to frame: median {np.median(delays):.0f} ms, most {max(delays):.0f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=40, help="millions of events a second")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--style", choices=["efu", "isis"], default="efu")
    parser.add_argument("--silent", action="store_true", help="one bank's producer is silent")
    options = parser.parse_args()
    cluster = Cluster((ROOT / "examples" / "powder.toml").read_text())
    try:
        measure(cluster.start(), Kafka({"events": PARTITIONS, "runs": 1}), options)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
