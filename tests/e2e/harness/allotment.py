"""Cores of a test's own, and shares of the disk, among all runners that name one folder.

    allotment.py FOLDER CORES COMMAND...    runs a command on an allotment

Each core and each share is a lock on a file, so a runner that dies gives its own back. A few cores
are common to all, for bursts such as a cluster's start. Shares limit who runs together, and never
slow a write, which would change a fault's timing.
"""

import contextlib
import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

MOST_COMMON_CORES = 8
# Each stands for about 10 MB/s.
DISK_SHARES = 32


class Needs(NamedTuple):
    """journal/repeatable-ci.md has what tests use."""

    cores: int = 1
    disk: int = 1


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
            held.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
            os.sched_setaffinity(0, [*self.common, *own])
            yield own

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
