"""Finds what a throttled cluster can take, and then offers it several times as much."""

import asyncio
import json
import struct
import threading
import time
from collections import Counter
from dataclasses import dataclass

import psutil

from .program import wait_for
from .viewer import viewer

BURST_NS = 20_000_000


@dataclass
class Outcome:
    """Rates are in events a second."""

    offered: float
    # While the offer lasted.
    saved: float
    # In complete frames, leaving out the first third, in which timeouts adapt.
    counted: float
    # By role, the most private memory that any one process had.
    peak_bytes: dict
    # What one viewer of the image got, which asked for the next picture as soon as it had one.
    frames: int
    pictures: int


class _Onlooker:
    """Watches the image, and every server's memory."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.frames = []
        self.pictures = 0
        self.peak_bytes = Counter()
        self._servers = [(one["role"], psutil.Process(one["pid"])) for one in cluster.status()]
        self._over = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=[self._watch()], daemon=True)
        self._thread.start()

    def stop(self):
        assert self._thread.is_alive(), "the viewer was dropped, or a server died"
        self._over.set()
        self._thread.join()

    async def _watch(self):
        async with viewer(self.cluster, [{"histogram": "image"}]) as socket:
            reading = asyncio.create_task(self._read(socket))
            while not self._over.is_set() and not reading.done():
                for role, server in self._servers:
                    memory = server.memory_info()
                    self.peak_bytes[role] = max(self.peak_bytes[role], memory.rss - memory.shared)
                await asyncio.sleep(0.1)
            reading.cancel()

    async def _read(self, socket):
        async for data in socket:
            if isinstance(data, bytes):
                self.pictures += 1
                (view,) = struct.unpack_from("<I", data)
                await socket.send(json.dumps({"type": "ack", "id": view}))
            elif (message := json.loads(data))["type"] == "frame":
                self.frames.append(message | {"received_ns": time.time_ns()})


def offer(cluster, rate, seconds):
    """Plays one run to its end, and requires every event to be counted in a complete frame."""
    onlooker = _Onlooker(cluster)
    generator = cluster.start_generator(seconds, rate=round(rate))
    generator.wait(timeout=600)
    ledger = generator.ledger()
    events = sum(pulse["events"] for pulse in ledger)
    run = int(generator.lines[0][1].split()[1])

    def whole():
        frames = [frame for frame in onlooker.frames if frame["complete"] and frame["run"] == run]
        return frames if sum(frame["events"] for frame in frames) == events else None

    frames = wait_for(whole, "every event to be in a complete frame")
    since_ns, until_ns = frames[len(frames) // 3]["received_ns"], frames[-1]["received_ns"]
    # Frames come in bursts, and all of the burst at the start belongs before it.
    later = [frame for frame in frames if frame["received_ns"] > since_ns + BURST_NS]
    onlooker.stop()
    cluster.check_run(run, ledger)
    start_ns = ledger[0]["time_ns"]
    in_time = [pulse for pulse in ledger if pulse["acked_ns"] < start_ns + seconds * 1e9]
    return Outcome(
        offered=events / seconds,
        saved=sum(pulse["events"] for pulse in in_time) / seconds,
        counted=sum(frame["events"] for frame in later) / max(until_ns - since_ns, 1) * 1e9,
        peak_bytes=dict(onlooker.peak_bytes),
        frames=len(onlooker.frames),
        pictures=onlooker.pictures,
    )


def slow_every_log_disk(cluster):
    """Until the cluster is closed, each sync takes 300 ms more, which caps bytes a second too."""
    chaos = cluster.spawn(
        "chaos", "--roles=log", "--kinds=slow-disk", "--every=0.01", "--for=3600", "--count=3"
    )
    wait_for(lambda: len({fault["name"] for fault in chaos.records()}) == 3, "three slow disks")


def pin_to_one_core(cluster):
    core = psutil.Process().cpu_affinity()[-1]
    for member in cluster.members():
        for thread in member.threads():
            psutil.Process(thread.id).cpu_affinity([core])
