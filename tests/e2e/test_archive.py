"""The archiver, the recount and the log's disk, with real processes."""

import json
import re
import shutil
import signal

import halvard
import pytest
from harness import wait_for
from harness.archived import bytes_of, largest_of_each, middle_of
from test_saved_stays_saved import quick

pytestmark = pytest.mark.needs(cores=2, disk=4)

LOG_LIMIT_GB = 0.064


def limited(start_cluster, **limits):
    keys = "".join(f"{key} = {value}\n" for key, value in limits.items())
    return start_cluster("small", edit={"[[instrument]]": f"[cluster]\n{keys}[[instrument]]"})


def size_of(directory):
    return bytes_of(list(directory.rglob("*")))


def problems(cluster, role):
    return " ".join(text for one in cluster.status(role) for text in one.get("problems", []))


def is_held_back(cluster):
    return "events are held back" in cluster.run("status", check=False).stdout


def recounted(cluster, run, *options):
    verdict = json.loads(cluster.run("recount", "small", "--run", run, "--json", *options).stdout)
    assert verdict["equal"]
    return verdict["events"]


def assert_exact(cluster, run, ledger, *options):
    assert recounted(cluster, run, *options) == sum(pulse["events"] for pulse in ledger) > 0


def refusal(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def test_a_run_several_times_the_log_stays_exact_while_the_archiver_is_killed(start_cluster):
    cluster = limited(start_cluster, log_limit_gb=LOG_LIMIT_GB)
    generator = cluster.start_generator(16, rate="4M")
    for pulses, role in ((120, "archiver"), (360, "archiver"), (600, "worker")):
        wait_for(lambda pulses=pulses: len(generator.ledger()) > pulses, f"{pulses} pulses")
        cluster.signal(cluster.process(role), signal.SIGKILL)
    generator.wait()

    assert cluster.audited_run(1)["audit"] == "equal"
    assert_exact(cluster, 1, generator.ledger())
    assert size_of(cluster.data / "archiver-0") > 2 * LOG_LIMIT_GB * 1e9
    assert size_of(cluster.data / "log-0") < 1.1 * LOG_LIMIT_GB * 1e9


def test_large_frames_are_taken_over_and_outlast_the_logs_files(start_cluster):
    # A frame that comes while the last one is being synced stays in the shared journal.
    edit = {"bins = 2048": "bins = 131072", "window_pulses = 6": "window_pulses = 30"}
    cluster = start_cluster("small", edit=edit)
    generator = cluster.start_generator(600, rate="3M")

    def held_in(suffix):
        return bytes_of(list(cluster.data.glob(f"archiver-?/streams/small/frames/*{suffix}")))

    # Frames are rightly copied while a log node is late, so no fixed length of beam would do.
    wait_for(lambda: len(generator.ledger()) >= 180, "three seconds of beam")
    wait_for(lambda: held_in(".pieces") > max(4e6, held_in(".entries") / 2), "frames taken over")
    cluster.run("run", "stop", "small")
    run = cluster.audited_run(1)
    assert run["audit"] == "equal"
    wait_for(lambda: generator.ledger()[-1]["pulse"] >= run["last_pulse"], "the run's ledger")
    generator.stop()
    ledger = [line for line in generator.ledger() if line["pulse"] <= run["last_pulse"]]
    wait_for(
        lambda: cluster.run("archive", "check", "small", check=False).returncode == 0, "copies"
    )
    assert_exact(cluster, 1, ledger, "--archive", cluster.data / "archiver-0")
    cluster.stop()
    for log in cluster.data.glob("log-?"):
        shutil.rmtree(log)
    assert held_in(".pieces") > 1e6
    assert_exact(cluster, 1, ledger, "--archive", cluster.data / "archiver-0")


@pytest.mark.sanitized
@pytest.mark.parametrize("stream", ["small/bank1", "small/bank1/stripe-01"])
def test_recount_needs_only_the_archive_and_no_cluster(cluster, stream):
    ledger = cluster.generate(2, rate="1M")
    assert_exact(cluster, 1, ledger, "--archive", cluster.data / "archiver-0")
    wait_for(
        lambda: cluster.run("archive", "check", "small", check=False).returncode == 0, "copies"
    )
    assert cluster.audited_run(1)["recount"]["equal"]
    assert "no finished run 2" in refusal(cluster, "recount", "small", "--run", 2)
    cluster.stop()
    for node in range(3):
        shutil.rmtree(cluster.data / f"log-{node}")
    assert_exact(cluster, 1, ledger)

    first, second = largest_of_each(sorted(cluster.data.glob("archiver-*")), stream)
    content = bytearray(first.read_bytes())
    # Compressed records take only a few blocks, of which the last stays whole.
    end = min(middle_of(first) + 8192, len(content) - 4096)
    for position in range(max(end - 8192, 0), end):
        content[position] ^= 1
    first.write_bytes(content)
    assert_exact(cluster, 1, ledger)
    shutil.rmtree(second.parent)
    assert f"{stream} is missing or damaged" in refusal(cluster, "recount", "small", "--run", 1)


def test_recount_needs_only_the_log_when_the_archiver_lags(cluster):
    with cluster.paused(*cluster.status("archiver")):
        assert_exact(cluster, 1, cluster.generate(2))


def test_a_full_archive_ends_in_backpressure_and_deleting_a_run_relieves_it(start_cluster):
    # The three archivers together have room for two copies of 0.18 GB.
    cluster = limited(start_cluster, log_limit_gb=LOG_LIMIT_GB, archive_limit_gb=0.12)
    first = cluster.generate(10, rate="4.8M")
    assert_exact(cluster, 1, first)
    totals, _ = cluster.bins("image", "run:1")
    generator = cluster.start_generator(8, rate="4.8M")
    wait_for(lambda: "The archive is full" in problems(cluster, "archiver"), "the alarm")
    wait_for(lambda: "waiting" in generator.errors(), "the generator to be held back")
    assert len(generator.ledger()) < 8 * 60

    assert "no finished run 3" in refusal(
        cluster, "archive", "delete", "small", "--run", 3, "--yes"
    )
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    generator.wait()
    assert len(generator.ledger()) == 8 * 60
    assert_exact(cluster, 2, generator.ledger())
    assert "were deleted by" in refusal(cluster, "recount", "small", "--run", 1)
    assert (cluster.bins("image", "run:1")[0] == totals).all()


def test_a_run_that_leaves_the_log_no_room_for_its_stop_is_deleted_in_two_steps(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=LOG_LIMIT_GB, archive_limit_gb=0.06)
    delete = ("archive", "delete", "small", "--run", 1, "--yes")

    def fill_the_logs(full):
        for fault in cluster.data.glob("log-*/injected-fault"):
            fault.write_text(f"0 {int(full)} 0")

    generator = cluster.start_generator(600, rate="3M")
    wait_for(lambda: "The archive is full" in problems(cluster, "archiver"), "the alarm")
    assert "Stop it first" in refusal(cluster, *delete)
    # The first alarm ends again if the other archivers have room for all that has been saved.
    wait_for(
        lambda: len(generator.ledger()) > 12 * 60 or is_held_back(cluster), "more than they hold"
    )
    fill_the_logs(True)
    wait_for(lambda: "timing cannot save" in cluster.run("status").stdout, "timing to stop")
    before = size_of(cluster.data / "archiver-0")
    said = refusal(cluster, *delete)
    assert "only its first events are deleted" in said
    assert float(re.search(r"freed ([\d.]+) MB", said)[1]) * 1e6 > before / 4

    fill_the_logs(False)
    stop = ("run", "stop", "small", "--no-wait")
    wait_for(lambda: cluster.run(*stop, check=False).returncode == 0, "the stop")

    def is_deleted():
        order = cluster.run(*delete, check=False)
        assert "events outside runs" not in order.stderr, "a bank's later events took the room"
        return order.returncode == 0

    wait_for(is_deleted, "the deletion")
    run = cluster.audited_run(1)
    pulses = range(run["first_pulse"], run["last_pulse"] + 1)
    wait_for(lambda: generator.ledger()[-1]["pulse"] >= pulses[-1], "the ledger")
    saved = sum(one["events"] for one in generator.ledger() if one["pulse"] in pulses)
    assert run["audit"] == "equal" and run["exposure"]["events"] == saved


def test_a_run_under_way_is_not_deleted_because_the_ingests_are_paused(start_cluster):
    cluster = quick(start_cluster, log_limit_gb=LOG_LIMIT_GB, archive_limit_gb=0.06)
    cluster.start_generator(600, rate="3M")
    wait_for(lambda: "The archive is full" in problems(cluster, "archiver"), "the alarm")
    with cluster.paused(*cluster.status("ingest")):
        said = refusal(cluster, "archive", "delete", "small", "--run", 1, "--yes")
    assert "Stop it first" in said


def test_raising_the_limit_of_a_full_log_lets_events_in_again(start_cluster):
    cluster = limited(start_cluster, log_limit_gb=0.03)
    with cluster.paused(*cluster.status("archiver")):
        generator = cluster.start_generator(4, rate="4M")
        wait_for(lambda: is_held_back(cluster), "the log to fill")
        cluster.config.write_text(cluster.config.read_text().replace("= 0.03", "= 1"))
        cluster.run("reload")
        generator.wait()
        for log in cluster.roll_call("--metrics", roles=["log"]):
            assert log["metrics"]["log_disk_used_bytes"] <= size_of(cluster.data / log["name"])
    cluster.check_run(1, generator.ledger())


def test_a_lead_in_leaves_alone_the_run_during_which_another_was_cancelled(cluster):
    first = cluster.generate(0.5, run=False)[-1]["pulse"] + 1

    def order(command, **fields):
        return cluster.api("commands", {"command": command, **fields})

    order("start_run", at=first)
    order("stop_run", at=first + 60)
    order("start_run")
    order("stop_run", run=2)
    ledger = cluster.generate(1, run=False)
    cluster.generate(0.5)
    assert cluster.audited_run(3)["audit"] == "equal"

    cluster.run("archive", "delete", "small", "--run", 3, "--with-lead-in", "--yes")
    assert_exact(cluster, 1, ledger, "--archive", cluster.data / "archiver-0")


def test_a_run_that_is_going_on_is_not_deleted(cluster):
    cluster.run("run", "start", "small")
    ledger = cluster.generate(1, run=False)
    assert "Stop it first" in refusal(cluster, "archive", "delete", "small", "--run", 1, "--yes")
    cluster.run("run", "stop", "small")
    assert_exact(cluster, 1, ledger)


def test_two_hundred_short_runs_back_to_back_are_each_exact(cluster):
    pulse = cluster.generate(1, run=False)[-1]["pulse"] + 1
    runs = {}
    events = {}
    for batch in range(8):
        # They are planned before their pulses are played, so that no command can come late.
        for length in [1, 2, 3, 5, 13] * 5:
            run = cluster.api("commands", {"command": "start_run", "at": pulse})["run"]
            cluster.api("commands", {"command": "stop_run", "run": run, "at": pulse + length})
            runs[run] = range(pulse, pulse + length)
            pulse += length
        played = cluster.generate(2, seed=batch, run=False)
        assert played[-1]["pulse"] + 1 == pulse
        events |= {line["pulse"]: line["events"] for line in played}

    assert len(runs) == 200
    for run, pulses in runs.items():
        assert cluster.audited_run(run)["audit"] == "equal"
        expected = sum(events[pulse] for pulse in pulses)
        assert recounted(cluster, run, "--archive", cluster.data / "archiver-0") == expected

    def page(**query):
        answer = cluster.api("runs", **query)
        return [run["id"] for run in answer["runs"]], answer["older"]

    newest_first = sorted(runs, reverse=True)
    assert page() == (newest_first[:100], 101)
    assert page(before=101) == (newest_first[100:], None)
    assert page(before=50, limit=2) == ([49, 48], 48)
    listed = json.loads(cluster.run("run", "list", "small", "--json").stdout)
    assert [run["id"] for run in listed["runs"]] == newest_first
    assert [run.id for run in halvard.connect("small", cluster.client_file).runs()] == newest_first
