"""The alerts against the faults that they are for, with Prometheus and one shared cluster."""

import contextlib
import http.client
import json
import re
import signal
import socket
import subprocess
import time

import pytest
from halvard.source import Source
from harness import wait_for
from harness.prometheus import PACKAGED, Prometheus

RULES = (PACKAGED / "alerts.yml").read_text()
SOURCES = ["timing", "bank1", "bank2", "monitor", "sample"]
# For each fault, the role of which so many processes are paused, and the alerts for that.
PAUSES = {
    "two log nodes": ("log", 2, {"ProcessDown", "LogQuorumLost"}),
    "both roots": ("root", None, {"NoLeadingRoot"}),
    "two etcd members": ("etcd", 2, {"EtcdQuorumLost"}),
    "every gateway": ("gateway", None, {"Unreachable"}),
}
# For each fault, the sources that are killed, and the alerts for that.
DEATHS = {
    "timing": ("timing", {"TimingSilent", "ProcessComplains"}),
    "all": (",".join(SOURCES), {"TimingSilent"}),
    "a bank": ("bank2", {"WindowsIncomplete", "ManyPartialFrames"}),
}
# Only test_alerts.py tries these, on made-up series.
UNTRIED = {
    "ReplayStalled",
    "SnapshotsOld",
    "AuditFailed",
    "CopiesMissing",
    "DiskCorrupt",
    "ArchiveCopyMissing",
    "RunNotCatalogued",
    "EtcdLarge",
    "ArchivesFullInDays",
    "QuotaNearlyUsed",
    "HostReplaced",
    "HealingHeldBack",
    "CertificateExpires",
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    limit = "[cluster]\nlog_limit_gb = 0.064\n[[instrument]]\nquota_gb = 1000"
    return start_shared_cluster(edit={"[[instrument]]": limit})


@pytest.fixture(scope="module")
def prometheus(cluster):
    with contextlib.closing(Prometheus(cluster)) as server:
        yield server


@contextlib.contextmanager
def raising(prometheus, alerts):
    """The fault inside must raise alerts that were not firing before it."""
    wait_for(lambda: not alerts & prometheus.firing(), f"none of {alerts}")
    yield lambda: wait_for(lambda: alerts <= prometheus.firing(), f"all of {alerts}")


@contextlib.contextmanager
def playing(cluster, apart):
    """Plays every source, and gives the process that has those named in `apart`."""
    cluster.run("timing", "restart", "small")
    others = ",".join(set(SOURCES) - set(apart.split(",")))
    shared = ("--first-pulse", 1000, "--start-at", time.time())
    plays = [
        cluster.start_generator(600, "--sources", group, *shared, rate="10k", run=False)
        for group in (apart, others)
        if group
    ]
    try:
        wait_for(lambda: all(len(play.ledger()) > 30 for play in plays), "the sources to send")
        yield plays[0]
    finally:
        for play in plays:
            play.stop(signal.SIGKILL)
        cluster.run("timing", "restart", "small")


def test_every_rule_has_a_fault_or_is_listed():
    tried = set().union(*(case[-1] for case in [*PAUSES.values(), *DEATHS.values()]))
    tried |= {"LogDiskLow", "SlowAcknowledgements", "EventsRefused", "SourceLags"}
    tried |= {"EtcdAlarm", "ArchiveFilling", "ArchiveLost"}
    assert set(re.findall(r"alert: Halvard(\w+)", RULES)) - UNTRIED == tried


def test_a_healthy_cluster_has_every_metric_and_no_alert(cluster, prometheus):
    generator = cluster.start_generator(600, rate="10k", run=False)
    needed = set(re.findall(r"halvard_\w+", RULES))
    wait_for(lambda: needed <= prometheus.ask('{job="halvard"}', "__name__"), f"all of {needed}")
    subprocess.run(["promtool", "check", "metrics"], input=cluster.fetch("/metrics"), check=True)
    # With the waits so short, a busy machine is slow enough for these, and others fill its disk.
    restless = {"ArchiveFilling", "SlowAcknowledgements", "ManyPartialFrames"}
    wait_for(lambda: prometheus.firing() <= restless, "no alert")
    generator.stop()


def test_the_log_pages_while_it_still_takes_events(cluster, prometheus):
    def room():
        return min(log["metrics"].get("log_room_ratio", 1) for log in cluster.status("log", True))

    with raising(prometheus, {"LogDiskLow"}) as fires, cluster.paused(*cluster.status("archiver")):
        # Each of these ends only if all its events were taken.
        while room() >= 0.4:
            cluster.generate(0.5, rate="3M", run=False)
        fires()
        cluster.generate(0.2, rate="100k", run=False)
        assert "held back" not in cluster.run("status").stdout


@pytest.mark.parametrize("fault", PAUSES)
def test_paused_processes_raise_their_alerts(cluster, prometheus, fault):
    role, count, alerts = PAUSES[fault]
    with raising(prometheus, alerts) as fires, cluster.paused(*cluster.status(role)[:count]):
        fires()
    wait_for(lambda: not alerts & prometheus.firing(), "the alerts to end")


def test_an_alarm_of_etcd_pages(cluster, prometheus):
    def set_alarm(action):
        member = http.client.HTTPConnection("localhost")
        with socket.socket(socket.AF_UNIX) as member.sock, contextlib.suppress(OSError):
            member.sock.settimeout(10)
            member.sock.connect(str(cluster.data / "run" / "etcd-0:1"))
            alarm = {"action": action, "memberID": "7", "alarm": "CORRUPT"}
            member.request("POST", "/v3/maintenance/alarm", json.dumps(alarm))
            return member.getresponse().status == 200
        return False

    with raising(prometheus, {"EtcdAlarm"}) as fires:
        wait_for(lambda: set_alarm("ACTIVATE"), "the alarm")
        fires()
        wait_for(lambda: set_alarm("DEACTIVATE"), "the alarm to be lifted")


def test_an_archive_that_fills_and_one_that_loses_every_copy_page(start_cluster):
    edit = {
        "[[instrument]]": "[cluster]\narchive_limit_gb = 1\n[[instrument]]",
        "pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30",
    }
    cluster = start_cluster(edit=edit)

    def trimmed():
        logs = [one for one in cluster.api("health")["processes"] if one["role"] == "log"]
        banks = [part for one in logs for part in one["parts"] if "bank1" in part["name"]]
        return min((part["metrics"]["log_archived_entries"] for part in banks), default=0)

    with contextlib.closing(Prometheus(cluster)) as prometheus:
        generator = cluster.start_generator(600, rate="200k", run=False)
        wait_for(lambda: "ArchiveFilling" in prometheus.firing(), "the archive to fill")
        wait_for(lambda: trimmed() > 20, "the log to trim")
        with raising(prometheus, {"ArchiveLost"}) as fires:
            for chunk in cluster.data.glob("archiver-*/streams/small/bank1/*.entries"):
                chunk.unlink()
            fires()
        generator.stop()


def test_slow_disks_raise_their_alert(cluster, prometheus):
    with raising(prometheus, {"SlowAcknowledgements"}) as fires, playing(cluster, "timing"):
        storms = [
            cluster.spawn(
                "chaos",
                "--roles=log",
                f"--only={log}",
                "--kinds=slow-disk",
                "--for=600",
                "--count=1",
            )
            for log in ("log-0", "log-1")
        ]
        wait_for(lambda: all(storm.records() for storm in storms), "the faults")
        fires()
        assert [storm.stop() for storm in storms] == [0, 0]


@pytest.mark.parametrize("fault", DEATHS)
def test_dead_sources_page(cluster, prometheus, fault):
    doomed, alerts = DEATHS[fault]
    with raising(prometheus, alerts) as fires, playing(cluster, doomed) as victim:
        victim.stop(signal.SIGKILL)
        fires()


# Last, since ingest complains of refusals for half a minute.
def test_a_source_that_sends_wrong_batches_and_stands_still_pages(cluster, prometheus):
    alerts = {"EventsRefused", "SourceLags"}
    options = {"cluster": cluster.client_file, "program": cluster.program, "follow_timing": False}
    with raising(prometheus, alerts):
        timing = cluster.start_generator(600, "--sources", "timing", run=False)
        wait_for(timing.ledger, "timing to run")
        with Source("small", "bank1", on_outcome=lambda _: None, **options) as bank:

            def refuse_another():
                bank.send_reading("temperature", 1.0, pulse=timing.ledger()[-1]["pulse"])
                return alerts <= prometheus.firing()

            wait_for(refuse_another, f"all of {alerts}")
        timing.stop()
