"""Each run's file is written by itself, whatever is killed, and replaces nobody else's."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import h5py
import halvard
import numpy as np
import psutil
import pytest
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE, wait_for
from harness.shim import Shim

HELD_SYNC = """
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".partial"))
    while (access(FLAG, F_OK) == 0) usleep(10000);
  return syscall(SYS_fsync, file);
}
"""


@pytest.fixture
def hold(tmp_path_factory):
    """No job can finish its file while the flag exists."""
    shim = Shim(HELD_SYNC, tmp_path_factory.mktemp("hold"))
    shim.flag.touch()
    return shim


@pytest.fixture
def start_exporting(start_cluster, tmp_path):
    def start(pattern="{instrument}_{run}.nxs", env=None):
        key = f'export = "{tmp_path}/files/{pattern}"'
        return start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{key}"}, env=env)

    return start


def count(beam, pulses=6, **options):
    run = beam.small.start_run(charge_uah=pulses, **options)
    beam.play(pulses)
    return run


def file_of(beam, run):
    return Path(beam.small.wait_for_file(run, PATIENCE))


def events_in(path, group="bank1_events"):
    with h5py.File(path) as root:
        return len(root["entry"].get(f"{group}/event_id", []))


def all_under(folder):
    return sorted(str(path.relative_to(folder)) for path in folder.rglob("*") if path.is_file())


def test_a_file_has_its_runs_fields_holds_and_sensors(start_exporting, tmp_path):
    cluster = start_exporting("{proposal}/{sample}_{run:04}.nxs")
    fields = {"sample": "../Fe/Ni", "proposal": "..", "users": ["one", "twö"], "scan": 7, "x": 0.5}
    with ByHand(cluster, "sample") as beam:
        small, sample = beam.small, beam.sources["sample"]
        sample.send_reading("temperature", 4, pulse=600)
        beam.play(6)
        run = small.start_run(seconds=0.2, fields=fields)
        small.pause(at=612)
        small.resume(at=618)
        sample.send_reading("temperature", 99, pulse=613)
        sample.send_reading("temperature", 6, pulse=617)
        beam.play(18)
        path = file_of(beam, run)
        file_of(beam, count(beam))
    assert all_under(tmp_path / "files") == ["__/_._Fe_Ni_0001.nxs", "unknown/unknown_0002.nxs"]
    assert events_in(path) == 12 * EVENTS_PER_PULSE
    assert events_in(path, "rejected_events/bank1") == 6 * EVENTS_PER_PULSE
    with h5py.File(path) as root:
        entry = root["entry"]
        texts = ["sample/name", "experiment_identifier", "collection_identifier", "user_2/name"]
        assert [entry[name].asstr()[()] for name in texts] == ["../Fe/Ni", "..", "7", "twö"]
        numbers = [
            "run_fields/scan",
            "run_fields/x",
            "proton_charge",
            "collection_time",
            "duration",
        ]
        assert [entry[name][()] for name in numbers] == [7, 0.5, 12, 0.2, 0.3]
        assert entry["holds/paused_pulses"][:].tolist() == [[612, 618]]
        log = entry["DASlogs/temperature"]
        assert [log[f"{one}_value"][()] for one in ("minimum", "average", "maximum")] == [4, 5, 6]
    record = small.run(run)
    assert record.recount["equal"]
    assert record.export["path"] == str(path)
    assert record.file["sources"]["bank1"] == {"events": 18 * EVENTS_PER_PULSE, "late": 0}
    assert small.fetch_file(run, tmp_path).read_bytes() == path.read_bytes()
    cluster.run("archive", "delete", "small", "--run", run)


def test_a_scan_is_one_table(start_exporting):
    with ByHand(start_exporting(), "sample") as beam:
        small = beam.small
        small.set_histogram("tof", halvard.Axis("tof", 0, 10_000, 10), banks=["bank1"])
        beam.play(6)
        for point, value in enumerate([1.5, None, 3.5]):
            beam.sources["sample"].send_reading("field", value, pulse=beam.pulse)
            beam.bank.send_events(beam.pulse, [2] * (9 * point), [1500] * (9 * point))
            file_of(beam, count(beam, fields={"scan": "up 1", "point": point}))
        count(beam, fields={"scan": "other"})
    table = small.scan("up 1")
    assert table["run"].tolist() == [1, 2, 3]
    assert table["point"].tolist() == [0, 1, 2]
    assert table["counts_per_uah"].tolist() == [100, 101.5, 103]
    np.testing.assert_equal(table["field"], [1.5, np.nan, 3.5])
    assert (table["field_unknown_pulses"].tolist(), table.units["field"]) == ([0, 6, 0], "T")
    assert [events_in(path) for path in table["file"]] == table["counts"].tolist()
    assert len(str(table).splitlines()) == 4
    peak = small.scan([2, 3], histogram="tof", within=(None, 1000))
    assert peak["counts"].tolist() == [9, 18]
    assert (peak["counts_per_uah"][0], peak["error_per_uah"][0]) == (1.5, 0.5)


def test_late_events_replace_the_file_and_then_go_into_supplements(start_exporting, tmp_path):
    cluster = start_exporting()
    with ByHand(cluster) as beam:
        beam.play(6)
        path = file_of(beam, count(beam))

        def send_late(events, wanted):
            beam.bank.send_events(607, [1] * events, [5] * events, late=True)
            beam.play(6)

            def late_by_file():
                file = beam.small.run(1).file
                files = [file, *file.get("supplements", [])]
                return [one["sources"]["bank1"]["late"] for one in files]

            wait_for(lambda: late_by_file() == wanted, f"files with {wanted} late events")

        send_late(7, [7])
        assert events_in(path, "late_events/bank1") == 7
        whole = path.read_bytes()
        cluster.run("archive", "delete", "small", "--run", 1)
        send_late(3, [7, 3])
        send_late(2, [7, 5])
        cluster.run("archive", "delete", "small", "--run", 1)
        send_late(1, [7, 5, 1])
    assert path.read_bytes() == whole
    for number, (name, events) in enumerate([("late", 5), ("late.2", 1)], 1):
        supplement = path.with_name(f"small_1.{name}.nxs")
        assert events_in(supplement, "late_events/bank1") == events
        fetched = beam.small.fetch_file(1, tmp_path, supplement=number)
        assert fetched.read_bytes() == supplement.read_bytes()


def test_a_number_that_recurs_after_a_restore_overwrites_nothing(start_exporting, tmp_path):
    cluster = start_exporting()
    (tmp_path / "files").mkdir()
    (tmp_path / "files/small_1.nxs").write_text("somebody's notes")
    cluster.stop()
    shutil.copytree(cluster.data, tmp_path / "copy", ignore=shutil.ignore_patterns("run"))
    for pulses, name in ((12, "small_1.2.nxs"), (18, "small_1.3.nxs")):
        with ByHand(cluster.start()) as beam:
            beam.play(6)
            assert file_of(beam, count(beam, pulses)).name == name
        cluster.stop()
        shutil.rmtree(cluster.data)
        shutil.copytree(tmp_path / "copy", cluster.data)
    assert (tmp_path / "files/small_1.nxs").read_text() == "somebody's notes"
    assert events_in(tmp_path / "files/small_1.2.nxs") == 12 * EVENTS_PER_PULSE
    assert events_in(tmp_path / "files/small_1.3.nxs") == 18 * EVENTS_PER_PULSE


def test_a_failure_is_reported_and_tried_again(start_exporting, tmp_path):
    (tmp_path / "files").write_text("in the way")
    cluster = start_exporting()
    with ByHand(cluster) as beam:
        beam.play(6)
        run = count(beam)
        file = wait_for(lambda: beam.small.run(run).file, "the failure to be noted")
        assert f"cannot make the folder {tmp_path}/files" in file["error"]
        assert "FAILING" in cluster.run("run", "list", "small").stdout
        assert "The file of run 1 is not written" in json.dumps(cluster.status("exporter"))
        with pytest.raises(TimeoutError, match="cannot make the folder"):
            beam.small.wait_for_file(run, timeout=0.1)
        (tmp_path / "files").unlink()
        assert events_in(file_of(beam, run)) == 6 * EVENTS_PER_PULSE
        assert "error" not in beam.small.run(run).file
    wait_for(lambda: not any(one["problems"] for one in cluster.status("exporter")), "health")


def test_a_reload_turns_exports_on_and_adopts_the_same_file(cluster, tmp_path):
    """As after the death of an exporter between naming a file and noting it."""
    cluster.generate(0.5)
    small = halvard.connect("small", cluster.client_file)
    with pytest.raises(halvard.HalvardError, match="no 'export' path"):
        small.wait_for_file(1, PATIENCE)
    path = tmp_path / "1.nxs"
    cluster.run("export", "small", "--run", 1, "--output", path)
    inode = path.stat().st_ino
    key = f'pulse_hz = 60\nexport = "{tmp_path}/{{run}}.nxs"'
    cluster.config.write_text(cluster.config.read_text().replace("pulse_hz = 60", key))
    cluster.run("reload")
    assert small.wait_for_file(1, PATIENCE) == str(path)
    assert (all_under(tmp_path), path.stat().st_ino) == (["1.nxs"], inode)


def test_a_job_that_is_called_off_leaves_nothing(start_exporting, hold, tmp_path):
    cluster = start_exporting(env=hold.env)
    folder = tmp_path / "files"
    folder.mkdir()
    with cluster.paused(*cluster.status("exporter")):
        cluster.generate(2, rate="3M")
        cluster.audited_run(1)
        command = [cluster.program, "export-job", "small", "--run=1", "--exporter=0"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=cluster.env) as job:
            while not os.listdir(folder):
                assert job.poll() is None
        assert (job.returncode, os.listdir(folder)) == (1, [])


@pytest.mark.parametrize("fault", ["the job is killed", "the exporter is killed", "its host hangs"])
def test_a_file_outlasts_its_writer_and_is_never_seen_in_part(
    start_exporting, hold, tmp_path, fault
):
    cluster = start_exporting(env=hold.env)
    small = halvard.connect("small", cluster.client_file)
    folder = tmp_path / "files"
    folder.mkdir()
    exporter = psutil.Process(cluster.process("exporter", name="exporter-1")["pid"])
    with cluster.paused(*cluster.status("exporter")):
        ledger = cluster.generate(2, rate="3M")
        cluster.audited_run(1)
        exporter.resume()
        [job] = wait_for(exporter.children, "the job to start")
        while not os.listdir(folder):
            assert job.is_running()
        cluster.signal({"pid": job.pid}, signal.SIGSTOP)
        hold.flag.unlink()
        [partial] = os.listdir(folder)
        assert partial.startswith(".")
        assert partial.endswith(".partial")
    if fault == "its host hangs":
        exporter.suspend()
    elif fault == "the job is killed":
        job.kill()
    else:
        exporter.kill()
        job.resume()
    path = Path(small.wait_for_file(1, PATIENCE))
    content = small.fetch_file(1, tmp_path / "copy.nxs").read_bytes()
    if fault == "its host hangs":
        job.resume()
        wait_for(lambda: job.status() == psutil.STATUS_ZOMBIE, "the old job to end")
        exporter.resume()
    # Another writer may still be about to learn that the file is there.
    wait_for(lambda: all_under(folder) == [path.name], "the file to be alone")
    assert path.read_bytes() == content
    held = sum(one["events"] for one in small.run(1).file["sources"].values())
    assert held == sum(line["events"] for line in ledger)

    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    impatient = halvard.connect("small", cluster.client_file, patience=2)
    with pytest.raises(halvard.UnavailableError):
        impatient.fetch_file(1, tmp_path / "spoilt.nxs")
    assert sorted(os.listdir(tmp_path)) == ["copy.nxs", "files"]


def test_a_deletion_by_hand_goes_unasked_only_while_a_file_is_intact(start_exporting, tmp_path):
    cluster = start_exporting()
    cluster.generate(0.3)
    path = Path(halvard.connect("small", cluster.client_file).wait_for_file(1, PATIENCE))

    def delete():
        command = [cluster.program, "archive", "delete", "small", "--run=1"]
        return subprocess.run(command, input="", capture_output=True, text=True, env=cluster.env)

    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    assert f"{path} has changed since it was written" in delete().stderr
    path.unlink()
    assert "has no file that can be verified" in delete().stderr
    cluster.run("export", "small", "--run", 1, "--output", tmp_path / "mine.nxs")
    assert delete().returncode == 0


def send_late_to(beam, pixel, events):
    beam.bank.send_events(607, [pixel] * events, [5] * events, late=True)
    beam.play(6)


def put_back(folder):
    """In one step, or an exporter that tries just then would make another."""
    folder.with_name("link").symlink_to("away")
    folder.with_name("link").replace(folder)


def test_an_export_by_hand_does_not_end_a_runs_supplements(start_exporting, tmp_path):
    cluster, folder = start_exporting(), tmp_path / "files"
    with ByHand(cluster) as beam:
        beam.play(6)
        file_of(beam, count(beam))
        folder.rename(tmp_path / "away")
        folder.touch()
        send_late_to(beam, 1, 7)
        wait_for(lambda: "error" in beam.small.run(1).file, "the exporter to fail")
        cluster.run("export", "small", "--run", 1, "--output", tmp_path / "mine.nxs")
        cluster.run("archive", "delete", "small", "--run", 1)
        send_late_to(beam, 2, 9)
        put_back(folder)

        def supplemented():
            files = beam.small.run(1).file.get("supplements", [])
            return [one["sources"]["bank1"]["late"] for one in files][-1:] == [9]

        wait_for(supplemented, "a supplement with the later events")


@pytest.mark.parametrize("later", [3, 9])
def test_late_events_that_a_restore_undid_keep_their_file(start_exporting, tmp_path, later):
    cluster = start_exporting()

    def gain(pixel, events):
        with ByHand(cluster.start()) as beam:
            beam.pulse = 612
            beam.play(6)
            send_late_to(beam, pixel, events)
            late = lambda: beam.small.run(1).file["sources"]["bank1"]["late"]  # noqa: E731
            wait_for(lambda: late() == events, "the file to gain them")
            beam.small.fetch_file(1, tmp_path / f"{pixel}.nxs")
        cluster.stop()

    with ByHand(cluster) as beam:
        beam.play(6)
        path = file_of(beam, count(beam))
    cluster.stop()
    shutil.copytree(cluster.data, tmp_path / "copy", ignore=shutil.ignore_patterns("run"))
    gain(1, 5)
    shutil.rmtree(cluster.data)
    (tmp_path / "copy").rename(cluster.data)
    gain(2, later)
    assert path.read_bytes() == (tmp_path / "1.nxs").read_bytes()
    assert events_in(tmp_path / "2.nxs", "late_events/bank1") == later


def archived_late_events(cluster, folder):
    """Those of run 1, by the archives alone."""
    path = folder / "archived.nxs"
    path.unlink(missing_ok=True)
    archives = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
    cluster.run("export", "small", "--run", 1, "--output", path, *archives, check=False)
    return path.exists() and events_in(path, "late_events/bank1")


@pytest.mark.parametrize("archives", ["restored", "newer"])
def test_a_file_that_was_written_again_after_the_copy_can_be_fetched(
    start_exporting, tmp_path, archives
):
    cluster = start_exporting()
    with ByHand(cluster) as beam:
        beam.play(6)
        path = file_of(beam, count(beam))
    cluster.stop()
    shutil.copytree(cluster.data, tmp_path / "copy", ignore=shutil.ignore_patterns("run"))
    with ByHand(cluster.start()) as beam:
        beam.pulse = 612
        beam.play(6)
        send_late_to(beam, 1, 5)
        wait_for(
            lambda: beam.small.run(1).file["sources"]["bank1"]["late"], "the file to gain them"
        )
        if archives == "newer":
            wait_for(lambda: archived_late_events(cluster, tmp_path) == 5, "their archiving")
    cluster.stop()
    if archives == "newer":
        for archive in cluster.data.glob("archiver-?"):
            shutil.rmtree(tmp_path / "copy" / archive.name)
            archive.rename(tmp_path / "copy" / archive.name)
    shutil.rmtree(cluster.data)
    (tmp_path / "copy").rename(cluster.data)
    with ByHand(cluster.start()) as beam:
        beam.pulse = 612
        beam.play(6)
        wait_for(lambda: beam.small.run(1).file["path"] != str(path), "the run to get another file")
    fetched = beam.small.fetch_file(1, tmp_path / "fetched.nxs")
    assert events_in(fetched) == 6 * EVENTS_PER_PULSE
    assert [events_in(one, "late_events/bank1") for one in (fetched, path)] == [0, 5]
    assert len(list(path.parent.glob("*.nxs"))) == 2


def test_a_supplement_that_was_written_again_after_the_copy_leaves_the_list(
    start_exporting, tmp_path
):
    cluster, folder = start_exporting(), tmp_path / "files"

    def await_supplement(beam, events):
        def listed():
            files = beam.small.run(1).file.get("supplements", [])
            return [one["sources"]["bank1"]["late"] for one in files]

        wait_for(lambda: listed()[-1:] == [events], "the supplement")
        return listed()

    with ByHand(cluster) as beam:
        beam.play(6)
        file_of(beam, count(beam))
        cluster.run("archive", "delete", "small", "--run", 1)
        send_late_to(beam, 1, 5)
        await_supplement(beam, 5)
    cluster.stop()
    shutil.copytree(cluster.data, tmp_path / "copy", ignore=shutil.ignore_patterns("run"))
    with ByHand(cluster.start()) as beam:
        beam.pulse = 618
        beam.play(6)
        send_late_to(beam, 2, 9)
        await_supplement(beam, 14)
    cluster.stop()
    shutil.rmtree(cluster.data)
    (tmp_path / "copy").rename(cluster.data)
    # So that the new late events come before the exporter has seen the change.
    folder.rename(tmp_path / "away")
    folder.touch()
    with ByHand(cluster.start()) as beam:
        beam.pulse = 618
        beam.play(6)
        send_late_to(beam, 3, 2)
        wait_for(lambda: "error" in beam.small.run(1).file, "the exporter to fail")
        put_back(folder)
        assert await_supplement(beam, 7) == [7]
    (listed,) = beam.small.run(1).file["supplements"]
    assert events_in(listed["path"], "late_events/bank1") == 7
    assert events_in(folder / "small_1.late.nxs", "late_events/bank1") == 14


def test_a_job_that_counts_very_many_bins_itself_does_not_copy_them_for_each_core(
    start_exporting, tmp_path
):
    cluster, bins, histograms = start_exporting(), 1 << 20, 8
    archivers = cluster.status("archiver")
    axis = {"quantity": "tof", "low": 0, "high": 1e8, "bins": bins}
    for number in range(histograms):
        cluster.api("commands", {"command": "set_histogram", "name": f"h{number}", "axis": axis})
    with cluster.paused(*cluster.status("exporter")):
        cluster.generate(4, rate="3M")
        cluster.audited_run(1)
        with cluster.paused({"pid": cluster.up.pid}):
            # They would count for it.
            for archiver in archivers:
                cluster.signal(archiver, signal.SIGKILL)
                cluster.wait_for_death(archiver)
            command = [cluster.program, "export-job", "small", "--run=1", "--exporter=0"]
            with subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env=cluster.env
            ) as job:
                peak_bytes = 0

                def has_ended():
                    nonlocal peak_bytes
                    status = Path(f"/proc/{job.pid}/status").read_text()
                    if peak := re.search(r"VmHWM:\s*(\d+)", status):
                        peak_bytes = 1024 * int(peak[1])
                    return job.poll() is not None

                wait_for(has_ended, "the job")
        assert all_under(tmp_path / "files") == ["small_1.nxs"]
    assert 0 < peak_bytes < 640 << 20


@pytest.mark.parametrize("undone", [0, 3])
def test_a_restored_record_describes_the_newer_file_of_a_deleted_run(
    start_exporting, tmp_path, undone
):
    """Five late events come before the backup, and `undone` more after it."""
    cluster, folder, copy = start_exporting(), tmp_path / "files", tmp_path / "copy"
    with ByHand(cluster) as beam:
        beam.play(6)
        path = file_of(beam, count(beam))
        folder.rename(tmp_path / "away")
        folder.touch()
        send_late_to(beam, 1, 5)
        wait_for(lambda: "error" in beam.small.run(1).file, "the exporter to fail")
    cluster.stop()
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run", "archiver-?"))
    if undone:
        with ByHand(cluster.start()) as beam:
            beam.pulse = 618
            beam.play(6)
            send_late_to(beam, 2, undone)
            wait_for(
                lambda: getattr(beam.small.run(1).late, "events", 0) == 5 + undone, "their count"
            )
        cluster.stop()
    folder.unlink()
    (tmp_path / "away").rename(folder)

    def listed():
        return cluster.api("runs/1")["file"]

    def has_late_events():
        return listed().get("sources", {}).get("bank1", {}).get("late") == 5 + undone

    cluster.start()
    wait_for(has_late_events, "the file to be written again")
    cluster.run("archive", "delete", "small", "--run", 1)
    cluster.stop()
    for archive in cluster.data.glob("archiver-?"):
        archive.rename(copy / archive.name)
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)
    cluster.start()
    wait_for(lambda: has_late_events() or listed().get("supplements"), "the exporter to act")
    assert events_in(path, "late_events/bank1") == 5 + undone
    assert listed()["bytes"] == path.stat().st_size
    assert has_late_events() and not listed().get("supplements")
    # It checks the file, and would ask before it deleted a run whose file has changed.
    cluster.run("archive", "delete", "small", "--run", 1)
