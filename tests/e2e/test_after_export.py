"""The operator's command that is run after each verified file, and how small those files are."""

import contextlib
import functools
import itertools
import json
import sqlite3
from pathlib import Path

import h5py
import halvard
import numpy as np
import psutil
import pytest
from harness import ROOT, wait_for
from harness.program import PATIENCE
from harness.program import halvard as run_program
from test_retention import NAME, SMALL, change, is_deleted, says, with_rule
from test_slices import open_lab

pytestmark = pytest.mark.needs(cores=2, disk=4)

# It fails or hangs while a file of that name is in its folder, and otherwise takes the run's file
# away, as to tape.
TAPE = """#!/usr/bin/python3
import json, os, pathlib, sys, time
folder, run = pathlib.Path(sys.argv[1]), json.load(sys.stdin)
if (folder / "fail").exists():
    sys.exit("x" * 100_000 + "the robot\\nis stuck")
if (folder / "hang").exists():
    (folder / f"pid.{os.getpid()}").touch()
    time.sleep(1000)
file = run["this_file"]
os.rename(file["path"], folder / f"{run['id']}.{file['xxh3']}.tape")
"""


def with_tape(start_cluster, folder, keys=""):
    (folder / "tape").write_text(TAPE)
    (folder / "tape").chmod(0o755)
    return with_rule(start_cluster, folder, f'after_export = ["{folder}/tape", "{folder}"]\n{keys}')


def handed(cluster, run):
    """What has been done for the file as it is now."""
    record = cluster.api(f"runs/{run}")
    done = record.get("after_export", {}).get("done", [])
    return next((one for one in done if one["xxh3"] == record["file"]["xxh3"]), None)


def test_the_example_lists_earlier_new_and_rewritten_files_with_users_text(start_cluster, tmp_path):
    cluster = with_rule(start_cluster, tmp_path, "# more")
    view = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    cluster.start_generator(600, rate="10k", run=False)
    title = f"$(touch {tmp_path}/run); '`touch {tmp_path}/run`\" Å"
    view.wait_for_file(view.count("before", seconds=0.2).id, PATIENCE)
    command = [str(ROOT / "examples/after_export/catalogue.py"), str(tmp_path / "a b.db")]
    change(cluster, "# more", f"after_export = {json.dumps(command)}")
    run = view.count(title, seconds=0.2, fields={"proposal": 12}).id
    first = wait_for(lambda: handed(cluster, run), "the command")
    view.publish("centre", 1, run=run)
    view.wait_for_file(run, PATIENCE)
    done = [wait_for(lambda one=one: handed(cluster, one), "the command") for one in (1, run)]
    assert (done[1]["xxh3"] != first["xxh3"], done[1]["stored"]) == (True, False)
    assert view.run(run).after_export == {"done": [done[1]]}
    with contextlib.closing(sqlite3.connect(command[1])) as catalogue:
        rows = catalogue.execute("SELECT path, xxh3, title, fields FROM files ORDER BY run")
        assert rows.fetchall() == [
            (f"{tmp_path}/1.nxs", done[0]["xxh3"], "before", "{}"),
            (f"{tmp_path}/2.nxs", done[1]["xxh3"], title, '{"proposal": 12}'),
        ]
    assert not (tmp_path / "run").exists()


def test_a_command_is_repeated_through_failures_and_restarts(start_cluster, tmp_path):
    cluster = with_tape(start_cluster, tmp_path)
    (tmp_path / "fail").touch()
    cluster.generate(0.3)
    says(cluster, "'after_export' fails for run 1, and is tried again: its exit status was 1: xx")
    says(cluster, "xthe robot is stuck")
    failed = {"done": [], "error": "its exit status was 1"}
    wait_for(lambda: cluster.api("runs/1").get("after_export") == failed, "the record")

    (tmp_path / "fail").rename(tmp_path / "hang")
    mark = wait_for(lambda: next(tmp_path.glob("pid.*"), None), "the command to hang")
    hung = psutil.Process(int(mark.suffix[1:]))
    cluster.generate(0.3, seed=2)
    wait_for(lambda: cluster.api("runs/2").get("export"), "the next file")
    cluster.kill_everything()

    def has_ended():
        with contextlib.suppress(psutil.NoSuchProcess):
            return hung.status() == psutil.STATUS_ZOMBIE
        return True

    wait_for(has_ended, "the command to end with its exporter")
    (tmp_path / "hang").unlink()
    cluster.start()
    for run in 1, 2:
        wait_for(lambda run=run: handed(cluster, run), "the command")
    assert "error" not in cluster.api("runs/1")["after_export"]
    assert "after_export" not in cluster.run("status").stdout


