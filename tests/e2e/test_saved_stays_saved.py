"""Disks are lost, fill up or come from another history, with real processes."""

import contextlib
import itertools
import json
import shutil
import signal
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import h5py
import halvard
import pytest
from harness import wait_for
from harness.archived import data_files, largest_of_each, middle_of, stretches_of
from harness.by_hand import ByHand
from harness.open_bugs import expect, open_bug
from harness.program import PATIENCE

pytestmark = pytest.mark.needs(cores=2, disk=4)


def quick(start_cluster, **limits):
    """`examples/small.toml`, whose log trims within 3 s."""
    keys = "".join(f"{key} = {value}\n" for key, value in limits.items())
    edit = {
        "[[instrument]]": f"[cluster]\n{keys}[[instrument]]",
        "pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30",
    }
    return start_cluster("small", edit=edit)


def events_in(ledger):
    return sum(pulse["events"] for pulse in ledger)


def recounted(cluster, run):
    return json.loads(cluster.run("recount", "small", "--run", run, "--json").stdout)["events"]


def lose_disks(cluster, *names):
    victims = [cluster.process(name=name) for name in names]
    with cluster.paused({"pid": cluster.up.pid}):
        for victim in victims:
            cluster.signal(victim, signal.SIGKILL)
            cluster.wait_for_death(victim)
            shutil.rmtree(cluster.data / victim["name"])


def status(cluster):
    return cluster.run("status", check=False).stdout


def trimmed(cluster):
    """The least number of entries that the log has given up of a bank or of the frames."""
    logs = [one for one in cluster.api("health")["processes"] if one["role"] == "log"]
    parts = [part for one in logs for part in one["parts"]]
    busy = [part for part in parts if "bank" in part["name"] or "frames" in part["name"]]
    return min((part["metrics"]["log_archived_entries"] for part in busy), default=0)


def play_until_trimmed(cluster):
    """How many frames a given time lets the log give up depends on where its checkpoints fall."""
    cluster.generate(3, run=False)

    def play_on():
        cluster.generate(0.5, run=False)

    wait_for(lambda: trimmed(cluster) > 20 or play_on(), "the log to trim the run")


def test_every_disk_is_lost_in_turn_under_load(start_cluster, tmp_path):
    cluster = quick(start_cluster)
    first = cluster.generate(1, rate="500k")
    cluster.audited_run(1)
    totals, _ = cluster.bins("image", "run:1")
    generator = cluster.start_generator(3600, rate="500k")
    wait_for(lambda: trimmed(cluster) > 20, "the log to trim the first run")
    for name in (f"{role}-{n}" for n in range(3) for role in ("archiver", "log", "etcd")):
        lose_disks(cluster, name)
        cluster.wait_for_health()
    assert generator.stop() == 0

    cluster.check_run(2, generator.ledger())
    for gateway in cluster.status("gateway"):
        cluster.signal(gateway, signal.SIGKILL)
    assert (cluster.bins("image", "run:1")[0] == totals).all()
    for run, ledger in ((1, first), (2, generator.ledger())):
        assert recounted(cluster, run) == events_in(ledger)
        exported = cluster.run("export", "small", "--run", run, "--output", tmp_path / f"{run}.nxs")
        assert f"{events_in(ledger)} events" in exported.stdout


def test_events_that_no_root_has_counted_outlive_an_archive(start_cluster):
    cluster = quick(start_cluster)
    generator = cluster.start_generator(6)
    wait_for(lambda: len(generator.ledger()) > 30, "some pulses")
    with cluster.paused(*cluster.status("root")):
        wait_for(lambda: len(generator.ledger()) == 360, "all pulses")
        lose_disks(cluster, "archiver-0")
    generator.wait()
    cluster.check_run(1, generator.ledger())


def chunks_of(cluster, stream):
    return sorted(cluster.data.glob(f"archiver-*/streams/small/{stream}/*.entries"))


def lose_chunks(cluster, *streams):
    """All at once, or an archiver could copy what its partner has yet to lose."""
    with cluster.paused(*cluster.status("archiver")):
        for stream in streams:
            chunks = chunks_of(cluster, stream)
            assert chunks
            for chunk in chunks:
                chunk.unlink()


def check(cluster):
    return cluster.run("archive", "check", "small", check=False)


