"""What a run keeps through a write-off, and through a deletion before it has finished."""

import contextlib
import itertools
import re
import shutil
import signal

import h5py
import halvard
import numpy as np
import psutil
from harness import wait_for
from harness.program import PATIENCE, PROGRAM
from test_commands import FACILITY
from test_restores import LOW_LOG
from test_saved_stays_saved import (
    check,
    entries_trimmed,
    events_in,
    lose_timing,
    quick,
    recounted,
    trimmed,
    write_timing_off,
)


def test_a_run_that_was_counted_under_a_lost_calibration_is_listed_as_lost(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    pixels = range(1, 128 * 64 + 1)
    halvard.connect("small", cluster.client_file).load_calibration(pixels, [4321.0] * len(pixels))

    def count_with_the_nodes_table():
        cluster.generate(0.5)
        cluster.audited_run(1)
        wait_for(lambda: "incomplete for run 1." in check(cluster).stdout, "the run to be named")

    lose_timing(cluster, meanwhile=count_with_the_nodes_table)
    cluster.check_run(2, cluster.generate(0.5))
    listed = cluster.run("run", "list", "small").stdout.splitlines()[1:]
    assert ["LOST" in line for line in listed] == [False, True]
    assert "is not complete" in cluster.run("recount", "small", "--run", 1, check=False).stderr


def test_a_run_under_a_table_that_has_lost_a_later_section_is_named(start_cluster):
    side = 1024
    text = FACILITY.replace("2048", str(side))
    cluster = start_cluster(text=f"{LOW_LOG}{text}")
    instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    difc = np.random.default_rng(1).uniform(3000, 4000, side * side)
    generator = cluster.start_generator(3600, rate="500k", run=False, name="x")
    wait_for(generator.ledger, "pulses")
    instrument.load_calibration(4_000_000_000 + np.arange(difc.size), difc)
    instrument.wait_for_run(instrument.start_run(seconds=0.5), timeout=PATIENCE)
    mark = difc[difc.size // 2 :][:4].tobytes()

    def holders(pattern):
        found = []
        for file in cluster.data.glob(pattern):
            with contextlib.suppress(OSError):
                if file.suffix != ".spare" and mark in file.read_bytes():
                    found.append(file)
        return found

    # An archiver copies so large an entry, or takes the log's file over.
    archived = "archiver-*/streams/x/timing/*"
    wait_for(lambda: len(holders(archived)) == 2 and not holders("log-*/**/*"), "the log to trim")
    generator.stop()
    for file in holders(archived):
        with file.open("r+b") as damaged:
            damaged.seek(file.read_bytes().index(mark))
            damaged.write(bytes(len(mark)))
    for archiver in cluster.status("archiver"):
        cluster.signal(archiver, signal.SIGKILL)

    def harm():
        said = cluster.run("archive", "check", "x", check=False).stdout
        return re.search(r"x/timing is incomplete for (.*)\.", said)

    assert wait_for(harm, "the loss")[1] == "run 1"


def test_a_run_whose_timing_is_written_off_is_exported_without_events(start_cluster, tmp_path):
    cluster = quick(start_cluster, log_limit_gb=0.03)

    def export(run):
        file = tmp_path / f"{run}.nxs"
        cluster.run("export", "small", "--run", run, "--no-events", "--output", file)
        with h5py.File(file) as read:
            entry = read["entry"]
            return {
                "image": entry["image_histogram/counts"][:].tolist(),
                "readings": entry["DASlogs/temperature/value"][:].tolist(),
                "pulses": entry["DASlogs/pulse_id/value"][:].tolist(),
                "lost": [
                    pulse
                    for first, end in entry["sources/timing"].get("lost_pulses", [])
                    for pulse in range(first, end)
                ],
            }

    generator = cluster.start_generator(3600)
    chunks = cluster.data / "archiver-0/streams/small/timing"
    wait_for(lambda: len(generator.ledger()) > 90, "the run to be under way")
    wait_for(lambda: any(chunks.glob("*.entries")), "an archive of timing")
    with cluster.paused(*cluster.status("archiver")):
        shutil.copytree(chunks, tmp_path / "timing")
    copied = len(generator.ledger())
    wait_for(lambda: len(generator.ledger()) > copied + 270, "pulses that the copy lacks")
    assert generator.stop() == 0
    cluster.generate(0.5)
    cluster.audited_run(2)
    whole = {run: export(run) for run in (1, 2)}
    lose_timing(cluster, but=tmp_path / "timing")

    for run, before in whole.items():
        after = export(run)
        assert after["lost"] and after["pulses"] + after["lost"] == before["pulses"]
        assert (after["image"], after["readings"]) == (before["image"], before["readings"])
        assert (
            "lost data of timing"
            in cluster.run("recount", "small", "--run", run, check=False).stderr
        )
    assert cluster.run("run", "list", "small").stdout.count("LOST") == 2


def test_a_written_off_run_whose_record_is_lost_is_not_listed_as_kept(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    for run in (1, 2, 3):
        cluster.generate(0.5)
        cluster.audited_run(run)
    # The gateways have read the records, and remember them.
    assert cluster.run("run", "list", "small").stdout.count("kept") == 3
    cluster.generate(8, run=False, rate="2M")
    wait_for(
        lambda: trimmed(cluster) > 20 and entries_trimmed(cluster, "_runs") > 1, "the log to trim"
    )
    write_timing_off(cluster, also_lose=["_runs"])

    listed = cluster.run("run", "list", "small").stdout
    assert "kept" not in listed and "No archive has the records" in listed


def test_a_run_whose_record_is_lost_is_deleted_and_its_neighbours_are_not(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    ledgers = {}
    for run in (1, 2, 3):
        ledgers[run] = cluster.generate(0.5, rate="1M")
        cluster.audited_run(run)
    cluster.generate(8, run=False, rate="2M")
    wait_for(lambda: entries_trimmed(cluster, "_runs") > 1, "the log to trim")
    cluster.stop()
    for stream in cluster.data.glob("archiver-*/streams/small/_runs"):
        shutil.rmtree(stream)
    cluster.start()
    wait_for(
        lambda: "No archive has the records" in cluster.run("run", "list", "small").stdout,
        "the loss",
    )

    cluster.run("archive", "delete", "small", "--run", 2, "--yes")
    assert "deleted" in cluster.run("recount", "small", "--run", 2, check=False).stderr
    for run in (1, 3):
        assert recounted(cluster, run) == events_in(ledgers[run])


def test_a_deletion_waits_for_the_backfills_of_a_run_that_is_finishing(start_cluster):
    cluster = quick(start_cluster)
    cluster.run("run", "start", "small")
    timing, bank = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM)
        for name in ("timing", "bank1")
    )
    pulses = iter(range(1000, 2000))

    def play(count, with_bank):
        for pulse in itertools.islice(pulses, count):
            timing.send_pulse(pulse, charge_uah=1)
            if with_bank:
                bank.send_events(pulse, [1] * 100, [1000] * 100, last=True)
        timing.flush()
        bank.flush()

    with timing, bank:
        play(600, with_bank=True)
        play(12, with_bank=False)
        cluster.api("commands", {"command": "set_histogram", "name": "late", "backfill": True})
        play(12, with_bank=False)
        cluster.api("commands", {"command": "stop_run"})
        play(12, with_bank=False)
        wait_for(lambda: cluster.api("runs/1")["state"] == "stopping", "the run to be stopped")
        delete = ("archive", "delete", "small", "--run", 1, "--yes")
        assert "does not finish, so nothing was deleted" in cluster.run(*delete, check=False).stderr
        deletion = cluster.spawn(*delete)
        wait_for(lambda: psutil.Process(deletion.pid).connections("all"), "it to connect")
        orders = halvard.connect("small", cluster.client_file).orders()
        assert "delete_events" not in [order["command"] for order in orders]
        bank.close_through(1700)
    deletion.wait()
    assert cluster.audited_run(1)["audit"] == "equal"
    assert cluster.bins("late", "run:1")[0].sum() == cluster.bins("image", "run:1")[0].sum() > 0
