"""The bin rule of docs/reference/instrument.md in numpy, for banks on an arc and linear axes."""

import numpy as np


def _sine(degrees):
    x, series = degrees * 0.017453292519943295, 1.0
    for n in range(40, 0, -2):
        series = 1 - series * (x * x) / (n * (n + 1))
    return x * series


def difc_of(moderator_distance, bank):
    row, column = np.divmod(np.arange(bank["width"] * bank["height"]), bank["width"])
    first, last = bank["two_theta"]
    two_theta = first + (last - first) * column / (bank["width"] - 1)
    x = bank["distance"] * _sine(two_theta)
    y = (row - (bank["height"] - 1) / 2) * bank["pixel_height"]
    z = bank["distance"] * _sine(90 - abs(two_theta))
    l2 = np.sqrt(x * x + y * y + z * z)
    return 505.556827 * (moderator_distance + l2) * np.sqrt((1 - z / l2) / 2)


class Binning:
    """For an `[[instrument]]` table in which each bank is a source of its own."""

    def __init__(self, instrument):
        self.banks = {bank["name"]: bank for bank in instrument["bank"]}
        self.histograms = {spec["name"]: spec for spec in instrument["histogram"]}
        self._difc = {
            name: difc_of(instrument["moderator_distance"], bank)
            for name, bank in self.banks.items()
        }

    def size(self, histogram):
        spec = self.histograms[histogram]
        if "axis" not in spec:
            return sum(map(len, self._difc.values()))
        return spec["bins"] * max(1, spec.get("groups_per_bank", 0) * len(self.banks))

    def bins(self, histogram, source, pixels, tofs_ns):
        """The bin of each event that has one."""
        spec = self.histograms[histogram]
        if "monitor" in spec or source not in self.banks:
            covered = spec.get("monitor") == source
            return on_axis(spec, tofs_ns / 1000.0, 0) if covered else np.empty(0, np.int64)

        bank, difc = list(self.banks).index(source), self._difc[source]
        position = pixels.astype(np.int64) - self.banks[source]["first_id"]
        known = (position >= 0) & (position < len(difc))
        position, microseconds = position[known], tofs_ns[known] / 1000.0
        if "axis" not in spec:
            return sum(map(len, list(self._difc.values())[:bank])) + position
        groups = spec.get("groups_per_bank", 0)
        value = {"tof": microseconds, "d_spacing": microseconds / difc[position]}[spec["axis"]]
        return on_axis(spec, value, bank * groups + position * groups // len(difc))


def on_axis(spec, value, group):
    (low, high), bins = spec["range"], spec["bins"]
    edges = low + (high - low) * np.arange(bins + 1) / bins
    edges[-1] = high
    k = np.searchsorted(edges, value, side="right") - 1
    return (group * bins + k)[(k >= 0) & (k < bins)]
