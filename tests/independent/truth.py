"""What viewers should have seen, worked out from the sources' and the operator's records alone."""

import bisect
import functools
from collections import Counter, defaultdict
from itertools import chain, pairwise

import numpy as np
from binning import expand
from liveness import stretches_not_live
from sources import events_of, kind_of

# Long sums are put together from stretches of this many pulses, which are summed once.
STRETCHES = 512, 32


def fingerprint(pulses, ids, tofs):
    """A sum over events that does not depend on their order."""
    mixed = ids.astype(np.uint64) << np.uint64(32) | tofs.astype(np.uint32)
    mixed = mixed + np.asarray(pulses, np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    for _ in range(2):
        mixed = (mixed ^ mixed >> np.uint64(31)) * np.uint64(0xBF58476D1CE4E5B9)
    return int(mixed.sum())


class Truth:
    def __init__(self, layout, record):
        self.layout, self.orders = layout, defaultdict(list)
        given = [order for order in record.get("commands", []) if "value" in order]
        for order in sorted(given, key=lambda order: order["at"]):
            name = order["value"]["name"] if order["kind"] == "histogram" else None
            self.orders[order["kind"], name].append(order)
        self.first_mask = layout.table.get("mask", [])
        self.kinds, self.masks, self.histograms = defaultdict(list), {}, {}
        self.sift = functools.cache(self.sift)
        self.kept_bins = functools.lru_cache(2000)(self.bins_of_parts)
        self.is_pooled = record.get("is_pooled")
        self.tally = functools.cache(self.tally)
        self.kept_stretch = functools.lru_cache(1000)(self.stretch)
        self.tallies, self.readings = defaultdict(Counter), defaultdict(list)
        self.kept, self.due = defaultdict(list), defaultdict(float)
        for line in record.get("ledger", []):
            self.tallies[line["pulse"]].update(events=line["events"], pulses=1)
            self.readings[line["pulse"]] = [(r["name"], r["value"]) for r in line["readings"]]
            self.due[line["pulse"]] = line["time_ns"] / 1e9 + 1 / layout.hz
        saved = [batch for batch in record.get("batches", []) if batch.get("outcome") == "saved"]
        self.counting = [*layout.detectors, *layout.monitors]
        self.not_live = {
            source: stretches_not_live(
                b for b in record.get("batches", []) if b["source"] == source
            )
            for source in self.counting
        }
        for batch in saved:
            self.add_head(batch["head"], batch["due"])
        for batch in saved:
            if "count" in batch and not batch["head"].get("late"):
                self.add_events(batch)
        self.pulses = sorted(p for p, t in self.tallies.items() if t["pulses"] or t["events"])
        self.declared = [pulse for pulse in self.pulses if self.tallies[pulse]["pulses"]]
        self.long_gaps = [
            pulse
            for before, after in pairwise(self.declared)
            if after - before > layout.hz + 1
            for pulse in self.between(before + 1, after - 1)
        ]

    def is_live(self, source, pulse):
        return not any(first <= pulse < end for first, end in self.not_live[source])

    def setting(self, kind, pulse, first_value, name=None):
        orders = self.orders[kind, name]
        count = bisect.bisect_right(orders, pulse, key=lambda order: order["at"])
        return orders[count - 1]["value"] if count else first_value

    def histogram_at(self, name, pulse):
        first = next((h for h in self.layout.table["histogram"] if h["name"] == name), None)
        return self.setting("histogram", pulse, first, name)

    def add_head(self, head, due):
        if "closed" in head:
            self.due[head["closed"] - 1] = max(due, self.due[head["closed"] - 1])
        for reading in head.get("readings", []):
            self.readings[reading["pulse"]].append((reading["name"], reading["value"]))
        for declared in head.get("pulses", []):
            pulse, first_bits = declared["pulse"], self.layout.table.get("veto_mask", 2**32 - 1)
            good = not declared["veto_bits"] & self.setting("veto_mask", pulse, first_bits)
            charge = good * declared["charge_uah"]
            exposure = {"pulses": 1, "good_pulses": int(good), "charge_uah": charge}
            self.tallies[pulse].update(exposure)
            for source in (source for source in self.counting if self.is_live(source, pulse)):
                self.tallies[pulse].update({(source, k): v for k, v in exposure.items()})

    def events_of_kind(self, kind):
        return events_of(self.layout, dict(zip(("source", "seed", "count"), kind, strict=True)))

    def sift(self, kind, mask):
        """A batch's unknown and masked events, and the rows and flight times of the rest."""
        ids, tofs = self.events_of_kind(kind)
        if ids is None:
            return 0, 0, None, tofs
        rows = self.layout.rows_of(kind[0], ids)
        masked = (rows >= 0) & self.masks[mask][rows]
        keep = (rows >= 0) & ~masked
        return int((rows < 0).sum()), int(masked.sum()), rows[keep].astype(np.int32), tofs[keep]

    def add_events(self, batch):
        source, pulse, tally = batch["source"], batch["pulse"], self.tallies[batch["pulse"]]

        def count(field, events=batch["count"]):
            tally.update({field: events, (source, field): events})

        count("events")
        self.kinds[pulse].append(kind_of(batch))
        if not tally["pulses"]:
            return count("undeclared")
        if not tally["good_pulses"]:
            return count("vetoed")
        if not self.is_live(source, pulse):
            return count("not_live")
        mask = self.setting("mask", pulse, self.first_mask)
        if id(mask) not in self.masks:
            self.masks[id(mask)] = np.isin(self.layout.ids, expand(mask))
        unknown, masked, rows, _ = self.sift(kind_of(batch), id(mask))
        count("unknown", unknown)
        count("masked", masked)
        if rows is None:
            tally.update({("monitor", source): batch["count"], (source, "counts"): batch["count"]})
        else:
            count("counts", len(rows))
        self.kept[pulse, source if rows is None else None].append((kind_of(batch), id(mask)))
        return None

    def fingerprint(self, first, last):
        total = 0
        for pulse in self.between(first, last):
            for ids, tofs in map(self.events_of_kind, self.kinds[pulse]):
                total += fingerprint([pulse], 0 * tofs if ids is None else ids, tofs)
        return total % 2**64

    def bins_of_parts(self, key, parts):
        _, _, rows, tofs = zip(*(self.sift(*part) for part in parts), strict=True)
        rows = None if rows[0] is None else np.concatenate(rows)
        bins = self.layout.bins_of(self.histograms[key], rows, np.concatenate(tofs))
        return bins.astype(np.int32)

    def between(self, first, last):
        start = bisect.bisect_left(self.pulses, first)
        return self.pulses[start : bisect.bisect_right(self.pulses, last)]

    def tally(self, first, last):
        total = Counter()
        for pulse in self.between(first, last):
            total.update(self.tallies[pulse])
        return total

    def counts(self, histogram, first, last):
        """Every bin of a histogram over these pulses."""
        self.histograms[key := repr(histogram)] = histogram
        start, end = bisect.bisect_left(self.pulses, first), bisect.bisect_right(self.pulses, last)
        total = np.zeros(self.layout.size_of(histogram), np.int64)
        while start < end:
            size = next((s for s in STRETCHES if start % s == 0 and start + s <= end), None)
            stop = start + size if size else min(end, start + STRETCHES[-1] - start % STRETCHES[-1])
            total += (self.kept_stretch if size else self.stretch)(key, start, stop)
            start = stop
        return total

    def stretch(self, key, start, stop):
        histogram, by_repeats = self.histograms[key], defaultdict(list)
        parts = (self.kept[pulse, histogram.get("monitor")] for pulse in self.pulses[start:stop])
        for part, repeats in Counter(chain.from_iterable(parts)).items():
            by_repeats[repeats].append(part)
        total = np.zeros(self.layout.size_of(histogram), np.int64)
        for repeats, parts in by_repeats.items():
            if self.is_pooled:
                bins = np.concatenate([self.kept_bins(key, (part,)) for part in parts])
            else:
                bins = self.bins_of_parts(key, parts)
            total += repeats * np.bincount(bins, minlength=total.size)
        return total
