"""Disks and hosts that are not this cluster's, and lists of hosts that change."""

import os
import shutil
import signal
import tarfile
import urllib.error
import urllib.request

import pytest
from harness import halvard, wait_for
from harness.hosts import SMALL
from harness.released import TABLES, unpack_release


def contents(directory):
    return {file: file.read_bytes() for file in directory.rglob("*") if file.is_file()}


def put_in_place(cluster, name, source):
    """Gives a process a copy of another directory, or none, and returns what that holds."""
    process = cluster.process(name=name)
    with cluster.paused(process):
        shutil.rmtree(cluster.data / name)
        if source:
            shutil.copytree(source, cluster.data / name)
        held = contents(cluster.data / name)
        cluster.signal(process, signal.SIGKILL)
    cluster.wait_for_death(process)
    return held


def objection(cluster, name):
    return cluster.process(name=name, state="excluded")["problems"][0]


def test_another_clusters_directories_are_left_alone_and_the_rest_carries_on(start_cluster):
    other, cluster = start_cluster(), start_cluster()
    other.generate(2, seed=2)
    other.stop()
    generator = cluster.start_generator(600)
    wait_for(generator.ledger, "the first acknowledged pulse")
    names = ("log-1", "archiver-0", "etcd-2")
    held = {name: put_in_place(cluster, name, other.data / name) for name in names}
    for name in names:
        assert f"belongs to {name} of another cluster" in objection(cluster, name)
    pulses = len(generator.ledger())
    wait_for(lambda: len(generator.ledger()) > pulses + 60, "another second of pulses")
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())
    assert {name: contents(cluster.data / name) for name in names} == held

    put_in_place(cluster, "log-1", cluster.data / "etcd-0")
    assert "belongs to etcd-0 of this cluster" in objection(cluster, "log-1")
    for name in names:
        # In one step, since its process takes the directory as soon as it is empty.
        (cluster.data / name).rename(cluster.directory / f"foreign-{name}")
    cluster.wait_for_health()
    cluster.check_run(1, generator.ledger())


def test_clusters_on_the_same_credentials_tell_their_disks_apart(start_cluster, tmp_path):
    shared = f'[cluster]\ncredentials = "{tmp_path}/credentials"\n{SMALL}'
    (tmp_path / "facility.toml").write_text(shared)
    halvard("init", tmp_path / "facility.toml")
    other, cluster = start_cluster(text=shared), start_cluster(text=shared)
    other.stop()
    put_in_place(cluster, "archiver-0", other.data / "archiver-0")
    assert "of another cluster" in objection(cluster, "archiver-0")

    # A host's own label can be told from its disks'.
    (other.data / "identity").write_text("damaged")
    other.start().wait_for_health()


def test_a_cluster_that_is_founded_again_has_a_new_identity(start_cluster, tmp_path):
    shared = f'[cluster]\ncredentials = "{tmp_path}/credentials"\n{SMALL}'
    (tmp_path / "facility.toml").write_text(shared)
    halvard("init", tmp_path / "facility.toml")
    cluster = start_cluster(text=shared)
    cluster.stop()
    old = (cluster.data / "identity").read_text().split()[1]
    shutil.rmtree(cluster.data)
    cluster.start()
    assert (cluster.data / "identity").read_text().split()[1] != old


