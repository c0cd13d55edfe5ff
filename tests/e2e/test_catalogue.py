"""Runs and tokens outlive etcd, and viewers outlive a restore."""

import json
import shutil
import signal
import urllib.error
import urllib.request

from harness import wait_for
from harness.released import EVENTS, unpack_release

TALL_BANK = """
[[instrument]]
name = "small"
pulse_hz = 60
processes = { workers = 2, nodes = 2, mergers = 0 }
bank = [{ name = "b", width = 128, height = 4000, first_id = 100000 }]
"""


def listed(cluster, *options):
    return json.loads(cluster.run("run", "list", "small", "--json", *options).stdout)["runs"]


def replace_etcd_disks(cluster, copy=None):
    members = cluster.status("etcd")
    with cluster.paused(*members):
        for member in members:
            disk = cluster.data / member["name"] / "member"
            shutil.rmtree(disk)
            if copy:
                shutil.copytree(copy / member["name"], disk)
        for member in members:
            cluster.signal(member, signal.SIGKILL)
    for member in members:
        cluster.wait_for_death(member)


def statuses_for(cluster, token):
    """What the gateways answer to a token's holder."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def status(url):
        headers = {"Authorization": f"Bearer {token}"}
        try:
            with opener.open(urllib.request.Request(url + "/api/cluster", None, headers)) as answer:
                return answer.status
        except urllib.error.HTTPError as error:
            return error.code

    return {status(url) for url in cluster.client["gateways"]}


def test_runs_verdicts_and_revocations_outlive_an_old_and_an_empty_etcd(cluster):
    def create_token(name):
        token = cluster.run("token", "create", name, "--watch", "small").stdout.strip()
        wait_for(lambda: statuses_for(cluster, token) == {200}, f"{name}'s token to be known")
        return token

    revoked = create_token("revoked")
    cluster.check_run(1, cluster.generate(0.5))
    old = cluster.directory / "old"
    members = cluster.status("etcd")
    with cluster.paused(*members):
        for member in members:
            shutil.copytree(cluster.data / member["name"] / "member", old / member["name"])
    cluster.run("token", "revoke", "revoked")
    valid = create_token("valid")
    cluster.check_run(2, cluster.generate(0.5))

    for run, copy in ((3, old), (4, None)):
        replace_etcd_disks(cluster, copy)
        if copy:
            # Nothing needs doing, even for gateways that start at once.
            for gateway in cluster.status("gateway"):
                cluster.signal(gateway, signal.SIGKILL)
                cluster.wait_for_death(gateway)
            cluster.wait_for_health()
        else:
            cluster.stop()
            cluster.start()
        assert statuses_for(cluster, revoked) == {401}
        assert statuses_for(cluster, valid) == {200}
        wait_for(
            lambda: cluster.run("token", "list", check=False).stdout == "valid watch:small\n",
            "etcd to get the tokens back",
        )
        wait_for(lambda: "small/bank1" in cluster.run("log", "list").stdout, "and the chains")
        cluster.check_run(run, cluster.generate(0.5))
        assert statuses_for(cluster, revoked) == {401}
        verdicts = [(one["id"], one["recount"]["equal"]) for one in listed(cluster)]
        assert verdicts == [(each, True) for each in range(run, 0, -1)]
    assert [one["id"] for one in listed(cluster, "--before", 4, "--limit", 2)] == [3, 2]
    assert cluster.bins("image", "run:2")[0].sum() > 0
    cluster.wait_for_health()


def test_the_last_releases_runs_no_longer_need_etcd(start_cluster):
    cluster = unpack_release(start_cluster).start()
    before = cluster.api("runs", before=3)["runs"]
    assert [(run["id"], run["exposure"]["events"], run["audit"]) for run in before] == [
        (2, EVENTS[2], "equal"),
        (1, EVENTS[1], "equal"),
    ]
    replace_etcd_disks(cluster)
    cluster.stop()
    cluster.start()
    # The archivers add this note about a second after either start.
    before[1]["deleted"] = wait_for(lambda: cluster.api("runs/1").get("deleted"), "the note")
    assert cluster.api("runs", before=3)["runs"] == before


def test_a_run_whose_summary_is_megabytes_is_audited_and_listed(start_cluster):
    cluster = start_cluster(text=TALL_BANK)
    cluster.start_generator(600, rate="10k", run=False)
    wait_for(cluster.frames, "frames")
    cluster.run("run", "start", "small")
    for left in range(45):
        order = {
            "command": "set_histogram",
            "name": "spot",
            "axis": {"quantity": "tof", "low": 0, "high": 16000, "bins": 8},
            "region": {"bank": "b", "rectangle": [left, 0, 20, 4000]},
        }
        at = cluster.api("commands", order)["at"]
        wait_for(lambda at=at: cluster.frames()[-1]["last_pulse"] >= at, "its window")
    cluster.run("run", "stop", "small")
    cluster.run("run", "start", "small", "--seconds", 0.2)
    assert [cluster.audited_run(run)["audit"] for run in (1, 2)] == ["equal", "equal"]
    assert len(cluster.api("runs/1")["histograms"]) >= 45


def test_a_viewer_is_told_of_a_restore_and_carries_on(cluster):
    cluster.generate(0.5)
    # Otherwise the copy has windows left to publish, which would pass for frames from before.
    cluster.audited_run(1)
    cluster.stop()
    copy = cluster.directory / "copy"
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run"), symlinks=True)
    viewer = cluster.start().watch()
    generator = cluster.start_generator(600)
    wait_for(lambda: len(viewer.records()) > 20, "frames")
    generator.stop()
    cluster.stop()
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)

    cluster.start()
    wait_for(lambda: "the history has changed" in viewer.errors(), "the viewer to be told")
    shown = viewer.records()
    polled = wait_for(
        lambda: (one := cluster.api("frames", after=shown[-1]["seq"])).get("rewound") and one,
        "a poll to be told",
    )
    assert polled["seq"] < shown[-1]["seq"]
    last = cluster.generate(0.5)[-1]["pulse"]
    # Those from before the restore may have gone further.
    wait_for(
        lambda: any(one["last_pulse"] >= last for one in viewer.records()[len(shown) :]),
        "the new frames",
    )
    numbers = [frame["seq"] for frame in viewer.records()[len(shown) :]]
    assert numbers == sorted(set(numbers))
    assert numbers[0] > shown[-1]["seq"]
    since = cluster.api("frames", after=polled["seq"])["frames"]
    assert set(numbers) <= {frame["seq"] for frame in since}
