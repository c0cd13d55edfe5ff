"""Makes every source's batches, pulse by pulse."""

import math
import random
import threading
import time
from itertools import pairwise

from eras import era_of, id_of, in_era
from sources import TOKEN_FILE, Sender, body_of, kind_of

from cluster import in_background, wait_until

# Above this rate the batches come from a pool, since numpy cannot draw them in real time.
POOLED_RATE = 5e6
POOL_SIZE = 16
# What swinging sources multiply their rates by, and how long each of these lasts, in seconds.
LEVELS = 0, 0.001, 0.02, 0.02, 0.2, 0.4, 0.6, 0.9, 1.3, 2
SPELLS = 0, 0.05, 0.3, 1, 3, 9


class Beam:
    """Makes each pulse's batches in real time. A pulse's events come over its whole flight."""

    def __init__(self, cluster, layout, seed, rate, swings=False):
        self.layout, self.rate, self.draw = layout, rate, random.Random(seed)
        rights = "--send", layout.name, "--output", cluster.folder / TOKEN_FILE
        cluster.run("token", "create", "sources", *rights).check_returncode()
        names = [*layout.detectors, *layout.monitors, *layout.sensors, "timing"]
        self.senders = {name: Sender(cluster, layout, name) for name in names}
        self.pulses, self.next_pulse = [], self.draw.randrange(10**3, 2**52)
        self.open_pulses = max(1, math.ceil(layout.flight_ns * layout.hz / 1e9))
        self.clock_error_ns, self.strength, self.jump_by, self.ending = 0, 1, 0, False
        self.jumped_at = self.first_of_era = 0
        self.between_pulses, self.timing_gap = threading.Lock(), None
        self.undeclared, self.losing = [], set()
        self.swings, self.levels, self.swings_at = swings, {}, {}
        for source in [*layout.detectors, *layout.monitors] if rate > POOLED_RATE else []:
            for batch in (self.fresh_events(source) for _ in range(POOL_SIZE)):
                batch["source"] = source
                self.senders[source].pool[kind_of(batch)] = body_of(layout, batch)
        if not wait_until(lambda: all(sender.lives for sender in self.senders.values()), 60):
            raise RuntimeError("the sources could not connect")
        self.thread = in_background(self.play)

    def play(self):
        self.start = time.time()
        while not self.ending:
            time.sleep(max(0, self.start + len(self.pulses) / self.layout.hz - time.time()))
            with self.between_pulses:
                if self.jump_by:
                    self.next_pulse += self.jump_by
                    self.jump_by, self.jumped_at = 0, len(self.pulses)
                self.pulses.append(self.next_pulse)
                jump = len(self.pulses) - self.jumped_at <= self.open_pulses + 1
                self.tick(self.next_pulse, jump)
                self.next_pulse += 1
        for sender in self.senders.values():
            sender.add({"closed": self.next_pulse})
            sender.add({"sign_off": True})
            sender.ended = True

    def begin_era(self, first_id):
        """After a restart of timing. Call it `between_pulses`."""
        lives = {sender: len(sender.lives) for sender in self.senders.values()}
        for sender in lives:
            sender.begin_era()
        self.next_pulse = in_era(era_of(self.next_pulse) + 1, id_of(first_id))
        self.first_of_era = len(self.pulses)
        connected = wait_until(lambda: all(len(s.lives) > n for s, n in lives.items()), 60)
        self.start = time.time() - len(self.pulses) / self.layout.hz
        return connected

    def lose(self, source, pulse):
        sender = self.senders[source]
        first = self.pulses[-self.draw.randint(1, self.open_pulses)]
        lost = [{"first_pulse": first, "last_pulse": pulse}]
        sender.add({"lost": lost, "left_out": 17, "omission": "a buffer overflowed"})
        old = self.pulses[-self.open_pulses - 9]
        sender.add({"late": True}, pulse=old, **self.next_events(source))
        self.losing.remove(source)

    def tick(self, pulse, jump):
        draw, now = self.draw, time.time_ns() + self.clock_error_ns
        veto_bits = draw.choice([0] * 25 + [1, 2, 4])
        declared = dict(pulse=pulse, time_ns=now, charge_uah=draw.random(), veto_bits=veto_bits)  # noqa: C408
        if self.timing_gap in ("silent", "closes") or (self.timing_gap and pulse % 5 == 0):
            self.undeclared.append(pulse)
            if self.timing_gap == "closes":
                self.senders["timing"].add({"closed": pulse + 1})
        else:
            self.senders["timing"].add({"pulses": [declared], "closed": pulse + 1, "jump": jump})
        for source, sensors in self.layout.sensors.items():
            readings = [
                {"name": name, "value": draw.uniform(-9, 999), "pulse": pulse, "time_ns": now}
                for name in sensors
                if draw.random() < 0.2
            ]
            self.senders[source].add({"readings": readings, "closed": pulse + 1, "jump": jump})
        for source in [*self.layout.detectors, *self.layout.monitors]:
            if self.senders[source].away:
                continue
            if source in self.losing:
                self.lose(source, pulse)
            for age in range(min(self.open_pulses, len(self.pulses) - self.first_of_era)):
                of, head = self.pulses[-1 - age], {"jump": jump}
                *packets, last = self.next_packets(source)
                for packet in packets:
                    self.senders[source].add({"jump": jump}, pulse=of, **packet)
                if age == self.open_pulses - 1:
                    head["closed"] = of + 1
                self.senders[source].add(head, pulse=of, **last)

    def swing_soon(self, seconds):
        """Every source changes its rate then."""
        self.swings_at = dict.fromkeys(self.swings_at, time.time() + seconds)

    def level_of(self, source):
        if self.swings and time.time() >= self.swings_at.get(source, 0):
            self.levels[source] = self.draw.choice(LEVELS)
            self.swings_at[source] = time.time() + self.draw.choice(SPELLS)
        return self.levels.get(source, 1) * self.strength

    def fresh_events(self, source):
        mean = self.rate * self.level_of(source) / self.layout.hz / self.open_pulses
        share = 0.01 if source in self.layout.monitors else 1 / len(self.layout.detectors)
        edge = self.draw.choice([2, 255, 511, 512, 513, 1024, 4097])
        count = self.draw.randint(0, int(3 * mean * share))
        if self.levels.get(source) != 0:
            count = self.draw.choice([0, 1, 256, 257, edge, *[count] * 10])
        return {"count": count, "seed": self.draw.getrandbits(60)}

    def next_events(self, source):
        if not (pool := self.senders[source].pool):
            return self.fresh_events(source)
        _, seed, count = self.draw.choice(list(pool))
        return {"count": count, "seed": seed}

    def next_packets(self, source):
        """One time in three, the events come as several packets, which the library joins."""
        events = self.next_events(source)
        if self.senders[source].pool or not events["count"] or self.draw.randrange(3):
            return [events]
        cuts = {0, events["count"], *(self.draw.randrange(events["count"]) for _ in range(3))}
        counts = [end - start for start, end in pairwise(sorted(cuts))]
        return [{"count": count, "seed": self.draw.getrandbits(60)} for count in counts]

    def send_bad_batches(self, source):
        """Events for a pulse that is closed, and for a wild one. Both must be refused."""
        for pulse in self.pulses[-self.open_pulses - 3], self.pulses[-1] + 10**12:
            self.senders[source].add({}, bad=True, pulse=pulse, count=99, seed=1)

    def finish(self):
        self.ending = True
        wait_until(lambda: all(sender.signed_off() for sender in self.senders.values()), 90)
        for sender in self.senders.values():
            sender.abandoned = True
        batches = [batch for sender in self.senders.values() for batch in sender.batches]
        lives = [life for sender in self.senders.values() for life in sender.lives]
        return {"batches": batches, "lives": lives, "is_pooled": self.rate > POOLED_RATE}