def test_old_disks_are_their_cluster_only_if_most_hosts_have_them_or_by_order(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster

    def reinstall(with_disks):
        for up in (cluster.up, *hosts.ups.values()):
            up.stop()
        shutil.rmtree(cluster.data)
        for host in hosts.ups:
            kept = ("etcd-", "log-", "archiver-") if host in with_disks else ()
            for entry in hosts.data(host).iterdir():
                if not entry.name.startswith(kept):
                    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def identity():
        return (hosts.data(1) / "identity").read_text().split()[1]

    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    ledger, first = cluster.generate(0.5), identity()
    reinstall(with_disks=[2, 3])
    hosts.start_all(1, 2, 3)
    cluster.check_run(1, ledger)

    reinstall(with_disks=[3])
    held = contents(hosts.data(3) / "log-2")
    hosts.ups |= {host: hosts.start(host) for host in (1, 2, 3)}
    wait_for(lambda: "--adopt-disks" in hosts.status_of(1), "the question")
    hosts.ups[1].stop()
    assert contents(hosts.data(3) / "log-2") == held
    options = ("--data", hosts.data(1), "--host", f"{hosts.stem}1", "--adopt-disks")
    hosts.ups[1] = cluster.spawn("up", cluster.config, *options)
    wait_for(lambda: identity() == first, "the old identity")


def test_an_old_archive_on_one_of_many_hosts_holds_a_founding_up(loopback_hosts):
    hosts, config = loopback_hosts, loopback_hosts.cluster.config
    # The nodes' hosts never start, and only hide the archiver's among them.
    hosts.describe([1, 2, 3], fronts=range(9, 109), archivers=[2, 3, 4])
    config.write_text(
        config.read_text().replace("workers = 4, nodes = 2", "workers = 100, nodes = 100")
    )
    ups = [hosts.start(host) for host in (1, 2, 3, 4)]
    wait_for((hosts.data(4) / "archiver-2" / "identity").exists, "the founding")
    for up in ups:
        up.stop()
    archive = shutil.move(hosts.data(4) / "archiver-2", config.parent)
    for host in (1, 2, 3, 4):
        shutil.rmtree(hosts.data(host))
    hosts.data(4).mkdir(0o700)
    shutil.move(archive, hosts.data(4))

    ups = [hosts.start(host) for host in (2, 3, 4)]
    wait_for(lambda: all(up.lines for up in ups), "the others to be ready")
    for _ in range(3):
        founder = hosts.start(1)
        wait_for(lambda founder=founder: founder.lines, "the founder to be ready")
        guessing = hosts.data(1) / "guessing"
        wait_for(
            lambda guessing=guessing: (
                not guessing.exists() or "--adopt-disks" in hosts.status_of(1)
            ),
            "its verdict",
        )
        assert guessing.exists()
        founder.stop()


def test_a_log_disk_from_a_history_that_a_restore_undid_is_left_alone(cluster):
    first = cluster.generate(0.5)
    cluster.stop()
    sockets = shutil.ignore_patterns("run")
    backup = shutil.copytree(cluster.data, cluster.directory / "backup", ignore=sockets)
    cluster.start().generate(2, seed=2)

    stopped = cluster.run("down", "--cluster", backup / "client.toml")
    lone = shutil.copy(cluster.client_file, cluster.directory)
    refused = cluster.run("down", "--cluster", lone, check=False)
    assert (stopped.returncode, refused.returncode, cluster.up.running()) == (0, 1, True)

    cluster.stop()
    shutil.rmtree(backup / "log-1")
    (cluster.data / "log-1").rename(backup / "log-1")
    shutil.rmtree(cluster.data)
    backup.rename(cluster.data)
    held = contents(cluster.data / "log-1")
    later = cluster.start().generate(1, seed=3)
    assert "is from another history" in objection(cluster, "log-1")
    cluster.check_run(1, first)
    cluster.check_run(2, later)
    assert contents(cluster.data / "log-1") == held


def test_released_data_gains_an_identity_that_outlasts_its_credentials(start_cluster):
    cluster = unpack_release(start_cluster)
    assert not list(cluster.data.rglob("identity"))

    def identities():
        cluster.start().wait_for_health()
        cluster.stop()
        labels = {file.parent: file.read_text() for file in cluster.data.glob("*/identity")}
        assert {cluster.data / name for name in ("log-0", "archiver-0", "etcd-0")} <= set(labels)
        return {text.split()[1] for text in labels.values()}

    (identity,) = identities()
    shutil.rmtree(cluster.data / "credentials")
    (cluster.data / "log-2" / "identity").write_text("damaged")
    assert identities() == {identity}


def test_removing_and_inserting_hosts_moves_no_other_disk(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    generator = cluster.start_generator(600)
    hosts.says("Nothing is wrong")
    before = hosts.places()

    hosts.ups[1].stop()
    hosts.describe([2, 3, 4])
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines, "the new host")
    cluster.run("reload", "--all", "--cluster", cluster.config)
    hosts.says("Nothing is wrong")
    after = hosts.places()
    assert {name: after[name][0] for name in after if after[name] != before[name]} == dict.fromkeys(
        ("etcd-0", "log-0", "archiver-0"), 4
    )
    assert hosts.places("--cluster", cluster.config) == after

    # A host that starts empty while no other `up` answers can only go by the order of the list.
    hosts.describe([5, 2, 3, 4])
    others = [{"pid": up.pid} for up in (cluster.up, *(hosts.ups[n] for n in (2, 3, 4)))]
    with cluster.paused(*others):
        hosts.ups[5] = hosts.start(5)
        wait_for(lambda: hosts.ups[5].lines, "the new host to guess")
        assert (hosts.data(5) / "guessing").exists()
    wait_for(lambda: "wait for `halvard reload" in hosts.status_of(5), "the new host to learn")
    assert not (hosts.data(5) / "log-0").exists()
    cluster.run("reload", "--all", "--cluster", cluster.config)
    hosts.says("Nothing is wrong")
    assert not (hosts.data(5) / "guessing").exists()
    assert not (hosts.data(5) / "log-0").exists()
    assert {name: on for name, (on, _) in hosts.places().items()} == {
        name: on for name, (on, _) in after.items()
    }
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


each_edit = pytest.mark.parametrize(
    "edit",
    [("first_id = 10001", "first_id = 10002"), ("\ndistance = 1", "\ndistance = 1.1")],
    ids=["pixel ids", "distance"],
)


@each_edit
def test_a_host_whose_file_differs_at_the_founding_is_named(loopback_hosts, edit):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3], fronts=[9, 4])
    edited = cluster.directory / "edited.toml"
    edited.write_text(cluster.config.read_text().replace(*edit))
    hosts.ups[4] = hosts.start(4, edited)
    hosts.start_all(1, 2, 3)
    kept = lambda host: (hosts.data(host) / "instruments" / "small.toml").read_text()  # noqa: E731
    if "distance" in edit[0]:
        hosts.says(f"up-{hosts.stem}4: The file's description of small is not in force")
        assert kept(4) == kept(1)
    else:
        hosts.says(f"{hosts.stem}4 has another description of 'small'")
        assert cluster.process(name="node-01", state="refusing")
    assert edit[1] not in kept(1)
    cluster.check_run(1, cluster.generate(1))


