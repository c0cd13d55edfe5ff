"""Data that the last release binned by tables and axes that a new instrument may not have."""

import json
import shutil

import h5py
import pytest
from harness.cluster import UNRAISED
from harness.released import TABLES, unpack_release
from test_growing import reload
from test_slices import FACILITY

pytestmark = pytest.mark.needs(disk=4)


def test_tables_and_axes_that_are_now_refused_keep_their_values(start_cluster, tmp_path):
    cluster = unpack_release(start_cluster, TABLES)
    fresh = cluster.run("up", cluster.config, "--data", cluster.directory / "fresh", check=False)
    assert "unknown_column.csv:2: the column 'offset'" in fresh.stderr

    ledger = cluster.start().generate(0.5, rate="2k")
    cluster.check_run(2, ledger)
    cluster.run("reload")
    for run in (1, 2):
        cluster.run("recount", "tables", "--run", run)
        cluster.run("export", "tables", "--run", run, "--output", tmp_path / f"{run}.nxs")
        with h5py.File(tmp_path / f"{run}.nxs") as root:
            for path, values in json.loads((TABLES / "exported.json").read_text()).items():
                if run == 1 or path.startswith("instrument"):
                    assert root["entry"][path][()].tolist() == values, path

    status = cluster.run("status").stdout
    for problem in (
        "unknown_column.csv:2: the column 'offset' is not one that is applied",
        "short_row.csv:2: this row has 2 values for 3 headings",
        "zero.csv: an azimuth is not applied, or a unit is taken for a heading, or TZERO is not",
        "point.csv:2: the point in '1.500' may mark",
        "spaced_unit.csv: an azimuth is not applied, or a unit is taken for a heading",
        "azimuth.csv: an azimuth is not applied",
    ):
        assert f"{cluster.directory}/{problem}" in status
    assert "clean.csv" not in status


def test_old_runs_that_an_emptied_etcd_has_forgotten_are_not_taken_for_no_run(start_cluster):
    cluster = unpack_release(start_cluster, TABLES)
    members = list(cluster.data.glob("etcd-?"))
    assert len(members) == 3
    for member in members:
        shutil.rmtree(member)
    order = ("archive", "delete", "tables", "--outside-runs", "--yes")
    assert "nothing was deleted" in cluster.start().run(*order, check=False).stderr
    cluster.run("recount", "tables", "--run", 1)


@pytest.mark.parametrize("is_new", [False, True], ids=["edited", "new_instrument"])
def test_a_table_that_the_last_release_cannot_read_waits_for_the_level(start_cluster, is_new):
    cluster = start_cluster(text=FACILITY, env=UNRAISED)
    table = cluster.config.parent / "difc.csv"
    table.write_text('id,difc,comment\n0,5000,"two\nlines"\n1,5100,\n')
    text = FACILITY.replace("first_id = 0,", 'first_id = 0, difc_file = "difc.csv",')
    if is_new:
        text = FACILITY + text.replace('name = "x"', 'name = "y"')
    refusal = f"{table}: a line break within quotes needs format level 4"
    for _ in range(2):
        assert refusal in reload(cluster, text).stderr
    cluster.run("level", "--raise", "--yes")
    assert reload(cluster, text).returncode == 0