def test_damage_that_a_log_node_finds_in_a_shared_file_is_repaired_in_the_archive(cluster):
    cluster.generate(2, rate="2M")
    cluster.audited_run(1)
    wait_for(lambda: check(cluster).returncode == 0, "two copies")
    # A shared file also has pieces that the archiver wrote itself, if their sync was late.
    taken = cluster.data.glob("archiver-*/streams/small/*/stripe-*/*.pieces")
    chunks = [one.with_suffix(".entries") for one in taken if one.stat().st_nlink > 1]
    shared = [[one for one in stretches_of(chunk) if one.file != chunk] for chunk in chunks]
    bodies = max(shared, key=len)
    body = bodies[len(bodies) // 2]
    (file,) = filter(body.file.samefile, cluster.data.glob("log-*/*-stripe.journal"))
    log = cluster.process(name=file.parent.name)
    name, note = log["name"].replace("log", "archiver"), file.parent / "damaged" / file.name
    with cluster.paused(cluster.process(name=name)):
        with cluster.paused({"pid": cluster.up.pid}):
            cluster.signal(log, signal.SIGKILL)
            cluster.wait_for_death(log)
            body.damage()
            file.with_name(file.name.replace("-stripe.journal", ".table")).unlink(missing_ok=True)
        wait_for(note.exists, "the log node to find it")
    wait_for(lambda: not note.exists(), "the archiver to read the file")
    metrics = wait_for(lambda: cluster.status(name=name, metrics=True)[0].get("metrics"), name)
    assert metrics["archive_damaged_total"] > 0
    cluster.wait_for_health()
    assert check(cluster).returncode == 0


def test_a_damaged_stripe_is_found_and_copied_again(start_cluster):
    cluster = quick(start_cluster)
    ledger = cluster.generate(1, rate="1M")
    play_until_trimmed(cluster)
    wait_for(lambda: check(cluster).returncode == 0, "two copies")
    archives = sorted(cluster.data.glob("archiver-*"))
    first, second = largest_of_each(archives, "small/bank1/stripe-01")
    with first.open("r+b") as chunk:
        chunk.seek(middle_of(first))
        chunk.write(b"\xff" * 8192)

    def repaired():
        archivers = cluster.status("archiver", metrics=True)
        return any(one["metrics"]["archive_repaired_entries_total"] > 0 for one in archivers)

    wait_for(repaired, "the scrubber to find it")
    cluster.wait_for_health()
    cluster.stop()
    shutil.rmtree(second.parent)
    mounts = [word for one in cluster.data.glob("archiver-*") for word in ("--archive", one)]
    assert (
        f"{events_in(ledger)} events" in cluster.run("recount", "small", "--run", 1, *mounts).stdout
    )


@pytest.mark.parametrize("stream", ["bank1", "bank1/stripe-01"])
def test_the_loss_of_every_copy_is_named_and_the_instrument_carries_on(start_cluster, stream):
    cluster = quick(start_cluster)
    cluster.generate(1, rate="1M")
    play_until_trimmed(cluster)
    lose_chunks(cluster, stream)
    later = cluster.generate(1)
    wait_for(lambda: f"of small/{stream}, from pulse" in status(cluster), "the loss to show")

    named = "small/bank1 is incomplete for run 1.\n"
    wait_for(lambda: named in check(cluster).stdout, "the run's name")
    assert check(cluster).returncode == 1
    mounts = [word for one in cluster.data.glob("archiver-*") for word in ("--archive", one)]
    assert "missing" in cluster.run("recount", "small", "--run", 1, *mounts, check=False).stderr
    cluster.check_run(2, later)


def gain_late(beam, run, pulse):
    beam.bank.send_events(pulse, [1] * 7, [5] * 7, late=True)
    beam.play(12)
    wait_for(lambda: getattr(beam.small.run(run).late, "events", 0) == 7, "their count")


def count_short_runs(beam, runs):
    """Each has six pulses, from 606 on."""
    beam.play(6)
    for run in range(1, runs + 1):
        beam.small.start_run(charge_uah=6)
        beam.play(6)
        beam.cluster.audited_run(run)


def play_until_archived(beam):
    saved = least_in_log(beam.cluster, "bank1", "log_committed_entries") + 12
    wait_for(lambda: beam.play(12) and entries_trimmed(beam.cluster, "bank1") > saved, "a trim")


@contextlib.contextmanager
def archivers_down(cluster):
    archivers = cluster.status("archiver")
    with cluster.paused({"pid": cluster.up.pid}):
        for archiver in archivers:
            cluster.signal(archiver, signal.SIGKILL)
            cluster.wait_for_death(archiver)
        yield


def wait_for_keepers(cluster, stream):
    """A third archiver stands in for a slow one, and has chunks until that has caught up."""
    wait_for(lambda: len({one.parent for one in chunks_of(cluster, stream)}) == 2, "the keepers")


def end_chunks(beam):
    """Returns the bank's chunks so far."""
    play_until_archived(beam)
    wait_for_keepers(beam.cluster, "bank1")
    with archivers_down(beam.cluster):
        return set(chunks_of(beam.cluster, "bank1"))


def begin_new_chunks(beam):
    chunks = end_chunks(beam)
    play_until_archived(beam)
    return chunks


def said_of_loss(cluster):
    return wait_for(lambda: "write-off" in (out := check(cluster).stdout) and out, "the loss")


def restart_without(cluster, chunks):
    cluster.stop()
    for chunk in chunks:
        chunk.unlink()
    cluster.start()


def test_a_loss_of_late_events_names_their_run(start_cluster, tmp_path):
    cluster = quick(start_cluster)
    with ByHand(cluster) as beam:
        count_short_runs(beam, 2)
        gain_late(beam, 1, 607)
        earlier = begin_new_chunks(beam)
        gain_late(beam, 2, 613)
        harmed = begin_new_chunks(beam) - earlier
    restart_without(cluster, harmed)
    said = said_of_loss(cluster)
    assert "small/bank1 is incomplete for run 2.\n" in said
    cluster.run("archive", "write-off", "small", "--yes")
    wait_for(lambda: "written_off" in cluster.api("runs/2"), "the record to say so")
    assert "written_off" not in cluster.api("runs/1")
    export = ("export", "small", "--run", 2, "--output", tmp_path / "2.nxs")
    assert "lost 7 late events of small/bank1" in cluster.run(*export, check=False).stderr
    cluster.run(*export, "--no-events")


@pytest.mark.parametrize("sequel", ["restored", "deleted"])
def test_written_off_late_events_of_a_deleted_run_do_not_pass_for_deleted(
    start_cluster, tmp_path, sequel
):
    cluster = quick(start_cluster)
    delete = ("archive", "delete", "small", "--run", 1, "--yes")
    export = ("export", "small", "--run", 1, "--only-late", "--output", tmp_path / "1.nxs")
    with ByHand(cluster) as beam:
        count_short_runs(beam, 1)
        cluster.run(*delete)
        earlier = begin_new_chunks(beam)
        gain_late(beam, 1, 607)
        copies = {chunk: chunk.read_bytes() for chunk in begin_new_chunks(beam) - earlier}
    restart_without(cluster, copies)
    said_of_loss(cluster)
    cluster.run("archive", "write-off", "small", "--yes")
    assert "lost 7 late events of small/bank1" in cluster.run(*export, check=False).stderr

    if sequel == "deleted":
        cluster.run(*delete)
        assert "7 late events of bank1 have been deleted" in cluster.run(*export).stderr
        return
    cluster.stop()
    for chunk, content in copies.items():
        chunk.write_bytes(content)
    cluster.start().run(*export)
    with h5py.File(tmp_path / "1.nxs") as root:
        assert len(root["entry/late_events/bank1/event_id"]) == 7


def test_a_deletion_around_lost_late_events_does_not_hide_their_run(start_cluster):
    cluster = quick(start_cluster)
    with ByHand(cluster) as beam:
        count_short_runs(beam, 3)
        gain_late(beam, 1, 607)
        cluster.run("run", "start", "small")
        # A deletion keeps the run's first two chunks, and leaves a mark for the third.
        end_chunks(beam)
        end_chunks(beam)
        earlier = end_chunks(beam)
        gain_late(beam, 2, 613)
        gain_late(beam, 3, 619)
        harmed = begin_new_chunks(beam) - earlier
        cluster.spawn("run", "stop", "small")
        wait_for(lambda: beam.play(12) and cluster.api("runs/4")["state"] == "finished", "its end")
        cluster.audited_run(4)
    restart_without(cluster, harmed)
    assert "small/bank1 is incomplete for run 2, 3, 4.\n" in said_of_loss(cluster)
    for run in (3, 4):
        cluster.run("archive", "delete", "small", "--run", run, "--yes")
    said = said_of_loss(cluster)
    assert "small/bank1 is incomplete for run 2, 4.\n" in said
    assert "It is not known whether small/bank1 has lost late events of run 3.\n" in said
    assert "in no archive: from among deleted pulses up to" in said
    cluster.run("archive", "write-off", "small", "--yes")
    wait_for(lambda: "written_off" in cluster.api("runs/2"), "the record to say so")
    assert "written_off" not in cluster.api("runs/1")


@pytest.mark.parametrize("streams", ["bank1", "bank1/stripe-01", "bank1/**"])
def test_uncounted_events_that_lose_every_copy_are_written_off(start_cluster, tmp_path, streams):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    first = cluster.generate(0.5, rate="1M")
    cluster.audited_run(1)
    generator = cluster.start_generator(3600, rate="1M")
    wait_for(lambda: len(generator.ledger()) > 30, "some pulses")
    victims = [*cluster.status("root"), *cluster.status("merger"), *cluster.status("node")]
    if "*" in streams:
        # Some frame is then likely to have been shown without its bins being saved.
        cluster.spawn(
            "chaos", "--roles=log", "--kinds=slow-disk", "--every=0.01", "--for=3", "--count=3"
        )
        time.sleep(2)
    with cluster.paused(*victims):
        uncounted = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > uncounted + 480, "the log to be trimmed")
        saved = least_in_log(cluster, "bank1", "log_committed_entries")
        if streams != "bank1":
            # A log node's shelf still has a copy of the trimmed pieces.
            for log in cluster.status("log"):
                cluster.signal(log, signal.SIGKILL)
            restarted = len(generator.ledger())
            wait_for(lambda: len(generator.ledger()) > restarted + 480, "it to be trimmed again")
        # Otherwise the archivers rightly fetch them from the log again.
        wait_for(lambda: entries_trimmed(cluster, "bank1") > saved, "the log to give them up")
        shown_before = max(frame["first_pulse"] for frame in cluster.frames(stale="true"))
        lose_chunks(cluster, streams)
        wait_for(lambda: "archive write-off small" in status(cluster), "the loss to show")
        # Their sockets may hold the lost entries.
        for victim in victims:
            cluster.signal(victim, signal.SIGKILL)
    assert generator.wind_down() == 0
    # The first run's part of the loss is found only by scrubbing.
    named = "small/bank1 is incomplete for run 1, 2."
    harmed = ["bank1", "bank1/stripe-00", "bank1/stripe-01"] if "*" in streams else [streams]

    def all_found():
        said = check(cluster).stdout
        firsts = [line for line in said.splitlines() if line.startswith("Entries 0 to ")]
        return named in said and all(f"of small/{one} are" in " ".join(firsts) for one in harmed)

    wait_for(all_found, "all of the loss to be found")
    assert "archive write-off small" in check(cluster).stdout
    assert "--yes" in cluster.run("archive", "write-off", "small", check=False).stderr
    assert cluster.api("runs/2", stale="true")["state"] != "finished"

    def written_off():
        cluster.run("archive", "write-off", "small", "--yes")
        return cluster.api("runs/2", stale="true")["state"] == "finished"

    wait_for(written_off, "the run to finish")
    run = cluster.audited_run(2)
    assert run["audit"] == "impossible"
    assert {lost["source"] for lost in run["lost"]} == {"bank1"}
    lost = {p for one in run["lost"] for p in range(one["first_pulse"], one["last_pulse"] + 1)}
    kept = [one for one in generator.ledger() if one["pulse"] not in lost]
    assert events_in(kept) <= run["exposure"]["events"] < events_in(generator.ledger())
    assert len(kept) > 30
    for frame in cluster.api("frames", last=1000)["frames"]:
        if frame["complete"] and frame["first_pulse"] in lost:
            # Only its bins are lost, so what it had shown must have been right. The new root may
            # have completed a window that the old one had begun to show.
            assert frame["first_pulse"] <= shown_before
            window = range(frame["first_pulse"], frame["last_pulse"] + 1)
            sent = [one for one in generator.ledger() if one["pulse"] in window]
            assert frame["events"] == events_in(sent)
    assert not cluster.bins("image", "run:2")[1]["complete"]
    assert "LOST" in cluster.run("run", "list", "small").stdout
    assert "is not complete" in cluster.run("recount", "small", "--run", 2, check=False).stderr
    cluster.run("export", "small", "--run", 2, "--no-events", "--output", tmp_path / "2.nxs")
    assert cluster.api("runs/1")["exposure"]["events"] == events_in(first)

    for role in ("archiver", "root"):
        for process in cluster.status(role):
            cluster.signal(process, signal.SIGKILL)
    cluster.check_run(3, cluster.generate(1, rate="1M"))
    cluster.wait_for_health()
    assert named in check(cluster).stdout
    wait_for(lambda: check(cluster).returncode == 0, "two copies of the rest")


