"""The alert rules, with promtool on made-up series and with Prometheus on a real cluster."""

import json
import re
import subprocess
import urllib.parse
import urllib.request

import pytest
from harness import ROOT, Child, wait_for

RULES = ROOT / "packaging/prometheus/alerts.yml"
ROOT_0 = 'halvard_state{instrument="a", role="root", state="%s"}'

# For each alert, series that must not fire it, and values for the last of them that must.
CASES = {
    "Unreachable": ({'up{job="halvard"}': "1"}, "0"),
    "ProcessDown": ({'halvard_up{process="node-01"}': "1"}, "0"),
    "LogQuorumLost": (
        {f'halvard_up{{role="log", process="log-{n}"}}': "1" for n in range(2)},
        "0",
    ),
    "NoLeadingRoot": (
        {'halvard_up{instrument="a", role="root"}': "1", ROOT_0 % "leader": "1"},
        "_",
    ),
    "WindowsIncomplete": ({"halvard_incomplete_windows": "3"}, "50"),
    "ManyPartialFrames": (
        {"halvard_frames_total": "0+600", "halvard_partial_frames_total": "0+6"},
        "0+60",
    ),
    "SourceLags": ({"halvard_source_watermark_lag_seconds": "0.1"}, "20"),
    "EventsRefused": ({"halvard_source_refused_batches_total": "7"}, "7+1"),
    "SlowAcknowledgements": (
        {
            "halvard_source_acknowledgements_total": "0+1000",
            "halvard_source_acknowledgement_seconds_total": "0+5",
        },
        "0+200",
    ),
    "ReplayStalled": ({"halvard_replay_stalled_seconds": "10"}, "10+60"),
    "SnapshotsOld": ({"halvard_snapshot_age_seconds": "15"}, "15+60"),
    "AuditFailed": ({"halvard_audits_failed_total": "0"}, "1"),
    "CopiesMissing": ({"halvard_log_missing_entries": "0", "halvard_log_members": "3"}, "2"),
    "DiskCorrupt": ({"halvard_disk_corrupt_total": "0"}, "1"),
    "LogDiskLow": ({"halvard_log_disk_used_bytes": "90", "halvard_log_disk_free_bytes": "90"}, "9"),
    "ArchiveLost": ({"halvard_archive_lost_entries": "0"}, "1"),
    "ArchiveCopyMissing": ({"halvard_archive_missing_entries": "0"}, "1"),
    "ArchiveFilling": ({"halvard_archive_free_bytes": "1000-1"}, "1000-10"),
    "RunNotCatalogued": ({"halvard_catalogue_wait_seconds": "2"}, "0+60"),
    "EtcdAlarm": ({"halvard_etcd_alarms": "0"}, "1"),
    "EtcdQuorumLost": ({'halvard_up{role="etcd"}': "1", "halvard_etcd_leader": "1"}, "0"),
    "EtcdLarge": ({"halvard_etcd_size_bytes": "1000000"}, "1500000000"),
    "ProcessComplains": ({"halvard_problems": "0"}, "1"),
}


def test_every_rule_has_a_case():
    assert set(re.findall(r"alert: Halvard(\w+)", RULES.read_text())) == set(CASES)


@pytest.mark.parametrize("alert", CASES)
def test_a_rule_fires_only_when_it_should(tmp_path, alert):
    well, last_when_ill = CASES[alert]
    ill = well | {list(well)[-1]: last_when_ill}

    def scenario(series, firing):
        steps = {n: v if v == "_" or re.search("[+-]", v) else v + "+0" for n, v in series.items()}
        query = f'count(ALERTS{{alertname="Halvard{alert}", alertstate="firing"}}) or vector(0)'
        return {
            "interval": "1m",
            "input_series": [{"series": name, "values": f"{v}x20"} for name, v in steps.items()],
            "promql_expr_test": [
                {"expr": query, "eval_time": "15m", "exp_samples": [{"value": firing}]}
            ],
        }

    tests = {"rule_files": [str(RULES)], "tests": [scenario(well, 0), scenario(ill, 1)]}
    (tmp_path / "test.yml").write_text(json.dumps(tests))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


@pytest.fixture
def ask_prometheus(cluster):
    """The packaged files, with this cluster's gateways, and waits of a second."""
    folder = cluster.directory / "prometheus"
    folder.mkdir()
    targets = [urllib.parse.urlparse(url).netloc for url in cluster.client["gateways"]]
    config = RULES.with_name("prometheus.yml").read_text().replace("5s", "1s")
    config = re.sub(r"targets: .*", f"targets: {json.dumps(targets)}", config)
    (folder / "prometheus.yml").write_text(config)
    (folder / "alerts.yml").write_text(re.sub(r"for: \d+s", "for: 1s", RULES.read_text()))
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    server = Child(
        ["prometheus", *options, "--web.listen-address=127.0.0.1:0"], folder / "out", None
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(query, label):
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": query})
        with opener.open(url) as answer:
            return {sample["metric"][label] for sample in json.load(answer)["data"]["result"]}

    try:
        wait_for(lambda: "Server is ready" in server.errors(), "Prometheus to start")
        address = re.search(r'"Listening on" address=(\S+)', server.errors())[1]
        yield ask
    finally:
        server.stop()


def test_prometheus_scrapes_a_cluster_and_raises_alerts(cluster, ask_prometheus):
    def firing():
        return ask_prometheus('ALERTS{alertstate="firing"}', "alertname")

    cluster.start_generator(600, rate="10k")
    needed = set(re.findall(r"halvard_\w+", RULES.read_text()))
    wait_for(lambda: needed <= ask_prometheus('{job="halvard"}', "__name__"), f"all of {needed}")
    wait_for(lambda: not firing(), "a healthy cluster to raise no alert")

    with cluster.paused(*cluster.status("log")[:2]):
        expected = {"HalvardProcessDown", "HalvardLogQuorumLost"}
        wait_for(lambda: expected <= firing(), "the alerts")
    wait_for(lambda: not firing(), "the alerts to end")
