"""docs/reference/runbook.md, followed word for word and held against the sources' ledger."""

import shutil
import signal

from harness import halvard, wait_for


def await_pulses(generator):
    pulses = len(generator.ledger())
    wait_for(lambda: len(generator.ledger()) > pulses + 30, "more pulses to be saved")


def test_etcd_is_emptied_in_a_run_and_the_stalest_host_starts_first(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    generator = cluster.start_generator(600)
    await_pulses(generator)
    hosts.ups[1].stop()
    cluster.signal(cluster.process("root", state="leader"), signal.SIGKILL)
    await_pulses(generator)
    for up in (hosts.ups[2], hosts.ups[3], cluster.up):
        up.stop()
    for number in (1, 2, 3):
        shutil.rmtree(hosts.data(number) / f"etcd-{number - 1}" / "member")

    for number in (1, 2, 3):
        hosts.ups[number] = up = hosts.start(number)
        wait_for(lambda up=up: up.lines, f"host {number}")
    hosts.start_all()
    hosts.says("Nothing is wrong")
    await_pulses(generator)
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


def test_disks_are_replaced_and_everything_is_upgraded_both_ways_in_a_run(start_cluster):
    cluster = start_cluster(up=False)
    built, cluster.program = cluster.program, cluster.directory / "halvard"

    def install():
        shutil.copy(built, cluster.directory / "next")
        (cluster.directory / "next").rename(cluster.program)

    def settle():
        cluster.wait_for_health()
        await_pulses(generator)

    install()
    generator = cluster.start().start_generator(600)
    settle()
    for name in ("log-1", "etcd-1"):
        process = cluster.process(name=name)
        cluster.signal(process, signal.SIGSTOP)
        (cluster.data / name).rename(cluster.data / f"{name}.old")
        cluster.signal(process, signal.SIGKILL)
        cluster.wait_for_death(process)
        settle()
        shutil.rmtree(cluster.data / f"{name}.old")

    before = {one["pid"] for one in cluster.status() if one["role"] != "etcd"}
    install()
    cluster.run("reload", "--all")
    settle()
    assert not before & {one["pid"] for one in cluster.status()}

    cluster.run("down")
    cluster.up.wait()
    install()
    cluster.start()
    settle()
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


def test_the_credentials_of_several_hosts_are_replaced(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    hosts.start_all(1, 2)
    old, new = (cluster.directory / name for name in ("old.toml", "new.toml"))
    rights = ("--administer", "small")
    cluster.run("token", "create", "readout", *rights, "--output", old)
    first = cluster.generate(1, "--cluster", old)

    for up in (cluster.up, *hosts.ups.values()):
        up.stop()
    shutil.rmtree(cluster.directory / "credentials")
    halvard("init", cluster.config)
    hosts.start_all(1, 2)
    cluster.run("token", "revoke", "readout")
    cluster.run("token", "create", "readout", *rights, "--output", new)
    cluster.check_run(2, cluster.generate(1, "--cluster", new, seed=2))
    cluster.check_run(1, first)
