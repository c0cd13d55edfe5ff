"""Raw events expire by the operator's rule, and by nothing else."""

import json
import shutil
import signal
import subprocess
import time
import urllib.error

import halvard
import numpy as np
import pytest
from harness import ROOT, wait_for
from harness.program import PATIENCE, PROGRAM
from harness.shim import Shim
from harness.site import site_of

pytestmark = pytest.mark.needs(cores=2, disk=4)

SMALL = (ROOT / "examples" / "small.toml").read_text()
NAME = 'name = "small"'
HELD_WRITE = """
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "held.nxs"))
    while (access(FLAG, F_OK) == 0) usleep(10000);
  return syscall(SYS_pwrite64, file, bytes, size, at);
}
"""


def with_rule(start_cluster, files, keys, before="", after=""):
    keys = f'{NAME}\nexport = "{files}/{{run}}.nxs"\n{keys}'
    return start_cluster(text=before + SMALL.replace(NAME, keys) + after)


def is_deleted(cluster, run):
    return bool(cluster.api(f"runs/{run}").get("deleted"))


def says(cluster, words):
    wait_for(lambda: words in cluster.run("status").stdout, f"status to say {words!r}")


def change(cluster, old, new):
    cluster.config.write_text(cluster.config.read_text().replace(old, new))
    cluster.run("reload")


def archived_bytes(cluster, metric="archive_events_bytes/small"):
    reports = cluster.roll_call("--metrics", roles=["archiver"])
    return sum(one["metrics"].get(metric, 0) for one in reports)


def test_a_run_expires_only_while_its_file_is_whole(start_cluster, tmp_path):
    cluster = with_rule(start_cluster, tmp_path, "keep_events_hours = 72")
    for run in (1, 2, 3):
        cluster.generate(0.5, seed=run)
        wait_for(lambda run=run: cluster.api(f"runs/{run}").get("export"), "its file")
    totals = cluster.bins("image", "run:1")[0]
    whole = (tmp_path / "2.nxs").read_bytes()
    (tmp_path / "2.nxs").write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))
    (tmp_path / "3.nxs").unlink()
    assert not is_deleted(cluster, 1)

    change(cluster, "= 72", "= 0.0005")
    wait_for(lambda: is_deleted(cluster, 1), "run 1 to expire")
    says(cluster, "2.nxs has changed since it was written")
    says(cluster, "run 3 are due to go, but are kept: cannot read")
    for run in (2, 3):
        cluster.run("recount", "small", "--run", run)
    assert "deleted" in cluster.run("recount", "small", "--run", 1, check=False).stderr
    assert (cluster.bins("image", "run:1")[0] == totals).all()
    wait_for(lambda: "retention" in cluster.run("orders", "list", "small").stdout, "the order")

    (tmp_path / "2.nxs").write_bytes(whole)
    cluster.signal(cluster.process("exporter", state="running"), signal.SIGKILL)
    wait_for(lambda: is_deleted(cluster, 2), "run 2 to expire")
    assert not is_deleted(cluster, 3)


def test_events_outside_runs_expire_and_a_run_without_a_file_stays(start_cluster, tmp_path):
    (tmp_path / "blocked").touch()
    keys = "keep_events_hours = 0.0001\nkeep_outside_runs_hours = 0.001\nkeep_free_percent = 99.9"
    cluster = with_rule(start_cluster, tmp_path / "blocked", keys)
    cluster.generate(2, rate="2M", run=False)
    ledger = cluster.generate(0.5)
    cluster.generate(2, rate="2M", run=False)
    written = "archive_written_bytes_total"
    wait_for(lambda: archived_bytes(cluster, written) > 35e6, "the archive to take the last ones")
    wait_for(lambda: 0 < archived_bytes(cluster) < 5e6, "them to expire")
    cluster.check_run(1, ledger)
    assert not is_deleted(cluster, 1)


@pytest.mark.parametrize("after_a_run", [True, False], ids=["after a run", "with no run"])
def test_events_from_before_the_rules_first_look_expire_and_free_the_quota(
    start_cluster, tmp_path, after_a_run
):
    cluster = with_rule(start_cluster, tmp_path, "")
    ledger = cluster.generate(0.2) if after_a_run else None
    cluster.generate(1, rate="2M", run=False)
    wait_for(lambda: archived_bytes(cluster) > 10e6, "the archive to take them")
    change(cluster, NAME, f"{NAME}\nkeep_outside_runs_hours = 0.0001\nquota_gb = 0.005")
    wait_for(lambda: archived_bytes(cluster) < 5e6, "them to expire")
    if ledger:
        cluster.check_run(1, ledger)


