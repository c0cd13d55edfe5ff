"""Several runs as one table."""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._errors import HalvardError
from ._histogram import Axis, centres_of
from ._records import Json, Run
from ._results import Result
from ._run_options import Bounds


class _Signal(NamedTuple):
    """Some counts, what made them, and their rate."""

    counts: int
    seconds: float
    charge_uah: float
    monitors: Mapping[str, float]
    late_events: int | None
    mask: str | None
    per_uah: float
    error: float
    doubt: float = 0
    """Of a histogram, which may have other pulses than its run."""


def _known(amount: float | None) -> float:
    return math.nan if amount is None else amount


def _of_sources(run: Run, rates: Json, names: Sequence[str]) -> _Signal:
    whole = run.exposure
    parts = [rates["sources"][name] for name in names if name in rates["sources"]]
    return _Signal(
        whole.counts,
        whole.seconds,
        whole.charge_uah,
        {name: _known(counts) for name, counts in rates["monitors"].items()},
        sum(source.late for source in run.sources.values()) if run.late else None,
        rates["mask"],
        sum(_known(one["per_uah"]) for one in parts) if parts else math.nan,
        math.hypot(*(_known(one["error"]) for one in parts)) if parts else math.nan,
    )


def _missed_pulses(run: Run, names: Sequence[str]) -> int:
    """The most good pulses that any of these sources was not live for."""
    good = run.exposure.good_pulses
    live = [run.sources[name].good_pulses for name in names if name in run.sources]
    return good - min(live, default=good)


def _of_total(header: Json) -> _Signal:
    rate = header["rate"]
    return _Signal(
        header["total"],
        _known(rate["seconds"]),
        _known(rate["charge_uah"]),
        {name: _known(counts) for name, counts in rate["monitors"].items()},
        header["late_events"],
        None if header["histogram"]["monitor"] else rate["mask"],
        _known(rate["per_uah"]),
        _known(rate["error"]),
        rate["beam_doubt"],
    )


def _require_same_banks(runs: Sequence[Run], banks: Sequence[Iterable[str]]) -> None:
    for run, its in zip(runs, banks, strict=True):
        if differing := sorted(set(its) ^ set(banks[0])):
            raise HalvardError(
                f"run {run.id} counted other banks than run {runs[0].id}: only one of them has "
                f"{', '.join(differing)}"
            )


def bins_within(spec: Json, within: Bounds) -> Json:
    """The part of a view that picks the bins whose centres on the last axis lie in the range."""
    if spec["axis"] is None:
        raise HalvardError(f"'{spec['name']}' is a detector image, which has no bin edges")
    axis = Axis.from_json(spec["axis"])
    centres = centres_of(axis.quantity, axis.edges)
    # Rounding must not put a centre beyond an end that names it. Presets allow the same.
    slack = 1e-6 * np.diff(axis.edges)
    low, high = within
    first = 0 if low is None else int(np.searchsorted(centres + slack, low))
    end = len(centres) if high is None else int(np.searchsorted(centres - slack, high, "right"))
    if first >= end:
        raise HalvardError(f"no bin of '{spec['name']}' has its centre within {within}")
    return {"binning": spec["id"], "x": first, "width": end - first}


class Scan(dict[str, NDArray[Any]]):
    """Columns by name, with a row for each run. `pandas.DataFrame` takes it as it is.

    What is not known is NaN, or None in a column of text. docs/reference/scans.md has the columns.
    """

    def __init__(self, runs: Sequence[Run], signals: Sequence[_Signal]) -> None:
        super().__init__()
        self.runs = runs
        self.units: dict[str, str] = {}
        """Those of the sensors' and results' columns."""
        self._add("run", [run.id for run in runs])
        self._add("title", [run.title for run in runs])
        self._add("seconds", [signal.seconds for signal in signals])
        self._add("charge_uah", [signal.charge_uah for signal in signals])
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
        for name in dict.fromkeys(name for signal in signals for name in signal.monitors):
            self._add(name, [signal.monitors.get(name) for signal in signals])
        for name in dict.fromkeys(name for run in runs for name in run.fields):
            self._add(name, [run.fields.get(name) for run in runs])
        # These come last, so that a field of the same name keeps it.
        if any(signal.late_events != 0 for signal in signals):
            self._add("late_events", [_known(signal.late_events) for signal in signals])
        if any(omissions := [sum(one["count"] for one in run.omissions) for run in runs]):
            self._add("omissions", omissions)
        masks = list(dict.fromkeys(signal.mask for signal in signals if signal.mask))
        if len(masks) > 1:
            self._add("mask", [masks.index(one.mask) if one.mask else None for one in signals])

    @classmethod
    def of_detectors(cls, records: Sequence[Json], banks: Sequence[Mapping[str, Json]]) -> Scan:
        """Adds the `rates` in each run's record. A detector with no charge in any is left out.

        `banks` are each run's, by name.
        """
        runs = [Run.from_json(record) for record in records]
        used = list(
            dict.fromkeys(
                name
                for run in runs
                for name, source in run.sources.items()
                if source.charge_uah and name not in run.exposure.monitors
            )
        )
        counted = [[name for name in its if its[name]["source"] in used] for its in banks]
        _require_same_banks(runs, counted)
        pairs = zip(runs, records, strict=True)
        scan = cls(runs, [_of_sources(run, record["rates"], used) for run, record in pairs])
        if any(missed := [_missed_pulses(run, used) for run in runs]):
            scan._add("missed_pulses", missed)
        return scan

    @classmethod
    def of_totals(cls, runs: Sequence[Run], headers: Sequence[Json]) -> Scan:
        """Each header is that of a picture which has one cell in each tile."""
        _require_same_banks(runs, [header["rate"]["banks"] for header in headers])
        return cls(runs, [_of_total(header) for header in headers])

    def add_results(self, by_run: Sequence[Mapping[str, Result]]) -> None:
        """Like a sensor, a result is left out of a point that has it in another unit."""
        for name in dict.fromkeys(name for results in by_run for name in results):
            found = [results.get(name) for results in by_run]
            unit = next(one.unit for one in found if one)
            alike = [one if one and one.unit == unit else None for one in found]
            columns = [self._add(name, [one and one.value for one in alike])]
            if any(one and one.error is not None for one in alike):
                columns.append(
                    self._add(f"{columns[0]}_error", [one and one.error for one in alike])
                )
            if isinstance(unit, str):
                self.units |= dict.fromkeys(columns, unit)
            if any(outdated := [bool(one and one.out_of_date) for one in alike]):
                self._add(f"{columns[0]}_out_of_date", outdated)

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
