"""A run that a release has stored is not judged anew."""

import json

import pytest
from harness import wait_for
from harness.by_hand import ByHand
from harness.released import (
    BANDED,
    BANDED_BINS,
    BANDED_TOFS_NS,
    JUDGED,
    answers_of,
    play_banded,
    send_banded_late,
    unpack_release,
)

pytestmark = pytest.mark.needs(disk=4)


def as_released(now, then):
    """Leaves out the fields that have been added since, and ignores when it was served."""
    if isinstance(then, dict) and isinstance(now, dict):
        now = now | {key: then[key] for key in then if key == "served_ns"}
        return {key: as_released(now[key], then[key]) for key in then if key in now}
    if isinstance(then, list) and isinstance(now, list) and len(now) == len(then):
        return [as_released(*pair) for pair in zip(now, then, strict=True)]
    return now


def test_a_run_of_14da856_keeps_its_record_frames_and_bins(start_cluster, tmp_path):
    then = json.loads((JUDGED / "answers.json").read_text())
    under_way = then.pop("under_way")
    cluster = unpack_release(start_cluster, JUDGED).start()
    later = sum(pulse["events"] for pulse in cluster.generate(1, run=False))
    cluster.run("run", "stop", "small")
    second = cluster.audited_run(2)
    assert (second["audit"], second["exposure"]["events"]) == ("equal", under_way + later)
    # That release summed no sensors, and a mean of the last second is not the run's.
    assert second["sensors"] == {}

    assert as_released(answers_of(cluster), then) == then
    for run in (1, 2):
        cluster.run("recount", "small", "--run", run)
        cluster.run("export", "small", "--run", run, "--output", tmp_path / f"{run}.nxs")
    cluster.generate(1)
    assert "temperature" in cluster.audited_run(3)["sensors"]


def test_runs_of_f716f8f8_keep_their_counts_under_a_band_and_their_slices(start_cluster, tmp_path):
    then = json.loads((BANDED / "answers.json").read_text())
    assert then["run"]["sources"]["bank1"]["out_of_band"] > 0
    cluster = unpack_release(start_cluster, BANDED).start()
    assert as_released(answers_of(cluster, BANDED_BINS), then) == then
    cluster.run("reduce", "small", "anew", "--run", 1, "--axis", "tof:0:30000:3")
    assert (cluster.bins("anew", "run:1")[0] == cluster.bins("again", "run:1")[0]).all()

    cluster.run("run", "stop", "small", "--at", 792, "--no-wait")
    with ByHand(cluster, "monitor", "sample") as beam:
        play_banded(beam, 762, 804)
        send_banded_late(beam, 630)
        late = 2 * len(BANDED_TOFS_NS)
        wait_for(lambda: cluster.api("runs/1")["sources"]["bank1"]["late"] == late, "late events")
    second = cluster.audited_run(2)
    sent = (792 - 690) * len(BANDED_TOFS_NS)
    assert (second["audit"], second["sources"]["bank1"]["events"]) == ("equal", sent)
    for run in (1, 2):
        cluster.run("recount", "small", "--run", run)
        cluster.run("export", "small", "--run", run, "--output", tmp_path / f"{run}.nxs")