def test_uncounted_timing_that_loses_every_copy_is_written_off(start_cluster):
    cluster = quick(start_cluster)
    generator = cluster.start_generator(3600)
    wait_for(lambda: len(generator.ledger()) > 30, "some pulses")
    roots = cluster.status("root")
    with cluster.paused(*roots):
        uncounted = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > uncounted + 360, "the log to be trimmed")
        saved = least_in_log(cluster, "timing", "log_committed_entries")
        wait_for(lambda: entries_trimmed(cluster, "timing") > saved, "the log to give them up")
        lose_chunks(cluster, "timing")
        wait_for(lambda: "archive write-off small" in status(cluster), "the loss to show")
        # Their sockets hold the lost entries.
        for root in roots:
            cluster.signal(root, signal.SIGKILL)
    assert generator.stop() == 0

    def written_off():
        cluster.run("archive", "write-off", "small", "--yes")
        return cluster.api("runs/1", stale="true")["state"] == "finished"

    wait_for(written_off, "the run to finish")
    run = cluster.audited_run(1)
    assert run["audit"] == "impossible"
    assert "timing" in {lost["source"] for lost in run["lost"]}
    lost = {p for one in run["lost"] for p in range(one["first_pulse"], one["last_pulse"] + 1)}
    kept = [one for one in generator.ledger() if one["pulse"] not in lost]
    assert events_in(kept) <= run["exposure"]["events"] < events_in(generator.ledger())
    for span in ("run:1", f"pulses:{run['first_pulse']}-{run['last_pulse']}"):
        assert not cluster.bins("image", span)[1]["complete"]
    cluster.check_run(2, cluster.generate(1))


