"""Data that each release wrote, with a run under way."""

import json
import shutil
from contextlib import suppress

import pytest
from harness import wait_for
from harness.hosts import SMALL
from harness.released import FOLDER, PIECES, events_in, unpack_release
from harness.wire import OPEN, wire_to

pytestmark = pytest.mark.needs(disk=4)


@pytest.mark.parametrize("folder", [FOLDER, PIECES], ids=["c06fc0c", "8c0f843"])
def test_it_opens_whole_and_gains_its_second_copy(start_cluster, folder):
    saved = events_in(folder)
    cluster = unpack_release(start_cluster, folder).start()
    later = sum(pulse["events"] for pulse in cluster.generate(1, run=False))
    cluster.run("run", "stop", "small")
    assert cluster.audited_run(3)["audit"] == "equal"

    for run, events in ((2, saved[2]), (3, saved[3] + later)):
        verdict = json.loads(cluster.run("recount", "small", "--run", run, "--json").stdout)
        assert verdict["events"] == events
    assert cluster.audited_run(1)["exposure"]["events"] == saved[1]
    assert "were deleted by" in cluster.run("recount", "small", "--run", 1, check=False).stderr
    wait_for(lambda: "deleted" in cluster.api("runs/1"), "the list to show the deletion")

    cluster.wait_for_health()
    wait_for(
        lambda: cluster.run("archive", "check", "small", check=False).returncode == 0, "copies"
    )
    cluster.stop()
    for name in ("archiver-0", "log-0", "log-1", "log-2"):
        shutil.rmtree(cluster.data / name)
    verdict = json.loads(cluster.run("recount", "small", "--run", 2, "--json").stdout)
    assert verdict["events"] == saved[2]
    assert "were deleted by" in cluster.run("recount", "small", "--run", 1, check=False).stderr


def stored(cluster):
    return files_in(cluster.data)


def files_in(data):
    files = (file for file in data.rglob("*") if "run" not in file.parts)
    return {file: file.stat().st_mtime_ns for file in files if file.is_file()}


def as_14da856_left_them(hosts, start_cluster, logs):
    """Three hosts with that release's log nodes if `logs`, or empty ones, and host 9 with none."""
    cluster = hosts.cluster
    released = unpack_release(start_cluster, FOLDER / "spools")
    hosts.describe([1, 2, 3])
    head = cluster.config.read_text().removesuffix(SMALL)
    cluster.config.write_text(head + released.config.read_text())
    hosts.start_all(1, 2, 3)
    for up in (cluster.up, *hosts.ups.values()):
        up.stop()
    directories = [cluster.data, *map(hosts.data, (1, 2, 3))]
    for data in directories:
        (data / "run" / "protocol").write_text("1")
        (data / "format.level").unlink()
        for journal in data.glob("log-*/*.journal"):
            journal.unlink()
        for log in data.glob("log-?") if logs else ():
            for journal in (released.data / log.name).glob("*.journal"):
                shutil.copy(journal, log)
    return directories


def start_the_front(hosts):
    cluster = hosts.cluster
    up = cluster.spawn("up", cluster.config, "--data", cluster.data, "--host", f"{hosts.stem}9")
    wait_for(lambda: up.lines or "It changes nothing until" in up.errors(), "the host to wait")
    assert not up.lines, "it has started"
    return up


def test_no_host_is_upgraded_if_other_hosts_logs_lack_a_sign_off(loopback_hosts, start_cluster):
    hosts = loopback_hosts
    directories = as_14da856_left_them(hosts, start_cluster, logs=True)
    before = [files_in(data) for data in directories]
    front = start_the_front(hosts)
    hosts.ups = {number: hosts.start(number) for number in (1, 2)}
    assert "an earlier release: a of x, b of x. " in front.failure()
    for up in hosts.ups.values():
        assert "an earlier release: a of x, b of x. " in up.failure()
    assert [files_in(data) for data in directories] == before


def test_one_dead_host_does_not_keep_the_others_from_an_upgrade(loopback_hosts, start_cluster):
    hosts = loopback_hosts
    as_14da856_left_them(hosts, start_cluster, logs=False)
    hosts.cluster.up = start_the_front(hosts)
    hosts.ups = {number: hosts.start(number) for number in (1, 2)}
    for up in (hosts.cluster.up, *hosts.ups.values()):
        wait_for(lambda up=up: up.lines, "a host to be ready")
    hosts.ups[3] = hosts.start(3)
    wait_for(lambda: hosts.ups[3].lines, "the last host to follow")


def test_no_directory_is_opened_if_a_silent_source_of_its_release_has_not_signed_off(start_cluster):
    cluster = unpack_release(start_cluster, FOLDER / "spools")
    before = stored(cluster)
    for _ in range(2):
        up = cluster.spawn("up", cluster.config, "--data", cluster.data)
        wait_for(lambda up=up: up.lines or not up.running(), "the start to be refused")
        assert not up.lines, "it has started"
        assert "an earlier release: a of x, b of x. " in up.failure()
    assert stored(cluster) == before
    cluster.start("--sources-ended").stop()
    cluster.start()


def test_no_directory_is_opened_while_an_earlier_releases_source_waits_for_it(start_cluster):
    cluster = start_cluster()
    client, ingest = cluster.client, "small/ingest-0"
    cluster.stop()
    # As 14da856 leaves it. The released directories have no credentials for a source to use.
    (cluster.data / "run" / "protocol").write_text("1")
    (cluster.data / "format.level").unlink()

    def knock():
        address = ("127.0.0.1", client["ports"][ingest])
        with (
            suppress(OSError),
            wire_to(ingest, address, client["authority"], client["token"]) as wire,
        ):
            wire.send(OPEN, ["bank1", 77, True, None, 0, 0, False, False])
            wire.replies.read(1)
        return up.lines or not up.running()

    before, start = stored(cluster), ("up", cluster.config, "--data", cluster.data)
    # A refusal leaves the check in force.
    for _ in range(2):
        up = cluster.spawn(*start)
        wait_for(knock, "the start to be refused")
        assert not up.lines, "it has started"
        assert "bank1 of small. Start that release again" in up.failure()
        # So does a start that is refused for another cause.
        assert "does not name the host" in cluster.spawn(*start, "--host", "other").failure()
    assert stored(cluster) == before
    cluster.start()
