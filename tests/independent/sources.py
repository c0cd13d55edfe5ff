"""Plays every source through `halvard send`, and records each batch and what became of it."""

import contextlib
import fcntl
import json
import multiprocessing
import subprocess
import threading
import time
from itertools import takewhile

import numpy as np
from eras import id_of, without_eras

from cluster import in_background, wait_until

TOKEN_FILE = "sources.toml"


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
        # Without `connects` it starts no life, and while it is `away` the beam gives it nothing.
        self.connects, self.away = True, False
        # The manual does not say what a batch of no events does to a source's live pulses.
        self.never_empty = False
        self.first_of_era = self.taken = 0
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

    def leave(self):
        self.connects, self.away = False, True
        self.add({"sign_off": True})

    def is_settled(self):
        """All that it will send for now has an outcome."""
        sent = self.batches[self.first_of_era : self.taken if self.silent else None]
        return not sent or "outcome" in sent[-1]

    def begin_era(self):
        """Gives up its backlog, and connects afresh."""
        self.generation += 1
        self.child.kill()
        self.child.wait()
        for batch in self.batches[self.taken :]:
            batch["outcome"] = "given up"
        self.first_of_era, self.silent = len(self.batches), False
        self.start_again()

    def keep_sending(self, generation):
        while generation == self.generation and not (self.abandoned or self.signed_off()):
            if not self.connects and "outcome" in self.batches[-1]:
                time.sleep(0.02)
                continue
            arguments = "send", self.layout.name, self.name, "--own-watermarks", "--wait", 120
            if len(self.lives) % 3 < 2:  # the third life is a member of the cluster
                arguments += "--cluster", self.cluster.folder / TOKEN_FILE
            self.child = self.cluster.spawn(*arguments, stdin=subprocess.PIPE, bufsize=0)
            with contextlib.suppress(OSError):
                fcntl.fcntl(self.child.stdin, fcntl.F_SETPIPE_SZ, 1 << 20)
            self.live(self.child, generation)
            time.sleep(0.05)

    def goes_on(self):
        return not self.ended and (self.connects or "sign_off" not in self.batches[-1]["head"])

    def signed_off(self):
        return self.ended and "outcome" in self.batches[-1]

    def live(self, child, generation):
        lines = (json.loads(line) for line in open(child.stdout.fileno(), closefd=False))  # noqa: SIM115
        standing = next(lines, {})
        if standing.get("type") != "ready":
            return
        saved = [n for n, batch in enumerate(self.batches) if batch.get("outcome") == "saved"]
        cursor = max(int(standing["cursor"] or -1), self.first_of_era - 1)
        life = {"source": self.name, "cursor": cursor, "last_saved": max(saved, default=-1)}
        self.lives.append(life)
        heir = len(self.lives)
        for batch in self.batches[: cursor + 1]:
            batch.setdefault("outcome", "refused" if batch["bad"] else "saved")
        # Other events take the place of those not saved, so that none of the old may be counted.
        for batch in self.batches[cursor + 1 : self.taken]:
            if "seed" in batch and not self.pool and batch.get("outcome") != "saved":
                batch["seed"] += 1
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
                life.update(failed=line["reason"], failed_at=time.time())
        child.wait()
        writer.join()

    def encode(self, numbers):
        batches = [self.batches[number] for number in numbers]
        unpooled = [b for b in batches if "count" in b and kind_of(b) not in self.pool]
        drawn = iter(self.drawer.bodies_of(unpooled) if unpooled else [])
        for number, batch in zip(numbers, batches, strict=True):
            head, body = {**without_eras(batch["head"]), "cursor": str(number)}, b""
            if "count" in batch:
                pixels = self.name not in self.layout.monitors
                head.update(pulse=id_of(batch["pulse"]), events=batch["count"], pixels=pixels)
                body = self.pool[kind_of(batch)] if kind_of(batch) in self.pool else next(drawn)
            yield json.dumps(head).encode() + b"\n", body

    def write(self, child, number):
        """Encodes while it is silent too, so that a backlog goes as fast as it is taken."""
        backlog = []
        with contextlib.suppress(BrokenPipeError), child.stdin as pipe:
            while child.poll() is None and (number < len(self.batches) or self.goes_on()):
                backlog += self.encode(range(number + len(backlog), len(self.batches)))
                if self.silent or not backlog:
                    self.news.wait(0.05)
                    self.news.clear()
                    continue
                self.taken = max(self.taken, number + len(backlog))
                for batch in self.batches[number : number + len(backlog)]:
                    batch.setdefault("sent", time.time())
                for rest in (memoryview(part) for parts in backlog for part in parts):
                    while rest:
                        rest = rest[pipe.write(rest) :]
                number, backlog = number + len(backlog), []

    def add(self, head, bad=False, **events):
        batch = {"source": self.name, "head": head, "bad": bad, "due": time.time(), **events}
        if "count" in batch and (self.never_empty or len(self.batches) == self.first_of_era):
            batch["count"] = max(batch["count"], 1)
        if len(self.batches) == self.first_of_era:
            batch["closed_before"] = True
        self.batches.append(batch)
        self.news.set()
