import contextlib

import halvard
from halvard.source import Source

from .program import PATIENCE, wait_for

EVENTS_PER_PULSE = 100


class ByHand(contextlib.ExitStack):
    """Sources of the small instrument that send only what a test tells them, from pulse 600."""

    def __init__(self, cluster, *others):
        super().__init__()
        self.cluster = cluster
        self.small = halvard.connect("small", cluster.client_file)
        options = {"program": cluster.program, "follow_timing": False, "timeout": PATIENCE}
        self.sources = {}
        for name in ("timing", "bank1", *others):
            self.sources[name] = Source("small", name, cluster.client_file, **options)
            self.callback(self.sources[name].close)
        self.timing, self.bank = self.sources["timing"], self.sources["bank1"]
        self.pulse = 600

    def declare(self, first, end):
        for pulse in range(first, end):
            self.timing.send_pulse(pulse, charge_uah=1)
        self.timing.flush(PATIENCE)

    def count(self, first, end):
        for pulse in range(first, end):
            ids, tofs_ns = [1] * EVENTS_PER_PULSE, [5_000_000] * EVENTS_PER_PULSE
            self.bank.send_events(pulse, ids, tofs_ns, last=True)
        self.bank.flush(PATIENCE)

    def play(self, pulses):
        """Has every source close some more pulses, and returns the last one's complete frame."""
        first, self.pulse = self.pulse, self.pulse + pulses
        self.declare(first, self.pulse)
        self.count(first, self.pulse)
        for source in list(self.sources.values())[2:]:
            source.close_through(self.pulse - 1)
        return self.frame(last_pulse=self.pulse - 1, complete=True)

    def frame(self, **fields):
        """Waits for a frame with these fields."""

        def find():
            frames = self.cluster.api("frames", last=1_000_000)["frames"]
            return next((one for one in frames if fields.items() <= one.items()), None)

        return wait_for(find, f"a frame with {fields}")
