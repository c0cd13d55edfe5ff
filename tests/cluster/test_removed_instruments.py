"""The data of an instrument that has left the facility file."""

import itertools
import shutil
import signal

import pytest
from harness import wait_for
from harness.hosts import SMALL
from harness.program import halvard

GUEST = SMALL.replace('"small"', '"guest"')


def add_a_guest(cluster):
    """Returns the facility file with the guest, and without."""
    without = cluster.config.read_text()
    with_guest = without + without[without.index("[[instrument]]") :].replace('"small"', '"guest"')
    cluster.config.write_text(with_guest)
    cluster.run("reload")
    cluster.wait_for_health()
    return with_guest, without


def mounts(archives):
    return [word for one in archives for word in ("--archive", one)]


def total(cluster, role, metric):
    def from_all():
        found = [one["metrics"].get(metric) for one in cluster.status(role, metrics=True)]
        return None not in found and found

    return sum(wait_for(from_all, f"every {role} to answer"))


# Small batches are saved in their source's stream, and large ones as pieces.
@pytest.mark.parametrize("rate", ["20k", "1M"])
def test_a_removed_instruments_last_run_is_archived_before_the_status_is_clean(cluster, rate):
    with_guest, without = add_a_guest(cluster)
    with cluster.paused(*cluster.status("archiver")):
        ledger = cluster.generate(0.5, name="guest", rate=rate)
        cluster.audited_run(1, name="guest")
        assert (total(cluster, "log", "pieces_held_stripes") > 0) == (rate == "1M")
        cluster.kill_everything()
    cluster.config.write_text(without)
    cluster.start().wait_for_health()
    for pair in itertools.combinations(cluster.data.glob("archiver-*"), 2):
        halvard("recount", "guest", "--run", 1, *mounts(pair))
    wait_for(lambda: total(cluster, "log", "pieces_held_stripes") == 0, "the log to let go")

    cluster.config.write_text(with_guest)
    cluster.run("reload")
    cluster.wait_for_health()
    cluster.check_run(1, ledger, name="guest")


def test_a_removed_instruments_archive_is_repaired_until_it_is_discarded(cluster):
    with_guest, without = add_a_guest(cluster)
    for _ in range(2):
        cluster.generate(0.5, name="guest")
    cluster.run("archive", "delete", "guest", "--run", 2, "--yes")
    cluster.config.write_text(without)
    cluster.run("reload")
    cluster.wait_for_health()
    cluster.stop()
    archive = cluster.data / "archiver-0"
    shutil.rmtree(archive)
    # The releases did not write it.
    (cluster.data / "instruments" / "guest.keepers").unlink()
    cluster.start().wait_for_health()
    halvard("recount", "guest", "--run", 1, "--archive", archive)
    deleted = halvard("recount", "guest", "--run", 2, "--archive", archive, check=False)
    assert "deleted" in deleted.stderr

    cluster.config.write_text(with_guest)
    cluster.run("reload")
    cluster.check_run(3, cluster.generate(0.5, name="guest"), name="guest")
    cluster.wait_for_health()

    cluster.stop()
    cluster.config.write_text(without)
    (cluster.data / "instruments" / "guest.toml").unlink()
    for folder in cluster.data.glob("archiver-*/streams/guest"):
        shutil.rmtree(folder)
    cluster.start().wait_for_health()
    assert not any(cluster.data.glob("archiver-*/streams/guest"))


def test_a_removed_instruments_data_leaves_a_drained_host_and_fills_an_empty_one(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    without = cluster.config.read_text()
    cluster.config.write_text(without + GUEST)
    hosts.start_all(1, 2, 3)
    cluster.generate(0.5, name="guest", rate="1M")
    source = cluster.start_generator(600, name="guest", rate="1M")
    wait_for(lambda: len(source.ledger()) > 30, "a second run")
    # This leaves pieces that no record lists, of a source that is never closed.
    with cluster.paused(source_process := {"pid": source.pid}):
        for ingest in cluster.status("ingest", instrument="guest"):
            cluster.signal(ingest, signal.SIGSTOP)
        received = total(cluster, "log", "pieces_received_bytes_total")
    wait_for(lambda: total(cluster, "log", "pieces_received_bytes_total") > received, "pieces")
    cluster.signal(source_process, signal.SIGKILL)
    cluster.config.write_text(without)
    cluster.run("reload", "--all")

    keeper = next(n for n in (1, 2, 3) if any(hosts.data(n).glob("*/streams/guest/*/stripe-*/*")))
    assert "can be taken out" in cluster.run("drain", "--host", f"{hosts.stem}{keeper}").stdout
    emptied, other = (n for n in (1, 2, 3) if n != keeper)

    def recount_without_each_host():
        staying = [cluster.data, hosts.data(emptied), hosts.data(other)]
        for pair in itertools.combinations(staying, 2):
            archives = [one for data in pair for one in data.glob("archiver-*")]
            halvard("recount", "guest", "--run", 1, *mounts(archives))

    recount_without_each_host()
    hosts.says("Nothing is wrong")
    hosts.ups[emptied].stop()
    shutil.rmtree(hosts.data(emptied))
    hosts.ups[emptied] = hosts.start(emptied)
    hosts.says("Nothing is wrong")
    recount_without_each_host()


def test_the_first_instrument_is_removed_while_the_second_counts(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    without = cluster.config.read_text()
    cluster.config.write_text(without.replace(SMALL, GUEST + SMALL))
    hosts.start_all(1, 2, 3)
    ledger = cluster.generate(0.5, name="guest")
    cluster.audited_run(1, name="guest")
    generator = cluster.start_generator(600)
    wait_for(generator.ledger, "pulses")
    before = {one["name"]: one["pid"] for one in cluster.status(instrument="small")}

    cluster.config.write_text(without)
    assert "give it `number = 1`" in cluster.run("reload", "--all", check=False).stderr
    cluster.config.write_text(without.replace("pulse_hz", "number = 1\npulse_hz"))
    cluster.run("reload", "--all")
    hosts.says("Nothing is wrong")
    assert not cluster.status(instrument="guest")
    assert {one["name"]: one["pid"] for one in cluster.status(instrument="small")} == before

    cluster.config.write_text(without.replace(SMALL, GUEST + SMALL))
    cluster.run("reload", "--all")
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())
    cluster.check_run(1, ledger, name="guest")


def test_one_machine_needs_no_number(start_cluster):
    cluster = start_cluster(text=SMALL + GUEST)
    ledger = cluster.generate(0.5, name="guest")
    cluster.config.write_text(GUEST)
    cluster.run("reload")
    cluster.wait_for_health()
    cluster.check_run(1, ledger, name="guest")
