"""What commands say and record around deletions, restores and other clusters' archives."""

import shutil
import signal
import subprocess
from pathlib import Path

import h5py
import pytest
from harness import wait_for
from harness.by_hand import ByHand
from test_saved_stays_saved import lose_chunks

pytestmark = pytest.mark.needs(disk=4)

RECOUNT = ("recount", "small", "--run")
CHECK = ("archive", "check", "small")
LOW_LOG = "[cluster]\nlog_limit_gb = 0.03\n"


def listed(cluster, run):
    return cluster.api(f"runs/{run}")


def test_the_run_of_a_later_backup_leaves_no_note_on_its_namesake(cluster, tmp_path):
    cluster.generate(0.3)
    cluster.audited_run(1)
    cluster.stop()
    monday = cluster.directory / "monday"
    shutil.copytree(cluster.data, monday, ignore=shutil.ignore_patterns("run"))
    cluster.start().generate(0.3)
    tuesday = ("--archive", cluster.directory / "tuesday")
    cluster.audited_run(2)
    cluster.run("recount", "small", "--run", 2, "--archive", cluster.data / "archiver-0")
    assert listed(cluster, 2)["recount"]["equal"]
    cluster.stop()
    (cluster.data / "archiver-0").rename(tuesday[1])
    shutil.rmtree(cluster.data)
    monday.rename(cluster.data)

    cluster.start().audited_run(1)
    said = cluster.run("recount", "small", "--run", 2, *tuesday)
    cluster.generate(0.3, seed=2)
    cluster.audited_run(2)
    cluster.run("export", "small", "--run", 2, "--output", tmp_path / "2.nxs", *tuesday)
    run = listed(cluster, 2)
    assert (run["recount"], run.get("export")) == (None, None)
    assert "the list of runs will not show this" in said.stderr


def test_a_whole_cluster_is_backed_up_and_restored_in_mid_run_as_the_manual_says(cluster):
    def events_in(*ledgers):
        return sum(pulse["events"] for ledger in ledgers for pulse in ledger)

    first = cluster.generate(0.5, rate="1M")
    cluster.check_run(1, first)
    cluster.run("run", "start", "small")
    before = cluster.generate(1, run=False, rate="1M", seed=2)
    cluster.stop()
    copy = cluster.directory / "copy"
    subprocess.run(["cp", "-a", cluster.data, copy], check=True)

    cluster.start().generate(1, run=False, rate="1M", seed=3)
    cluster.run("run", "stop", "small")
    cluster.audited_run(2)
    cluster.run("archive", "delete", "small", "--run", 2, "--yes")
    cluster.stop()
    shutil.rmtree(cluster.data)
    subprocess.run(["cp", "-a", copy, cluster.data], check=True)

    cluster.start().wait_for_health()
    after = cluster.generate(1, run=False, rate="1M", seed=4)
    cluster.run("run", "stop", "small")
    run = cluster.audited_run(2)
    assert (run["audit"], run["exposure"]["events"]) == ("equal", events_in(before, after))
    assert "deleted" not in run
    assert f"recounted {events_in(before, after)} " in cluster.run(*RECOUNT, 2).stdout
    cluster.check_run(1, first)
    wait_for(lambda: cluster.run(*CHECK, check=False).returncode == 0, "two copies of everything")


def restore_into_a_run_that_the_archives_have_deleted(cluster):
    cluster.run("run", "start", "small")
    cluster.generate(0.5, run=False)
    copy = copy_without_archives(cluster)
    cluster.generate(0.5, run=False, seed=2)
    cluster.run("run", "stop", "small")
    cluster.audited_run(1)
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    restore_under_the_newer_archives(cluster, copy)
    cluster.generate(0.5, run=False, seed=3)


def restore_under_the_newer_archives(cluster, copy):
    cluster.stop()
    for archive in cluster.data.glob("archiver-?"):
        archive.rename(copy / archive.name)
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)
    cluster.start()


def copy_without_archives(cluster):
    cluster.stop()
    copy = cluster.directory / "copy"
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run", "archiver-?"))
    cluster.start()
    return copy