def test_a_host_that_returns_with_a_revoked_rule_deletes_nothing(start_cluster, tmp_path):
    rule = "keep_events_hours = 0.0001\nkeep_outside_runs_hours = 0.0001"
    with site_of(start_cluster, 4, "") as site:
        cluster = site.cluster
        revoked = cluster.config.read_text().replace(NAME, f'{NAME}\nexport = "{tmp_path}/{{run}}"')
        ruled = revoked.replace(NAME, f"{NAME}\n{rule}")
        old_file = cluster.directory / "old.toml"
        for file in (cluster.config, old_file):
            file.write_text(ruled)
        cluster.run("reload", "--all")
        host = cluster.process(name="exporter-1")["host"]
        # It may be the host whose `client.toml` the commands have used.
        cluster.client_file = site.data(min(set(site.hosts) - {host})) / "client.toml"
        cluster.env["HALVARD_CLUSTER"] = str(cluster.client_file)
        site.kill(host)
        cluster.config.write_text(revoked)
        assert f"were not reloaded: {host}." in cluster.run("reload", "--all", check=False).stderr

        site.start(host, old_file)
        cluster.process(name="exporter-1", state="running")
        cluster.generate(0.5, run=False)
        ledger = cluster.generate(0.5)
        wait_for(lambda: cluster.api("runs/1").get("export"), "its file")
        time.sleep(8)
        assert "retention" not in cluster.run("orders", "list", "small").stdout
        cluster.check_run(1, ledger)
        site.says("has another `export` or rule of retention")

        cluster.config.write_text(ruled)
        cluster.run("reload", "--all")
        wait_for(lambda: is_deleted(cluster, 1), "run 1 to expire")


def test_the_oldest_runs_go_early_for_room(start_cluster, tmp_path):
    keys = "keep_events_hours = 72\nquota_gb = 0.1\nkeep_free_percent = 60"
    cluster = with_rule(start_cluster, tmp_path, keys)
    for run in range(1, 6):
        ledger = cluster.generate(1, rate="2M", seed=run)
        # Files are written side by side, and a run that has none yet is passed over.
        wait_for(lambda run=run: cluster.api(f"runs/{run}").get("export"), "its file")
    wait_for(lambda: is_deleted(cluster, 2) and archived_bytes(cluster) < 40e6, "room")
    deleted = [is_deleted(cluster, run) for run in range(1, 6)]
    assert deleted == sorted(deleted, reverse=True)
    cluster.check_run(5, ledger)


def test_old_frames_lose_their_bins_and_no_run_its_totals(start_cluster):
    cluster = start_cluster(edit={NAME: f"{NAME}\nkeep_frames_hours = 0.0005\nbarrier_pulses = 60"})
    ledger = cluster.generate(2)
    cluster.check_run(1, ledger)
    totals = cluster.bins("image", "run:1")[0]

    def refusal(pulses):
        try:
            cluster.bins("image", f"pulses:{pulses[0]['pulse']}-{pulses[59]['pulse']}")
        except urllib.error.HTTPError as error:
            return error.code, "keep_frames_hours" in error.__notes__[0]

    generator = cluster.start_generator(600)
    wait_for(lambda: len(generator.ledger()) > 600, "ten seconds of the second run")

    cluster.stop()
    for checkpoints in cluster.data.glob("log-*/blobs"):
        shutil.rmtree(checkpoints)
    cluster.start()
    assert generator.stop() == 0
    cluster.check_run(2, generator.ledger())
    assert wait_for(lambda: refusal(ledger), "the bins to expire") == (410, True)
    cluster.check_run(1, ledger)
    assert (cluster.bins("image", "run:1")[0] == totals).all()


