"""The bin rule, written from docs/reference/instrument.md alone."""

import tomllib

import numpy as np


def expand(ranges):
    parts = [np.arange(r[0], r[1] + 1) if isinstance(r, list) else np.array([r]) for r in ranges]
    return np.concatenate(parts) if parts else np.zeros(0, np.int64)


def ramp(ends, index, count):
    return ends[0] + (ends[1] - ends[0]) * index / max(count - 1, 1)


def sine(degrees):
    x, series = degrees * 0.017453292519943295, 1.0
    for n in range(40, 0, -2):
        series = 1 - series * (x * x) / (n * (n + 1))
    return x * series


def edges_of(histogram):
    (low, high), bins = map(float, histogram["range"]), histogram["bins"]
    if histogram.get("logarithmic"):
        step, root, fraction = 1.0, high / low, 1.0 / bins
        for _ in range(64):
            root, fraction = np.sqrt(root), fraction * 2
            if fraction >= 1:
                step, fraction = step * root, fraction - 1
        edges = np.cumprod([low] + [step] * bins)
    else:
        edges = low + (high - low) * np.arange(bins + 1) / bins
    edges[-1] = high
    return edges


def pixels_of(bank, moderator):
    """A bank's ids, flight paths and DIFCs, by position."""
    count = bank["width"] * bank["height"]
    position = np.arange(count)
    row, column = np.divmod(position, bank["width"])
    if "ids" in bank:
        ids = expand(bank["ids"])
    else:
        ids = bank["first_id"] + row * bank.get("row_stride", bank["width"]) + column
    if "difc" in bank:
        path = np.full(count, float(moderator + bank["distance"]))
        return ids, path, ramp(bank["difc"], position, count)
    if "two_theta" in bank:
        angle = ramp(bank["two_theta"], column, bank["width"])
        x, z = bank["distance"] * sine(angle), bank["distance"] * sine(90 - abs(angle))
        y = (row - (bank["height"] - 1) / 2) * bank.get("pixel_height", 0)
    else:
        steps = zip(bank["first_pixel"], bank["column_step"], bank["row_step"], strict=True)
        x, y, z = (first + column * across + row * up for first, across, up in steps)
    l2 = np.sqrt(x * x + y * y + z * z)
    return ids, moderator + l2, 505.556827 * (moderator + l2) * np.sqrt((1 - z / l2) / 2)


class Layout:
    """The first instrument of a facility file, with a row for each pixel in image order."""

    def __init__(self, text):
        self.table = table = tomllib.loads(text)["instrument"][0]
        self.name, self.hz, self.banks = table["name"], table["pulse_hz"], table["bank"]
        self.flight_ns = int(table.get("longest_flight_time_ms", 1000 / self.hz) * 1e6)
        columns = [pixels_of(bank, table["moderator_distance"]) for bank in self.banks]
        self.ids, self.path, self.difc = map(np.concatenate, zip(*columns, strict=True))
        self.sizes = np.array([len(ids) for ids, _, _ in columns])
        self.bank = np.repeat(np.arange(len(columns)), self.sizes)
        self.position = np.concatenate([np.arange(size) for size in self.sizes])
        self.monitors = {m["name"]: m.get("flight_path") for m in table.get("monitor", [])}
        self.sensors, self.detectors = {}, {}
        for sensor in table.get("sensor", []):
            self.sensors.setdefault(sensor.get("source", "sample"), []).append(sensor["name"])
        owners = np.array([bank.get("source", bank["name"]) for bank in self.banks])[self.bank]
        for source in dict.fromkeys(owners):
            rows = np.flatnonzero(owners == source)
            rows = rows[np.argsort(self.ids[rows])]
            self.detectors[str(source)] = self.ids[rows], rows

    def rows_of(self, source, ids):
        """Each id's row, or -1 if it is in none of this source's banks."""
        known, rows = self.detectors[source]
        at = np.minimum(np.searchsorted(known, ids), len(known) - 1)
        return np.where(known[at] == ids, rows[at], -1)

    def size_of(self, histogram):
        if "axis" not in histogram:
            return len(self.ids)
        return histogram["bins"] * max(1, histogram.get("groups_per_bank", 0) * len(self.banks))

    def bins_of(self, histogram, rows, tofs_ns):
        """The bins of the events that fall inside. `rows` is None for a monitor's."""
        if "axis" not in histogram:
            return rows
        if "region" in histogram:
            inside = np.isin(self.ids[rows], expand(histogram["region"]))
            rows, tofs_ns = rows[inside], tofs_ns[inside]
        value = tofs_ns / 1000.0
        if histogram["axis"] == "wavelength":
            path = self.monitors[histogram["monitor"]] if rows is None else self.path[rows]
            value = 3.956034006e-3 * value / path
        elif histogram["axis"] != "tof":
            value = value / self.difc[rows]
        if histogram["axis"] == "q":
            with np.errstate(divide="ignore"):
                value = 6.283185307179586 / value
        k = np.searchsorted(edges_of(histogram), value, side="right") - 1
        inside = (k >= 0) & (k < histogram["bins"])
        if groups := histogram.get("groups_per_bank"):
            bank = self.bank[rows]
            group = bank * groups + self.position[rows] * groups // self.sizes[bank]
            k = k + group * histogram["bins"]
        return k[inside]