def test_a_run_that_retention_deleted_after_the_copy_is_not_listed_as_kept(start_cluster, tmp_path):
    rule = f'pulse_hz = 60\nexport = "{tmp_path}/{{run}}.nxs"\nkeep_events_hours = 0.0001'
    cluster = start_cluster(edit={"pulse_hz = 60": rule})
    cluster.run("run", "start", "small")
    cluster.generate(0.5, run=False)
    copy = copy_without_archives(cluster)
    cluster.generate(0.5, run=False, seed=2)
    cluster.run("run", "stop", "small")
    wait_for(lambda: "deleted" in listed(cluster, 1), "the run to expire")
    restore_under_the_newer_archives(cluster, copy)
    cluster.generate(0.5, run=False, seed=3)
    wait_for(lambda: "deleted" in listed(cluster, 1), "the list to show the deletion")
    assert listed(cluster, 1)["state"] == "running"


def test_undone_pieces_are_set_aside_though_their_source_sends_no_more_events(cluster):
    def pieces_in(folder):
        return list(cluster.data.glob(f"archiver-?/{folder}/small/bank1/stripe-00/*.entries"))

    cluster.check_run(1, cluster.generate(0.3, rate="1M"))
    copy = copy_without_archives(cluster)
    cluster.check_run(2, cluster.generate(0.3, rate="1M", seed=2))
    wait_for(lambda: cluster.run(*CHECK, check=False).returncode == 0, "nothing to be missing")
    mounts = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
    cluster.run(*RECOUNT, 2, *mounts)
    assert pieces_in("streams")
    restore_under_the_newer_archives(cluster, copy)
    tables = cluster.config.read_text().split("\n\n")
    cluster.config.write_text("\n\n".join(one for one in tables if 'name = "bank1"' not in one))
    cluster.run("reload")
    wait_for(lambda: pieces_in("set-aside/*/streams"), "the retired bank's pieces to be set aside")
    wait_for(
        lambda: "of small/bank1/stripe-00 and" not in cluster.run("status", check=False).stdout,
        "its archivers to settle",
    )
    cluster.run(*RECOUNT, 1)


def test_a_deletion_that_outlasts_a_restore_spares_the_new_late_events(cluster, tmp_path):
    def gain_late(pixel, events):
        with ByHand(cluster) as beam:
            beam.pulse = 612
            beam.play(6)
            beam.bank.send_events(607, [pixel] * events, [5] * events, late=True)
            beam.play(6)
            counted = lambda: getattr(beam.small.run(1).late, "events", 0)  # noqa: E731
            wait_for(lambda: counted() == events, "the late events to be counted")
            # A run's end has every stream go on.
            run = beam.small.start_run(charge_uah=6)
            beam.play(12)
            cluster.audited_run(run)

    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.play(6)
        cluster.audited_run(1)
    copy = copy_without_archives(cluster)
    gain_late(1, 5)
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    restore_under_the_newer_archives(cluster, copy)
    gain_late(2, 7)

    def archived():
        archives = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
        export = ("export", "small", "--run", 1, "--only-late", "--output", tmp_path / "late.nxs")
        if cluster.run(*export, *archives, check=False).returncode != 0:
            return None
        with h5py.File(tmp_path / "late.nxs") as root:
            return list(root.get("entry/late_events/bank1/event_id", []))

    wait_for(lambda: archived() == [2] * 7, "the archives to hold the new ones")


