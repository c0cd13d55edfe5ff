"""Hosts, disks and programs that are out of step with the rest must harm nothing."""

import json
import re
import shutil
import signal
import time
import tomllib

import psutil
import pytest
from harness import wait_for


def etcd_hosts(hosts):
    return {name: on for name, (on, _) in hosts.places().items() if name.startswith("etcd")}


def etcd_log(hosts, number, name):
    return (hosts.data(number) / "logs" / f"{name}.log").read_text()


def runs_nothing(up):
    assert up.running()
    return not psutil.Process(up.pid).children()


def status_from_all_hosts(cluster):
    def attempt():
        shown = cluster.run("status").stdout
        return "is out of reach" not in shown and "has not answered" not in shown and shown

    return wait_for(attempt, "every host to answer")


def test_a_new_etcd_member_waits_for_the_other_hosts_to_change_their_files(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    before = hosts.places()
    # One that is late for the founding joins too.
    joins = etcd_log(hosts, 3, "etcd-2").count("joining")
    hosts.describe([1, 2, 4])
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines, "the new host")
    wait_for(lambda: "wait for `halvard reload" in hosts.status_of(4), "the new host to decide")
    assert not (hosts.data(4) / "logs" / "etcd-2.log").exists()
    assert hosts.places()["etcd-2"] == before["etcd-2"]

    # The old host runs on with its old file.
    cluster.run("reload", "--all", "--cluster", cluster.config)
    wait_for(lambda: runs_nothing(hosts.ups[3]), "the old host to yield")
    assert cluster.process(name="etcd-2", state="running")["host"] == f"{hosts.stem}4"
    assert etcd_log(hosts, 3, "etcd-2").count("joining") == joins
    assert "etcd-2 (pid" not in hosts.ups[4].errors()


def test_a_replaced_host_does_not_start_again_with_its_old_file(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    old_file = shutil.copy(cluster.config, cluster.directory / "old.toml")
    hosts.start_all(1, 2, 3)
    hosts.ups[3].stop()
    hosts.describe([1, 2, 4])
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines, "the new host")
    cluster.run("reload", "--all", "--cluster", cluster.config)

    stray = hosts.start(3, old_file)
    wait_for(lambda: stray.lines, "the old host to start")
    assert "other hosts have replaced" in stray.errors()
    assert runs_nothing(stray)
    stray.stop()

    hosts.describe([1, 2, 4, 3])
    again = hosts.start(3)
    wait_for(lambda: again.lines, "the old host to start with a new file")


def test_a_replaced_host_that_starts_before_the_others_ends_its_processes(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    old_file = shutil.copy(cluster.config, cluster.directory / "old.toml")
    hosts.start_all(1, 2, 3)
    hosts.ups.pop(3).stop()
    hosts.describe([1, 2, 4])
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines, "the new host")
    cluster.run("reload", "--all", "--cluster", cluster.config)
    for up in (cluster.up, *hosts.ups.values()):
        up.stop()

    stray = hosts.start(3, old_file)
    wait_for(lambda: stray.lines, "the old host to start")
    assert not runs_nothing(stray)
    hosts.start(1)
    wait_for(lambda: runs_nothing(stray), "the old host's processes to end")
    assert "other hosts have replaced" in stray.errors()


@pytest.mark.parametrize("has_disks", [True, False])
def test_a_replaced_host_that_wakes_ends_its_processes(loopback_hosts, has_disks):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster

    def describe(last):
        hosts.describe([1, 2, last if has_disks else 9], fronts=[9, last])

    describe(3)
    hosts.start_all(1, 2, 3)
    hosts.says("Nothing is wrong")
    # It hears from all the others as it starts.
    hosts.ups[3].stop()
    old = hosts.ups[3] = hosts.start(3, shutil.copy(cluster.config, cluster.directory / "old.toml"))
    hosts.says("Nothing is wrong")
    children = psutil.Process(old.pid).children(recursive=True)
    assert children
    with cluster.paused(*({"pid": one.pid} for one in (old, *children))):
        describe(4)
        hosts.ups[4] = hosts.start(4)
        wait_for(lambda: hosts.ups[4].lines, "the new host")
        cluster.run("reload", "--all", "--cluster", cluster.config)
        hosts.says("Nothing is wrong")
    wait_for(lambda: runs_nothing(old), "the old host's processes to end")
    assert "other hosts have replaced" in old.errors()
    hosts.says("Nothing is wrong")


