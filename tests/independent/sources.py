"""Plays every source through `halvard send`, and records each batch and what became of it."""

import contextlib
import fcntl
import json
import math
import multiprocessing
import random
import subprocess
import threading
import time
from itertools import takewhile

import numpy as np

from cluster import in_background, wait_until

# Above this rate the batches come from a pool, since numpy cannot draw them in real time.
POOLED_RATE = 5e6
POOL_SIZE = 16


def reshape(draw, ids, tofs):
    """Now and then, a batch that is at an extreme of whatever sorts and packs it."""
    shape = draw.integers(40)
    if shape == 0:
        ids[:] = ids[-1:]
    elif shape == 1:
        tofs[:] = tofs[-1:]
    elif shape == 2:
        ids[:], tofs[:] = ids[-1:], tofs[-1:]
    elif shape in (3, 4):
        ids[:] = np.sort(ids)[:: 1 if shape == 3 else -1]
    elif shape == 5:
        tofs.sort()
    elif shape == 6:
        ids[::2] = draw.integers(0, 2**32, len(ids[::2]))
    elif shape == 7:
        tofs[:] = draw.integers(-(2**31), 2**31, len(tofs))
    elif shape == 8:
        ids[:1], ids[-1:] = 2**32 - 1, 0
    elif shape == 9:
        ids[:] = ids.min(initial=2**32 - 1) + np.arange(len(ids))


