"""How hard pressed the machine was during a test, to tell a starved test from a bug."""

import contextlib
import os
import tempfile
import time
from pathlib import Path

import psutil

RESOURCES = ("cpu", "io", "memory")


def _stalls():
    """Seconds in which some task waited for each resource, and the percentage of the last ten."""
    found = {}
    for resource in RESOURCES:
        # Not every kernel counts them.
        with contextlib.suppress(OSError):
            words = Path("/proc/pressure", resource).read_text().splitlines()[0].split()
            some = dict(word.split("=") for word in words[1:])
            found[resource] = int(some["total"]) / 1e6, float(some["avg10"])
    return found


class Pressure:
    """Measures from when it is made."""

    def __init__(self):
        self._began = time.monotonic()
        self._stalls = _stalls()
        self._times = psutil.cpu_times(percpu=True)

    def _use_of(self, cores):
        spent = dict.fromkeys(self._times[0]._fields, 0.0)
        pairs = zip(self._times, psutil.cpu_times(percpu=True), strict=False)
        for core, (before, now) in enumerate(pairs):
            if core in cores:
                for field in spent:
                    spent[field] += getattr(now, field) - getattr(before, field)
        whole = sum(spent.values()) or 1
        busy = sum(spent.values()) - spent["idle"] - spent["iowait"] - spent["steal"]
        return f"{busy / whole:.0%} busy, and {spent['steal'] / whole:.0%} stolen by the host"

    def report(self, own_cores=()):
        seconds = time.monotonic() - self._began
        lines = [f"The test has taken {seconds:.1f} s. The load is {os.getloadavg()[0]:.0f}."]
        if own_cores:
            lines.append(f"Its own cores {own_cores} were {self._use_of(own_cores)}.")
        common = os.sched_getaffinity(0) - set(own_cores)
        lines.append(f"The {len(common)} cores that it shared were {self._use_of(common)}.")
        for resource, (total, lately) in _stalls().items():
            share = (total - self._stalls[resource][0]) / seconds
            lines.append(f"Some task waited for {resource}: {share:.0%}, and {lately:.0f}% lately.")
        memory, disk = psutil.virtual_memory(), psutil.disk_usage(tempfile.gettempdir())
        lines.append(f"Free: {memory.available >> 30} GiB of memory, {disk.free >> 30} of disk.")
        return "\n".join(lines)


def longest_waits(processes):
    """The threads that waited longest for a core. A starved one waits far more than it runs."""
    threads = []
    for process in processes:
        with contextlib.suppress(psutil.Error, OSError):
            name = " ".join(Path(word).name for word in process.cmdline()[:3])
            for thread in process.threads():
                counts = Path(f"/proc/{process.pid}/task/{thread.id}/schedstat").read_text()
                ran, waited = (int(word) / 1e9 for word in counts.split()[:2])
                threads.append((waited, ran, os.getpriority(os.PRIO_PROCESS, thread.id), name))
    return "\n".join(
        f"Waited {waited:.1f} s for a core and ran {ran:.1f} s, at niceness {niceness}: {name}"
        for waited, ran, niceness, name in sorted(threads, reverse=True)[:6]
    )
