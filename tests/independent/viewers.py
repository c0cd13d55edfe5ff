"""Viewers and an operator that use the Python package, in a process of their own."""

import asyncio
import dataclasses
import json
import random
import threading
import time

import halvard
import numpy as np
from eras import asking_for, era_of, id_of, in_era, with_eras
from raw_api import LiveViews, compact

from cluster import in_background, wait_until

PATIENCE = 300


def charges_of(image, layout):
    """What Python divides each bank of an image by, and the ids with counts that get no rate."""
    if not image.counts.any():
        return {}, []
    normalised = image.normalised()
    unrated = np.isnan(normalised)
    rates = np.bincount(layout.bank, np.where(unrated, 0, normalised))
    counts = np.bincount(layout.bank, np.where(unrated, 0, image.counts))
    banks = {bank["name"]: counts[n] / rates[n] for n, bank in enumerate(layout.banks) if counts[n]}
    return banks, layout.ids[unrated & (image.counts > 0)].tolist()


def picture_of(histogram, kind, layout=None, **more):
    if layout and histogram.name == "image":
        more["charges"], more["unrated"] = charges_of(histogram, layout)
    fields = (
        "era",
        "last_era",
        "name",
        "binning",
        "first_pulse",
        "last_pulse",
        "complete",
        "run",
        "seq",
    )
    return {
        **with_eras({field: getattr(histogram, field, None) for field in fields}),
        "kind": kind,
        "axis": histogram.axis and dataclasses.asdict(histogram.axis),
        "exposure": dataclasses.asdict(histogram.exposure),
        **compact(histogram.counts.ravel()),
        **more,
    }


def view(cluster, layout, with_bins, pipe):
    """Records until it is told the last pulse, and then sends back what it saw."""
    seen = {"summaries": [], "pictures": [], "viewer_errors": [], "resumed": [], "regions": []}
    names, reached = [histogram["name"] for histogram in layout.table["histogram"]], [0]

    def summaries(instrument):
        for frame in instrument.summaries():
            fields = "seq", "first_pulse", "last_pulse", "complete", "events", "run_events"
            fields += "provisional", "era"
            seen["summaries"].append(with_eras({field: getattr(frame, field) for field in fields}))

    def windows(instrument):
        for frame in instrument.windows(*names):
            of = in_era(frame.era, frame.first_pulse), in_era(frame.era, frame.last_pulse)
            seen["pictures"] += [picture_of(frame[name], "window", of=of) for name in names]
            reached[0] = of[1]

    def newest(instrument):
        for frame in instrument.frames("image"):
            seen["pictures"].append(picture_of(frame["image"], "newest"))
            time.sleep(0.3)

    def sums(instrument):
        while True:
            time.sleep(0.7)
            if instrument.state()["last_run"]:
                seen["pictures"].append(picture_of(instrument.histogram("image"), "run so far"))
                seen["pictures"].append(picture_of(instrument.histogram("image", last=2), "last"))

    def old_sums(instrument):
        while True:
            time.sleep(1.5)
            if starts := [f["first_pulse"] for f in seen["summaries"] if not f["provisional"]]:
                era = era_of(random.choice(starts))
                first, last = sorted(random.choices([s for s in starts if era_of(s) == era], k=2))
                since = {"since": id_of(last), "era": era}
                for span, begin in (asking_for(first, last), first), (since, last):
                    old = instrument.histogram("image", **span)
                    seen["pictures"].append(
                        picture_of(old, "old", layout, must_cover=(begin, last))
                    )

    def guarded(viewer):
        instrument = halvard.connect(layout.name, cluster.client_file, patience=PATIENCE)
        while True:
            try:
                viewer(instrument)
            except halvard.HalvardError as error:
                seen["viewer_errors"].append(f"{viewer.__name__}: {error!r}")
                time.sleep(1)

    for viewer in [summaries, windows, newest, sums, old_sums] if with_bins else [summaries]:
        in_background(guarded, viewer)
    roamer = in_background(asyncio.run, LiveViews(cluster, layout, seen).roam())
    last_pulse = pipe.recv()
    if not roamer.is_alive():
        seen["viewer_errors"].append("the viewer of live sums has crashed")
    wait_until(lambda: not with_bins or reached[0] >= last_pulse, 90)
    pipe.send({key: list(values) for key, values in seen.items()})


