"""Hosts are upgraded and rebooted in turn during a run, between two programs of different levels.

Each test prints the longest wait of a frame, which `tests/e2e/upgrade_bench.py` holds to a limit.
"""

import json
import os
import shutil
import signal

import pytest
from harness import wait_for
from harness.beam import beam_on
from harness.program import NEXT_PROGRAM, PROGRAM
from harness.site import host_names, site_of

pytestmark = pytest.mark.needs(cores=3)

HOSTS = host_names(6)
RACKS = "".join(f"racks.{rack} = {HOSTS[2 * n : 2 * n + 2]}\n" for n, rack in enumerate("abc"))
# The next program stores this at its own level alone.
NEXT_MARK = b"\xc1next level"


def levels(cluster):
    return json.loads(cluster.run("level", "--json").stdout)


def programs_at_work(cluster):
    """The files that the processes run, as a set of sizes."""
    pids = [one["pid"] for one in cluster.status() if one["role"] != "etcd"]
    return {os.stat(f"/proc/{pid}/exe").st_size for pid in pids}


def upgrade(cluster, program):
    cluster.install(program)
    said = cluster.run("upgrade").stdout
    assert programs_at_work(cluster) == {program.stat().st_size}
    return said


def stores_next_level(data):
    files = list(data.glob("log-*/notes"))
    assert files
    return any(NEXT_MARK in file.read_bytes() for file in files)


def test_racks_are_upgraded_in_turn_and_can_go_back_until_the_level_is_raised(start_cluster):
    with site_of(start_cluster, 6, RACKS, program=PROGRAM) as site, beam_on(site.cluster):
        cluster, late = site.cluster, HOSTS[-1]
        first = levels(cluster)["level"]
        said = upgrade(cluster, NEXT_PROGRAM)
        turns = [line for line in said.splitlines() if line.startswith("upgrading")]
        assert turns == [f"upgrading {HOSTS[n]}, {HOSTS[n + 1]}" for n in (0, 2, 4)]
        assert "You can go back" in said
        upgrade(cluster, PROGRAM)
        cluster.install(NEXT_PROGRAM)
        assert "run `halvard upgrade`" in cluster.run("level", "--raise", check=False).stderr
        upgrade(cluster, NEXT_PROGRAM)
        assert not stores_next_level(cluster.data)

        assert f"level {first + 1} is in force" in cluster.run("level", "--raise", "--yes").stdout
        assert {host["level"] for host in levels(cluster)["hosts"]} == {first + 1}
        wait_for(lambda: stores_next_level(cluster.data), "a chain in the new format")

        cluster.install(PROGRAM)
        refusal = f"raised the format level to {first + 1} on"
        assert refusal in cluster.run("upgrade", check=False).stderr
        assert programs_at_work(cluster) == {NEXT_PROGRAM.stat().st_size}
        assert "which this program lacks" in cluster.spawn("archive", "check", "small").failure()
        site.kill(late)
        up = site.start(late)
        assert up.wait(check=False) == 1
        assert refusal in up.errors()
        cluster.install(NEXT_PROGRAM)
        site.start(late)
        site.says("Nothing is wrong")


def test_hosts_without_racks_go_together_and_one_may_die_in_its_turn(start_cluster):
    with site_of(start_cluster, 12, "", program=PROGRAM) as site, beam_on(site.cluster):
        cluster = site.cluster
        cluster.install(NEXT_PROGRAM)
        command = cluster.spawn("upgrade")

        def turns():
            lines = [line for _, line in command.lines if line.startswith("upgrading ")]
            return [line.removeprefix("upgrading ").strip().split(", ") for line in lines]

        victim = wait_for(lambda: [turn for turn in turns()[1:] if len(turn) > 1], "a turn")[0][-1]
        wait_for(lambda: "becoming the program" in site.ups[victim].errors(), "its upgrade")
        site.kill(victim)
        so_far = turns()
        wait_for(lambda: "waiting" in str(command.lines[-1]), "the command to wait")
        assert turns() == so_far
        site.start(victim)
        command.wait()
        assert sorted(host for turn in turns() for host in turn) == sorted(site.hosts)
        assert programs_at_work(cluster) == {NEXT_PROGRAM.stat().st_size}


def test_one_machine_is_upgraded_and_a_program_that_does_not_fit_is_refused(start_cluster):
    cluster = start_cluster(up=False)
    cluster.install(PROGRAM)
    with beam_on(cluster.start()):
        assert "already runs its installed program" in cluster.run("upgrade").stdout
        assert "etcd would have no majority" in cluster.run("reboot", check=False).stderr
        installed = cluster.program
        cluster.install(shutil.which("false"))
        cluster.program = PROGRAM
        for command in ("upgrade", "reload"):
            assert f"{installed} cannot be put to work" in cluster.run(command, check=False).stderr
        cluster.install(NEXT_PROGRAM)
        cluster.config.write_text(cluster.config.read_text() + "\n")
        assert "has been edited" in cluster.run("upgrade", check=False).stderr
        cluster.config.write_text(cluster.config.read_text()[:-1])
        upgrade(cluster, NEXT_PROGRAM)
        assert "nothing was raised" in cluster.spawn("level", "--raise").failure()
        cluster.run("level", "--raise", "--yes")
        wait_for(lambda: stores_next_level(cluster.data), "a chain in the new format")

    # The disks know the level too, and etcd need not.
    assert cluster.stop() == 0
    (cluster.data / "format.level").unlink()
    for disk in cluster.data.glob("etcd-?"):
        shutil.rmtree(disk)
    cluster.install(PROGRAM)
    assert (
        "has only levels up to" in cluster.spawn("up", cluster.config, "--data", "data").failure()
    )
    assert not cluster.processes()
    cluster.install(NEXT_PROGRAM)
    cluster.start().run("recount", "small", "--run", 1)


