"""Runs, exports and retention on disks that hold a part of the data, through lasting faults.

`HALVARD_UNATTENDED_RUNS` sets how many runs of 5 s it takes at least. With 600 it lasts an hour.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness import wait_for
from harness.site import host_names, site_of

RUNS = int(os.environ.get("HALVARD_UNATTENDED_RUNS", "20"))
ARCHIVE_BYTES = 100e6
HOSTS = host_names(6)
RACKS = {"a": HOSTS[:2], "b": HOSTS[2:4], "c": HOSTS[4:]}
KEYS = f"replace_after_s = 10\narchive_limit_gb = {ARCHIVE_BYTES / 1e9}\n"
KEYS += "".join(f"racks.{rack} = {hosts}\n" for rack, hosts in RACKS.items())


def test_nobody_acts_while_hosts_die_a_disk_fills_and_a_rack_is_cut_off(start_cluster, tmp_path):
    rule = f'export = "{tmp_path}/{{run}}.nxs"\nkeep_events_hours = 1\nkeep_free_percent = 75\n'
    rule += "keep_outside_runs_hours = 0.003\nkeep_frames_hours = 0.003\n"
    with site_of(start_cluster, 6, KEYS, {"pulse_hz": f"{rule}pulse_hz"}) as site:
        cluster, ledgers, faults_over = site.cluster, [], Event()

        def take_runs():
            while len(ledgers) < RUNS or not faults_over.is_set():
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

        def is_whole():
            """Archives that are so small always warn that they are nearly full."""
            said = [problem for one in cluster.status() for problem in one["problems"]]
            return all("nearly full" in one or "keep_free_percent" in one for one in said)

        def await_runs(count):
            wanted = len(ledgers) + count
            wait_for(lambda: len(ledgers) >= wanted or runs.done(), f"{count} more runs")

        with ThreadPoolExecutor() as pool:
            runs = pool.submit(take_runs)
            try:
                await_runs(1)
                with site.cut_off(RACKS["b"]):
                    site.says("is not replaced, since 2 of 6 hosts are silent at once")
                    await_runs(1)
                wait_for(is_whole, "the copies")
                for count, host in enumerate(lost := [HOSTS[2], HOSTS[4]], start=1):
                    site.kill(host)
                    site.says(f"Replaced, until they answer again: {', '.join(lost[:count])}")
                    wait_for(is_whole, "the copies")
                own = ("--cluster", site.data(HOSTS[1]) / "client.toml", "--roles=archiver")
                cluster.spawn("chaos", *own, "--kinds=full-disk", "--for=9999", "--count=1")
                site.says("no room left")
                await_runs(2)
            finally:
                faults_over.set()
            runs.result()

        written = 0
        for run, ledger in enumerate(ledgers, start=1):
            wait_for(lambda run=run: cluster.api(f"runs/{run}").get("recount"), "its file")
            record = cluster.audited_run(run)
            assert (record["audit"], record["recount"]["equal"]) == ("equal", True)
            assert record["exposure"]["events"] == sum(line["events"] for line in ledger)
            filed = sum(source["events"] for source in record["export"]["sources"].values())
            assert filed == record["exposure"]["events"]
            written += 2 * 3 * filed
        assert written > 1.5 * 3 * ARCHIVE_BYTES, "the three archives that are left would hold it"
        cluster.run("archive", "check", "small")