def test_a_repaired_host_is_put_back_with_the_directory_that_it_had(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9, 4])
    hosts.start_all(1, 2, 4)
    hosts.says("Nothing is wrong")
    hosts.ups[4].stop()
    hosts.describe_as_one_list([1, 2, 9])
    cluster.run("reload", "--all", "--cluster", cluster.config)
    hosts.says("Nothing is wrong")

    hosts.describe_as_one_list([1, 2, 9, 4])
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: hosts.ups[4].lines or not hosts.ups[4].running(), "the repaired host")
    cluster.run("reload", "--all", "--cluster", cluster.config)
    hosts.says("Nothing is wrong")
    assert 4 in {on for on, _ in hosts.places().values()}


def test_two_hosts_are_not_dropped_while_they_work_and_bring_their_data_back(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 4, 9])
    hosts.start_all(1, 2, 3, 4)
    ledger = cluster.generate(0.5, rate="1M")
    hosts.says("Nothing is wrong")
    before = {name: on for name, (on, _) in hosts.places().items() if "etcd" not in name}
    # etcd keeps its majority.
    members = set(etcd_hosts(hosts).values())
    out = sorted((1, 2, 3, 4), key=lambda number: number in members)[:2]
    hosts.describe_as_one_list({1, 2, 3, 4, 9} - set(out))
    refused = cluster.run("reload", "--all", check=False)
    assert "Drain them first" in refused.stderr
    hosts.says("Nothing is wrong")

    for number in out:
        hosts.ups[number].stop()
    cluster.run("reload", "--all")
    hosts.describe_as_one_list([1, 2, 3, 4, 9])
    hosts.ups |= {number: hosts.start(number) for number in out}
    wait_for(lambda: all(hosts.ups[number].lines for number in out), "the hosts that return")
    cluster.run("reload", "--all")
    hosts.says("Nothing is wrong")
    assert {name: on for name, (on, _) in hosts.places().items() if "etcd" not in name} == before
    cluster.check_run(1, ledger)


@pytest.mark.parametrize("as_table", [False, True])
def test_hosts_that_return_beside_their_replacements_bring_their_archives(loopback_hosts, as_table):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster

    def describe(*archivers):
        if not as_table:
            return hosts.describe_as_one_list([9, *archivers])
        return hosts.describe([9], archivers=archivers)

    def change(*archivers):
        describe(*archivers)
        new = set(archivers) - set(hosts.ups)
        hosts.ups |= {number: hosts.start(number) for number in new}
        wait_for(lambda: all(hosts.ups[number].lines for number in new), "the hosts that join")
        cluster.run("reload", "--all")
        # With such a note, the next file would only take this one back.
        assert not any(cluster.directory.glob("*/agreed-places"))

    # They join later, and so have no member of etcd.
    stay = () if as_table else (5, 6)
    describe(*(stay or (1, 2)))
    hosts.start_all(*(stay or (1, 2)))
    change(*stay, 1, 2)
    ledger = cluster.generate(0.5, rate="1M")
    hosts.says("Nothing is wrong")
    held = {n: sorted(one.name for one in hosts.data(n).glob("archiver-*")) for n in (1, 2)}
    for number in (1, 2):
        hosts.ups.pop(number).stop()
    change(*stay, 3, 4)
    change(*stay, 1, 2, 3, 4)
    hosts.says("Nothing is wrong")
    cluster.check_run(1, ledger)
    cluster.run("archive", "check", "small")
    for number in (1, 2, 3, 4):
        own = hosts.data(number) / "client.toml"
        cluster.run("recount", "small", "--run", "1", "--cluster", own)
    directories = dict(note.split() for note in cluster.client["places"].get("directories", []))
    for number, names in held.items():
        running = cluster.status("archiver", host=f"{hosts.stem}{number}", state="running")
        assert {directories.get(one["name"], one["name"]) for one in running} == set(names)


def test_two_working_hosts_are_not_dropped_because_a_new_one_has_the_file(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 4, 9])
    hosts.start_all(1, 2, 3, 4)
    hosts.says("Nothing is wrong")
    hosts.describe_as_one_list([1, 2, 5, 9])
    hosts.ups[5] = hosts.start(5)
    wait_for(lambda: hosts.ups[5].lines, "the new host")
    assert "Drain them first" in cluster.run("reload", check=False).stderr


