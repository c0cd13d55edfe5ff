"""The alert rules, with promtool on made-up series."""

import json
import re
import subprocess

import pytest
from harness import ROOT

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
    "TimingSilent": ({"halvard_timing_silent": "0"}, "1"),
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
    "LogDiskLow": ({"halvard_log_room_ratio": "0.7"}, "0.3"),
    "ArchiveLost": ({"halvard_archive_lost_entries": "0"}, "1"),
    "ArchiveCopyMissing": ({"halvard_archive_missing_entries": "0"}, "1"),
    "ArchiveFilling": ({"halvard_archive_free_bytes": "1000-1"}, "1000-10"),
    "ArchivesFullInDays": (
        {
            "halvard_archive_free_share_bytes": "1000000",
            "halvard_archive_growth_watched_seconds": "7200",
            "halvard_archive_growth_bytes_per_second": "1",
        },
        "2",
    ),
    "QuotaNearlyUsed": ({"halvard_quota_used_ratio": "0.5"}, "0.95"),
    "HostReplaced": ({"halvard_hosts_replaced": "0"}, "1"),
    "HealingHeldBack": ({"halvard_hosts_overdue": "0"}, "1"),
    "CertificateExpires": ({"halvard_certificate_expiry_seconds": "9000000"}, "900000"),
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