def test_saving_goes_on_without_etcd(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    generator = cluster.start_generator(3600, rate="4M", run=False)
    wait_for(lambda: len(generator.ledger()) > 30, "some pulses")
    with cluster.without_etcd():
        goal = len(generator.ledger()) + 330
        wait_for(lambda: len(generator.ledger()) >= goal, "twice as much as the log holds")


def test_the_run_that_fills_every_disk_is_stopped_and_deleted_and_loses_no_event(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03, archive_limit_gb=0.04)
    cluster.run("run", "start", "small")
    generator = cluster.start_generator(8, rate="4M", run=False)

    def names_full_log(text):
        # The second is said of a stream that also has entries waiting to be saved.
        return "disks are full" in text or "has a full disk" in text

    def stuck():
        before = len(generator.ledger())
        time.sleep(2)
        told = status(cluster)
        full = "archive is full" in told and names_full_log(told)
        return full and len(generator.ledger()) == before

    wait_for(stuck, "the disks to fill")
    advice = cluster.run("run", "stop", "small", "--timeout", 4, check=False).stderr
    assert names_full_log(advice)
    assert "source close small bank" not in advice

    assert "--yes" in cluster.run("archive", "delete", "small", "--run", 1, check=False).stderr
    assert "deleted" not in cluster.run("run", "list", "small").stdout
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    assert "deleted" in cluster.run("run", "list", "small").stdout
    run = cluster.audited_run(1)
    assert run["audit"] == "equal"

    def saved_all():
        cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
        return len(generator.ledger()) == 8 * 60

    wait_for(saved_all, "the events after the run")
    inside = [one for one in generator.ledger() if one["pulse"] <= run["last_pulse"]]
    assert run["exposure"]["events"] == events_in(inside)


def test_events_outside_runs_are_deleted_and_no_others(cluster):
    cluster.generate(1, run=False, rate="1M")
    ledger = cluster.generate(0.5)
    cluster.generate(1, run=False, rate="1M")
    cluster.audited_run(1)
    cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
    assert recounted(cluster, 1) == events_in(ledger)
    chunks = data_files(cluster.data, "archiver-0/streams/small/bank*/**")
    assert sum(512 * chunk.stat().st_blocks for chunk in chunks) < 1.5e6


def test_an_archive_that_is_newer_than_a_restored_cluster_is_set_aside(cluster):
    copy = cluster.directory / "copy"
    first = cluster.generate(0.5)
    cluster.audited_run(1)
    cluster.stop()
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run", "archiver-0"))
    cluster.start().generate(2, seed=2, rate="1M")
    cluster.run("recount", "small", "--run", 2, "--archive", cluster.data / "archiver-0")
    cluster.stop()
    (cluster.data / "archiver-0").rename(copy / "archiver-0")
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)

    later = cluster.start().generate(1, seed=3, rate="1M")
    wait_for(lambda: "another history" in status(cluster), "the archiver to notice")
    run = cluster.api("runs")["runs"][0]["id"]
    cluster.check_run(run, later)
    assert recounted(cluster, 1) == events_in(first)
    for stream in ("bank1", "bank1/stripe-01"):
        aside = f"archiver-0/set-aside/*/streams/small/{stream}/*.entries"
        wait_for(lambda aside=aside: list(cluster.data.glob(aside)), f"{stream} to be set aside")