def test_a_host_that_missed_the_order_is_fenced_and_stops(start_cluster):
    with site_of(start_cluster, 4, "replace_after_s = 10", program=PROGRAM) as site:
        cluster = site.cluster
        with beam_on(cluster):
            away = next(one["host"] for one in cluster.status("root") if one["host"] != site.own)
            with site.paused(away) as sleepers:
                site.says(f"Replaced, until they answer again: {away}")
                cluster.install(NEXT_PROGRAM)
                assert f"{away} is off" in cluster.run("upgrade").stdout
                cluster.run("level", "--raise", "--yes")
            wait_for(lambda: not set(sleepers) & set(cluster.processes()), "its processes to end")
            assert "has only levels up to" in site.ups[away].failure()
            site.start(away)
            wait_for(lambda: "Replaced" not in cluster.run("status").stdout, "it to be taken back")


def test_hosts_are_rebooted_in_turn_and_none_is_taken_for_dead(start_cluster):
    with site_of(start_cluster, 6, f"{RACKS}replace_after_s = 10") as site, beam_on(site.cluster):
        cluster = site.cluster
        with site.rebooting(*HOSTS[2:], first_takes_s=17) as (command, order):
            wait_for(lambda: order, "the first reboot")
            assert "another command" in cluster.run("upgrade", check=False).stderr
            site.says(f"{order[0]} is being rebooted")
            command.wait()
        assert [sorted(order[:2]), sorted(order[2:])] == [HOSTS[2:4], HOSTS[4:]]
        # All are back when it returns, but with beam on a window may be late at any moment.
        assert not [one for one in cluster.status() if one["state"] in ("dead", "starting")]
        assert all(one["pid"] for one in cluster.status("log"))
        site.says("Nothing is wrong")
        assert not json.loads(cluster.run("hosts", "--json").stdout)["decisions"]

        waiting = cluster.spawn("reboot", HOSTS[1])
        wait_for(lambda: "ready to be rebooted" in str(waiting.lines), "the host to stand down")
        assert not [one for one in cluster.status(host=HOSTS[1]) if one["pid"]]
        assert waiting.stop(signal.SIGINT) == 1
        site.says("Nothing is wrong")


def test_a_reboot_by_the_facility_file_follows_processes_that_healing_moves(start_cluster):
    with site_of(start_cluster, 6, "replace_after_s = 10") as site:
        cluster = site.cluster
        members = {one["host"] for one in cluster.status("etcd")}
        victim, other = max(members - {site.own}), max(set(HOSTS[1:]) - members)
        # This keeps the command from its first turn.
        with cluster.paused(cluster.process("archiver", host=site.own)):
            options = ("--cluster", cluster.config, "--despite", " is sick")
            command = cluster.spawn("reboot", other, *options)
            wait_for(lambda: "waiting" in str(command.lines), "the command to wait")
            site.kill(victim)
            wait_for(lambda: victim not in cluster.client["places"]["etcd"], "etcd to be moved")
        wait_for(lambda: "ready to be rebooted" in str(command.lines), "the host's turn")


def test_a_change_of_places_does_not_put_an_installed_program_to_work(loopback_hosts):
    """It reaches all hosts at once, as a decision of healing does."""
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    cluster.install(PROGRAM)
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    hosts.says("Nothing is wrong")

    def replacements_left():
        shown = json.loads(cluster.run("status", "--json", "--metrics").stdout)["hosts"]
        return [one["metrics"].get("replacements_left") for one in shown]

    # A host that has just started also counts its first comparison of the descriptions.
    wait_for(lambda: replacements_left() == [0, 0, 0], "the hosts to finish starting")
    cluster.install(NEXT_PROGRAM)
    cluster.run("drain", "small", "node-00")
    for data in (cluster.data, hosts.data(1), hosts.data(2)):
        wait_for(
            lambda data=data: "drained_nodes" in (data / "client.toml").read_text(), "the drain"
        )
    assert replacements_left() == [0, 0, 0]
    assert programs_at_work(cluster) == {PROGRAM.stat().st_size}


def test_no_host_is_restarted_while_a_pixel_table_is_edited_or_gone(start_cluster):
    cluster = start_cluster(up=False)
    table = cluster.directory / "difc.csv"
    named = 'name = "bank1"\ndifc_file = "difc.csv"'
    cluster.config.write_text(cluster.config.read_text().replace('name = "bank1"', named, 1))
    table.write_text("id,difc\n" + "".join(f"{pixel},3000.5\n" for pixel in range(1, 20000)))
    cluster.install(PROGRAM)
    cluster.start().install(NEXT_PROGRAM)

    edited = table.read_text().replace("3000.5", "3200.5")
    table.unlink()
    for cause in (str(table), f"{table} has been edited"):
        for command in ("upgrade", "reboot"):
            refusal = cluster.run(command, "--wait", 20, check=False).stderr
            assert "no host was changed" in refusal
            assert cause in refusal
        table.write_text(edited)
    assert programs_at_work(cluster) == {PROGRAM.stat().st_size}
    cluster.run("reload")
    cluster.run("upgrade")
    assert programs_at_work(cluster) == {NEXT_PROGRAM.stat().st_size}
