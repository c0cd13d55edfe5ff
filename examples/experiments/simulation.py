"""Stands in for the beam, a detector and motors, and remembers each neutron that it sends."""

import contextlib
import itertools
import threading
import time
from collections.abc import Callable

import halvard
import numpy as np

# Given the motors' positions, one pulse's pixels and times of flight in ns, by source.
Neutrons = Callable[..., dict[str, tuple[np.ndarray | None, np.ndarray]]]

NS_PER_ANGSTROM_METRE = 1 / 3.956034006e-6
random = np.random.default_rng(1)


class Simulation:
    def __init__(self, instrument: halvard.Instrument, neutrons: Neutrons, **motors: float) -> None:
        self.instrument, self.neutrons, self.motors = instrument, neutrons, motors
        self._sent: dict[int, dict[str, tuple[np.ndarray | None, np.ndarray]]] = {}
        self._ending = threading.Event()
        self._player = threading.Thread(target=self._play)

    def __enter__(self) -> "Simulation":
        self._player.start()
        self.move()
        return self

    def __exit__(self, *_: object) -> None:
        self._ending.set()
        self._player.join()

    def move(self, **motors: float) -> None:
        """Returns once Halvard has the motors where they now are."""
        self.motors = self.motors | motors
        moved = max(list(self._sent), default=0) + 1
        for frame in self.instrument.windows(timeout=60):
            if frame.first_pulse > moved and not frame.lagging:
                return

    def events_of(self, run: halvard.Run, source: str) -> tuple[np.ndarray, np.ndarray]:
        pulses = [self._sent[pulse][source] for pulse in range(run.first_pulse, run.last_pulse + 1)]
        pixels, times_ns = map(np.concatenate, zip(*pulses, strict=True))
        return pixels, times_ns

    def _play(self) -> None:
        names = ["timing", *self.neutrons(**self.motors), *(["sample"] if self.motors else [])]
        with contextlib.ExitStack() as stack:
            sources = {
                name: stack.enter_context(
                    halvard.Source(self.instrument.name, name, follow_timing=False)
                )
                for name in names
            }
            first = int(60 * time.time())
            for pulse in itertools.count(first):
                if self._ending.wait(max(pulse / 60 - time.time(), 0)):
                    return
                motors = self.motors
                self._sent[pulse] = self.neutrons(**motors)
                sources["timing"].send_pulse(pulse, charge_uah=0.01, jump=pulse == first)
                for name, (pixels, times_ns) in self._sent[pulse].items():
                    sources[name].send_events(pulse, pixels, times_ns, last=True)
                for name, position in motors.items():
                    sources["sample"].send_reading(name, position, pulse)
                if motors:
                    sources["sample"].close_through(pulse)