def test_two_hosts_that_stay_as_nodes_do_not_lose_their_disks_at_once(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3], fronts=[9, 1, 2, 4])
    hosts.start_all(1, 2, 3, 4)
    hosts.says("Nothing is wrong")
    hosts.describe([9, 4, 3], fronts=[9, 1, 2, 4])
    assert "Drain them first" in cluster.run("reload", check=False).stderr


@pytest.mark.parametrize("emptied", [False, True])
def test_a_start_with_a_stale_file_moves_no_other_hosts_disk(loopback_hosts, emptied):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([9, 1, 2])
    stale = cluster.config.read_text()
    hosts.describe_as_one_list([9, 1, 2, 4])
    hosts.start_all(1, 2, 4)
    hosts.says("Nothing is wrong")
    before = {name: on for name, (on, _) in hosts.places().items()}

    own_members = [name for name, on in etcd_hosts(hosts).items() if on == 2]
    hosts.ups[2].stop()
    if emptied:
        shutil.rmtree(hosts.data(2))
    own_file = cluster.directory / "own.toml"
    own_file.write_text(stale)
    hosts.ups[2] = hosts.start(2, own_file)
    hosts.says("other hosts for some processes")
    for name in own_members:
        cluster.process(name=name, state="running")
    refused = cluster.run("reload", "--all", check=False)
    assert f"the others' places of the processes: {hosts.stem}2." in refused.stderr
    shutil.copy(cluster.config, own_file)
    cluster.run("reload", "--all", "--cluster", cluster.config)
    hosts.says("Nothing is wrong")
    assert {name: on for name, (on, _) in hosts.places().items()} == before


def test_a_half_added_host_that_is_taken_back_leaves_its_log_node_and_stripes(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    before = hosts.places()
    hosts.describe_as_one_list([1, 2, 9, 4])
    new = hosts.start(4)
    wait_for(lambda: new.lines, "the new host")
    cluster.run("reload")
    assert re.search("has yet to agree|other hosts for some", status_from_all_hosts(cluster))
    assert hosts.places()["log-3"][0] == 4
    new.stop()

    hosts.describe_as_one_list([1, 2, 9])
    cluster.run("reload", "--all", "--cluster", cluster.config)
    files = [data / "client.toml" for data in (hosts.data(1), hosts.data(2), cluster.data)]
    first, *others = (tomllib.loads(file.read_text())["client"]["places"] for file in files)
    assert others == [first, first]
    hosts.says("Nothing is wrong")
    for file in files:
        now = hosts.places("--cluster", file)
        assert {name: now[name][0] for name in before} == {n: on for n, (on, _) in before.items()}
        assert "log-3" in now


def test_two_hosts_with_etcd_members_are_drained_at_once(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 4, 9])
    hosts.start_all(1, 2, 3, 4)
    hosts.says("Nothing is wrong")
    leaving = sorted(etcd_hosts(hosts).values())[:2]
    for drain in [cluster.spawn("drain", "--host", f"{hosts.stem}{n}") for n in leaving]:
        drain.wait()
    hosts.says("Nothing is wrong")
    assert not set(leaving) & set(etcd_hosts(hosts).values())


def etcd_members_running(cluster):
    everyone = psutil.process_iter(["name", "ppid"])
    return sum(one.info == {"name": "etcd", "ppid": cluster.up.pid} for one in everyone)


def make_witness(cluster):
    cluster.start().run("token", "create", "witness", "--watch", "*")
    cluster.stop()


def make_witness_in_a_short_start(cluster):
    """`halvard up` never sees etcd work, as if the power failed just after the token was saved."""
    cluster.up = cluster.spawn("up", cluster.config, "--data", cluster.data)
    wait_for(lambda: etcd_members_running(cluster) == 3, "etcd's members to start")
    with cluster.paused({"pid": cluster.up.pid}):
        cluster.run("token", "create", "witness", "--watch", "*")
        cluster.kill_everything()


def put_back_undone(cluster, *names, go_on=make_witness):
    """Restores a backup, goes on from it, and puts back these files of the undone history."""

    def elect_again():
        leader = cluster.process("etcd", name="etcd-1")
        cluster.signal(leader, signal.SIGKILL)
        cluster.wait_for_death(leader)
        cluster.wait_for_health()

    cluster.stop()
    sockets = shutil.ignore_patterns("run")
    backup = shutil.copytree(cluster.data, cluster.directory / "backup", ignore=sockets)
    for _ in range(3):
        cluster.start()
        elect_again()
        cluster.stop()
    undone = cluster.data.rename(cluster.directory / "undone")
    backup.rename(cluster.data)
    go_on(cluster)

    shutil.rmtree(cluster.data / "etcd-0")
    for name in names:
        (undone / name).rename(cluster.data / name)


