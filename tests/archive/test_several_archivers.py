"""One instrument's streams on the archivers of several hosts, which are all this machine."""

import json
import random
import signal

import pytest
from harness import ROOT, halvard, wait_for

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
    cluster.archives = [cluster.directory / f"host{n + 1}" / f"archiver-{n}" for n in (0, 1)]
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
    exported = spread.run("export", "small", "--run", 1, "--output", tmp_path / "run.nxs")
    assert f"{first} events" in exported.stdout
    kept = [{path.name for path in (one / "streams/small").iterdir()} for one in spread.archives]
    assert "bank1" in kept[0] and "bank2" not in kept[0] and kept[1] == {"bank2"}

    def bank_bytes():
        return [
            sum(chunk.stat().st_size for chunk in one.glob("streams/small/bank*/*.entries"))
            for one in spread.archives
        ]

    before = bank_bytes()
    spread.run("archive", "delete", "small", "--run", 1, "--cluster", spread.config)
    assert all(now < then / 2 for now, then in zip(bank_bytes(), before, strict=True))
    assert "were deleted by" in refusal(spread, "recount", "small", "--run", 1)

    assert recounted(spread, 2) == second
    spread.ups[1].stop()
    assert "archiver-1 has some" in refusal(spread, "recount", "small", "--run", 2)
    mounts = [word for one in spread.archives for word in ("--archive", one)]
    assert recounted(spread, 2, *mounts) == second


def test_an_archiver_added_in_mid_run_takes_streams_over_and_nothing_is_missed(start_cluster):
    limits = "[cluster]\narchivers = 1\nlog_limit_gb = 0.03\n[[instrument]]"
    cluster = start_cluster(edit={"[[instrument]]": limits})
    generator = cluster.start_generator(3600, rate="500k")

    def chunks(archiver):
        return sorted((cluster.data / archiver / "streams/small/bank2").glob("*.entries"))

    def archived():
        processes = cluster.api("health")["processes"]
        parts = [part for one in processes if one["role"] == "log" for part in one["parts"]]
        bank = [part["metrics"] for part in parts if part["name"].endswith("bank2")]
        return any(metrics["log_archived_entries"] > 1 for metrics in bank)

    wait_for(archived, "the log to trim")
    cluster.config.write_text(cluster.config.read_text().replace("archivers = 1", "archivers = 2"))
    cluster.run("reload")
    wait_for(lambda: chunks("archiver-1"), "the new archiver to keep bank2")
    assert int(chunks("archiver-1")[0].stem) > 0
    cluster.wait_for_health()
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())

    before = sum(chunk.stat().st_size for chunk in chunks("archiver-0"))
    cluster.run("archive", "delete", "small", "--run", 1)
    assert sum(chunk.stat().st_size for chunk in chunks("archiver-0")) < before / 2
