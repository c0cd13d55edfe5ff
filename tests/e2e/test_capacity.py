"""Promises of time that are missed at scale. Each test runs a part of the load, and scales up."""

import time
from pathlib import Path

from harness import ROOT, wait_for
from harness.open_bugs import expect, open_bug


def main_thread_seconds(process):
    return int(Path(f"/proc/{process['pid']}/schedstat").read_text().split()[0]) / 1e9


def test_six_log_nodes_have_time_for_twelve_instruments(start_cluster):
    head, first, *others = (ROOT / "examples/facility.toml").read_text().split("[[instrument]]")
    cluster = start_cluster(text=f"{head}[[instrument]]{first}")
    logs = cluster.status("log")
    generator = cluster.start_generator(4, rate="4M")
    wait_for(generator.ledger, "the first pulse")
    before = sum(map(main_thread_seconds, logs))
    generator.wait()
    busy = (sum(map(main_thread_seconds, logs)) - before) / 4 / len(logs) * (1 + len(others))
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