@each_edit
def test_a_host_with_another_description_or_data_or_a_twin_is_kept_out(loopback_hosts, edit):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3], fronts=[9, 4])
    edited = cluster.directory / "edited.toml"
    edited.write_text(cluster.config.read_text().replace(*edit))
    hosts.start_all(1, 2, 3, 4)
    hosts.says("Nothing is wrong")
    hosts.ups[4].stop()
    (hosts.data(4) / "instruments" / "small.toml").unlink()
    # One that could ask the others would take theirs, and its own file as an edit of that.
    with cluster.paused(*({"pid": up.pid} for up in (cluster.up, *map(hosts.ups.get, (1, 2, 3))))):
        hosts.ups[4] = hosts.start(4, edited)
        wait_for((hosts.data(4) / "instruments" / "small.toml").exists, "the host's description")
    hosts.says(f"{hosts.stem}4 has another description of 'small'")
    assert cluster.process(name="node-01", state="refusing")
    ledger = cluster.generate(1)
    assert cluster.audited_run(1)["exposure"]["events"] == sum(line["events"] for line in ledger)
    cluster.run("recount", "small", "--run", 1)
    request = urllib.request.Request(
        cluster.client["gateways"][1] + "/api/instruments/small/runs/1",
        headers={"Authorization": f"Bearer {cluster.client['token']}"},
    )
    with pytest.raises(urllib.error.HTTPError, match="503"):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)

    hosts.ups[4].stop()
    (hosts.data(4) / "instruments" / "small.toml").unlink()
    hosts.ups[4] = hosts.start(4)
    hosts.says("Nothing is wrong")

    before = hosts.places()
    twin = hosts.start(1, data=cluster.directory / "twin")
    assert twin.wait(check=False) == 1
    assert "already answers as" in twin.errors()
    assert hosts.places() == before

    # A directory that was the same host's in another cluster, whose credentials were its own.
    other = cluster.directory / "other"
    other.mkdir()
    halvard("init", shutil.copy(cluster.config, other))
    hosts.ups[1].stop()
    stranger = hosts.start(1, other / "facility.toml", other / "data")
    wait_for(lambda: stranger.lines, "the other cluster's host")
    stranger.stop()
    # As if the other hosts of that cluster had started too.
    (other / "data" / "guessing").unlink()
    shutil.copy(hosts.data(2) / "format.level", other / "data")
    hosts.ups[1] = hosts.start(1, data=other / "data")
    hosts.says(f"{hosts.stem}1 has another cluster's data directory")
    assert cluster.process(name="log-0", state="refusing")
    assert cluster.process(name="etcd-0", state="excluded")
    ledger = cluster.generate(1, seed=2)
    assert cluster.audited_run(2)["exposure"]["events"] == sum(line["events"] for line in ledger)
    assert not any("joining the other" in up.errors() for up in (cluster.up, hosts.ups[4]))


def test_an_empty_host_joins_under_tables_that_only_the_release_accepted(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    released = "[[instrument]]" + (TABLES / "facility.toml").read_text().split("[[instrument]]")[1]
    hosts.describe([9], fronts=[9, 4])
    cluster.config.write_text(cluster.config.read_text().replace(SMALL, released))
    for table in TABLES.glob("*.csv"):
        shutil.copy(table, cluster.directory)
    with tarfile.open(TABLES / "data.tar.xz") as data:
        (cluster.data / "instruments").mkdir(parents=True)
        kept = "instruments/tables.toml"
        (cluster.data / kept).write_bytes(data.extractfile(f"./{kept}").read())
    cluster.start("--host", f"{hosts.stem}9")

    hosts.ups[4] = hosts.start(4)
    assert cluster.process(name="gateway-1", state="running")
    kept = [sorted(os.listdir(data / "pixels")) for data in (cluster.data, hosts.data(4))]
    assert kept[0] == kept[1]
    assert "another description" not in cluster.run("status").stdout
