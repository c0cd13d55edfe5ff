"""A tiny instrument whose pulses come only when the test plays them."""

import contextlib

import halvard

from .program import PATIENCE, wait_for

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
window_pulses = 6
moderator_distance = 8
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 64, height = 32, first_id = 1 }]
sensor = [{ name = "temperature", unit = "K" }]
histogram = [{ name = "image" }]
"""
EVENTS_A_PULSE = 10


class Stepped:
    def __init__(self, cluster):
        self.cluster = cluster
        self.instrument = self.connect()
        self._sources = contextlib.ExitStack()
        self.timing, self.bank = self.source("timing"), self.source("a")
        self.pulse = self._bank_pulse = 600
        self._jump = True
        self.play(6)

    def connect(self, patience=PATIENCE):
        return halvard.connect("x", self.cluster.client_file, patience=patience)

    def source(self, name, **options):
        source = halvard.Source(
            "x", name, self.cluster.client_file, program=self.cluster.program, **options
        )
        self._sources.callback(source.close)
        return source

    def play(self, pulses, bank=True):
        """Without `bank` it lags, and sends what it owes when it next plays."""
        for pulse in range(self.pulse, self.pulse + pulses):
            self.timing.send_pulse(pulse, charge_uah=1, jump=self._jump)
            self._jump = False
        self.pulse += pulses
        self.timing.flush(PATIENCE)
        if bank:
            for pulse in range(self._bank_pulse, self.pulse):
                pixels = range(1, 1 + EVENTS_A_PULSE)
                self.bank.send_events(pulse, list(pixels), [500_000] * len(pixels), last=True)
            self._bank_pulse = self.pulse
            self.bank.flush(PATIENCE)

    def leap(self, pulses):
        self.pulse = self._bank_pulse = self.pulse + pulses
        self._jump = True

    def shown(self, complete=True):
        """Waits for the frame of the last window that has been played, and returns it."""

        def find():
            ends = (one for one in self.cluster.frames() if one["last_pulse"] == self.pulse - 1)
            return next((one for one in ends if one["complete"] == complete), None)

        return wait_for(find, f"a frame that ends before pulse {self.pulse}")

    def count(self, pulses):
        run = self.instrument.start_run(seconds=pulses / 60)
        self.play(pulses + 12)
        return self.instrument.wait_for_run(run, PATIENCE)

    def close(self):
        self._sources.close()
