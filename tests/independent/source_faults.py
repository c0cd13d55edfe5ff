"""Faults of the sources and viewers, and overload. A part of `Faults`."""

import random
import time

from cluster import in_background, wait_until


class SourceFaults:
    def any_sender(self, name=None):
        sender = self.beam.senders[name or self.draw.choice(list(self.beam.senders))]
        self.notes["victims"].append(sender.name)
        return sender

    def silent_source(self, name=None, seconds=None):
        sender = self.any_sender(name)
        sender.silent = True
        time.sleep(float(seconds or self.draw.choice([1, 3, self.longest_pause])))
        fired, sender.silent = "sent" not in sender.batches[-1], False
        return fired

    def paused_source(self, seconds=None):
        seconds = float(seconds or self.draw.choice([0.05, 2, self.longest_pause]))
        return self.hold([self.any_sender().child.pid], seconds)

    def slow_source(self):
        return self.crawl([self.any_sender().child.pid])

    def closed_source(self):
        """An operator signs a silent source off. It returns, and its backlog is refused."""
        sender = self.any_sender(self.draw.choice(list(self.beam.layout.detectors)))
        sender.never_empty = True
        self.pass_open_pulses()
        sender.silent = True
        time.sleep(1)
        fired = wait_until(sender.is_settled, 30)
        sender.batches[sender.taken]["closed_before"] = True
        fired = self.command("source", "close", self.name, sender.name) and fired
        time.sleep(1)
        sender.silent, count = False, len(sender.batches)

        def is_back():
            """Until then its oldest open pulse may be from before it joined again."""
            saved = [batch for batch in sender.batches[count:] if batch.get("outcome") == "saved"]
            return any(batch["count"] and "closed" in batch["head"] for batch in saved)

        fired, sender.never_empty = wait_until(is_back, 30) and fired, False
        return fired

    def killed_source(self):
        """With a backlog in flight, and at times with its ingest gone as well."""
        sender = self.any_sender()
        lives = len(sender.lives)
        self.hold([sender.child.pid], 0.3)
        time.sleep(self.draw.uniform(0, 0.004))
        self.end([sender.child.pid, *self.choose("ingest", self.draw.randrange(2))])
        return wait_until(lambda: len(sender.lives) > lives, 30)

    def bad_batches(self):
        self.beam.send_bad_batches(self.draw.choice(list(self.beam.layout.detectors)))
        time.sleep(0.5)
        return True

    def wrong_clock(self):
        self.beam.clock_error_ns = self.draw.choice([-86400, -30, 30, 86400]) * 10**9
        self.notes["victims"].append(f"{self.beam.clock_error_ns // 10**9} s")
        fired = self.kill("root") if self.draw.random() < 0.5 else True
        time.sleep(1.5)
        self.beam.clock_error_ns = 0
        return fired

    def pulse_jump(self):
        self.beam.jump_by = self.draw.choice([1, 11, 10**4, 10**10])
        return wait_until(lambda: not self.beam.jump_by, 5)

    def overload(self):
        """Four times the events, while the log nodes and workers run a tenth of the time."""
        self.beam.strength, self.notes["start"] = 4, time.time()
        pids = [p["pid"] for p in self.known if p["role"] in ("log", "worker")]

        def starve(pid):
            while time.time() < self.notes["start"] + 4:
                self.hold([pid], random.uniform(0.1, 0.4))
                time.sleep(0.01)

        for thread in [in_background(starve, pid) for pid in pids]:
            thread.join()
        self.beam.strength = 1
        return "held" in self.notes

    def zombie_source(self):
        """A source is started again while its last life is only paused, with batches in hand."""
        sender = self.any_sender()
        lives, zombie = len(sender.lives), sender.child

        def replace():
            time.sleep(self.draw.uniform(0, 0.3))
            sender.start_again()
            self.notes["struck"] = wait_until(lambda: len(sender.lives) > lives, 30)

        fired = self.hold([zombie.pid], self.draw.choice([0, 0.5]), replace)
        if not wait_until(lambda: zombie.poll(), 30):
            self.notes["failed"] = "the older source did not fail"
        return fired and self.notes["struck"]

    def stuck_viewers(self):
        """They stop reading. They must miss no frame, and slow nobody."""
        self.notes["ridden_out"] = True
        return self.hold([self.viewers], self.longest_pause)
