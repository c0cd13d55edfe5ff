"""What a whole machine uses, as its kernel counts it, and when it fell silent."""

import fcntl
import json
import os
import socket
import statistics
import struct
import time
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

SAMPLE_SECONDS = 0.25
LEAST_OUTAGE_SECONDS = 1
SIOCGIFADDR = 0x8915


class Sample(NamedTuple):
    time: float
    sent_bytes: int
    busy_seconds: float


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


def record(name: str, file: Path) -> None:
    """Adds samples to the file, for ever."""
    counter = Path("/sys/class/net", interface_of(name), "statistics/tx_bytes")
    with file.open("a", buffering=1) as output:
        while True:
            user, nice, system, _, _, irq, soft = map(
                int, Path("/proc/stat").read_text().split()[1:8]
            )
            busy = (user + nice + system + irq + soft) / os.sysconf("SC_CLK_TCK")
            print(json.dumps(Sample(time.time(), int(counter.read_text()), busy)), file=output)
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