def test_late_events_that_newer_archives_have_deleted_stay_deleted(cluster, tmp_path):
    known = set()

    def await_new_chunks():
        chunks = lambda: set(cluster.data.glob("archiver-?/streams/small/bank1/*.entries"))  # noqa: E731
        wait_for(lambda: cluster.run(*CHECK, check=False) and len(chunks() - known) > 1, "chunks")
        known.update(chunks())

    def play_and_restart(first):
        with ByHand(cluster) as beam:
            beam.pulse = first
            beam.play(6)
            await_new_chunks()
        cluster.stop()
        cluster.start()

    def count_another_run(first):
        with ByHand(cluster) as beam:
            beam.pulse = first
            beam.play(6)
            run = beam.small.start_run(charge_uah=6)
            beam.play(12)
            cluster.audited_run(run)

    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.play(6)
        cluster.audited_run(1)
    # Each start begins a chunk, so the deletions leave one mark for both sides of the copy.
    play_and_restart(612)
    play_and_restart(618)
    with ByHand(cluster) as beam:
        beam.pulse = 624
        beam.play(6)
        beam.bank.send_events(607, [1] * 5, [5] * 5, late=True)
        beam.play(6)
        wait_for(lambda: getattr(beam.small.run(1).late, "events", 0) == 5, "their count")
    copy = copy_without_archives(cluster)
    play_and_restart(636)
    play_and_restart(642)
    count_another_run(648)
    for what in (("--run", 1), ("--outside-runs",)):
        cluster.run("archive", "delete", "small", *what, "--yes")
    restore_under_the_newer_archives(cluster, copy)

    def exported():
        cluster.run("export", "small", "--run", 1, "--only-late", "--output", tmp_path / "late.nxs")
        with h5py.File(tmp_path / "late.nxs") as root:
            return len(root.get("entry/late_events/bank1/event_id", []))

    assert exported() == 0
    count_another_run(636)

    # One that has yet to compare its entries with the log's still says that they are deleted.
    def have_compared():
        logs = {cluster.data / f"logs/{chunk.parents[3].name}.log" for chunk in known}
        return all("of small/bank1 are of another history" in log.read_text() for log in logs)

    wait_for(have_compared, "the bank's archivers to find the restore")
    # Until the archives have that entry again, an export finds it in the log.
    assert exported() == 0
    archives = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
    wait_for(lambda: cluster.run(*RECOUNT, 2, *archives, check=False).returncode == 0, "run 2")
    wait_for(lambda: cluster.run(*CHECK, check=False).returncode == 0, "two copies")
    assert exported() == 0
    # That moment is short, so it is made again.
    folders = {chunk.parent: cluster.directory / chunk.parents[3].name for chunk in known}
    with cluster.paused(*(cluster.process(name=away.name) for away in folders.values())):
        for folder, away in folders.items():
            folder.rename(away)
        from_the_log = exported()
        for folder, away in folders.items():
            away.rename(folder)
    assert from_the_log == 0


def test_a_run_with_deleted_events_is_not_listed_as_kept_while_it_goes_on(cluster):
    restore_into_a_run_that_the_archives_have_deleted(cluster)
    wait_for(lambda: "deleted" in listed(cluster, 1), "the list to show the deletion")
    run = cluster.api("runs/1")
    assert run["state"] == "running" and "deleted" in run


def test_a_run_that_newer_archives_have_deleted_is_not_listed_as_kept(cluster):
    restore_into_a_run_that_the_archives_have_deleted(cluster)
    cluster.run("run", "stop", "small")
    cluster.audited_run(1)
    wait_for(lambda: "deleted" in listed(cluster, 1), "the list to show the deletion")
    assert "were deleted by" in cluster.run(*RECOUNT, 1, check=False).stderr


@pytest.mark.parametrize("going_on", ["no source", "some sources"])
def test_a_run_that_was_deleted_after_the_copy_is_listed_so_at_once(cluster, going_on):
    cluster.generate(0.3)
    cluster.audited_run(1)
    copy = copy_without_archives(cluster)
    cluster.check_run(2, cluster.generate(0.3, seed=2))
    mounts = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
    cluster.run(*RECOUNT, 2, *mounts)
    for run in (1, 2):
        cluster.run("archive", "delete", "small", "--run", run, "--yes")
    restore_under_the_newer_archives(cluster, copy)
    if going_on == "some sources":
        cluster.run("generate", "small", "--seconds", 0.3, "--sources", "timing,bank1")
    wait_for(lambda: "deleted" in listed(cluster, 1), "the list to show the deletion")
    assert "kept" not in cluster.run("run", "list", "small").stdout
    cluster.check_run(2, cluster.generate(0.3, seed=3))
    assert "deleted" not in listed(cluster, 2)


def mounts_of(cluster):
    return [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]


def undo_run_2(cluster, deleted=False):
    """Returns run 1's ledger, and the archivers. They keep run 2 until the log has gone on."""
    first = cluster.generate(0.3)
    cluster.audited_run(1)
    copy = copy_without_archives(cluster)
    cluster.generate(2, seed=2)
    cluster.audited_run(2)
    cluster.run(*RECOUNT, 2, *mounts_of(cluster))
    if deleted:
        cluster.run("archive", "delete", "small", "--run", 2, "--yes")
    restore_under_the_newer_archives(cluster, copy)
    cluster.audited_run(1)
    return first, [cluster.process(name=one.name) for one in cluster.data.glob("archiver-?")]


def check_and_export(cluster, *ledgers):
    for run, ledger in enumerate(ledgers, 1):
        cluster.check_run(run, ledger)
        export = ("export", "small", "--run", run, "--output", cluster.directory / f"{run}.nxs")
        assert f"{sum(one['events'] for one in ledger)} events" in cluster.run(*export).stdout