def test_an_instrument_past_its_quota_is_held_back_alone(start_cluster):
    text = "[cluster]\nlog_limit_gb = 0.25\n" + SMALL.replace(NAME, f"{NAME}\nquota_gb = 0.02")
    cluster = start_cluster(text=text + SMALL.replace(NAME, 'name = "other"'))
    greedy = cluster.start_generator(12, rate="2M")
    says(cluster, "% of its `quota_gb`")
    cluster.check_run(1, cluster.generate(13, name="other"), name="other")
    saved = len(greedy.ledger())
    time.sleep(1)
    assert len(greedy.ledger()) == saved < 12 * 60
    assert "quota_gb" in json.dumps(cluster.api("health"))

    change(cluster, "quota_gb = 0.02", "")
    greedy.wait()
    cluster.check_run(1, greedy.ledger())


@pytest.mark.parametrize("in_runs", [True, False], ids=["in runs", "outside runs"])
def test_a_source_that_returns_to_a_used_up_quota_sends_what_lets_events_expire(
    start_cluster, tmp_path, in_runs
):
    keys = "keep_events_hours = 0.0001\nkeep_outside_runs_hours = 0.0001\nquota_gb = 0.01"
    cluster = with_rule(start_cluster, tmp_path, keys)
    first, pulses = 6_000_000, 240
    draw = np.random.default_rng(1)
    pixels = draw.integers(1, 8193, 10_000, np.uint32)
    tofs = draw.integers(0, 16_000_000, 10_000, np.int32)
    timing, bank, monitor = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM, timeout=PATIENCE)
        for name in ("timing", "bank1", "monitor")
    )
    for pulse in range(first - 6, first):
        timing.send_pulse(pulse, charge_uah=1)
        bank.send_events(pulse, pixels[:1], tofs[:1], last=True)
        monitor.send_events(pulse, None, tofs[:1], last=True)
    for source in (timing, bank, monitor):
        source.flush(PATIENCE)
    # Events outside runs expire only after a run that the rule has seen.
    small = halvard.connect("small", cluster.client_file)
    runs = [small.start_run(charge_uah=60, queue=True) for _ in range(4 if in_runs else 1)]
    for pulse in range(first, first + pulses):
        timing.send_pulse(pulse, charge_uah=1 if in_runs else 60)
    timing.flush(PATIENCE)
    for pulse in range(first, first + pulses):
        bank.send_events(pulse, pixels, tofs, last=True)
    says(cluster, "% of its `quota_gb`")

    later = iter(range(first + pulses, first + 10 * pulses))

    def is_held():
        pulse = next(later)
        timing.send_pulse(pulse, charge_uah=1)
        bank.send_events(pulse, pixels, tofs, last=True)
        return "quota_gb" in bank.trouble()

    wait_for(is_held, "the bank to be held back")
    # The other ingest asks once a second, and would let the monitor in until then.
    time.sleep(3)
    for pulse in range(first, first + pulses):
        monitor.send_events(pulse, None, tofs[:10], last=True)
    for source in (monitor, bank):
        source.flush(PATIENCE)
    assert cluster.audited_run(runs[-1])["audit"] == "equal"
    for source in (monitor, bank, timing):
        source.close()


def test_an_export_that_a_deletion_overtakes_names_it(cluster, tmp_path):
    cluster.generate(1, rate="2M")
    cluster.audited_run(1)
    mounts = [word for one in cluster.data.glob("archiver-?") for word in ("--archive", one)]
    cluster.run("recount", "small", "--run", 1, *mounts)
    hold = Shim(HELD_WRITE, tmp_path)
    hold.flag.touch()
    with subprocess.Popen(
        [PROGRAM, "export", "small", "--run", "1", "--output", tmp_path / "held.nxs", *mounts],
        env={**cluster.env, **hold.env},
        stderr=subprocess.PIPE,
        text=True,
    ) as export:
        try:
            wait_for(lambda: list(tmp_path.glob("*held.nxs*")), "the export to begin")
            cluster.run("archive", "delete", "small", "--run", 1, "--yes")
        finally:
            hold.flag.unlink()
        assert "the raw events of run 1 were deleted by" in export.communicate()[1]


def test_archivers_that_share_a_disk_count_its_room_once(cluster):
    reports = cluster.roll_call("--metrics", roles=["archiver"])
    assert len(reports) == 3
    for one in reports:
        metrics = one["metrics"]
        assert metrics["archive_free_share_bytes"] == pytest.approx(
            metrics["archive_free_bytes"] / 3, abs=50e6
        )
