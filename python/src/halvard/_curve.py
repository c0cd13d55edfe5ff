"""Reduced curves, which the cluster makes from counts."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, TypedDict

import numpy as np
from numpy.typing import NDArray

from ._histogram import centres_of
from ._records import Exposure, Json, known_fields, split_picture
from ._scipp import SCIPP_NAMES, scipp, unit_or_none

FORMATS = {
    ".csv": "csv",
    ".xye": "xye",
    ".gsa": "gsas",
    ".fxye": "gsas",
    ".h5": "nxcansas",
    ".nxs": "nxcansas",
    ".ort": "orso",
}

Runs = int | Sequence[int]


class CurveOptions(TypedDict, total=False):
    """docs/reference/curves.md gives their meanings."""

    run: int
    scan: str | float
    last: int
    since: int
    pulses: tuple[int, int]
    era: int
    binning: int
    part: str
    stale: bool
    monitor: str
    also: Runs
    background: Runs
    background_scale: float
    background_histogram: str
    reference: Runs
    reference_background: Runs
    reference_histogram: str
    incident: str
    transmitted: str
    empty_beam: int
    transmission_run: int
    background_transmission_run: int
    thickness: float
    scale: float
    angle: float
    density: bool
    ki_over_kf: bool
    coverage: bool
    asymmetry: tuple[int, int]
    factor: str
    factor_run: int
    factor_version: int
    resolution: str
    resolution_run: int
    resolution_version: int
    bank: str
    x: int
    width: int
    columns: int
    y: int
    height: int
    rows: int
    layer: int
    layers: int


@dataclass(frozen=True, eq=False)
class CurveAxis:
    name: str
    unit: str
    edges: NDArray[np.float64] = field(repr=False)
    quantity: str
    """The same as its name, but "sensor" for a sensor's axis."""
    vector: Sequence[float] | None = None

    @property
    def centres(self) -> NDArray[np.float64]:
        return centres_of(self.quantity, self.edges)


@dataclass(frozen=True, eq=False)
class Curve:
    name: str
    axes: Sequence[CurveAxis]
    values: NDArray[np.float64] = field(repr=False)
    """With a dimension for each axis. NaN where there is nothing to divide by."""
    errors: NDArray[np.float64] = field(repr=False)
    """One standard deviation. Cells share their monitors' errors, so do not add them in squares:
    ask for fewer `columns` or `rows` instead."""
    unit: str
    exposure: Exposure
    """This and the next three are of the sample's own sum."""
    run: int | None
    first_pulse: int | None
    last_pulse: int | None
    complete: bool
    notes: Sequence[str]
    """Sentences on why its values or errors may not be exact, such as a run's other geometry."""
    recipe: Json
    """With the run and version of any `factor` and `resolution`."""
    resolution: NDArray[np.float64] | None = field(default=None, repr=False)
    """Each cell's standard deviation in Q, if the recipe names one."""
    late_events: int | None = None
    """As a histogram's, for the sample's own run."""
    used: Sequence[Json] = field(default=(), repr=False)
    """The other runs and the published arrays that it was made from, as they then stood."""
    runs: Sequence[int] = field(default=(), repr=False)
    """Those of its scan, if it is of one."""

    @classmethod
    def from_picture(cls, picture: bytes) -> Curve:
        header, cells = split_picture(picture)
        shape = [axis["cells"] for axis in header["axes"]]
        sizes = [int(np.prod(shape))] * 2 + [size + 1 for size in shape]
        values, errors, *edges, widths = np.split(
            np.frombuffer(cells, "<f8").copy(), np.cumsum(sizes)
        )
        own = {
            "name": header["histogram"]["name"],
            "axes": tuple(
                CurveAxis(
                    axis["name"],
                    axis["unit"],
                    its,
                    axis.get("quantity", axis["name"]),
                    axis.get("vector"),
                )
                for axis, its in zip(header["axes"], edges, strict=True)
            ),
            "values": values.reshape(shape),
            "errors": errors.reshape(shape),
            "resolution": widths.reshape(shape) if widths.size else None,
            "exposure": Exposure(**known_fields(Exposure, header["exposure"])),
        }
        return cls(**known_fields(cls, header | own))

    @property
    def edges(self) -> NDArray[np.float64]:
        """Of the last axis."""
        return self.axes[-1].edges

    @property
    def centres(self) -> NDArray[np.float64]:
        return self.axes[-1].centres

    def to_scipp(self) -> Any:
        """A `scipp.DataArray`, with the mask `no_value`."""
        sc = scipp()
        dims = [SCIPP_NAMES.get(axis.quantity, axis.name) for axis in self.axes]
        return sc.DataArray(
            sc.array(dims=dims, values=self.values, variances=self.errors**2, unit=self.unit),
            coords={
                dim: sc.array(dims=[dim], values=axis.edges, unit=unit_or_none(axis.unit))
                for dim, axis in zip(dims, self.axes, strict=True)
            },
            masks={"no_value": sc.array(dims=dims, values=np.isnan(self.values))},
            name=self.name,
        )
