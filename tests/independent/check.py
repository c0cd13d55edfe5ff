#!/usr/bin/python3
"""Records what clients send and get back while a cluster fails, and judges the record."""

import argparse
import json
import multiprocessing
import os
import pickle
import re
import shutil
import signal
import sys
import tempfile
import time
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parents[1] / "python/src"))

# ruff: noqa: E402
import exposure
import freshness
import halvard
import judge
import network
import numpy as np
import raw_api
import stored
import tamper
import viewers
from beam import Beam
from binning import Layout
from eras import asking_for
from faults import Faults
from newcomers import Newcomers
from outside import OutsideCluster, OutsideFaults
from truth import Truth

from cluster import Cluster, wait_until

# Batches go as pieces from about this many events a second for each detector.
PIECES_RATE = 400_000


def probe_the_machine(path):
    """Logs how late a sleeper wakes, how long a sync takes, and how many threads want a core."""
    with path.open("w", buffering=1) as log, path.with_suffix(".sync").open("wb", 0) as file:
        while True:
            start = time.time()
            time.sleep(0.05)
            woken = time.time()
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            sample = [start, woken - start - 0.05, time.time() - woken]
            runnable = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])
            print(json.dumps([*sample, runnable / os.cpu_count()]), file=log)


def collect_runs(cluster, layout, record):
    def settled():
        runs = [run for run in cluster.runs(layout.name) if run["exposure"]["pulses"]]
        return all(run["state"] == "finished" and run["audit"] != "pending" for run in runs)

    wait_until(settled, 60)
    record["runs"] = cluster.runs(layout.name)
    instrument = halvard.connect(layout.name, cluster.client_file)
    for run in record["runs"]:
        done = cluster.run("recount", layout.name, "--run", run["id"])
        run["recounted"] = done.returncode and done.stdout + done.stderr
        run["deleted"] = any(run["id"] in fault.get("deleted", []) for fault in record["faults"])
        if "batches" not in record:
            continue
        if not run["deleted"] and run["exposure"]["events"] <= stored.LARGEST_EXPORT:
            run["exported"] = stored.export(cluster, layout, run)
        for part in run["histograms"]:
            try:
                total = instrument.histogram(part["name"], run=run["id"], binning=part["id"])
                picture = viewers.picture_of(total, "total", layout, of=judge.span(part))
                record["pictures"].append(picture)
            except halvard.HalvardError as error:
                record["errors"].append(f"run {run['id']}, {part['name']}: {error!r}")


def recount_with_everything_stopped(cluster, layout, record):
    """Each event must be on two disks, so every run recounts without any one archive."""
    runs = [run for run in record["runs"] if run["exposure"]["pulses"] and not run["deleted"]]
    for run in [] if cluster.network else runs[:2]:
        if (done := cluster.run("recount", layout.name, "--run", run["id"])).returncode:
            record["errors"].append(f"offline: {done.stdout}{done.stderr}")
    record["errors"] += stored.failed_recounts(cluster, layout.name, runs, cluster.archives())


def ask_fresh_gateways(cluster, layout, record, faults):
    """Gateways that have seen none of it must give old windows in the binning of their time."""
    if cluster.ups:
        record["faults"].append(faults.strike(("whole_role", "gateway")))
    instrument, windows = (
        halvard.connect(layout.name, cluster.client_file),
        judge.first_complete(record),
    )
    for window in faults.draw.sample(list(windows), min(40, len(windows))):
        try:
            old = instrument.histogram("d_spacing", **asking_for(*window))
            record["pictures"].append(viewers.picture_of(old, "window", of=window))
        except halvard.HalvardError as error:
            record["errors"].append(f"window {window}: {error!r}")


