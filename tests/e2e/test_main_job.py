"""The commands that a user types first, with the generator as the source."""

import json
import signal
import subprocess
import sys
import tomllib

import numpy as np
import pytest
from harness import PROGRAM, ROOT, wait_for
from harness.binning import Binning

EVENT = np.dtype(
    [("pulse", "<u8"), ("source", "<u4"), ("veto_bits", "<u4"), ("pixel", "<u4"), ("tof", "<i4")]
)


@pytest.mark.sanitized
def test_frames_equal_the_ledger_and_bins_equal_numpys(cluster):
    watcher = cluster.watch()
    sent = cluster.directory / "events.bin"
    ledger = cluster.generate(3, "--events-out", sent, rate="300k")
    cluster.check_run(1, ledger)

    def complete_frames():
        frames = [frame for frame in watcher.records() if frame["complete"] and frame["run"] == 1]
        covered = sum(frame["last_pulse"] - frame["first_pulse"] + 1 for frame in frames)
        return covered == len(ledger) and frames

    for frame in wait_for(complete_frames, "a complete frame for every pulse"):
        lines = [x for x in ledger if frame["first_pulse"] <= x["pulse"] <= frame["last_pulse"]]
        assert frame["events"] == sum(line["events"] for line in lines)
        assert sorted((r["pulse"], r["name"], r["value"]) for r in frame["readings"]) == sorted(
            (line["pulse"], r["name"], r["value"]) for line in lines for r in line["readings"]
        )

    events = np.fromfile(sent, EVENT)
    assert len(events) == sum(line["events"] for line in ledger) > 800_000
    events = events[events["veto_bits"] == 0]
    binning = Binning(tomllib.loads(cluster.config.read_text())["instrument"][0])
    sources = [source["name"] for source in cluster.api("")["sources"]]
    for histogram in binning.histograms:
        expected = np.zeros(binning.size(histogram), np.int64)
        for index, source in enumerate(sources):
            own = events[events["source"] == index]
            np.add.at(expected, binning.bins(histogram, source, own["pixel"], own["tof"]), 1)
        assert expected.any()
        np.testing.assert_array_equal(cluster.bins(histogram, "run:1")[0], expected)

    assert cluster.stop() == 0
    assert cluster.members() == []


def test_status_lists_every_role(cluster):
    processes = cluster.status()
    assert {one["role"] for one in processes} == {
        *("ingest", "log", "worker", "node", "merger", "root", "gateway", "archiver", "etcd")
    }
    assert {one["pid"] for one in processes} | {cluster.up.pid} == {
        p.pid for p in cluster.members()
    }
    assert len(cluster.status("root", state="leader")) == 1
    nodes = {node["name"] for node in cluster.status("node")}
    assert {worker["node"] for worker in cluster.status("worker")} == nodes


def test_the_same_directory_resumes(cluster):
    watcher = cluster.watch()
    first = cluster.generate(1)
    cluster.check_run(1, first)
    bins = cluster.bins("d_spacing", "run:1")[0]
    assert cluster.stop() == 0

    cluster.start()
    np.testing.assert_array_equal(cluster.bins("d_spacing", "run:1")[0], bins)
    second = cluster.generate(1, seed=8)
    cluster.check_run(2, second)
    cluster.check_run(1, first)

    # The one watcher has reconnected by itself.
    wait_for(lambda: watcher.records()[-1]["last_pulse"] >= second[-1]["pulse"], "the last frame")
    numbers = [frame["seq"] for frame in watcher.records()]
    assert numbers == sorted(set(numbers))


def test_two_clusters_share_a_machine(start_cluster):
    clusters = [start_cluster(), start_cluster()]
    generators = [one.start_generator(2, seed=seed) for seed, one in enumerate(clusters)]
    for cluster, generator in zip(clusters, generators, strict=True):
        generator.wait()
        cluster.check_run(1, generator.ledger())
    clusters[0].up.stop(signal.SIGTERM)
    clusters[1].check_run(2, clusters[1].generate(1))


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        ("window_pulses", "window_pluses", "window_pulses"),
        ("first_id = 10001", "first_id = 100", "bank1"),
        ("bins = 2048", "bins = 0", "bins"),
        ("width = 128", "width = 128 128", "facility.toml"),
    ],
)
def test_a_wrong_description_is_refused_with_its_cause(start_cluster, old, new, words):
    cluster = start_cluster(up=False)
    cluster.config.write_text(cluster.config.read_text().replace(old, new))
    refused = cluster.run("up", cluster.config, "--data", cluster.data, check=False)
    assert refused.returncode == 1
    assert words in refused.stderr
    assert not cluster.data.exists()


