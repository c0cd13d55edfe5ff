#!/usr/bin/python3
"""Drives the documented commands word for word on examples/small.toml, as a script would."""

import json
import signal
import sys
import tempfile
import time
from pathlib import Path

import h5py

from cluster import Cluster, kernel_state, wait_until

ROOT = Path(__file__).resolve().parents[2]
ROLES = {"ingest", "log", "worker", "node", "merger", "root", "gateway", "archiver", "etcd"}
failures = []


def expect(what, holds, detail=""):
    print("ok    " if holds else "BROKEN", what, "" if holds else detail, flush=True)
    if not holds:
        failures.append(what)


def succeed(cluster, words):
    done = cluster.run(*words.split(), timeout=60)
    expect(words, done.returncode == 0, done.stdout + done.stderr)
    return done.stdout


def lines_of(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def compare(frames, ledger, run):
    """The ledger's pulses are exactly the run's, with the same events and readings."""
    events = sum(line["events"] for line in ledger)
    wait_until(lambda: any(f["run"] == run and f["run_events"] == events for f in frames), 10)
    windows = {f["first_pulse"]: f for f in frames if f["run"] == run and f["complete"]}
    sent = [(line["pulse"], r["name"], r["value"]) for line in ledger for r in line["readings"]]
    seen = [(r["pulse"], r["name"], r["value"]) for f in windows.values() for r in f["readings"]]
    wrong = [
        frame
        for first, frame in windows.items()
        if frame["events"]
        != sum(line["events"] for line in ledger if first <= line["pulse"] <= frame["last_pulse"])
    ]
    whole = sum(frame["events"] for frame in windows.values()) == events
    expect(f"run {run} equals its ledger", whole and not wrong and sorted(sent) == sorted(seen))


def check_status(cluster):
    processes = cluster.processes()
    nodes = {p["name"] for p in processes if p["role"] == "node"}
    expect("ready holds a URL", b"http://" in cluster.ready)
    expect("status has every role", {p["role"] for p in processes} == ROLES)
    expect("status has live pids", all(kernel_state(p["pid"]) != "X" for p in processes))
    expect("and its fields", all({"name", "instrument", "state"} <= p.keys() for p in processes))
    expect(
        "workers name nodes", all(p["node"] in nodes for p in processes if p["role"] == "worker")
    )
    expect("one root leads", sum(p["state"] == "leader" for p in processes) == 1, processes)


def check_runs(cluster, frames):
    ledger = cluster.folder / "ledger.jsonl"
    generate = f"generate small --rate 1M --seed 7 --ledger {ledger}"
    for run in 1, 2:
        succeed(cluster, f"{generate} --seconds 2 --run")
        succeed(cluster, f"recount small --run {run}")
        compare(frames, lines_of(ledger), run)
    succeed(cluster, "run start small")
    succeed(cluster, f"{generate} --seconds 2")
    succeed(cluster, "run stop small")
    succeed(cluster, "recount small --run 3")
    compare(frames, lines_of(ledger), 3)

    generator = cluster.spawn(*generate.split(), "--seconds", 9)
    wait_until(lambda: frames[-1]["run"] is None, 10)
    now = frames[-1]["last_pulse"]
    expect("a past --at fails", cluster.run("run", "start", "small", "--at", now - 9).returncode)
    succeed(cluster, f"run start small --at {now + 100}")
    succeed(cluster, f"run stop small --at {now + 201}")
    succeed(cluster, "recount small --run 4")
    succeed(cluster, "run start small")
    succeed(cluster, "redeploy small")
    expect("the generator exits with 0", generator.wait() == 0)
    compare(frames, [line for line in lines_of(ledger) if 100 <= line["pulse"] - now < 201], 4)
    succeed(cluster, "run stop small")
    succeed(cluster, "recount small --run 5")

    generator = cluster.spawn(*generate.split(), "--seconds", 60, "--run")
    time.sleep(2)
    generator.send_signal(signal.SIGINT)
    generator.wait(10)
    succeed(cluster, "recount small --run 6")
    compare(frames, lines_of(ledger), 6)


def check_files(cluster):
    first, second = cluster.folder / "first.nxs", cluster.folder / "second.nxs"
    succeed(cluster, f"export small --run 1 --output {first}")
    succeed(cluster, "run start small")
    succeed(cluster, f"replay {first} --instrument small")
    succeed(cluster, "run stop small")
    succeed(cluster, f"export small --run 7 --output {second}")
    with h5py.File(first) as one, h5py.File(second) as other:
        for name in "image", "d_spacing", "monitor":
            path = f"entry/{name}_histogram/counts"
            expect(f"a replay gives the same {name}", (one[path][()] == other[path][()]).all())
    for words in "recount small --run 99", "watch nothing --json", "run stop small":
        done = cluster.run(*words.split(), timeout=60)
        expect(f"{words} fails and says why", done.returncode and done.stderr)


def check_resuming(cluster, frames, watch):
    pids, ledger = [p["pid"] for p in cluster.processes()], cluster.folder / "ledger.jsonl"
    cluster.ups[None].send_signal(signal.SIGINT)
    expect("SIGINT ends up with 0", cluster.ups[None].wait(30) == 0)
    expect("and every process", all(kernel_state(pid) == "X" for pid in pids))
    cluster.start()
    listed = succeed(cluster, f"run list small --cluster {cluster.client_file}")
    expect("the same directory resumes", listed.count("finished") == 7, listed)
    succeed(cluster, f"generate small --rate 1M --seconds 1 --seed 7 --run --ledger {ledger}")
    succeed(cluster, "recount small --run 8")
    compare(frames, lines_of(ledger), 8)
    sequence = [frame["seq"] for frame in frames]
    expect("one watch saw seq only rise", sequence == sorted(set(sequence)))
    watch.send_signal(signal.SIGINT)
    expect("SIGINT ends watch", watch.wait(5) in (0, 130, -signal.SIGINT))


def main():
    program = sys.argv[1] if len(sys.argv) > 1 else ROOT / "build/halvard"
    with tempfile.TemporaryDirectory() as folder:
        cluster, frames = Cluster(program, ROOT / "examples/small.toml", Path(folder)), []
        try:
            cluster.start()
            watch = cluster.watch("small", frames)
            check_status(cluster)
            check_runs(cluster, frames)
            check_files(cluster)
            check_resuming(cluster, frames, watch)
        finally:
            cluster.stop()
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
