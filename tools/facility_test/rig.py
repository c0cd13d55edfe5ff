"""The facility test on one machine, whose hosts are network namespaces with narrow ports."""

import math
import shutil
import statistics
import subprocess
import sys
import tempfile
from argparse import Namespace
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from breakdown import rank
from faults import FAULT_SECONDS, PAUSE, planned_faults, sleep_until
from launch import each_run, launch_once, load_words
from machine import SILENCE_AFTER_SECONDS
from report import LIVE_NS, PICTURE, WHOLE, Run, gathered_runs, read_lines
from setup import REPOSITORY, Failure, Machines, prepare

sys.path.append(str(REPOSITORY / "tests/e2e/harness"))
from network import Network

# A port holds what it can send in this time, and drops the rest.
QUEUE = "50ms"
# All that follow the viewers', since they share the sources' machines.
SOURCES_PORTS = "7030-65534"
HERE = "sh -c 'exec sh -c \"$1\"'"


def narrow(network: Network, number: int, name: str, mbit: int) -> None:
    bucket = ["root", "tbf", "rate", f"{mbit}mbit", "burst", "128k", "latency", QUEUE]
    for place, device in (("router", f"port{number}"), (name, "eth0")):
        with network.inside(place):
            subprocess.run(["tc", "qdisc", "add", "dev", device, *bucket], check=True)


def network_of(machines: Machines, options: Namespace) -> Network:
    network = Network()
    try:
        network.create(machines.names)
    except OSError as error:
        raise Failure(f"the rig needs the right to make network namespaces: {error}") from None
    for number, name in enumerate(machines.names):
        narrow(
            network, number, name, options.port if name in machines.hosts else options.source_port
        )
    return network


def cut_off(network: Network, hosts: list[str], options: Namespace, begin: int) -> None:
    """A host that is killed is cut off too, as a machine without power sends no resets."""
    for moment, kind, host in planned_faults(options, hosts, begin):
        if kind != PAUSE:
            sleep_until(moment)
            with network.cut([(host, "all"), ("all", host)]):
                sleep_until(moment + FAULT_SECONDS)


def cut_sources(network: Network, clients: list[str], seconds: int, begin: int) -> None:
    """Their programs run on, so they have fresh pulses as well as a backlog when they return."""
    sleep_until(begin + SILENCE_AFTER_SECONDS)
    with network.cut([(name, f"all dport {SOURCES_PORTS}") for name in clients]):
        sleep_until(begin + SILENCE_AFTER_SECONDS + seconds)


def play(network: Network, machines: Machines, options: Namespace) -> None:
    cuts: list[Future[None]] = []
    with ThreadPoolExecutor(2) as cutter:

        def plan_cuts(begin: int) -> None:
            cuts.append(cutter.submit(cut_off, network, machines.hosts, options, begin))
            if options.outage:
                cuts.append(
                    cutter.submit(cut_sources, network, machines.clients, options.outage, begin)
                )

        launch_once(options, load_words(options), network.inside, plan_cuts)
    for cut in cuts:
        cut.result()


def figures_of(run: Run) -> dict[str, float]:
    """Of the worst instrument, but for the first and the last three."""
    starts = (verdict["warm_up_wait_ms"] or {"max": 0} for verdict in run.verdicts.values())
    return {
        "p50": statistics.median(run.stage(WHOLE, "p50")),
        "p99": max(run.stage(WHOLE, "p99")),
        "max": max(run.stage(WHOLE, "max")),
        "picture p99": max(run.stage(PICTURE, "p99"), default=float("inf")),
        "start": max((float(str(each["max"]).removesuffix("inite")) for each in starts), default=0),
        "% late": 100 * sum(run.late_shares().values()),
        "bytes": run.bytes_an_event(),
        "cores": sum(run.cores_by_role().values()),
    }


def recovery_of(run: Run, outage: int) -> dict[str, float]:
    """At the first instrument's first viewer. A frame is usable if it has all its events."""
    ended_ns = (run.about["begin"] + SILENCE_AFTER_SECONDS + outage) * 1e9
    seen = read_lines(next(next(iter(run.clients.values())).glob("frames*.jsonl")))
    frames = {each["seq"]: each for each in seen if each.get("close_ns")}
    usable: dict[int, int] = {}
    complete: dict[int, int] = {}
    for seq, at_ns in seen[0]["arrivals"]:
        frame = frames.get(seq, {})
        if frame.get("complete"):
            complete.setdefault(frame["close_ns"], at_ns)
        if frame.get("complete") or frame.get("whole"):
            usable.setdefault(frame["close_ns"], at_ns)
    fresh = {close: at for close, at in usable.items() if close > ended_ns}
    live_ns = min((at for close, at in fresh.items() if at - close <= LIVE_NS), default=math.inf)
    corrected_ns = max((at for close, at in complete.items() if at - close > LIVE_NS), default=0)
    waits = [at - close for close, at in fresh.items() if live_ns <= at and close < corrected_ns]
    return {
        "live, s": (live_ns - ended_ns) / 1e9,
        "caught up, s": (corrected_ns - ended_ns) / 1e9,
        "p99 between": rank(waits, 0.99) / 1e6 if waits else math.nan,
    }


def summary(figures: dict[str, list[dict[str, float]]]) -> str:
    lines = []
    for program, runs in figures.items():
        lines.append(f"{program}, run by run")
        for name in runs[0]:
            lines.append(f"  {name:12}" + "".join(f"{run[name]:9.1f}" for run in runs))
    return "\n".join(lines)


def rig(options: Namespace) -> bool:
    """Says whether every count was right."""
    names = [f"10.90.0.{10 + number}" for number in range(options.hosts + options.instruments)]
    machines = Machines(names[: options.hosts], names[options.hosts :], shares_cores=True)
    machines.one_instrument = options.instruments == 1
    network = network_of(machines, options)
    figures: dict[str, list[dict[str, float]]] = {}
    is_exact = True
    with tempfile.TemporaryDirectory(prefix="rig-", dir=options.data) as scratch:
        for number, each in enumerate(each_run(options)):
            for turn, program in enumerate([*options.against, options.halvard]):
                folder = Path(scratch, f"{number}-{turn}")
                places = {"directory": folder, "data": folder / "d", "results": folder / "results"}
                how = {"halvard": program, "launcher": HERE, "lead": 0}
                prepare(folder, machines, options.processes, program)
                places["results"].mkdir()
                try:
                    play(network, machines, Namespace(**vars(each) | places | how))
                finally:
                    if options.results:
                        shutil.copytree(places["results"], options.results, dirs_exist_ok=True)
                with gathered_runs(folder, [places["results"]], options.halvard) as (run,):
                    print(f"{program}, seed {each.seed}", run.text(), "", sep="\n", flush=True)
                    recovery = recovery_of(run, options.outage) if options.outage else {}
                    figures.setdefault(program, []).append(figures_of(run) | recovery)
                    is_exact = is_exact and not run.problems
    print(summary(figures))
    return is_exact