@pytest.mark.parametrize("deleted", [False, True])
def test_a_run_is_read_from_the_log_until_its_undone_namesake_is_set_aside(cluster, deleted):
    first, archivers = undo_run_2(cluster, deleted)
    with cluster.paused(*archivers):
        assert any(cluster.data.glob("archiver-?/runs/small/*2.finished"))
        check_and_export(cluster, first, cluster.generate(0.3, seed=3))


@pytest.mark.parametrize("source", ["timing", "bank1"])
def test_a_run_gets_nothing_from_a_stream_that_is_set_aside_last(cluster, source):
    first, archivers = undo_run_2(cluster)
    folders = list(cluster.data.glob(f"archiver-?/streams/small/{source}"))
    undone, aside = cluster.directory / "undone", f"archiver-?/set-aside/*/streams/small/{source}"
    with cluster.paused(*archivers):
        assert not any(cluster.data.glob(aside))
        shutil.copytree(folders[0], undone)
    second = cluster.generate(0.3, seed=3)
    cluster.audited_run(2)
    wait_for(lambda: len(list(cluster.data.glob(aside))) >= 2, "both copies to be set aside")
    events = f"recounted {sum(one['events'] for one in second)} "
    recount = (*RECOUNT, 2, *mounts_of(cluster))
    wait_for(lambda: events in cluster.run(*recount, check=False).stdout, "the run's archive")
    wait_for(lambda: cluster.run(*CHECK, check=False).returncode == 0, "two copies")
    with cluster.paused(*archivers):
        for index, folder in enumerate(folders):
            folder.rename(cluster.directory / f"new-{index}")
            shutil.copytree(undone, folder)
        check_and_export(cluster, first, second)
        for index, folder in enumerate(folders):
            shutil.rmtree(folder)
            (cluster.directory / f"new-{index}").rename(folder)


def test_a_restored_run_is_read_with_its_new_late_events_at_once(cluster, tmp_path):
    def gain_late(beam, pixel):
        beam.pulse = 612
        beam.play(6)
        beam.bank.send_events(607, [pixel] * 5, [5] * 5, late=True)
        beam.play(6)
        wait_for(lambda: getattr(beam.small.run(1).late, "events", 0) == 5, "their count")

    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.play(6)
        cluster.audited_run(1)
    copy = copy_without_archives(cluster)
    with ByHand(cluster) as beam:
        gain_late(beam, 1)
        beam.play(60)
    archived = (*RECOUNT, 1, *mounts_of(cluster))
    wait_for(lambda: "and 5 events" in cluster.run(*archived, check=False).stdout, "the archives")
    restore_under_the_newer_archives(cluster, copy)
    cluster.audited_run(1)
    archivers = [cluster.process(name=one.name) for one in cluster.data.glob("archiver-?")]
    with cluster.paused(*archivers):
        with ByHand(cluster) as beam:
            gain_late(beam, 2)
        said = cluster.run(*RECOUNT, 1, check=False)
        cluster.run("export", "small", "--run", 1, "--output", tmp_path / "1.nxs")
    assert "DIFFERENT" not in said.stdout + said.stderr
    assert said.returncode == 0 and "and 5 events of its late part" in said.stdout, said.stderr
    with h5py.File(tmp_path / "1.nxs") as root:
        assert list(root["entry/late_events/bank1/event_id"]) == [2] * 5


