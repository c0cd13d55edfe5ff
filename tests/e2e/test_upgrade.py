"""Data that each release wrote, with a run under way."""

import json
import shutil

import pytest
from harness import wait_for
from harness.released import FOLDER, PIECES, events_in, unpack_release


@pytest.mark.parametrize("folder", [FOLDER, PIECES], ids=["c06fc0c", "8c0f843"])
def test_it_opens_whole_and_gains_its_second_copy(start_cluster, folder):
    saved = events_in(folder)
    cluster = unpack_release(start_cluster, folder).start()
    later = sum(pulse["events"] for pulse in cluster.generate(1, run=False))
    cluster.run("run", "stop", "small")
    assert cluster.audited_run(3)["audit"] == "equal"

    for run, events in ((2, saved[2]), (3, saved[3] + later)):
        verdict = json.loads(cluster.run("recount", "small", "--run", run, "--json").stdout)
        assert verdict["events"] == events
    assert cluster.audited_run(1)["exposure"]["events"] == saved[1]
    assert "were deleted by" in cluster.run("recount", "small", "--run", 1, check=False).stderr
    wait_for(lambda: "deleted" in cluster.api("runs/1"), "the list to show the deletion")

    cluster.wait_for_health()
    wait_for(
        lambda: cluster.run("archive", "check", "small", check=False).returncode == 0, "copies"
    )
    cluster.stop()
    for name in ("archiver-0", "log-0", "log-1", "log-2"):
        shutil.rmtree(cluster.data / name)
    verdict = json.loads(cluster.run("recount", "small", "--run", 2, "--json").stdout)
    assert verdict["events"] == saved[2]
    assert "were deleted by" in cluster.run("recount", "small", "--run", 1, check=False).stderr
