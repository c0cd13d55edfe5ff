"""Which host fails when, which hosts are slow, and how a machine does that to its processes."""

import contextlib
import os
import random
import signal
import subprocess
import time
from argparse import Namespace
from collections import defaultdict
from collections.abc import Iterator
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

PAUSE, CUT, KILL = KINDS = ("pause", "cut", "kill")
FAULT_SECONDS = 2
# Not a whole number of windows, so that faults begin at every phase of one.
FAULT_EVERY_SECONDS = 5.017
# A slow machine stands still for this long, and then runs for as long.
CRAWL_SECONDS = 0.03


class Fault(NamedTuple):
    moment: float
    kind: str
    host: str


def slow_hosts(options: Namespace, hosts: list[str]) -> list[str]:
    return random.Random(options.seed).sample(hosts, options.slow)


def planned_faults(options: Namespace, hosts: list[str], begin: float) -> Iterator[Fault]:
    """Every machine works out the same ones."""
    victims = random.Random(options.seed if options.pause is None else options.pause)
    others = [host for host in hosts if host not in slow_hosts(options, hosts)]
    moment = begin + options.warm_up + FAULT_EVERY_SECONDS / 2
    for kind in cycle(options.faults or [PAUSE] * (options.pause is not None)):
        if moment >= begin + options.seconds - FAULT_SECONDS:
            return
        yield Fault(moment, kind, victims.choice(others))
        moment += FAULT_EVERY_SECONDS


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def with_descendants(pid: int) -> list[int]:
    children = defaultdict(list)
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            children[int(stat.read_text().rpartition(")")[2].split()[1])].append(stat.parent.name)
    family = [pid]
    for member in family:
        family.extend(map(int, children[member]))
    return family


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def hold_until(pids: list[int], moment: float) -> None:
    try:
        signal_all(pids, signal.SIGSTOP)
        sleep_until(moment)
    finally:
        signal_all(pids, signal.SIGCONT)


def family_at(child: subprocess.Popen[bytes], moment: float) -> list[int]:
    """Returns at that moment. Finding them takes time, so it is done beforehand."""
    sleep_until(moment - 0.5)
    pids = with_descendants(child.pid)
    sleep_until(moment)
    return pids


def hold(child: subprocess.Popen[bytes], moment: float, seconds: float) -> None:
    hold_until(family_at(child, moment), moment + seconds)


def kill(child: subprocess.Popen[bytes], moment: float) -> None:
    pids = family_at(child, moment)
    signal_all(pids, signal.SIGSTOP)
    signal_all(pids, signal.SIGKILL)
    child.wait()


def crawl(child: subprocess.Popen[bytes], begin: float, end: float) -> None:
    pids = family_at(child, begin)
    while time.time() < end:
        hold_until(pids, time.time() + CRAWL_SECONDS)
        time.sleep(CRAWL_SECONDS)
