"""Targets of processor time, which `scripts/test bench` measures one at a time.

Processor time depends on the machine and on its other work, so these are not part of CI.
"""

import asyncio
import json
import os
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import websockets
from harness import ROOT, wait_for
from harness.core_speed import on_cores, slowdown_while


def main_thread_seconds(process):
    return int(Path(f"/proc/{process['pid']}/schedstat").read_text().split()[0]) / 1e9


def test_six_log_nodes_have_time_for_twelve_instruments(start_cluster):
    head, first, *others = (ROOT / "examples/facility.toml").read_text().split("[[instrument]]")
    # Waking an idle core costs whatever a virtual machine's host makes it cost, so few are used.
    cores = sorted(os.sched_getaffinity(0))[-2:]
    with on_cores(cores):
        cluster = start_cluster(text=f"{head}[[instrument]]{first}")
        logs = cluster.status("log")
        generator = cluster.start_generator(4, rate="4M")
    wait_for(generator.ledger, "the first pulse")
    before = sum(map(main_thread_seconds, logs))
    slowdown = slowdown_while(generator.running, cores)
    generator.wait()
    seconds = (sum(map(main_thread_seconds, logs)) - before) / slowdown
    busy = seconds / 4 / len(logs) * (1 + len(others))
    print(f"{busy:.2f} s in a second, allowing for cores that were {slowdown:.2f} times as slow")
    # This is a third above the usual figure.
    assert busy < 0.68, f"each would need {busy:.2f} s of its thread in a second"


def test_six_log_nodes_have_time_for_twelve_small_instruments_at_once(start_cluster):
    text = (ROOT / "examples/facility.toml").read_text()
    # One node of a machine follows the log for all the others, so they add nothing to its work.
    cluster = start_cluster(
        text=text.replace("workers = 200, nodes = 40", "workers = 8, nodes = 2")
    )
    logs = cluster.status("log")

    def look():
        return np.array(list(map(main_thread_seconds, logs))), time.monotonic()

    rested, rested_at = look()
    time.sleep(1)
    before, began = look()
    names = [one["name"] for one in tomllib.loads(text)["instrument"]]
    with ThreadPoolExecutor(len(names)) as pool:
        plays = pool.map(
            lambda one: cluster.run("generate", one, "--rate=4M", "--seconds=4"), names
        )
        assert all("in 240 pulses" in play.stdout + play.stderr for play in plays)
    after, ended = look()
    # The generators take far longer than their beams, and a log node is never quite idle.
    at_rest = (before - rested) / (began - rested_at) * (ended - began - 4)
    busy = max(after - before - at_rest) / 4
    print(f"{busy:.2f} s in a second, besides {max(at_rest):.2f} s at rest")
    assert busy < 0.8, f"each would need {busy:.1f} s of its thread in a second"


def test_an_unchanged_curve_costs_no_more_for_having_many_slices(start_cluster):
    def histogram(slices):
        time = f'{{ quantity = "run_time", range = [0, 1], bins = {slices} }}'
        tof = f'{{ quantity = "tof", range = [0, 16000], bins = {512_000 // slices} }}'
        return f'{{ name = "s{slices}", groups_per_bank = 16, axes = [{time}, {tof}] }}'

    cluster = start_cluster(
        text=f"""[[instrument]]
name = "x"
pulse_hz = 60
processes = {{ workers = 1, nodes = 1 }}
bank = [{{ name = "a", width = 16, height = 16, first_id = 0 }},
        {{ name = "b", width = 16, height = 16, first_id = 256 }}]
monitor = [{{ name = "m" }}]
histogram = [{histogram(256)}, {histogram(64)}]
"""
    )
    cluster.check_run(1, cluster.generate(1, rate="200k"))
    gateway = psutil.Process(cluster.process(name="gateway-0")["pid"])

    async def cpu_seconds(name):
        url = f"ws{cluster.client['gateways'][0][4:]}/api/instruments/x/live"
        async with websockets.connect(url, max_queue=None, ping_interval=None) as link:
            await link.send(json.dumps({"type": "subscribe"}))
            for n in range(60):
                view = {"histogram": name, "sum": "run:1", "height": 1, "width": 100 + n}
                await link.send(json.dumps({"type": "view", "id": n, "view": view | {"curve": {}}}))
                while isinstance(message := await link.recv(), str):
                    assert "error" not in json.loads(message), message
                number = int.from_bytes(message[:4], "little")
                await link.send(json.dumps({"type": "ack", "id": number}))
            before = sum(gateway.cpu_times()[:2])
            await asyncio.to_thread(cluster.generate, 3, rate="1k", run=False)
            return sum(gateway.cpu_times()[:2]) - before

    few, many = (asyncio.run(cpu_seconds(name)) for name in ("s64", "s256"))
    print(f"{many:.2f} s with many slices, and {few:.2f} s with few")
    assert many < few