@pytest.mark.parametrize("with_its_host", [False, True])
def test_an_etcd_disk_that_a_restore_undid_loses_a_cold_start(cluster, with_its_host):
    names = ["etcd-0", *["etcd-0.last-start"] * with_its_host]
    put_back_undone(cluster, *names)
    cluster.start().wait_for_health()
    assert not cluster.status(state="excluded")
    assert "witness" in cluster.run("token", "list").stdout


def test_an_undone_etcd_host_loses_to_a_history_whose_only_start_was_short(cluster):
    put_back_undone(cluster, "etcd-0", "etcd-0.last-start", go_on=make_witness_in_a_short_start)
    log = cluster.data / "logs" / "etcd-0.log"
    before = len(log.read_text())
    cluster.up = cluster.spawn("up", cluster.config, "--data", cluster.data)

    def its_choice():
        return re.search("starts from its disk|joining as a new member", log.read_text()[before:])

    # Once it stands for election, chance decides whether its higher term wins.
    assert wait_for(its_choice, "the member to start")[0] == "joining as a new member"
    wait_for(lambda: cluster.up.lines, "the cluster to be ready")
    cluster.wait_for_health()
    assert not cluster.status(state="excluded")
    assert "witness" in cluster.run("token", "list").stdout


def test_a_log_disk_is_checked_though_a_process_outlasts_the_kill(cluster):
    cluster.generate(0.2)
    cluster.stop()
    sockets = shutil.ignore_patterns("run")
    backup = shutil.copytree(cluster.data, cluster.directory / "backup", ignore=sockets)
    cluster.start().generate(0.2)
    cluster.stop()
    undone = cluster.data.rename(cluster.directory / "undone")
    backup.rename(cluster.data)
    cluster.start().generate(0.2)

    # As one that waits for a slow disk does.
    straggler = cluster.process("gateway")
    cluster.up.stop(signal.SIGKILL)
    for process in cluster.members():
        process.suspend()
    for process in cluster.members():
        if process.pid != straggler["pid"]:
            process.kill()
    wait_for(lambda: len(cluster.members()) == 1, "the others to die")
    for name in ("log-0", "run/disks/log-0"):
        shutil.rmtree(cluster.data / name)
        (undone / name).rename(cluster.data / name)
    cluster.signal(straggler, signal.SIGCONT)
    cluster.start()
    wait_for(lambda: cluster.process(name="log-0")["state"] in ("running", "excluded"), "log-0")
    assert "from another history" in cluster.run("status", check=False).stdout


def note_protocol(data, protocol):
    """As a release leaves it: f716f8f8 noted 2, and those before it nothing."""
    file = data / "run" / "protocol"
    file.write_text(protocol) if protocol else file.unlink()


@pytest.mark.parametrize("protocol", [None, "2"])
def test_processes_of_another_protocol_are_neither_adopted_nor_joined(cluster, protocol):
    before = {one["name"]: one["pid"] for one in cluster.status()}
    cluster.up.stop(signal.SIGKILL)
    note_protocol(cluster.data, protocol)
    up = cluster.spawn("up", cluster.config, "--data", cluster.data)
    wait_for(lambda: up.lines or not up.running(), "`halvard up` to start or end")
    assert "stop every host with `halvard down`" in up.errors()
    assert {one["name"]: one["pid"] for one in cluster.status()} == before
    cluster.run("down")
    cluster.start().wait_for_health()


@pytest.mark.parametrize("protocol", [None, "2"])
def test_a_reload_is_refused_by_a_host_of_another_protocol(loopback_hosts, protocol):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)

    def are_founded():
        shown = json.loads(cluster.run("status", "--json", "--metrics").stdout)["hosts"]
        return all(one["metrics"].get("etcd_founded") for one in shown)

    # A host does not answer while it syncs that note, and the next test is about slow hosts.
    wait_for(are_founded, "the hosts to note that etcd works")
    hosts.ups[1].stop()
    note_protocol(hosts.data(2), protocol)
    refused = cluster.run("reload", "--all", check=False)
    assert f"{hosts.stem}2 runs a version" in refused.stderr
    assert not refused.stdout
    up = hosts.start(1)
    assert up.wait(check=False) == 1
    assert f"{hosts.stem}2 runs a version" in up.errors()