def strike_for(seconds, faults, cards, record, newcomers):
    """After each fault, waits for the frames to catch up, so that a slow recovery has one cause."""

    def caught_up(since):
        newest = record["frames"][-1]
        if newest["stamps"]["ingested_ns"] / 1e9 <= since or not newest["complete"]:
            return False
        complete = {frame["first_pulse"]: frame["complete"] for frame in judge.real_frames(record)}
        return all(complete.values())

    def fresh_deck():
        groups = {"disks": faults.disk_cards, "gaps": faults.gap_cards}
        groups.update(processes=faults.process_cards, links=faults.link_cards)
        groups.update(handovers=faults.handover_cards, power=faults.power_cards)
        chosen = [groups[c]() if c in groups else [tuple(c.split(":"))] for c in reversed(cards)]
        return [card for group in chosen for card in group] or faults.deck()

    deck, deadline = fresh_deck(), seconds and time.time() + seconds
    while time.time() < deadline if seconds else deck:
        deck = deck or fresh_deck()
        fault = faults.strike(deck.pop())
        record["faults"].append(fault)
        recovered = wait_until(lambda since=fault["end"]: caught_up(since), 30)
        lasted, after = fault["end"] - fault["start"], time.time() - fault["end"]
        clock, victims = time.strftime("%X", time.gmtime(fault["start"])), fault["victims"][:4]
        print(f"{clock} {fault['name']} {victims}: {lasted:.1f} s, then {after:.1f} s", flush=True)
        if not recovered:
            record["errors"].append(f"no recovery: {faults.cluster.run('status').stdout}")
            return
        wait_until(lambda since=fault["end"]: newcomers.all_served_since(since), 30)
        time.sleep(faults.draw.uniform(0, 0.6))


def make_record(options, cluster, layout):
    record = {"frames": [], "faults": [], "errors": []}
    pipe, far_end = multiprocessing.Pipe()
    arguments = cluster, layout, not options.generate, far_end
    audience = multiprocessing.Process(target=viewers.view, args=arguments, daemon=True)
    audience.start()
    newcomers = Newcomers(cluster, layout.name)
    probe = cluster.folder / "machine.jsonl"
    multiprocessing.Process(target=probe_the_machine, args=[probe], daemon=True).start()
    cluster.watch(layout.name, record["frames"])
    time.sleep(2)
    beam, ledger = None, cluster.folder / "ledger.jsonl"
    if options.generate:
        flags = "--rate", options.rate, "--seed", options.seed, "--run", "--ledger", ledger
        generator = cluster.spawn("generate", layout.name, *flags)
    else:
        beam = Beam(cluster, layout, options.seed, options.rate, options.swings)
    wait_until(lambda: record["frames"], 30)
    operator = beam and viewers.Operator(cluster, layout, options.seed, record["frames"])
    time.sleep(4)
    metrics = [process.get("metrics", {}) for process in cluster.processes("--metrics")]
    record["piece_bytes"] = sum(one.get("pieces_received_bytes_total", 0) for one in metrics)
    if options.swings or options.rate < PIECES_RATE * len(layout.detectors):
        record["piece_bytes"] = None
    players = beam, operator, audience.pid
    kind = OutsideFaults if options.outside else Faults
    faults = kind(cluster, layout, *players, options.seed, options.longest_pause)
    if options.outside:
        print(f"strike the cluster for the next {options.seconds:.0f} s", flush=True)
        strike_for(None, faults, [f"outside:{options.seconds}"], record, newcomers)
    else:
        strike_for(options.seconds, faults, options.faults, record, newcomers)
    if beam:
        record.update(operator.finish())
        time.sleep(2)
        record.update(beam.finish())
        last = beam.pulses[-1]
    else:
        generator.send_signal(signal.SIGINT)
        if generator.wait(120):
            record["errors"].append(f"the generator exited with {generator.returncode}")
        record["ledger"] = [json.loads(line) for line in ledger.read_text().splitlines()]
        last = record["ledger"][-1]["pulse"]
    wait_until(lambda: any(window[1] >= last for window in judge.first_complete(record)), 30)
    pipe.send(last)
    record.update(pipe.recv())
    record.update(newcomers.finish())
    ask_fresh_gateways(cluster, layout, record, faults)
    collect_runs(cluster, layout, record)
    record["last_seq"] = record["frames"][-1]["seq"]
    record["histories"] = raw_api.history_at_each_gateway(cluster, layout.name, record["last_seq"])
    record["machine"] = [json.loads(line) for line in probe.read_text().splitlines()]
    return record


