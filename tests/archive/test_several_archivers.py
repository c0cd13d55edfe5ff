"""One instrument's streams on the archivers of several hosts, which are all this machine."""

import json
import random
import signal

import pytest
from harness import ROOT, halvard, wait_for
from harness.archived import bytes_of, data_files, stretches_of

pytestmark = pytest.mark.needs(cores=2)

FACILITY = """
[cluster]
archivers = 2
log_limit_gb = 0.064
credentials = "credentials"
[cluster.hosts]
etcd = "{stem}[1-3]"
log = "{stem}[1-3]"
archiver = "{stem}[1-2]"
""" + "".join(f'{role} = "{{stem}}4"\n' for role in ("gateway", "ingest", "root", "merger", "node"))


@pytest.fixture
def spread(start_cluster):
    """`examples/small.toml`. The cluster's `data` is that of a host with no log or archive."""
    stem = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}."
    instrument = (ROOT / "examples" / "small.toml").read_text()
    cluster = start_cluster(text=FACILITY.format(stem=stem) + instrument, up=False)
    halvard("init", cluster.config)
    cluster.ups = [
        cluster.spawn(
            *("up", cluster.config, "--data", cluster.directory / f"host{number}"),
            *("--host", f"{stem}{number}"),
        )
        for number in (1, 2, 3)
    ]
    cluster.archives = [cluster.directory / f"host{n + 1}" / f"archiver-{n}" for n in (0, 1, 2)]
    cluster.start("--host", f"{stem}4")
    cluster.process("root", state="leader")
    yield cluster
    for up in cluster.ups:
        up.stop()


def recounted(cluster, run, *options):
    result = cluster.run("recount", "small", "--run", run, "--json", *options)
    return json.loads(result.stdout)["events"]


def refusal(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


@pytest.mark.sanitized
def test_a_spread_run_is_recounted_exported_and_deleted_from_any_host(spread, tmp_path):
    generator = spread.start_generator(4, rate="500k")
    wait_for(lambda: len(generator.ledger()) > 60, "a second of pulses")
    spread.signal(spread.process("archiver", name="archiver-1"), signal.SIGKILL)
    generator.wait()
    first = sum(pulse["events"] for pulse in generator.ledger())
    second = sum(pulse["events"] for pulse in spread.generate(1))
    spread.audited_run(2)

    assert recounted(spread, 1) == first > 0
    assert recounted(spread, 1, "--cluster", spread.config) == first
    assert recounted(spread, 1, "--cluster", spread.directory / "host2" / "client.toml") == first

    def bank_bytes():
        return [
            bytes_of(data_files(one, "streams/small/bank*/stripe-*")) for one in spread.archives
        ]

    # A machine with an archiver, a log node and an etcd member goes.
    wait_for(lambda: spread.run("archive", "check", "small", check=False).returncode == 0, "copies")
    before = bank_bytes()
    spread.ups[1].stop()
    assert recounted(spread, 1) == first
    exported = spread.run("export", "small", "--run", 1, "--output", tmp_path / "again.nxs")
    assert f"{first} events" in exported.stdout
    deleted = spread.run("archive", "delete", "small", "--run", 1, "--cluster", spread.config)
    assert "archiver-1 will follow" in deleted.stderr
    assert all(bank_bytes()[host] <= before[host] / 2 for host in (0, 2))
    assert "were deleted by" in refusal(spread, "recount", "small", "--run", 1)
    assert recounted(spread, 2) == second

    for up in spread.ups:
        up.stop()
    assert "No answer came from archiver-0, archiver-1" in refusal(
        spread, "recount", "small", "--run", 2
    )
    mounts = [word for one in spread.archives for word in ("--archive", one)]
    assert recounted(spread, 2, *mounts) == second


def test_archivers_count_their_own_pieces_and_any_one_can_be_done_without(spread):
    events = sum(pulse["events"] for pulse in spread.generate(2, rate="2M"))
    spread.generate(2, run=False, rate="1k")
    wait_for(lambda: spread.run("archive", "check", "small", check=False).returncode == 0, "copies")

    def counted_by_archivers(*options):
        def so_far():
            archivers = spread.roll_call("--metrics", roles=["archiver"])
            return sum(one["metrics"]["archive_recounted_events_total"] for one in archivers)

        before = so_far()
        assert recounted(spread, 1, *options) == events
        return so_far() - before

    # They count only what is archived already, and a recount from this host waits for the rest.
    assert recounted(spread, 1) == events
    assert counted_by_archivers() > 0.9 * events

    # They must not count under a geometry other than that of whoever asks.
    moved = spread.client_file.with_name("moved.toml")
    text = spread.client_file.read_text()
    assert text.count("moderator_distance = 8") == 1
    moved.write_text(text.replace("moderator_distance = 8", "moderator_distance = 9"))
    result = spread.run("recount", "small", "--run", 1, "--cluster", moved, check=False)
    assert "another description" in result.stderr
    assert "DIFFERENT" in result.stdout

    # A facility file may have been edited since, so with that the archivers' description counts.
    edited = spread.config.with_name("edited.toml")
    edited.write_text(spread.config.read_text().replace("distance = 1 ", "distance = 2 "))
    assert edited.read_text() != spread.config.read_text()
    assert recounted(spread, 1, "--cluster", edited) == events

    with spread.paused(spread.process("archiver", name="archiver-1")):
        assert recounted(spread, 1) == events

    def two_copies():
        """A third archiver may have stood in for the paused one, and then gives its copy up."""
        stripes = (one / "streams/small/bank1/stripe-00" for one in spread.archives)
        copies = [chunks for one in stripes if (chunks := sorted(one.glob("*.entries")))]
        return len(copies) == 2 and copies

    # Each copy lacks a part that the other has.
    for chunks, fifths in zip(wait_for(two_copies, "two copies"), (1, 3), strict=True):
        pieces = [piece for chunk in chunks for piece in stretches_of(chunk)]
        pieces[len(pieces) * fifths // 5].damage()
    assert counted_by_archivers() > 0.9 * events


def test_an_archiver_added_in_mid_run_takes_streams_over_and_nothing_is_missed(start_cluster):
    limits = "[cluster]\narchivers = 1\nlog_limit_gb = 0.03\n[[instrument]]"
    cluster = start_cluster(edit={"[[instrument]]": limits})
    generator = cluster.start_generator(3600, rate="500k")

    def chunks(archiver):
        return data_files(cluster.data / archiver, "streams/small/bank*/stripe-*")

    def archived():
        processes = cluster.api("health")["processes"]
        parts = [part for one in processes if one["role"] == "log" for part in one["parts"]]
        bank = [part["metrics"] for part in parts if part["name"].endswith("bank2")]
        return any(metrics["log_archived_entries"] > 1 for metrics in bank)

    wait_for(archived, "the log to trim")
    cluster.config.write_text(cluster.config.read_text().replace("archivers = 1", "archivers = 6"))
    cluster.run("reload")
    added = ("archiver-3", "archiver-4", "archiver-5")
    wait_for(
        lambda: any(one.name.startswith("0" * 15) for name in added for one in chunks(name)),
        "a new archiver to get a bank from its start",
    )
    cluster.wait_for_health()
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())

    def bank_bytes():
        return sum(bytes_of(chunks(f"archiver-{n}")) for n in range(6))

    before = bank_bytes()
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    assert bank_bytes() < before / 2