def test_commands_name_what_they_cannot_find(cluster):
    for command in (["generate"], ["watch"], ["run", "start"], ["recount", "--run", 1]):
        refused = cluster.run(*command, "smal", check=False)
        assert refused.returncode != 0
        assert "smal" in refused.stderr
    refused = cluster.run("recount", "small", "--run", 9, check=False)
    assert refused.returncode != 0
    assert "9" in refused.stderr


def test_bench_measures_a_run_with_faults(start_cluster):
    spare = start_cluster(up=False)
    options = [
        "--rate=200k",
        "--seconds=4",
        "--warm-up=1",
        "--viewers=25",
        "--every=1",
        "--for=0.5",
    ]
    report = json.loads(
        spare.run("bench", "small", *options, "--scratch", spare.directory, "--json").stdout
    )
    assert report["exact"]
    assert (report["windows"], len(report["faults"]), report["timed_viewers"]) == (40, 4, 22)
    assert 0 < report["wait_ms"]["p50"] <= report["wait_ms"]["max"]
    assert report["pictures_per_viewer"] > 0
    assert report["roles"]["worker"]["processes"] == 4
    assert report["cluster"]["cores"] > 0
    assert report["mb_per_s"]["ingest to log"] > report["mb_per_s"]["worker to node"] > 0
    assert not list(spare.directory.glob("halvard-*"))
    assert spare.members() == []


def test_status_names_what_slow_frames_waited_for(start_cluster):
    cluster = start_cluster()
    generator = cluster.start_generator(3600, rate="200k")
    wait_for(lambda: len(generator.ledger()) > 60, "some pulses")
    with cluster.paused(*cluster.status("node")):
        paused_at = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > paused_at + 120, "two seconds of pulses")

    def traced():
        status = json.loads(cluster.run("status", "--json", "--metrics").stdout)
        traces = [one for one in status["slow_frames"] if one["steps"]["node"] > 1]
        return traces and (traces[0], status["processes"])

    trace, processes = wait_for(traced, "the trace")
    host = trace["awaited"][0]["host"]
    assert host == processes[0]["host"]
    assert any(one["metrics"].get(f"slow_frames_awaiting_total/{host}") for one in processes)
    assert "The slowest recent frames:" in cluster.run("status").stdout
    assert generator.stop() == 0


def test_a_row_of_speeds_is_measured_and_leaves_nothing(tmp_path):
    (tmp_path / "powder.toml").write_text((ROOT / "examples/small.toml").read_text())
    options = ["--halvard", PROGRAM, "--examples", tmp_path, "--disk", tmp_path]
    command = [sys.executable, ROOT / "tools/speed_rows.py", "bytes", "--seconds=1", "--rate=200k"]
    name, *figures, verdict = (
        subprocess.check_output(command + options, text=True).splitlines()[-1].split()
    )
    waits = {key: float(value) for key, value in (figure.split("=") for figure in figures)}
    assert (name, verdict) == ("bytes", "exact")
    assert 0 < waits["p99_ms"] <= waits["picture_p99_ms"]
    assert [file.name for file in tmp_path.iterdir()] == ["powder.toml"]


def test_bench_judges_a_running_cluster_and_catches_a_wrong_count(cluster):
    records = cluster.directory / "records"
    viewers = cluster.spawn("bench", "view", "small", "--viewers=3", "--records", records)
    meter = cluster.spawn("bench", "meter", "--records", records)
    wait_for(lambda: viewers.lines, "the viewers to connect")
    ledger = cluster.generate(2)
    viewers.wait()
    assert meter.stop() == 0

    def judge():
        (records / "ledger.jsonl").write_text("".join(json.dumps(x) + "\n" for x in ledger))
        return cluster.run(
            "bench", "judge", "small", "--warm-up=0", "--records", records, check=False
        )

    assert "Every count is right" in judge().stdout
    ledger[30]["events"] += 1
    wrong = judge()
    assert wrong.returncode == 1
    assert "NOT EXACT" in wrong.stdout
