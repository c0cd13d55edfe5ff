"""Many instruments at full rate, on separate machines. See docs/internals/benchmarking.md."""

import argparse
import shlex
import subprocess
import sys
import time
from pathlib import Path

from breakdown import break_down
from faults import KINDS
from launch import launch
from machine import Machine
from report import report
from setup import Failure, Machines, build_probe, expand, prepare


def events_per_second(text: str) -> float:
    return float(text.replace("M", "e6").replace("k", "e3"))


def kinds_of_fault(text: str) -> list[str]:
    kinds = text.split(",") if text else []
    if not set(kinds) <= set(KINDS):
        raise argparse.ArgumentTypeError(f"a fault is one of {', '.join(KINDS)}")
    return kinds


def add_load_options(command: argparse.ArgumentParser, needs_folders: bool = True) -> None:
    add = command.add_argument
    add("--data", type=Path, required=needs_folders, help="a directory on each machine's disk")
    add("--results", type=Path, required=needs_folders, help="where the result files go")
    add("--seconds", type=int, default=90)
    add("--rate", type=events_per_second, default="40M", help="of each instrument")
    add("--packets", default="1000,12000", help="events in a packet; empty for whole pulses")
    add("--viewers", type=int, default=13, help="of each instrument")
    add("--pause", type=int, metavar="SEED", help="pause one host for 2 s in every 5")
    add("--faults", type=kinds_of_fault, default="", help="so fail one, as in pause,cut,kill")
    add("--slow", type=int, default=0, help="so many hosts stand still for 30 ms in every 60")
    add("--slow-source", action="store_true", help="so does the first instrument's generator")
    add("--warm-up", type=int, default=0, help="the first seconds, whose waits are shown apart")
    add("--silence", type=int, default=0, help="stop the sources for so many seconds, early on")
    add("--traffic", type=shlex.split, default="", help="more options for `halvard generate`")
    add("--seed", type=int, default=0, help="for other events than the last time")
    add("--recount", action="store_true", help="count each run again from the archive")
    add("--linger", type=int, default=30, help="seconds after the load, for audits and recounts")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="facility_test", description=__doc__)
    parser.add_argument(
        "--halvard", default="halvard", help="the program, if it is not on the PATH"
    )
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary, description=summary)
        added.add_argument("directory", type=Path, help="the test's directory")
        return added

    add = command("prepare", "Make the directory that every machine needs").add_argument
    add("--hosts", type=expand, required=True, help="the cluster's machines, such as rack[01-48]")
    add("--clients", type=expand, required=True, help="one more machine for each instrument")
    add("--processes", help="of each instrument, such as 'workers=80, nodes=16, mergers=0'")
    add("--one-instrument", action="store_true", help="the clients share one's banks instead")
    add("--no-probe", action="store_true", help="do not compile the probe")

    run = command("run", "Run the test and the probe in turn on all machines, and report")
    run.add_argument("--launcher", default="ssh", help="is given a name and a shell command")
    run.add_argument("--runs", type=int, default=3)
    run.add_argument("--lead", type=int, default=30, help="the least seconds before the load")
    add_load_options(run)

    summary = "Run the test on this machine alone, as root, with a set speed for each host's port"
    rig = commands.add_parser("rig", help=summary, description=summary)
    add = rig.add_argument
    add("--hosts", type=int, default=8)
    add("--instruments", type=int, default=1)
    add("--processes", help="of each instrument, such as 'workers=80, nodes=16, mergers=0'")
    add("--port", type=int, default=2000, help="Mbit/s each way, for every host")
    add("--source-port", type=int, default=2000, help="for each client; 40 M events/s need 1,020")
    add("--against", action="append", default=[], metavar="PROGRAM", help="run it too, in turn")
    add("--runs", type=int, default=1)
    add("--outage", type=int, default=0, help="cut the sources off for so many seconds, early on")
    add_load_options(rig, needs_folders=False)
    rig.set_defaults(data=Path("/dev/shm"), seconds=30, linger=0, warm_up=4)
    rig.set_defaults(seed=int(time.time()) % 10**6)

    machine = command("machine", "Play this machine's part in one run")
    add = machine.add_argument
    add("--place", type=int, required=True, help="from 0, among the hosts and then the clients")
    add("--start", type=int, required=True, help="when the load begins, in seconds since 1970")
    add("--await-others", action="store_true", help="print `ready`, then read when to begin")
    add("--probe", nargs="*", metavar="OPTION=VALUE", help="run the probe instead")
    add_load_options(machine)

    gathered = command("report", "Report on gathered result files")
    gathered.add_argument("results", type=Path, nargs="+", help="directories that hold them")

    traced = command("breakdown", "Show where each run's time went")
    traced.add_argument("results", type=Path, nargs="+", help="directories with result files")
    return parser.parse_args()


def main(options: argparse.Namespace) -> bool:
    if options.command == "prepare":
        machines = Machines(options.hosts, options.clients, options.one_instrument)
        prepare(options.directory, machines, options.processes, options.halvard)
        if not options.no_probe:
            build_probe(options.directory)
    elif options.command == "machine":
        Machine(options).run()
    elif options.command == "run":
        launch(options)
        return report(options.directory, [options.results], options.halvard)
    elif options.command == "rig":
        # Only this needs the tests' harness, which the separate machines may lack.
        from rig import rig

        return rig(options)
    elif options.command == "breakdown":
        break_down(options.directory, options.results, options.halvard)
    else:
        return report(options.directory, options.results, options.halvard)
    return True


try:
    sys.exit(0 if main(parse()) else 1)
except (Failure, OSError, subprocess.CalledProcessError) as failure:
    sys.exit(f"facility_test: {failure}")