def record_in(folder, options, layout):
    if options.outside:
        cluster = OutsideCluster(options.program, options.outside, folder)
    else:
        settings = tomllib.loads("\n".join(options.set))
        options.config = folder / "description.toml"
        options.config.write_text(options.text)
        hosts = options.spread, options.hosts
        cluster = Cluster(options.program, options.config, folder, *hosts, **settings)
    try:
        if cluster.hosts and re.search("disks|foreign|cloned", str(options.faults or "disks")):
            cluster.make_wrong_disks(layout.name, options.config)
        cluster.start()
        record = make_record(options, cluster, layout)
    finally:
        cluster.stop()
    if not options.outside:
        recount_with_everything_stopped(cluster, layout, record)
        record["errors"] += cluster.broken_invariants()
        for disk in cluster.disks.values():
            disk.unmount()
    return record


def is_sound(record, truth):
    waits = [frame["arrived"] - due for frame, due in judge.waits(record, truth)]
    events = sum(tally["events"] for tally in truth.tallies.values())
    partial = sum(not frame["complete"] for frame in record["frames"])
    print(f"{events} events, {len(record['faults'])} faults, {len(record['runs'])} runs,", end=" ")
    print(f"{len(record['frames'])} frames ({partial} partial),", end=" ")
    print(f"{len(record['pictures'])} pictures, median wait {np.median(waits) * 1000:.0f} ms")
    if record["piece_bytes"]:
        print(f"log nodes got {record['piece_bytes'] / 1e6:.0f} MB as pieces before any fault")
    for _, sentence in sorted(judge.costs_of_single_failures(record, truth))[-3:]:
        print(sentence)
    print(*freshness.summary(record), sep="\n")
    sound = True
    for check in judge.CHECKS + exposure.CHECKS + freshness.CHECKS:
        if breaches := list(check(record, truth)):
            unlike = list({re.sub(r"[-\d.]", "", b): b for b in reversed(breaches)}.values())
            print(f"BROKEN {check.__name__}, {len(breaches)} times:", *unlike[:9], sep="\n  ")
            sound = False
    return sound


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--seconds", type=float, help="how long to strike; by default each fault once")
    add("--config", type=Path, default=HERE / "odd.toml")
    add("--rate", type=int, default=1_000_000, help="events a second")
    add("--swings", action="store_true", help="each source's rate keeps changing, also at faults")
    add("--generate", action="store_true", help="play `halvard generate`, and judge by its ledger")
    add(
        "--faults",
        nargs="+",
        default=[],
        help="only these: pause:root:60, or disks, gaps, handovers, links, power, processes",
    )
    add("--no-mergers", action="store_true", help="leave them out of the description")
    add("--spread", action="store_true", help="on many hosts, with links to cut; needs root")
    add("--hosts", type=int, default=0, help="as --spread, with one list of so many hosts")
    add("--outside", type=Path, metavar="CLIENT.TOML", help="a cluster that you run and strike")
    add("--set", nargs="+", default=[], metavar="KEY=VALUE", help="in the [cluster] table")
    add("--unjudged", action="store_true", help="only keep the record, for --record")
    add("--longest-pause", type=float, default=7)
    add("--program", type=Path, default=HERE.parents[1] / "build/halvard")
    add("--record", type=Path, help="judge this record of an earlier failure again")
    add("--tamper", action="store_true", help="also show that a spoilt record is caught")
    options = parser.parse_args()
    if options.outside and not options.seconds:
        parser.error("--outside needs --seconds")
    if options.hosts and not options.faults:
        parser.error("--hosts needs --faults")
    options.spread |= bool(options.hosts)
    if options.spread:
        network.leave_the_machines_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the cluster is stopped
    options.text = options.config.read_text()
    if options.no_mergers:
        options.text = re.sub(r", mergers = \d+", "", options.text)
    layout, folder = Layout(options.text), None
    if options.record:
        record = pickle.loads(options.record.read_bytes())
    else:
        folder = Path(tempfile.mkdtemp(prefix=f"{layout.name}-{options.seed}-"))
        print(f"working in {folder}, which is kept if the check fails", flush=True)
        record = record_in(folder, options, layout)
        (folder / "record.pickle").write_bytes(pickle.dumps(record))
    if options.unjudged:
        return 0
    truth = Truth(layout, record)
    passed = is_sound(record, truth)
    if options.tamper:
        passed &= tamper.all_are_caught(record, truth)
    if passed and folder:
        shutil.rmtree(folder)
    print("passed" if passed else "FAILED")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
