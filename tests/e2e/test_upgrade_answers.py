"""A run that a release has stored is not judged anew."""

import json

from harness.released import JUDGED, answers_of, unpack_release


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
