"""One source that plays random events in real time, and remembers what became of each batch."""

import threading
import time
from dataclasses import dataclass

import numpy as np
from halvard.source import Source

from .history import Batch
from .program import PATIENCE

PERIOD_NS = 1_000_000_000 // 60
MEAN_EVENTS = 400


@dataclass
class Schedule:
    """When each pulse is due. The players share it."""

    first: int = 0
    start_ns: int = 0
    # The first pulse that is not played.
    end: float = float("inf")

    def time_ns(self, pulse):
        return self.start_ns + (pulse - self.first) * PERIOD_NS

    def under_way(self):
        return self.first + (time.time_ns() - self.start_ns) // PERIOD_NS


class Player:
    def __init__(self, cluster, spec, bank, schedule):
        """`spec` is the source as the API describes it, and `bank` its table if it has one."""
        self.name, self._kind = spec["name"], spec["kind"]
        self._cluster, self._bank, self._schedule = cluster, bank, schedule
        self.batches = []
        self.refusals = []
        self.error = None
        self.clock_error_ns = 0
        self._random = np.random.default_rng(list(self.name.encode()))
        self._thread = None
        self._playing = False
        self._next = 0
        self._life = []
        self.connect()

    def connect(self):
        """Starts a new life, which carries on from where the log says that the last one got to."""
        last_life = self._life
        self._life = life = []

        def settle(outcome):
            if outcome.fate == "saved" and outcome.batch <= len(life):
                life[outcome.batch - 1].saved_ns = time.time_ns()
            elif outcome.fate == "refused":
                self.refusals.append(outcome.reason)

        self.source = Source(
            self._cluster.name,
            self.name,
            cluster=self._cluster.client_file,
            program=self._cluster.program,
            follow_timing=False,
            on_outcome=settle,
            timeout=PATIENCE,
        )
        self._next = self.source.standing.closed
        # The standing settles what the last life never heard about. What an earlier one left
        # unsaved stays so, though a later life has sent its pulse.
        for batch in last_life:
            if batch.saved_ns is None and batch.pulse < self._next:
                batch.saved_ns = time.time_ns()

    def play(self):
        """Sends its backlog, and then each pulse as it ends."""
        self._next = max(self._next, self._schedule.first)
        self._playing = True
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def fall_silent(self):
        self._playing = False
        self.wait()

    def kill(self):
        """Ends this life at once, with whatever it has not been told about."""
        self._playing = False
        self.source._process.kill()
        if self._thread:
            self._thread.join()
        self.source.close()
        self.error = None

    def wait(self):
        if self._thread:
            self._thread.join(PATIENCE)
            assert not self._thread.is_alive(), f"{self.name} cannot send"
        assert self.error is None

    def record(self, batch):
        """Every batch of this life goes through here, just before it is sent."""
        batch.sent_ns = time.time_ns()
        self._life.append(batch)
        self.batches.append(batch)
        return batch

    def _run(self):
        try:
            while self._playing and self._next < self._schedule.end:
                if self._next < self._schedule.under_way():
                    self._send(self._next)
                    self._next += 1
                else:
                    time.sleep(
                        max(0, self._schedule.time_ns(self._next + 1) - time.time_ns()) / 1e9
                    )
        except Exception as error:
            self.error = error

    def _send(self, pulse):
        if self._kind == "timing":
            batch = self.record(Batch(self.name, pulse, vetoed=pulse % 23 == 0))
            self.source.send_pulse(
                pulse,
                time_ns=self._schedule.time_ns(pulse) + self.clock_error_ns,
                charge_uah=0.01,
                veto_bits=int(batch.vetoed),
                jump=pulse == self._schedule.first,
            )
        elif self._kind == "sensors":
            if pulse % 5 == 0:
                self.record(Batch(self.name, pulse, readings=(("temperature", pulse % 300 / 4),)))
                self.source.send_reading("temperature", pulse % 300 / 4, pulse=pulse)
            self.record(Batch(self.name, pulse))
            self.source.close_through(pulse)
        else:
            batch = self.record(self._draw(pulse))
            pixels = batch.pixels if self._bank else None
            self.source.send_events(pulse, pixels, batch.tofs_ns, last=True)

    def _draw(self, pulse):
        """Some pulses are empty, and some events are off the axes or from unknown pixels."""
        count = 0 if pulse % 17 == 0 else self._random.integers(2 * MEAN_EVENTS)
        batch = Batch(self.name, pulse)
        batch.tofs_ns = self._random.integers(17_000_000, size=count, dtype=np.int32)
        if self._bank:
            first, size = self._bank["first_id"], self._bank["width"] * self._bank["height"]
            batch.pixels = self._random.integers(first, first + size + 50, count, np.uint32)
        return batch
