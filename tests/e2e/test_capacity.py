"""Promises of time that are missed at scale. Each test runs a part of the load, and scales up."""

import time

import pytest
from harness import ROOT, wait_for
from harness.open_bugs import expect, open_bug


@pytest.mark.alone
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