@contextlib.contextmanager
def archivers_paused_in_a_beam(cluster):
    """The log is left with room, the settings and the last windows. It gives the last pulse.

    With the archivers at work, it would give those up a second or two after the beam's end.
    """
    before = cluster.api("ticket")["ticket"]
    generator = cluster.start_generator(3600, run=False)
    wait_for(
        lambda: entries_trimmed(cluster, "timing") > before and len(generator.ledger()) > 60,
        "the log to trim all that came before",
    )
    with cluster.paused(*cluster.status("archiver")):
        played = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > played + 60, "another barrier")
        assert generator.stop() == 0
        yield generator.ledger()[-1]["pulse"]


@contextlib.contextmanager
def log_turned_over(cluster):
    """The same, after more than the log holds has been played and counted."""
    cluster.generate(8, run=False, rate="2M")
    wait_for(lambda: trimmed(cluster) > 20, "the log to trim")
    with archivers_paused_in_a_beam(cluster) as last:
        wait_for(
            lambda: any(one["complete"] and one["last_pulse"] >= last for one in cluster.frames()),
            "the last window",
        )
        yield


def lose_timing(cluster, **options):
    with log_turned_over(cluster):
        write_timing_off(cluster, **options)


def least_in_log(cluster, stream, metric):
    logs = [one for one in cluster.api("health")["processes"] if one["role"] == "log"]
    parts = [part for one in logs for part in one["parts"] if part["name"] == f"small/{stream}"]
    return min((part["metrics"][metric] for part in parts), default=0)


