"""Runs, exports and retention on disks that hold a part of the data, through faults and an upgrade.

`HALVARD_UNATTENDED_MINUTES` sets how long it takes runs at least. It prints each run's figures.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness import wait_for
from harness.beam import waits_of
from harness.program import NEXT_PROGRAM, PROGRAM
from harness.site import host_names, site_of

pytestmark = pytest.mark.needs(cores=3)

RUNS = 20
MINUTES = float(os.environ.get("HALVARD_UNATTENDED_MINUTES", "0"))
ARCHIVE_BYTES = 100e6
HOSTS = host_names(6)
RACKS = {"a": HOSTS[:2], "b": HOSTS[2:4], "c": HOSTS[4:]}
KEYS = f"replace_after_s = 10\narchive_limit_gb = {ARCHIVE_BYTES / 1e9}\n"
KEYS += "".join(f"racks.{rack} = {hosts}\n" for rack, hosts in RACKS.items())
# Archives that are so small always give these.
USUAL_WARNINGS = ("nearly full", "keep_free_percent")


@pytest.mark.timeout(600 + 90 * MINUTES)
def test_nobody_acts_while_hosts_die_a_disk_fills_a_rack_is_cut_off_and_all_is_upgraded(
    start_cluster, tmp_path
):
    rule = f'export = "{tmp_path}/{{run}}.nxs"\nkeep_events_hours = 1\nkeep_free_percent = 75\n'
    rule += "keep_outside_runs_hours = 0.003\nkeep_frames_hours = 0.003\n"
    with site_of(start_cluster, 6, KEYS, {"pulse_hz": f"{rule}pulse_hz"}, PROGRAM) as site:
        cluster, ledgers, faults_over = site.cluster, [], Event()
        viewer, end = cluster.watch(), time.monotonic() + 60 * MINUTES

        def take_runs():
            while len(ledgers) < RUNS or not faults_over.is_set() or time.monotonic() < end:
                ledgers.append(cluster.generate(5, rate="1M", seed=len(ledgers)))
                for file in tmp_path.glob("[0-9]*.nxs"):
                    if cluster.api(f"runs/{file.stem}").get("deleted"):
                        file.unlink()
                shown = cluster.status(metrics=True)
                memory, disk = (
                    sum(one["metrics"].get(name, 0) for one in shown) / 1e6
                    for name in ("private_bytes", "archive_used_bytes")
                )
                print(f"run {len(ledgers)}: {memory:.0f} MB of memory, {disk:.0f} MB archived")

        said = []

        def is_whole():
            said[:] = [problem for one in cluster.status() for problem in one["problems"]]
            return all(any(words in one for words in USUAL_WARNINGS) for one in said)

        def await_runs(count):
            wanted = len(ledgers) + count
            wait_for(lambda: len(ledgers) >= wanted or runs.done(), f"{count} more runs")

        with ThreadPoolExecutor() as pool:
            runs = pool.submit(take_runs)
            try:
                await_runs(1)
                with site.cut_off(RACKS["b"]):
                    site.says("is not replaced, since the whole rack b is silent, and fewer than")
                    await_runs(1)
                wait_for(is_whole, ("the copies", said))
                for count, host in enumerate(lost := [HOSTS[2], HOSTS[4]], start=1):
                    site.kill(host)
                    site.says(f"Replaced, until they answer again: {', '.join(lost[:count])}")
                    wait_for(is_whole, ("the copies", said))
                cluster.install(NEXT_PROGRAM)
                despite = [f"--despite={words}" for words in USUAL_WARNINGS]
                assert cluster.run("upgrade", *despite).stdout.count("upgrading") == len(RACKS)
                assert "raised the format level" in cluster.run("level", "--raise", "--yes").stdout
                own = ("--cluster", site.data(HOSTS[1]) / "client.toml", "--roles=archiver")
                cluster.spawn("chaos", *own, "--kinds=full-disk", "--for=9999", "--count=1")
                site.says("no room left")
                await_runs(2)
            finally:
                faults_over.set()
            runs.result()

        written, frames = 0, [one for one in viewer.records() if one["complete"]]
        for run, ledger in enumerate(ledgers, start=1):
            wait_for(lambda run=run: cluster.api(f"runs/{run}").get("recount"), "its file")
            record = cluster.audited_run(run)
            assert (record["audit"], record["recount"]["equal"]) == ("equal", True)
            assert record["exposure"]["events"] == sum(line["events"] for line in ledger)
            filed = sum(source["events"] for source in record["export"]["sources"].values())
            assert filed == record["exposure"]["events"]
            written += 2 * 3 * filed
            waits = waits_of([one for one in frames if one["run"] == run], ledger).values()
            print(f"run {run}: {filed} events, waits in ms:", *(f"{one:.0f}" for one in waits))
        assert written > 1.5 * 3 * ARCHIVE_BYTES, "the three archives that are left would hold it"
        cluster.run("archive", "check", "small")
