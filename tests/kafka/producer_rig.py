"""Producers whose messages wait in Kafka for the bridge, so that no test depends on its speed."""

import collections

from harness import wait_for

from .beam import plan, said, start, time_of
from .facility import _message, ev44

FIRST, END, PLAYED = 120, 360, 420
PIXELS = {"bank1": 1, "bank2": 10001, "monitor": 1}
BRIDGE = """
brokers = "{}"
from_beginning = true
disorder_ms = 300
[topics]
detectors = ["events"]
monitors = ["monitors"]
timing = ["events"]
runs = ["runs"]
"""
LISTED = """
[[producer]]
name = "bank1"
banks = ["bank1"]
[[producer]]
name = "bank2"
banks = ["bank2"]
[[producer]]
name = "monitor"
"""


class Rig:
    """Each source has a numbered producer of its own name, with one event a pulse."""

    def __init__(self, cluster, kafka):
        self.cluster, self.kafka = cluster, kafka
        self.ids = collections.Counter()
        plan(kafka, "run", FIRST, END)

    def next_id(self, source):
        self.ids[source] += 1
        return self.ids[source]

    def events(self, source, pulse, name=None, number=None, partition=0, tof_ns=5_000_000):
        number = self.next_id(source) if number is None else number
        message = ev44(name or source, [time_of(pulse)], [0], [tof_ns], [PIXELS[source]], number)
        self.kafka.send("monitors" if source == "monitor" else "events", message, partition)

    def pulse(self, name, pulse, veto=0, charge=None, partition=0):
        slots = ("Int64", pulse + 1), ("Int64", time_of(pulse)), ("Uint32", veto), None
        message = _message("pu00", name, *slots, charge and ("Float32", charge))
        self.kafka.send("events", message, partition)

    def play(self, also=lambda _: None, sources=tuple(PIXELS), end=PLAYED):
        """`also` sends what else a pulse has."""
        for pulse in range(end):
            self.pulse("timing", pulse, charge=0.25)
            for source in sources:
                self.events(source, pulse)
            also(pulse)
        self.kafka.flush()

    def start_bridge(self, producers=""):
        file = self.cluster.directory / "bridge.toml"
        file.write_text(BRIDGE.format(self.kafka.brokers) + producers)
        return start(self.cluster, file)

    def wait_until_it_waits(self, bridge, name):
        wait_for(lambda: any(name in one["cause"] for one in said(bridge, "waiting")), "its report")

    def run(self, producers=""):
        self.start_bridge(producers)
        return self.cluster.audited_run(1)