def test_a_reload_is_refused_by_a_slow_host_of_another_protocol(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    note_protocol(hosts.data(2), "2")
    with cluster.paused({"pid": hosts.ups[2].pid}):
        reload = cluster.spawn("reload", "--all")
        time.sleep(4)
    wait_for(lambda: reload.lines or not reload.running(), "the reload to begin or be refused")
    assert f"{hosts.stem}2 runs a version" in reload.errors()
    assert not reload.lines


def test_a_host_of_another_protocol_is_not_reloaded_however_long_it_was_silent(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    note_protocol(hosts.data(2), "2")
    with cluster.paused({"pid": hosts.ups[2].pid}):
        reload = cluster.spawn("reload", "--all")
        wait_for(lambda: reload.lines, "the reload to begin")
    assert f"{hosts.stem}2 runs a version" in reload.failure()
    assert not [line for _, line in reload.lines if line.startswith(f"{hosts.stem}2:")]


def test_a_host_that_returns_with_other_keys_is_named(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.ups[1].stop()
    stale = cluster.directory / "stale.toml"
    text = cluster.config.read_text().replace("[cluster]", "[cluster]\nreplace_after_s = 20")
    stale.write_text(text.replace("silence_limit_s = 30", "silence_limit_s = 5"))
    hosts.ups[1] = hosts.start(1, stale)
    hosts.says(
        f"{hosts.stem}1 has other values for replace_after_s, small/sample's silence_limit_s"
    )


def test_a_reload_reaches_the_hosts_after_one_that_is_down(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.ups[1].stop()
    reload = cluster.run("reload", "--all", check=False)
    assert f"{hosts.stem}2: 0 processes left" in reload.stdout
    assert reload.returncode == 1
    assert f"not reloaded: {hosts.stem}1" in reload.stderr


def test_an_empty_host_that_starts_first_after_new_credentials_joins(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    for up in (cluster.up, *hosts.ups.values()):
        up.stop()
    for directory in (cluster.directory / "credentials", hosts.data(2)):
        shutil.rmtree(directory)
    hosts.describe_as_one_list([1, 2, 9])
    hosts.ups[2] = hosts.start(2)
    wait_for(lambda: hosts.ups[2].lines, "the empty host")
    hosts.start_all(1)
    hosts.says("Nothing is wrong")
    assert "Its data directory is new" in hosts.ups[2].errors()


def start_emptied_host_first(hosts, number):
    for up in (hosts.cluster.up, *hosts.ups.values()):
        up.stop()
    shutil.rmtree(hosts.data(number))
    hosts.ups[number] = hosts.start(number)
    wait_for(lambda: hosts.ups[number].lines, "the empty host")
    hosts.start_all(*(other for other in hosts.ups if other != number))


def test_an_empty_host_that_starts_first_moves_no_disk(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3], fronts=[9, 4])
    hosts.start_all(1, 2, 3, 4)
    ledger = cluster.generate(0.5)
    before = {name: on for name, (on, _) in hosts.places().items()}
    hosts.describe([3, 1, 2], fronts=[9, 4])
    cluster.run("reload", "--all", "--cluster", cluster.config)
    start_emptied_host_first(hosts, 4)
    hosts.says("Nothing is wrong")
    assert {name: on for name, (on, _) in hosts.places().items()} == before
    cluster.check_run(1, ledger)


def test_an_empty_host_that_starts_first_takes_the_first_description(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    first = cluster.config.read_text()
    cluster.config.write_text(first.replace("distance = 1 ", "distance = 2 "))
    assert cluster.config.read_text() != first
    cluster.run("reload", "--all", "--cluster", cluster.config)
    start_emptied_host_first(hosts, 1)
    hosts.says("Nothing is wrong")
    kept = {(hosts.data(n) / "instruments" / "small.toml").read_text() for n in (1, 2)}
    assert len(kept) == 1


def test_processes_that_wait_for_other_hosts_end_once_their_directory_is_deleted(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")
    for up in (*hosts.ups.values(), cluster.up):
        up.stop()
    cluster.start("--host", f"{hosts.stem}9")
    for role in ("etcd", "log"):
        cluster.process(role, state="waiting")
    cluster.up.stop(signal.SIGKILL)
    # In place, they would write their notes again while it is being emptied.
    shutil.rmtree(cluster.data.rename(cluster.directory / "deleted"))
    wait_for(lambda: not cluster.processes(), "them to end")