def events_of(layout, batch):
    """A batch's ids (None for a monitor) and flight times, which follow from its seed."""
    draw, count = np.random.default_rng(batch["seed"]), batch["count"]
    tofs = draw.integers(0, layout.flight_ns, count, dtype=np.int32)
    tofs[::5] -= tofs[::5] % 100_000  # on the edges of round bins
    tofs[7::101] = draw.choice([-1, 0, 2**31 - 1, -(2**31)], len(tofs[7::101]))
    if batch["source"] in layout.monitors:
        return None, tofs
    known = layout.detectors[batch["source"]][0]
    ids = draw.choice(known, count)
    ids[::3] = known[len(known) // 2]
    ids[5::53] += 1  # into the gaps
    ids[11::211] = draw.choice(layout.ids, len(ids[11::211]))  # other sources' pixels
    reshape(draw, ids, tofs)
    return ids.astype(np.uint32), tofs


def kind_of(batch):
    """Batches of one kind have the same events."""
    return batch["source"], batch["seed"], batch["count"]


def body_of(layout, batch):
    ids, tofs = events_of(layout, batch)
    return (b"" if ids is None else ids.tobytes()) + tofs.tobytes()


def draw_bodies(layout, pipe):
    with contextlib.suppress(EOFError):
        while True:
            pipe.send([body_of(layout, batch) for batch in pipe.recv()])


class Drawer:
    """Draws events in a process of its own. Among the check's threads, each call of numpy would
    wait its turn for the interpreter, and on a busy machine a source would fall seconds behind."""

    def __init__(self, layout):
        self.lock, (self.pipe, far_end) = threading.Lock(), multiprocessing.Pipe()
        fresh = multiprocessing.get_context("spawn")
        fresh.Process(target=draw_bodies, args=(layout, far_end), daemon=True).start()
        self.bodies_of([])

    def bodies_of(self, batches):
        with self.lock:
            self.pipe.send([dict(batch) for batch in batches])
            return self.pipe.recv()


class Sender:
    """One source. After a crash it resumes from the cursor in its standing."""

    def __init__(self, cluster, layout, name):
        self.cluster, self.layout, self.name = cluster, layout, name
        self.batches, self.lives, self.pool = [], [], {}
        self.silent = self.ended = self.abandoned = False
        self.generation, self.news = 0, threading.Event()
        self.drawer = Drawer(layout) if name in (*layout.detectors, *layout.monitors) else None
        self.start_again()

    def start_again(self):
        """Starts a new life, and leaves any present one to go on as a zombie."""
        self.generation += 1
        in_background(self.keep_sending, self.generation)

    def waiting(self):
        """For how many seconds the oldest batch without an outcome has been due."""
        open_ones = list(takewhile(lambda batch: "outcome" not in batch, reversed(self.batches)))
        return time.time() - open_ones[-1]["due"] if open_ones else 0

    def keep_sending(self, generation):
        while generation == self.generation and not (self.abandoned or self.signed_off()):
            arguments = "send", self.layout.name, self.name, "--own-watermarks", "--wait", 120
            self.child = self.cluster.spawn(*arguments, stdin=subprocess.PIPE, bufsize=0)
            with contextlib.suppress(OSError):
                fcntl.fcntl(self.child.stdin, fcntl.F_SETPIPE_SZ, 1 << 20)
            self.live(self.child, generation)
            time.sleep(0.05)

    def signed_off(self):
        return self.ended and "outcome" in self.batches[-1]

    def live(self, child, generation):
        lines = (json.loads(line) for line in open(child.stdout.fileno(), closefd=False))  # noqa: SIM115
        standing = next(lines, {})
        if standing.get("type") != "ready":
            return
        saved = [n for n, batch in enumerate(self.batches) if batch.get("outcome") == "saved"]
        cursor = int(standing["cursor"] or -1)
        life = {"source": self.name, "cursor": cursor, "last_saved": max(saved, default=-1)}
        self.lives.append(life)
        heir = len(self.lives)
        for batch in self.batches[: cursor + 1]:
            batch.setdefault("outcome", "refused" if batch["bad"] else "saved")
        writer = in_background(self.write, child, cursor + 1)
        for line in lines:
            if generation != self.generation:
                # Whatever a zombie is told is saved must be in its heir's standing.
                if line["type"] == "saved" and wait_until(lambda: self.lives[heir:], 60):
                    known = self.lives[heir]["last_saved"]
                    self.lives[heir]["last_saved"] = max(known, cursor + line["batch"])
            elif line["type"] in ("saved", "refused"):
                batch = self.batches[cursor + line["batch"]]
                batch.update(outcome=line["type"], answered=time.time(), reason=line.get("reason"))
            elif line["type"] == "failed" and not self.signed_off():
                # After signing off it only sums up the refusals, which are judged one by one.
                life["failed"] = line["reason"]
        child.wait()
        writer.join()

    def encode(self, numbers):
        batches = [self.batches[number] for number in numbers]
        unpooled = [b for b in batches if "count" in b and kind_of(b) not in self.pool]
        drawn = iter(self.drawer.bodies_of(unpooled) if unpooled else [])
        for number, batch in zip(numbers, batches, strict=True):
            head, body = {**batch["head"], "cursor": str(number)}, b""
            if "count" in batch:
                pixels = self.name not in self.layout.monitors
                head.update(pulse=batch["pulse"], events=batch["count"], pixels=pixels)
                body = self.pool[kind_of(batch)] if kind_of(batch) in self.pool else next(drawn)
            yield json.dumps(head).encode() + b"\n", body

    def write(self, child, number):
        """Encodes while it is silent too, so that a backlog goes as fast as it is taken."""
        backlog = []
        with contextlib.suppress(BrokenPipeError), child.stdin as pipe:
            while child.poll() is None and not (self.ended and number == len(self.batches)):
                backlog += self.encode(range(number + len(backlog), len(self.batches)))
                if self.silent or not backlog:
                    self.news.wait(0.05)
                    self.news.clear()
                    continue
                for batch in self.batches[number : number + len(backlog)]:
                    batch.setdefault("sent", time.time())
                for rest in (memoryview(part) for parts in backlog for part in parts):
                    while rest:
                        rest = rest[pipe.write(rest) :]
                number, backlog = number + len(backlog), []

    def add(self, head, bad=False, **events):
        batch = {"source": self.name, "head": head, "bad": bad, "due": time.time(), **events}
        self.batches.append(batch)
        self.news.set()


class Beam:
    """Makes each pulse's batches in real time. A pulse's events come over its whole flight."""

    def __init__(self, cluster, layout, seed, rate):
        self.layout, self.rate, self.draw = layout, rate, random.Random(seed)
        names = [*layout.detectors, *layout.monitors, *layout.sensors, "timing"]
        self.senders = {name: Sender(cluster, layout, name) for name in names}
        self.pulses, self.next_pulse = [], self.draw.randrange(10**3, 2**52)
        self.open_pulses = max(1, math.ceil(layout.flight_ns * layout.hz / 1e9))
        self.clock_error_ns, self.strength, self.jump_by, self.ending = 0, 1, 0, False
        self.jumped_at = 0
        for source in [*layout.detectors, *layout.monitors] if rate > POOLED_RATE else []:
            for batch in (self.fresh_events(source) for _ in range(POOL_SIZE)):
                batch["source"] = source
                self.senders[source].pool[kind_of(batch)] = body_of(layout, batch)
        if not wait_until(lambda: all(sender.lives for sender in self.senders.values()), 60):
            raise RuntimeError("the sources could not connect")
        self.thread = in_background(self.play)

    def play(self):
        start = time.time()
        while not self.ending:
            time.sleep(max(0, start + len(self.pulses) / self.layout.hz - time.time()))
            if self.jump_by:
                self.next_pulse += self.jump_by
                self.jump_by, self.jumped_at = 0, len(self.pulses)
            self.pulses.append(self.next_pulse)
            self.tick(self.next_pulse, len(self.pulses) - self.jumped_at <= self.open_pulses + 1)
            self.next_pulse += 1
        for sender in self.senders.values():
            sender.add({"closed": self.next_pulse})
            sender.add({"sign_off": True})
            sender.ended = True

    def tick(self, pulse, jump):
        draw, now = self.draw, time.time_ns() + self.clock_error_ns
        veto_bits = draw.choice([0] * 25 + [1, 2, 4])
        declared = dict(pulse=pulse, time_ns=now, charge_uah=draw.random(), veto_bits=veto_bits)  # noqa: C408
        self.senders["timing"].add({"pulses": [declared], "closed": pulse + 1, "jump": jump})
        for source, sensors in self.layout.sensors.items():
            readings = [
                {"name": name, "value": draw.uniform(-9, 999), "pulse": pulse, "time_ns": now}
                for name in sensors
                if draw.random() < 0.2
            ]
            self.senders[source].add({"readings": readings, "closed": pulse + 1, "jump": jump})
        for source in [*self.layout.detectors, *self.layout.monitors]:
            for age in range(min(self.open_pulses, len(self.pulses))):
                of, head = self.pulses[-1 - age], {"jump": jump}
                if age == self.open_pulses - 1:
                    head["closed"] = of + 1
                self.senders[source].add(head, pulse=of, **self.next_events(source))

    def fresh_events(self, source):
        mean = self.rate * self.strength / self.layout.hz / self.open_pulses
        share = 0.01 if source in self.layout.monitors else 1 / len(self.layout.detectors)
        edge = self.draw.choice([2, 255, 511, 512, 513, 1024, 4097])
        count = self.draw.randint(0, int(3 * mean * share))
        count = self.draw.choice([0, 1, 256, 257, edge, *[count] * 10])
        return {"count": count, "seed": self.draw.getrandbits(60)}

    def next_events(self, source):
        if not (pool := self.senders[source].pool):
            return self.fresh_events(source)
        _, seed, count = self.draw.choice(list(pool))
        return {"count": count, "seed": seed}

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
