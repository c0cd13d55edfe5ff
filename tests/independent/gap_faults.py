"""Gaps in timing, lost banks, restarts of timing and late commands. A part of `Faults`."""

import time

from cluster import in_background, wait_until


class GapFaults:
    def any_counter(self):
        layout = self.beam.layout
        return self.any_sender(self.draw.choice([*layout.detectors, *layout.monitors]))

    def pass_open_pulses(self):
        count = len(self.beam.pulses) + self.beam.open_pulses + 2
        wait_until(lambda: len(self.beam.pulses) > count, 10)

    def timing_gap(self, how, seconds=None):
        """The detectors go on. Timing is `silent`, only `closes`, or skips every `fifth` pulse."""
        before, self.beam.timing_gap = len(self.beam.undeclared), how
        time.sleep(float(seconds or self.draw.choice([0.3, 2, 5])))
        fired = self.draw.random() < 0.5 or self.kill_any()
        self.beam.timing_gap = None
        return fired and len(self.beam.undeclared) > before

    def declared_loss(self):
        """A readout says that open pulses are spoilt, and sends other events late."""
        sender = self.any_counter()
        count = len(sender.batches)
        for _ in range(3):
            self.beam.losing.add(sender.name)
            time.sleep(self.draw.uniform(0.05, 0.5))
        fired = self.draw.random() < 0.5 or self.kill_any()
        return fired and any("lost" in batch["head"] for batch in sender.batches[count:])

    def bank_signs_off(self):
        sender = self.any_counter()
        lives, sender.never_empty = len(sender.lives), True
        self.pass_open_pulses()
        with self.beam.between_pulses:
            sender.leave()
        fired = wait_until(lambda: sender.child.poll() is not None, 30)
        time.sleep(self.draw.choice([0.3, 3]))
        fired = (self.draw.random() < 0.5 or self.kill_any()) and fired
        sender.connects = True
        fired = wait_until(lambda: len(sender.lives) > lives, 30) and fired
        self.pass_open_pulses()
        sender.away = False
        self.pass_open_pulses()
        sender.never_empty = False
        return fired

    def timing_restart(self, victim=None):
        """Pulse IDs begin again, among the old ones or anywhere. One source has a backlog."""
        beam, senders = self.beam, list(self.beam.senders.values())
        with self.operator.turn:
            behind = self.any_counter()
            behind.silent = True
            time.sleep(0.5)
            with beam.between_pulses:
                fired = wait_until(lambda: all(sender.is_settled() for sender in senders), 30)
                killing = victim and in_background(self.end, self.choose(victim))
                fired = self.command("timing", "restart", self.name) and fired
                if killing:
                    killing.join()
                fired = (
                    beam.begin_era(self.draw.choice([beam.pulses[-150:][0], 1, 10**12])) and fired
                )
                self.operator.era += 1
                self.operator.order_run("start")
        return fired

    def stale_commands(self, role):
        """Each of a role sleeps through the end of a run and more commands than are remembered."""

        def give_orders():
            self.operator.change_run()
            for _ in range(135):
                self.operator.veto_now()
                time.sleep(0.05)  # the limit is 20 a second

        with self.operator.turn:
            return all(self.hold([pid], 0, give_orders) for pid in self.choose(role, 2))

    def killed_mid_batch(self):
        """Again and again, with pieces at some log nodes and not at others, or with no record."""
        sender, fired = self.any_sender(self.draw.choice(list(self.beam.layout.detectors))), True
        logs = sum(process["role"] == "log" for process in self.known)
        for _ in range(5):
            lives = len(sender.lives)

            def kill_it():
                time.sleep(self.draw.uniform(0.01, 0.15))
                self.notes["struck"] = self.end([sender.child.pid])

            role, count = self.draw.choice([("log", 1), ("log", logs - 1), ("ingest", 9)])
            self.hold(self.choose(role, count), self.draw.choice([0, 0.2]), kill_it)
            fired &= wait_until(lambda n=lives: len(sender.lives) > n, 30) and self.notes["struck"]
            time.sleep(0.2)
        return fired
