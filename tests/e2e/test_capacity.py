"""Promises of time that are missed at scale. Each test runs a part of the load, and scales up."""

import os
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import ROOT, wait_for
from harness.core_speed import on_cores, slowdown_while
from harness.open_bugs import expect, open_bug


def main_thread_seconds(process):
    return int(Path(f"/proc/{process['pid']}/schedstat").read_text().split()[0]) / 1e9


@pytest.mark.alone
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


@open_bug("slow-corrections-after-silence", race=True)
def test_a_third_of_three_minutes_backlog_takes_a_third_of_five_seconds(start_cluster):
    cluster = start_cluster(text=(ROOT / "examples/powder.toml").read_text())
    ledger = cluster.generate(60, "--start-at", time.time() - 60, rate="1M")
    wait_for(
        lambda: any(
            f["complete"] and f["last_pulse"] >= ledger[-1]["pulse"] for f in cluster.frames()
        ),
        "the last correction",
    )
    took = (ledger[-1]["acked_ns"] - ledger[0]["acked_ns"]) / 1e9
    expect(took < 5 / 3, f"saving it took {took:.1f} s")