def test_only_a_success_that_stores_lets_a_moved_files_events_expire(start_cluster, tmp_path):
    cluster = with_tape(start_cluster, tmp_path, "keep_events_hours = 72")
    cluster.generate(0.3)
    wait_for(lambda: handed(cluster, 1), "the command")
    change(cluster, "hours = 72", "hours = 72\nafter_export_stores = true")
    says(cluster, "'after_export' fails for run 1, and is tried again: cannot read")

    for run in 2, 3:
        cluster.generate(0.3, seed=run)
        assert wait_for(lambda run=run: handed(cluster, run), "the command")["stored"]
    (tmp_path / "fail").touch()
    view = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    view.publish("centre", 1, run=3)
    view.wait_for_file(3, PATIENCE)
    (tmp_path / "3.nxs").rename(tmp_path / "aside")

    change(cluster, "hours = 72", "hours = 0.0005")
    wait_for(lambda: is_deleted(cluster, 2), "the stored run to expire")
    for run in 1, 3:
        says(cluster, f"run {run} are due to go, but are kept: cannot read")
        assert not is_deleted(cluster, run)
    (tmp_path / "fail").unlink()
    (tmp_path / "aside").rename(tmp_path / "3.nxs")
    wait_for(lambda: is_deleted(cluster, 3), "the run that is stored again to expire")


def test_a_supplement_that_lacks_deleted_events_never_takes_the_name_of_one_on_tape(
    start_cluster, tmp_path
):
    (tmp_path / "tape").write_text(TAPE)
    (tmp_path / "tape").chmod(0o755)
    keys = f"""export = "{tmp_path}/{{run}}.nxs"
after_export = ["{tmp_path}/tape", "{tmp_path}"]
after_export_stores = true"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        cluster, pulses = lab.cluster, itertools.count(600)

        def play():
            for pulse in itertools.islice(pulses, 24):
                lab.play(pulse, {"a": ([0], [1000])})
            lab.flush()

        def stored(results):
            record = cluster.api("runs/1")
            listed = record["file"].get("supplements", [])
            done = {one["xxh3"] for one in record["after_export"]["done"]}
            if not listed or listed[-1].get("results") != results or listed[-1]["xxh3"] not in done:
                return None
            return [(Path(one["path"]).name, one["sources"]["a"]["late"]) for one in listed]

        lab.view.start_run(at=600, seconds=0.2)
        play()
        cluster.audited_run(1)
        wait_for(lambda: handed(cluster, 1), "the command")
        cluster.run("archive", "delete", "x", "--run", 1, "--yes")
        lab.sources["a"].send_events(600, [0, 0, 0], [1, 2, 3], late=True)
        play()
        assert wait_for(lambda: stored(None), "a supplement") == [("1.late.nxs", 3)]
        cluster.run("archive", "delete", "x", "--run", 1, "--yes")
        for results in 1, 2:
            lab.view.publish("centre", results, run=1)
            listed = wait_for(functools.partial(stored, results), "another supplement")
            assert listed == [("1.late.nxs", 3), ("1.late.2.nxs", 0)]


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ('export = "/d/{run}"\nafter_export = ["catalogue"]', "whole path"),
        ('export = "/d/{run}"\nafter_export = []', "whole path"),
        ('after_export = ["/bin/true"]', "needs 'export'"),
        ("after_export_stores = true", "needs 'after_export'"),
    ],
)
def test_a_wrong_command_is_refused(tmp_path, keys, cause):
    (tmp_path / "facility.toml").write_text(SMALL.replace(NAME, f"{NAME}\n{keys}"))
    up = run_program("up", tmp_path / "facility.toml", "--data", tmp_path / "data", check=False)
    assert (up.returncode != 0, cause in up.stderr) == (True, True), up.stderr


def test_large_histograms_are_compressed_and_read_back_whole(start_cluster, tmp_path):
    cluster = with_rule(start_cluster, tmp_path, "")
    view = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    axes = [halvard.Axis(*one) for one in [("q", 0, 20, 13), ("wavelength", 0, 5, 401)]]
    cluster.start_generator(600, rate="100k", run=False)
    view.set_histogram("cube", axes=[*axes, halvard.Axis("tof", 0, 17000, 701)])
    path = view.wait_for_file(view.count(seconds=1).id, PATIENCE)
    with h5py.File(path) as root:
        for name in "cube", "image":
            stored, shown = root[f"entry/{name}_histogram/counts"], view.histogram(name).counts
            assert (stored.compression, shown.any()) == ("gzip", True)
            np.testing.assert_array_equal(stored[...], shown)
            assert stored.id.get_storage_size() < stored.nbytes / 10
