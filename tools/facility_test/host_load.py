"""What a whole machine uses, as its kernel counts it, and when it fell silent."""

import fcntl
import json
import os
import socket
import statistics
import struct
import time
from itertools import pairwise
from math import nan
from pathlib import Path
from typing import NamedTuple

SAMPLE_SECONDS = 0.25
LEAST_OUTAGE_SECONDS = 1
SECTOR_BYTES = 512
SIOCGIFADDR = 0x8915


class Sample(NamedTuple):
    time: float
    sent_bytes: int
    received_bytes: int
    # Of all cores together. The hypervisor gave the stolen ones to other machines.
    user_seconds: float
    kernel_seconds: float
    stolen_seconds: float
    all_seconds: float
    # In which a thread was ready to run, and had no core.
    core_wait_seconds: float
    # Of the disk that has written most.
    written_bytes: int
    disk_busy_seconds: float

    @property
    def busy_seconds(self) -> float:
        return self.user_seconds + self.kernel_seconds


def interface_of(name: str) -> str:
    address = socket.inet_aton(socket.gethostbyname(name))
    with socket.socket() as any_socket:
        for _, interface in socket.if_nameindex():
            try:
                reply = fcntl.ioctl(
                    any_socket, SIOCGIFADDR, struct.pack("256s", interface.encode())
                )
            except OSError:
                continue
            if reply[20:24] == address:
                return interface
    return "lo"


def core_seconds() -> tuple[float, float, float, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    seconds = [int(each) / os.sysconf("SC_CLK_TCK") for each in ticks]
    user, nice, system, _, _, irq, soft, stolen = seconds
    return user + nice, system + irq + soft, stolen, sum(seconds)


def core_wait_seconds() -> float:
    """Not a number if the kernel does not count it."""
    file = Path("/proc/pressure/cpu")
    return int(file.read_text().split()[4].removeprefix("total=")) / 1e6 if file.exists() else nan


def disk_use() -> tuple[int, float]:
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return max(((int(row[9]) * SECTOR_BYTES, int(row[12]) / 1e3) for row in rows), default=(0, nan))


def traffic(interface: str) -> tuple[int, int]:
    """Bytes sent and received. /sys would show another network namespace's."""
    rows = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines())
    counts = next(row[2].split() for row in rows if row[0].strip() == interface)
    return int(counts[8]), int(counts[0])


def record(name: str, file: Path) -> None:
    """Adds samples to the file, for ever."""
    interface = interface_of(name)
    with file.open("a", buffering=1) as output:
        while True:
            cores = (*core_seconds(), core_wait_seconds())
            sample = (time.time(), *traffic(interface), *cores, *disk_use())
            print(json.dumps(sample), file=output)
            time.sleep(SAMPLE_SECONDS)


def load(file: Path, begin: float, end: float) -> list[Sample]:
    samples = (Sample(*json.loads(line)) for line in file.read_text().splitlines())
    return [sample for sample in samples if begin <= sample.time <= end]


def rate(first: Sample, last: Sample, figure: str) -> float:
    return float(getattr(last, figure) - getattr(first, figure)) / (last.time - first.time)


def outages(samples: list[Sample]) -> list[float]:
    """When each long stretch began in which it sent under a fifth of what it usually does."""
    usual = statistics.median(rate(*pair, "sent_bytes") for pair in pairwise(samples))
    beginnings: list[float] = []
    since = samples[0].time
    for before, after in pairwise(samples):
        if rate(before, after, "sent_bytes") >= usual / 5:
            since = after.time
        elif after.time - since >= LEAST_OUTAGE_SECONDS and since not in beginnings:
            beginnings.append(since)
    return beginnings
