"""Several runs as one table."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._errors import HalvardError
from ._histogram import MOST_BEAM_DOUBT, OF_PULSE, Histogram
from ._records import Run
from ._run_options import Bounds


class _Signal(NamedTuple):
    counts: int
    per_uah: float = math.nan
    error: float = math.nan
    doubt: float = 0
    """Of a histogram, which may have other pulses than its run."""


def _of_sources(run: Run, names: Sequence[str]) -> _Signal:
    sources = [run.sources[name] for name in names]
    if not sources or any(
        one.charge_uah == 0 or one.beam_doubt > MOST_BEAM_DOUBT for one in sources
    ):
        return _Signal(run.exposure.counts)
    return _Signal(
        run.exposure.counts,
        sum(one.counts / one.charge_uah for one in sources),
        math.sqrt(sum(one.counts / one.charge_uah**2 for one in sources)),
    )


def _of_slices(histogram: Histogram, chosen: NDArray[np.bool_]) -> _Signal:
    """Slices' counts add up, and so do their charges, but not their rates."""
    slices = histogram.slices
    charges, doubts = slices.charge_uah, slices.beam_doubt
    if histogram.axes[-1].quantity in OF_PULSE:
        charges, doubts = charges[..., chosen], doubts[..., chosen]
    banks = len(charges) if histogram.counts.ndim > len(histogram.axes) else 1
    doubted = (charges * doubts).reshape(banks, -1).sum(axis=1)
    charges = charges.reshape(banks, -1).sum(axis=1)
    counts = histogram.counts[..., chosen].reshape(banks, -1).sum(axis=1)
    if not (charges > 0).all() or histogram.partly_masked[..., chosen].any():
        return _Signal(int(counts.sum()))
    rates = counts / charges
    error = math.sqrt((rates / charges).sum())
    return _Signal(int(counts.sum()), float(rates.sum()), error, float((doubted / charges).max()))


def _of_bins(histogram: Histogram, within: Bounds | None) -> _Signal:
    chosen = np.full(histogram.counts.shape[-1], True)
    low, high = within or (None, None)
    if low is not None:
        chosen &= histogram.centres >= low
    if high is not None:
        chosen &= histogram.centres <= high
    counts = histogram.counts[..., chosen]
    if any(axis.quantity in OF_PULSE for axis in histogram.axes):
        return _of_slices(histogram, chosen)
    try:
        rates = histogram.normalised()[..., chosen]
    except HalvardError:
        return _Signal(int(counts.sum()))
    variance = (rates**2 / np.maximum(counts, 1)).sum()
    doubt = histogram.exposure.beam_doubt
    return _Signal(int(counts.sum()), float(rates.sum()), math.sqrt(variance), doubt)


class Scan(dict[str, NDArray[Any]]):
    """Columns by name, with a row for each run. `pandas.DataFrame` takes it as it is.

    What is not known is NaN, or None in a column of text. docs/reference/scans.md has the columns.
    """

    def __init__(self, runs: Sequence[Run], signals: Sequence[_Signal]) -> None:
        super().__init__()
        self.runs = runs
        self.units: dict[str, str] = {}
        """Those of the sensors' columns."""
        self._add("run", [run.id for run in runs])
        self._add("title", [run.title for run in runs])
        self._add("seconds", [run.exposure.seconds for run in runs])
        self._add("charge_uah", [run.exposure.charge_uah for run in runs])
        self._add("counts", [signal.counts for signal in signals])
        self._add("counts_per_uah", [signal.per_uah for signal in signals])
        self._add("error_per_uah", [signal.error for signal in signals])
        if any(doubtful := [run.exposure.doubtful_pulses for run in runs]):
            self._add("doubtful_pulses", doubtful)
        pairs = zip(runs, signals, strict=True)
        if any(doubts := [max(run.exposure.beam_doubt, signal.doubt) for run, signal in pairs]):
            self._add("beam_doubt", doubts)
        self._add("file", [(run.file or {}).get("path") for run in runs])
        for name in dict.fromkeys(name for run in runs for name in run.sensors):
            self._add_sensor(name)
        for name in dict.fromkeys(name for run in runs for name in run.exposure.monitors):
            self._add(name, [run.exposure.monitors.get(name) for run in runs])
        for name in dict.fromkeys(name for run in runs for name in run.fields):
            self._add(name, [run.fields.get(name) for run in runs])

    @classmethod
    def of_detectors(cls, runs: Sequence[Run]) -> Scan:
        """Each is divided by its own charge. One that had none in any run is left out."""
        used = list(
            dict.fromkeys(
                name
                for run in runs
                for name, source in run.sources.items()
                if source.charge_uah and name not in run.exposure.monitors
            )
        )
        for run, name in itertools.product(runs, used):
            if name not in run.sources:
                raise HalvardError(f"run {run.id} has no '{name}', which the others have counted")
        return cls(runs, [_of_sources(run, used) for run in runs])

    @classmethod
    def of_histograms(
        cls, runs: Sequence[Run], histograms: Iterable[Histogram], within: Bounds | None
    ) -> Scan:
        return cls(runs, [_of_bins(histogram, within) for histogram in histograms])

    def _add(self, name: str, values: Sequence[Any]) -> str:
        while name in self:
            name += "_"
        known = [value for value in values if value is not None]
        if known and all(isinstance(value, int | float) for value in known):
            self[name] = np.array([math.nan if value is None else value for value in values])
        else:
            self[name] = np.fromiter(values, dtype=object)
        return name

    def _add_sensor(self, name: str) -> None:
        summaries = [run.sensors.get(name) for run in self.runs]
        unit = next(one.unit for one in summaries if one)
        alike = [one if one and one.unit == unit else None for one in summaries]
        for ending, figure in (("", "mean"), ("_min", "min"), ("_max", "max")):
            column = self._add(name + ending, [one and getattr(one, figure) for one in alike])
            self.units[column] = unit
        unknown = [
            one.unknown_pulses if one else run.exposure.good_pulses
            for one, run in zip(alike, self.runs, strict=True)
        ]
        self._add(f"{name}_unknown_pulses", unknown)

    def __str__(self) -> str:
        columns = [
            [name, *(f"{one:.6g}" if isinstance(one, float) else str(one) for one in values)]
            for name, values in self.items()
        ]
        padded = [[cell.rjust(max(map(len, cells))) for cell in cells] for cells in columns]
        return "\n".join("  ".join(row) for row in zip(*padded, strict=True))