def entries_trimmed(cluster, stream):
    return least_in_log(cluster, stream, "log_archived_entries")


def write_timing_off(cluster, but=None, also_kill=(), also_lose=(), meanwhile=lambda: None):
    """Every archive of timing goes back to the copy `but`, or to nothing, and is written off."""
    victims = [one for role in ("archiver", *also_kill) for one in cluster.status(role)]
    with cluster.paused({"pid": cluster.up.pid}):
        for victim in victims:
            cluster.signal(victim, signal.SIGKILL)
            cluster.wait_for_death(victim)
        for stream in cluster.data.glob("archiver-*/streams/small/timing"):
            shutil.rmtree(stream)
            if but:
                shutil.copytree(but, stream)
        for name in also_lose:
            for stream in cluster.data.glob(f"archiver-*/streams/small/{name}"):
                shutil.rmtree(stream)
    wait_for(lambda: "of small/timing are in no archive" in check(cluster).stdout, "the loss")
    meanwhile()
    order = ("archive", "write-off", "small", "--yes")
    wait_for(lambda: cluster.run(*order, check=False).returncode == 0, "the write-off")


def test_orders_before_a_lost_one_are_listed(start_cluster, tmp_path, caplog):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    cluster.generate(0.5)
    cluster.audited_run(1)
    recount = ("recount", "small", "--run", 1, "--archive", cluster.data / "archiver-0")
    cluster.run(*recount)
    with cluster.paused(*cluster.status("archiver")):
        shutil.copytree(cluster.data / "archiver-0/streams/small/timing", tmp_path / "timing")
    cluster.run("source", "close", "small", "bank1")
    lose_timing(cluster, but=tmp_path / "timing")
    orders = halvard.connect("small", cluster.client_file).orders(limit=None)
    # The full log may have given up the last statement of the settings too.
    listed = [order["command"] for order in orders if order["detail"] != "the settings"]
    assert listed == ["write_off", "stop_run", "start_run"]
    assert "some orders are in no archive" in caplog.text