@pytest.mark.parametrize("waymarks", [True, False])
def test_archives_of_a_shorter_history_do_not_pass_for_the_clusters(start_cluster, waymarks):
    edit = {"pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30"}
    cluster = start_cluster("small", edit=edit | {"[[instrument]]": LOW_LOG + "[[instrument]]"})
    cluster.stop()
    empty, wanted = cluster.directory / "empty", cluster.directory / "wanted"
    shutil.copytree(cluster.data, empty, ignore=shutil.ignore_patterns("run"))
    cluster.start().check_run(1, cluster.generate(0.3))
    cluster.generate(8, run=False, rate="2M")
    cluster.stop()
    cluster.data.rename(wanted)
    empty.rename(cluster.data)

    cluster.start().generate(0.5, seed=2)
    cluster.audited_run(1)
    cluster.run(*RECOUNT, 1, "--archive", cluster.data / "archiver-0")
    cluster.stop()
    for archive in cluster.data.glob("archiver-?"):
        shutil.rmtree(wanted / archive.name)
        archive.rename(wanted / archive.name)
    shutil.rmtree(cluster.data)
    wanted.rename(cluster.data)
    for blob in [] if waymarks else cluster.data.glob("log-?/blobs/*"):
        blob.unlink()

    # A root may need frames that only the true archives have. A recount needs no root.
    cluster.up = cluster.spawn("up", cluster.config, "--data", cluster.data)
    wait_for(lambda: cluster.run("status", check=False).returncode == 0, "the cluster to answer")

    def storage_runs():
        stores = [one for one in cluster.status() if one["role"] in ("etcd", "log", "archiver")]
        return stores and all(one["state"] not in ("starting", "dead") for one in stores)

    wait_for(storage_runs, "the log and the archivers")
    if waymarks:
        for stream in ("timing", "bank1", "frames"):
            aside = f"archiver-0/set-aside/*/streams/small/{stream}/000000000000000-*.entries"
            wait_for(lambda aside=aside: any(cluster.data.glob(aside)), f"{stream} to be set aside")
        assert cluster.run(*RECOUNT, 1, check=False).returncode == 1
        return
    # Which refusal it is depends on how much of the run the log still has.
    refusal = cluster.run(*RECOUNT, 1, check=False)
    assert refusal.returncode == 1
    assert "of another history" in refusal.stderr


def test_a_copy_with_another_historys_pieces_is_passed_over(cluster, tmp_path):
    """As in an archive that has set its sources' streams aside, but not yet their stripes."""
    copy, undone = cluster.directory / "copy", cluster.directory / "undone"

    def finish(seed):
        ledger = cluster.start().generate(0.3, run=False, rate="1M", seed=seed)
        cluster.run("run", "stop", "small")
        mounts = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
        cluster.run(*RECOUNT, 1, *mounts)
        cluster.stop()
        return ledger, mounts

    cluster.run("run", "start", "small")
    before = cluster.generate(0.3, run=False, rate="1M")
    cluster.stop()
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run"))
    finish(seed=2)
    stripe = Path("streams/small/bank1/stripe-00")
    shutil.copytree(
        next(cluster.data.glob(f"archiver-?/{stripe}/*.entries")).parent, undone / stripe
    )
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)
    after, mounts = finish(seed=3)
    shutil.copytree(
        mounts[1], undone, ignore=shutil.ignore_patterns("stripe-*"), dirs_exist_ok=True
    )

    events, options = sum(one["events"] for one in before + after), ("--archive", undone, *mounts)
    assert f"recounted {events} " in cluster.run(*RECOUNT, 1, *options).stdout
    export = cluster.run("export", "small", "--run", 1, "--output", tmp_path / "1.nxs", *options)
    assert f"{events} events" in export.stdout


def test_a_backup_that_lacks_the_mark_of_a_finished_run_still_gives_it(cluster):
    cluster.check_run(1, cluster.generate(0.3))
    backup = cluster.directory / "backup"

    def recounts_without_marks():
        shutil.rmtree(backup, ignore_errors=True)
        subprocess.run(["cp", "-a", cluster.data / "archiver-0", backup], check=False)
        marks = list(backup.glob("runs/small/*.finished"))
        for mark in marks:
            mark.unlink()
        return marks and cluster.run(*RECOUNT, 1, "--archive", backup, check=False).returncode == 0

    cluster.run(*RECOUNT, 1, "--archive", cluster.data / "archiver-0")
    wait_for(recounts_without_marks, "the backup to give the run")


def test_a_refused_deletion_is_not_among_the_orders(cluster):
    cluster.generate(0.3)
    cluster.audited_run(1)
    order = ("archive", "delete", "small", "--run", 1, "--yes")
    with cluster.paused(*(cluster.process(name=f"archiver-{n}") for n in (0, 1))):
        assert "nothing more was deleted" in cluster.run(*order, check=False).stderr
    cluster.wait_for_health()
    assert "delet" not in cluster.run("orders", "list", "small").stdout
    cluster.run(*order)
    wait_for(lambda: "delet" in cluster.run("orders", "list", "small").stdout, "the order")


