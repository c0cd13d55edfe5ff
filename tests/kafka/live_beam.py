"""Producers that send in real time, as orders through Halvard need."""

import itertools
import threading
import time

import numpy as np

from .facility import ev44

PERIOD_NS = 16_666_667

BRIDGE = """
brokers = "{brokers}"
{settings}
[topics]
detectors = ["events"]
monitors = ["monitors"]
[names]
cbm1 = "monitor"
"""


class LiveBeam(threading.Thread):
    """A detector and a monitor, which send nothing for a pulse without events."""

    def __init__(self, cluster, kafka, settings="", events_per_pulse=10.0):
        super().__init__(daemon=True)
        self.kafka, self.mean = kafka, events_per_pulse
        self.file = cluster.directory / "bridge.toml"
        self.file.write_text(BRIDGE.format(brokers=kafka.brokers, settings=settings))
        # By each pulse's time, its detector events.
        self.events = {}
        # The topics whose producers hold their messages back.
        self.stalled = set()
        self._ending = threading.Event()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self._ending.set()
        self.join()

    def run(self):
        random = np.random.default_rng(3)
        held = {"events": [], "monitors": []}
        numbers = {topic: itertools.count(1) for topic in held}
        for time_ns in itertools.count(time.time_ns(), PERIOD_NS):
            if self._ending.wait((time_ns + PERIOD_NS - time.time_ns()) / 1e9):
                return
            counts = random.poisson(self.mean, 2)
            self.events[time_ns] = int(counts[0])
            for topic, name, count in zip(held, ("efu", "cbm1"), counts, strict=True):
                if count:
                    ids = random.integers(1, 8193, count) if topic == "events" else []
                    tofs_ns = [5_000_000] * count
                    held[topic].append(
                        ev44(name, [time_ns], [0], tofs_ns, ids, next(numbers[topic]))
                    )
                while held[topic] and topic not in self.stalled:
                    self.kafka.send(topic, held[topic].pop(0))

    def events_between(self, begin_ns, end_ns):
        return sum(n for time_ns, n in list(self.events.items()) if begin_ns <= time_ns < end_ns)