def test_a_run_finishes_once_a_lost_calibration_is_written_off(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    small = halvard.connect("small", cluster.client_file)
    pixels = range(1, 128 * 64 + 1)
    small.load_calibration(pixels, [4321.0] * len(pixels))
    (part,) = small.changes()["parts"]

    def count_in_vain():
        cluster.run("run", "start", "small")
        cluster.generate(0.5, run=False)
        assert cluster.run("run", "stop", "small", "--timeout", 2, check=False).returncode != 0
        assert f"A write-off clears {part}" in check(cluster).stdout

    lose_timing(cluster, also_kill=["worker", "node", "root"], meanwhile=count_in_vain)
    assert small.changes()["parts"] == {part: None}
    assert part.split("/")[1] in {lost["source"] for lost in cluster.audited_run(1)["lost"]}
    cluster.check_run(2, cluster.generate(0.5))
    small.load_calibration(pixels, [4321.0] * len(pixels))
    cluster.check_run(3, cluster.generate(0.5))


def test_one_write_off_covers_uncounted_timing_and_the_calibration_after_it(start_cluster):
    cluster = quick(start_cluster)
    pixels = range(1, 128 * 64 + 1)
    halvard.connect("small", cluster.client_file).load_calibration(pixels, [4321.0] * len(pixels))
    with cluster.paused(*cluster.status("root")):
        cluster.generate(0.5, run=False)
        with archivers_paused_in_a_beam(cluster):
            cluster.generate(0.5)
            write_timing_off(cluster, also_kill=["worker", "node", "merger", "root"])
    assert "bank1" in {lost["source"] for lost in cluster.audited_run(1)["lost"]}


LARGE_BANK = range(10001, 10001 + 1024 * 512)
LARGE_DIFC = [4000 + pixel % 99_991 / 997 for pixel in LARGE_BANK]
SECTIONS = 4


def is_section(stretch):
    return stretch.length > 2**19


def copies_of_table(cluster, count):
    """Of each archive with `count` tables, the last one's sections and the records between them."""
    copies = []
    for stream in cluster.data.glob("archiver-*/streams/small/timing"):
        records = [one for chunk in sorted(stream.glob("*.entries")) for one in stretches_of(chunk)]
        sections = [index for index, one in enumerate(records) if is_section(one)]
        if len(sections) == count * SECTIONS:
            copies.append(records[sections[-SECTIONS] : sections[-1] + 1])
    return copies


def load_among_tickets(cluster, small):
    """Loads tables until a ticket has come between one's sections, and returns how many."""
    deadline = time.monotonic() + PATIENCE
    for count in itertools.count(1):
        assert time.monotonic() < deadline, "no ticket came between the sections"
        difc = [LARGE_DIFC[0] + count - 1, *LARGE_DIFC[1:]]
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(small.load_calibration, LARGE_BANK, difc)
            while not loading.done():
                cluster.api("ticket")
            loading.result()
        copies = wait_for(lambda count=count: copies_of_table(cluster, count), "an archive of it")
        if len(copies[0]) > SECTIONS:
            break
    return count


def damage_a_large_calibration(start_cluster, choose):
    """Other entries come between its sections. In both copies, `choose` picks what is damaged."""
    edit = {
        "[[instrument]]": "[cluster]\nlog_limit_gb = 0.06\n[[instrument]]",
        "pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30",
        "128\nheight = 64\nfirst_id = 10001": "1024\nheight = 512\nfirst_id = 10001",
        "pixel_height = 0.006\n\n[[instrument.mon": "pixel_height = 0.001\n\n[[instrument.mon",
    }
    cluster = start_cluster("small", edit=edit)
    small = halvard.connect("small", cluster.client_file)
    tables = load_among_tickets(cluster, small)

    victims = [
        one for role in ("archiver", "worker", "node", "root") for one in cluster.status(role)
    ]
    with log_turned_over(cluster), cluster.paused({"pid": cluster.up.pid}):
        for victim in victims:
            cluster.signal(victim, signal.SIGKILL)
            cluster.wait_for_death(victim)
        copies = copies_of_table(cluster, tables)
        assert len(copies) >= 2
        for copy in copies:
            assert choose(copy)
            for stretch in choose(copy):
                stretch.damage()
    return cluster, small


def test_a_calibration_outlasts_the_loss_of_entries_between_its_sections(start_cluster):
    def between_sections(copy):
        return [one for one in copy if not is_section(one)]

    cluster, small = damage_a_large_calibration(start_cluster, between_sections)
    loaded = small.changes()["parts"]
    wait_for(lambda: "of small/timing are in no archive" in check(cluster).stdout, "the loss")
    assert "A write-off clears" not in check(cluster).stdout
    cluster.check_run(1, cluster.generate(0.5))
    order = ("archive", "write-off", "small", "--yes")
    wait_for(lambda: cluster.run(*order, check=False).returncode == 0, "the write-off")
    assert small.changes()["parts"] == loaded
    cluster.check_run(2, cluster.generate(0.5))


def second_section(copy):
    return list(filter(is_section, copy))[1:2]


def test_a_write_off_covers_the_windows_that_no_root_has_published(start_cluster):
    cluster, small = damage_a_large_calibration(start_cluster, second_section)
    (part,) = small.changes()["parts"]
    wait_for(lambda: cluster.run("run", "start", "small", check=False).returncode == 0, "a run")
    wait_for(lambda: f"A write-off clears {part}" in check(cluster).stdout, "the loss")
    order = ("archive", "write-off", "small", "--yes")
    with cluster.paused(*cluster.roll_call(roles=["root"])):
        cluster.generate(0.5, run=False)
        cluster.run("run", "stop", "small", "--no-wait")
        refused = cluster.run(*order, check=False)
    assert "the roots have not recorded the order; give it again" in refused.stderr
    cluster.run(*order)
    assert {lost["source"] for lost in cluster.audited_run(1)["lost"]} == {"bank2"}


def test_a_calibration_that_has_lost_one_section_is_written_off(start_cluster):
    cluster, small = damage_a_large_calibration(start_cluster, second_section)
    (part,) = small.changes()["parts"]
    wait_for(lambda: cluster.run("run", "start", "small", check=False).returncode == 0, "a run")
    cluster.generate(0.5, run=False)
    assert cluster.run("run", "stop", "small", "--timeout", 2, check=False).returncode != 0
    wait_for(lambda: f"A write-off clears {part}" in check(cluster).stdout, "the loss")
    order = ("archive", "write-off", "small", "--yes")
    wait_for(lambda: cluster.run(*order, check=False).returncode == 0, "the write-off")
    assert small.changes()["parts"] == {part: None}
    assert {lost["source"] for lost in cluster.audited_run(1)["lost"]} == {"bank2"}
    small.load_calibration(LARGE_BANK, LARGE_DIFC)
    cluster.check_run(2, cluster.generate(0.5))


@pytest.mark.parametrize("shown", [True, False])
def test_the_instrument_carries_on_once_its_lost_settings_are_written_off(start_cluster, shown):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    cluster.run("mask", "veto", "small", "0x30")
    cluster.generate(0.5)
    cluster.audited_run(1)
    if not shown:
        cluster.run("mask", "veto", "small", "0x70")

    def fill_the_log():
        """Timing writes nothing meanwhile but tickets, so it does not state the settings again."""
        cluster.api("ticket")
        for _ in range(20):
            cluster.api("ticket", source="bank1")
        return entries_trimmed(cluster, "timing") > stated

    stated = cluster.api("ticket")["ticket"]
    wait_for(fill_the_log, "the log to trim the settings")

    def find_them_lost():
        assert "The settings in force are among them" in check(cluster).stdout

    write_timing_off(cluster, also_kill=["ingest", "node", "root"], meanwhile=find_them_lost)
    assert cluster.api("state")["veto_mask"] == 0x30
    cluster.run("mask", "veto", "small", "0x1")
    cluster.check_run(2, cluster.generate(0.5))


VETO = {"command": "set_veto_mask", "veto_mask": 1, "id": 7}


@contextlib.contextmanager
def new_ingests_and_a_stalled_archive(cluster, copy):
    """The log has trimmed the answers so far. Without `copy`, its nodes have lost theirs too."""
    ingests = cluster.status("ingest")
    with log_turned_over(cluster):
        # One that took over now would make another copy.
        for ingest in ingests:
            cluster.signal(ingest, signal.SIGSTOP)
        if not copy:
            blobs = cluster.data.glob("log-*/**/????????????????.?")
            copies = [blob for blob in blobs if b"small/answers" in blob.read_bytes()]
            assert copies
            for blob in copies:
                blob.write_bytes(b"")
        for ingest in ingests:
            cluster.signal(ingest, signal.SIGKILL)
            cluster.wait_for_death(ingest)
        yield


@pytest.mark.parametrize("copy", [True, False])
def test_a_new_ingest_takes_commands_while_the_archive_is_stalled(start_cluster, copy):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    first = cluster.api("commands", VETO)
    with new_ingests_and_a_stalled_archive(cluster, copy):
        cluster.run("source", "close", "small", "bank1")
        if copy:
            assert cluster.api("commands", VETO) == first
    orders = halvard.connect("small", cluster.client_file).orders()
    assert [order["command"] for order in orders] == ["close_source", "set_veto_mask"]


@open_bug("id-without-ticket-waits-for-the-archive")
def test_a_command_without_a_ticket_needs_neither_old_answers_nor_an_archive(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=0.03)
    cluster.api("commands", VETO)
    with new_ingests_and_a_stalled_archive(cluster, copy=False):
        cluster.run("mask", "veto", "small", "0x2")
        try:
            cluster.fetch("commands", VETO | {"id": 8}, retry_503=False)
            status = 200
        except urllib.error.HTTPError as error:
            status = error.code
    assert status in (200, 503)
    expect(status == 200, "an answer other than 503")
