"""Results that users' own programs publish for a run."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._curve import Curve
from ._errors import HalvardError
from ._histogram import Histogram
from ._records import Json, known_fields

# As the gateway's, so that a result which is too large is not sent at all.
_MAX_NUMBERS = 1 << 20


@dataclass(frozen=True, eq=False)
class ResultAxis:
    name: str
    places: NDArray[np.float64] = field(repr=False)
    """The rising edges of its cells, or a point for each."""
    unit: str = ""
    vector: Sequence[float] | None = None
    """As an `Axis`'s. A result that is read has it in its name, as in "h along [1 1 0]"."""


@dataclass(frozen=True, eq=False)
class Result:
    name: str
    run: int
    value: Any
    """A number, an array, or a table as a dict of columns. NaN is where there is no number."""
    error: Any
    """Like `value`, or None. A table's has the columns that have errors."""
    unit: Any
    """A text. A table has a dict of them."""
    axes: Sequence[ResultAxis]
    version: int
    by: str
    published_ns: int
    first_pulse: int | None
    last_pulse: int | None
    behind_s: float
    """For how long the run has gone on since `last_pulse`."""
    out_of_date: str | None
    """Why it is out of date, or None if it is current."""
    complete: bool = True
    late_events: int = 0
    """These two are of its run's counts, when they were read."""
    used: Sequence[Json] = field(default=(), repr=False)
    """The other runs and results that it was made from, as they then stood."""

    @classmethod
    def from_json(cls, name: str, run: int, json: Json) -> Result:
        own: dict[str, Any] = {"name": name, "run": run, "axes": ()}
        if json["kind"] == "number":
            own["value"] = _nan_for_null(json["value"])
            own["error"] = _nan_for_null(json["error"]) if "error" in json else None
        elif json["kind"] == "array":
            for key in ("value", "error"):
                own[key] = None if json[key] is None else _cells(json[key]).reshape(json["shape"])
            own["axes"] = tuple(
                ResultAxis(one["name"], _cells(one.get("edges", one.get("points"))), one["unit"])
                for one in json["axes"]
            )
        else:
            columns = {one["name"]: one for one in json["columns"]}
            own["value"] = {key: _cells(one["value"]) for key, one in columns.items()}
            own["error"] = {
                key: _cells(one["error"]) for key, one in columns.items() if one["error"]
            }
            own["unit"] = {key: one["unit"] for key, one in columns.items()}
        return cls(**known_fields(cls, {**json, **own}))


Source = Curve | Histogram | Result


def uses_of(sources: Sequence[Source], run: int) -> list[Json]:
    """What that run's result uses through these, beside the counts that stamp it."""
    uses: list[Json] = []
    for place, one in enumerate(sources):
        if not isinstance(one, Histogram):
            uses += one.used
        if not isinstance(one, Result) and len(one.runs) > 1:
            raise HalvardError(f"'{one.name}' is of a scan; name a `run` instead of `of`")
        if place == 0 and one.run in (run, None) and not isinstance(one, Result):
            continue
        if one.run is None:
            raise HalvardError(f"'{one.name}' is not of one run; read each run by itself")
        uses.append(
            {
                "run": one.run,
                "last_pulse": one.last_pulse or 0,
                "complete": one.complete,
                "late_events": one.late_events or 0,
                "results": {one.name: one.version} if isinstance(one, Result) else None,
            }
        )
    return [use for place, use in enumerate(uses) if use not in uses[:place]]


def _nan_for_null(number: float | None) -> float:
    return math.nan if number is None else float(number)


def _cells(items: Sequence[Any]) -> NDArray[Any]:
    return np.array(items, dtype=object if items and isinstance(items[0], str) else float)


def _numbers(given: ArrayLike, what: str) -> NDArray[np.float64]:
    """Masked cells have no number, and neither have infinite ones, which JSON cannot hold."""
    if (kind := np.asarray(given).dtype).kind not in "biuf":
        raise HalvardError(f"{what} must be real numbers, not {kind}")
    masked: Any = np.ma
    numbers: NDArray[np.float64] = masked.asarray(given, dtype=float).filled(np.nan)
    if numbers.size > _MAX_NUMBERS:
        raise HalvardError(f"a result has at most {_MAX_NUMBERS} numbers, not {numbers.size}")
    return numbers


def _listed(numbers: NDArray[np.float64]) -> Any:
    items = np.where(np.isfinite(numbers), numbers.astype(object), np.array(None))
    return items.ravel().tolist() if numbers.ndim else items.item()


def _measured(value: ArrayLike, error: ArrayLike | None, unit: str) -> dict[str, Any]:
    numbers = _numbers(value, "a value")
    fields = {"value": _listed(numbers), "unit": unit}
    if error is not None:
        errors = _numbers(error, "an error")
        if errors.shape not in ((), numbers.shape):
            raise HalvardError(
                f"the errors have shape {errors.shape}, and the values {numbers.shape}"
            )
        fields["error"] = _listed(np.broadcast_to(errors, numbers.shape))
    return fields


def _table(columns: Any, errors: Any, units: Any) -> Json:
    errors, units = ({} if errors is None else errors), (units or {})
    for what, given in (("error", errors), ("unit", units)):
        if not hasattr(given, "keys") or set(given.keys()) - set(columns.keys()):
            raise HalvardError(f"a table's {what} is a dict by its columns' names")
    made = []
    for name, cells in columns.items():
        if np.ndim(cells) != 1:
            raise HalvardError(f"the column {name!r} must have one dimension")
        if len(cells) and all(isinstance(cell, str) for cell in cells):
            made.append({"name": name, "value": list(cells)})
        else:
            made.append({"name": name, **_measured(cells, errors.get(name), units.get(name, ""))})
    return {"columns": made}


def _axes_of(source: Source | None, shape: tuple[int, ...]) -> Sequence[ResultAxis]:
    """Those of the source, if an array of this shape has its cells."""
    if isinstance(source, Result):
        return source.axes if np.shape(source.value) == shape else ()
    if isinstance(source, Curve):
        axes = [ResultAxis(one.name, one.edges, one.unit, one.vector) for one in source.axes]
    else:
        own = () if source is None else source.axes
        axes = [
            ResultAxis(one.sensor or one.quantity, one.edges, one.unit, one.vector) for one in own
        ]
    return axes if tuple(len(one.places) - 1 for one in axes) == shape else ()


def publication(
    value: Any,
    error: Any,
    unit: str | Mapping[str, str],
    axes: Sequence[ResultAxis] | None,
    source: Source | None,
) -> Json:
    """The fields of a request that hold what is published."""
    is_table = isinstance(value, Mapping) or hasattr(value, "columns")
    if axes and (is_table or np.ndim(value) == 0):
        raise HalvardError("only an array has axes")
    if is_table:
        return _table(value, error, unit)
    if not isinstance(unit, str):
        raise HalvardError("only a table has several units")
    fields = _measured(value, error, unit)
    if shape := np.shape(value):
        axes = _axes_of(source, shape) if axes is None else axes
        if axes and len(axes) != len(shape):
            raise HalvardError(f"the array has {len(shape)} dimensions, but {len(axes)} axes")
        fields["shape"] = shape
        fields["axes"] = [
            {
                "name": axis.name,
                "unit": axis.unit,
                "vector": axis.vector,
                "points" if len(axis.places) == cells else "edges": _listed(
                    _numbers(axis.places, "an axis")
                ),
            }
            for axis, cells in zip(axes, shape, strict=False)
        ] or None
    return fields