def test_lost_records_of_runs_stop_neither_a_check_nor_a_deletion(start_cluster):
    edit = {"pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30"}
    cluster = start_cluster("small", edit=edit | {"[[instrument]]": LOW_LOG + "[[instrument]]"})
    cluster.generate(3, run=False, rate="2M")
    ledgers = [cluster.generate(0.3) for _ in range(3)]
    cluster.audited_run(3)
    cluster.generate(6, run=False, rate="2M")
    lose_chunks(cluster, "_runs")
    for archiver in cluster.status("archiver"):
        cluster.signal(archiver, signal.SIGKILL)

    def check():
        return cluster.run("archive", "check", "small", check=False)

    wait_for(lambda: "of small/_runs are in no archive" in check().stdout, "the loss")
    cluster.run("archive", "write-off", "small", "--yes")
    deleted = cluster.run("archive", "delete", "small", "--outside-runs", "--yes").stdout
    # Both copies take 6 bytes an event: 36 MB before the first run, and 72 after the last.
    assert float(deleted.split()[-2]) > 85
    for run, ledger in enumerate(ledgers, 1):
        events = sum(pulse["events"] for pulse in ledger)
        assert f"recounted {events} " in cluster.run("recount", "small", "--run", run).stdout


def test_a_check_that_could_not_look_is_not_clean(cluster):
    cluster.generate(0.3)
    cluster.audited_run(1)
    with cluster.paused(*cluster.status("log")):
        for archiver in cluster.status("archiver"):
            cluster.signal(archiver, signal.SIGKILL)
            cluster.wait_for_death(archiver)
        checked = cluster.run("archive", "check", "small", check=False)
    assert checked.returncode == 1
    assert "small/bank1 could not be checked" in checked.stdout


def test_an_archive_is_read_under_its_own_description(start_cluster, tmp_path):
    def place_of_bank(cluster, name, *options):
        cluster.run("export", "small", "--run", 1, "--output", tmp_path / name, *options)
        with h5py.File(tmp_path / name) as file:
            return float(file["entry/instrument/bank1/difc"][0, 0])

    old = start_cluster("small")
    old.generate(0.3)
    old.audited_run(1)
    own = place_of_bank(old, "own.nxs", "--archive", old.data / "archiver-0")
    old.stop()
    new = start_cluster("small", edit={"moderator_distance = ": "moderator_distance = 1"})
    assert place_of_bank(new, "again.nxs", "--archive", old.data / "archiver-0") == own
    new.run("recount", "small", "--run", 1, "--archive", old.data / "archiver-0")


def test_a_client_that_gives_only_a_number_is_told_of_a_restore(cluster):
    cluster.stop()
    copy = cluster.directory / "copy"
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run"))
    cluster.start().generate(0.3)
    seen = wait_for(cluster.frames, "a frame")[0]["seq"]
    cluster.stop()
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)
    cluster.start().generate(2, seed=2)
    wait_for(lambda: cluster.api("frames", last=0)["seq"] > seen, "the number to be passed")
    answer = wait_for(
        lambda: (one := cluster.api("frames", after=seen))["seq"] != seen and one, "an answer"
    )
    assert (answer.get("rewound"), answer["frames"]) == (True, [])


def test_an_undone_runs_mark_does_not_hide_its_namesake(cluster):
    copy = cluster.directory / "copy"
    cluster.stop()
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run"))
    cluster.start().generate(3)
    mark = wait_for(
        lambda: next(cluster.data.glob("archiver-0/runs/small/*.finished"), None), "the mark"
    )
    undone = mark.read_bytes()
    cluster.stop()
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)
    cluster.start().generate(0.3)
    cluster.audited_run(1)
    cluster.run(*RECOUNT, 1, "--archive", cluster.data / "archiver-0")
    mark.write_bytes(undone)
    cluster.run(*RECOUNT, 1)


def test_a_backup_that_listed_its_files_before_a_deletion_has_the_other_runs(cluster):
    archive, backup = cluster.data / "archiver-0", cluster.directory / "backup"
    for run in (1, 2):
        cluster.generate(0.3)
        cluster.audited_run(run)
    cluster.run(*RECOUNT, 2, "--archive", archive)
    with cluster.paused(cluster.process(name=archive.name)):
        files = {file: file.stat().st_size for file in archive.rglob("*") if file.is_file()}

    def is_replaced(file):
        try:
            return file.stat().st_size < files[file]
        except FileNotFoundError:
            return True

    cluster.run("archive", "delete", "small", "--run", 2, "--yes")
    wait_for(lambda: any(map(is_replaced, files)), "a chunk to be replaced")
    cluster.run(*RECOUNT, 1, "--archive", archive)
    cluster.stop()
    for file in filter(Path.exists, files):
        (backup / file.relative_to(archive)).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, backup / file.relative_to(archive))
    cluster.run(*RECOUNT, 1, "--archive", backup)
