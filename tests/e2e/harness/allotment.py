"""Cores of a test's own, and shares of the disk, among all runners that name one folder.

    allotment.py FOLDER CORES COMMAND...    runs a command on an allotment

Each core and each share is a lock on a file, so a runner that dies gives its own back. A few cores
are common to all, for bursts such as a cluster's start. Shares limit who runs together, and never
slow a write, which would change a fault's timing.

Tests put about half of their work on the common cores, so those fill up first. Once two thirds
of the others are taken, the next test also waits until the common ones and the disk have room.
"""

import contextlib
import fcntl
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import psutil

MOST_COMMON_CORES = 8
# Each stands for about 10 MB/s.
DISK_SHARES = 32
LEAST_IDLE = 0.3
LONGEST_SYNC_S = 0.05
# It also keeps clusters from starting all at once.
LOOK_S = 0.2


class Needs(NamedTuple):
    """journal/repeatable-ci.md has what tests use."""

    cores: int = 1
    disk: int = 1


def _idle_s(cores):
    times = psutil.cpu_times(percpu=True)
    return sum(times[core].idle + times[core].iowait for core in cores)


def _sync_s():
    with tempfile.TemporaryFile(buffering=0) as file:
        began = time.monotonic()
        file.write(bytes(4096))
        os.fsync(file.fileno())
        return time.monotonic() - began


def has_room(cores):
    """Watches these cores and the disk for a moment. What a host steals is not idle."""
    began, before_s = time.monotonic(), _idle_s(cores)
    sync_s = _sync_s()
    time.sleep(LOOK_S)
    idle = (_idle_s(cores) - before_s) / (time.monotonic() - began)
    return idle >= LEAST_IDLE * len(cores) and sync_s <= LONGEST_SYNC_S


class Machine:
    def __init__(self, folder, cores):
        self.folder = Path(folder)
        cores = sorted(cores)
        # The lowest, so that a test's last core is its own.
        count = min(MOST_COMMON_CORES, len(cores) // 2)
        self.common, self._ownable = cores[:count], cores[count:]

    @contextlib.contextmanager
    def allotted(self, needs):
        """Waits its turn, and gives the test's own cores. This thread and all that it starts keep
        to those and the common ones. Who needs more than there is gets all."""
        with contextlib.ExitStack() as held:
            # Only the first in line gathers, so small needs cannot keep a large one waiting.
            with (self.folder / "line").open("w") as line:
                fcntl.flock(line, fcntl.LOCK_EX)
                own = self._gather(held, "core", self._ownable, needs.cores)
                self._gather(held, "disk", range(DISK_SHARES), needs.disk)
                while self._is_crowded(own) and not has_room(self.common):
                    pass
            held.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
            os.sched_setaffinity(0, [*self.common, *own])
            yield own

    def _is_crowded(self, own):
        """If it is not, a test starts anyway, so that others' load cannot stop all of them."""
        with contextlib.ExitStack() as free:
            others = [core for core in self._ownable if core not in own]
            taken = sum(not self._take(free, f"core-{core}") for core in others)
        return 3 * taken >= 2 * len(self._ownable)

    def _gather(self, held, kind, numbers, count):
        free, taken = list(numbers), []
        while True:
            for number in list(free):
                if self._take(held, f"{kind}-{number}"):
                    free.remove(number)
                    taken.append(number)
                    if len(taken) >= count or not free:
                        return sorted(taken)
            time.sleep(0.02)

    def _take(self, held, name):
        file = (self.folder / name).open("w")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            return False
        held.enter_context(file)
        # Closing would not do if the test has forked.
        held.callback(fcntl.flock, file, fcntl.LOCK_UN)
        return True


if __name__ == "__main__":
    with Machine(sys.argv[1], os.sched_getaffinity(0)).allotted(Needs(cores=int(sys.argv[2]))):
        sys.exit(subprocess.call(sys.argv[3:]))