class Operator:
    """Starts and stops runs back to back, and changes masks and binnings, whatever else happens."""

    def __init__(self, cluster, layout, seed, frames):
        self.cluster, self.layout, self.draw = cluster, layout, random.Random(seed + 1)
        self.instrument = halvard.connect(layout.name, cluster.client_file, patience=PATIENCE)
        self.commands, self.ending, self.frames, self.run_until = [], False, frames, 0
        self.turn, self.era = threading.Lock(), 0  # a fault may give orders in its place
        self.thread = in_background(self.work)

    def work(self):
        self.order_run("start")
        while not wait_until(lambda: self.ending, self.draw.uniform(0.2, 4)):
            orders = self.next_run, self.next_run, self.mask, self.veto, self.rebin, self.backfill
            try:
                with self.turn:
                    self.draw.choice(orders)()
            except halvard.HalvardError as error:
                self.commands.append({"kind": "error", "error": repr(error)})
        self.order_run("stop", "--no-wait")

    def order_run(self, verb, *options):
        for _ in range(20):
            done = self.cluster.run("run", verb, self.layout.name, "--json", *options)
            if done.returncode == 0:
                self.commands.append({"kind": verb, **with_eras(json.loads(done.stdout), self.era)})
                return
            self.commands.append({"kind": "retry", "error": f"run {verb}: {done.stderr}"})

    def next_run(self):
        """Some runs last long enough for a rebuild to need snapshots and the archive."""
        if time.time() > self.run_until:
            self.change_run()
            self.run_until = time.time() + self.draw.choice([0, 0, 0, 15, 45])

    def change_run(self):
        self.order_run("stop", "--no-wait")
        self.order_run("start")

    def note(self, kind, value, at):
        self.commands.append({"kind": kind, "value": value, "at": in_era(self.era, at)})

    def set_at_some_pulse(self, kind, setter, value):
        """Half of the orders are for a pulse that is still to come, and must take effect there."""
        now = id_of(self.frames[-1]["last_pulse"])
        at = self.draw.choice([None, now + self.draw.randint(30, 300)])
        at = at if self.frames[-1]["era"] == self.era else None
        try:
            answer = setter(value, at=at)
        except halvard.RefusedError:
            if at is None:
                raise
            return  # that pulse has passed
        self.note(kind, value, at or answer)

    def mask(self):
        ids = sorted({int(self.draw.choice(self.layout.ids)) for _ in range(40)})
        self.set_at_some_pulse("mask", self.instrument.set_mask, ids)

    def veto(self):
        self.set_at_some_pulse("veto_mask", self.instrument.set_veto_mask, self.draw.randrange(8))

    def veto_now(self):
        bits = self.draw.randrange(8)
        self.note("veto_mask", bits, self.instrument.set_veto_mask(bits))

    def rebin(self, name="d_spacing", backfill=False):
        quantity = self.draw.choice(["d_spacing", "wavelength", "q"])
        low, high = self.draw.uniform(0.1, 1), self.draw.uniform(2, 12)
        bins, groups = self.draw.randint(1, 900), self.draw.randrange(4)
        axis = halvard.Axis(quantity, low, high, bins, self.draw.random() < 0.5)
        at = self.instrument.set_histogram(name, axis, groups_per_bank=groups, backfill=backfill)
        value = {"axis": quantity, "range": [low, high], "bins": bins, "groups_per_bank": groups}
        value.update(name=name, logarithmic=axis.logarithmic, backfill=backfill)
        self.note("histogram", value, at)

    def backfill(self):
        self.rebin("extra", backfill=True)

    def finish(self):
        self.ending = True
        self.thread.join(PATIENCE)
        return {"commands": self.commands}
