"""Counts as numpy arrays, and as scipp's."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import asdict, dataclass, field
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from ._context import Context
from ._errors import HalvardError
from ._records import Exposure, Json, Part, known_fields, split_picture
from ._scipp import SCIPP_NAMES, guard_exposure, scipp, unit_or_none

Quantity = Literal[
    "tof",
    "wavelength",
    "d_spacing",
    "q",
    "energy",
    "energy_transfer",
    "two_theta",
    "qx",
    "qy",
    "qz",
    "q_lab_x",
    "q_lab_y",
    "q_lab_z",
    "h",
    "k",
    "l",
    "group",
    "period",
    "run_time",
    "sensor",
    "column",
    "row",
]

_UNITS = {
    "tof": "us",
    "two_theta": "deg",
    "run_time": "s",
    **dict.fromkeys(("wavelength", "d_spacing"), "angstrom"),
    **dict.fromkeys(("energy", "energy_transfer"), "meV"),
    **dict.fromkeys(("q", "qx", "qy", "qz", "q_lab_x", "q_lab_y", "q_lab_z"), "1/angstrom"),
    **dict.fromkeys(("h", "k", "l", "group", "period", "column", "row"), ""),
}
OF_PULSE = ("period", "run_time", "sensor")
MOST_BEAM_DOUBT = 0.1


def _charge(divisor: Json) -> Any:
    return divisor["charge_uah"]


def _counts_of(monitor: str) -> Callable[[Json], Any]:
    return lambda divisor: divisor["monitors"][monitor]


def centres_of(quantity: str, edges: NDArray[np.float64]) -> NDArray[np.float64]:
    """That of a bin of groups, periods or pixels is the mean of the whole numbers that it holds."""
    if quantity in ("group", "period", "column", "row"):
        edges = np.ceil(edges) - 0.5
    return (edges[:-1] + edges[1:]) / 2


def ids_by_position(bank: Json) -> NDArray[Any]:
    return np.concatenate([np.arange(first, last + 1) for first, last in bank["ids"]])


def _ids_by_row(bank: Json) -> NDArray[Any]:
    ids = ids_by_position(bank)
    order = bank["id_order"]
    upright = order[0] in ("up", "down")
    lines = ids.reshape(bank["width" if upright else "height"], -1)
    if bank["alternating"]:
        lines[1::2] = lines[1::2, ::-1]
    rows = lines.T if upright else lines
    return rows[:: -1 if "down" in order else 1, :: -1 if "left" in order else 1].ravel()


@dataclass(frozen=True)
class Axis:
    quantity: Quantity
    low: float
    high: float
    bins: int
    logarithmic: bool = False
    gravity: bool | None = None
    """Whether it allows for the neutron's fall. By default only qx, qy and qz do."""
    sensor: str | None = None
    """The sensor's name, if the quantity is "sensor"."""
    sensor_unit: str = field(default="", compare=False)
    """The cluster fills it in."""
    vector: Sequence[float] | None = None
    """A direction that h, k, l or a component in the laboratory goes along, instead of its own."""

    @classmethod
    def from_json(cls, json: Json) -> Axis:
        unit = json["unit"] if "sensor" in json else ""
        return cls(**known_fields(cls, json), sensor_unit=unit)

    def to_json(self) -> Json:
        left_out = ("sensor_unit",) if self.vector else ("sensor_unit", "vector")
        return {key: value for key, value in asdict(self).items() if key not in left_out}

    def __post_init__(self) -> None:
        if self.vector is not None:
            object.__setattr__(self, "vector", tuple(map(float, self.vector)))
        if self.gravity is None:
            object.__setattr__(self, "gravity", self.quantity in ("qx", "qy", "qz"))

    @property
    def unit(self) -> str:
        return self.sensor_unit if self.sensor else _UNITS[self.quantity]

    @property
    def edges(self) -> NDArray[np.float64]:
        """Bin k holds the values from edge k up to, but not including, edge k + 1."""
        if self.logarithmic:
            return np.geomspace(self.low, self.high, self.bins + 1, dtype=np.float64)
        return self.low + (self.high - self.low) * np.arange(self.bins + 1, dtype=float) / self.bins


@dataclass(frozen=True, eq=False)
class Slices:
    """What each slice had. Each array has a dimension for each axis of the pulse.

    If the histogram has groups, all but `pulses` have one for the banks before those.
    """

    pulses: NDArray[np.int64]
    seconds: NDArray[np.float64]
    charge_uah: NDArray[np.float64]
    monitors: Mapping[str, NDArray[np.float64]]
    beam_doubt: NDArray[np.float64]
    monitor_doubt: NDArray[np.float64]
    """Both as in `Exposure`. A charge or a monitor's count whose doubt is above 0.1 is NaN."""


@dataclass(frozen=True, eq=False)
class Histogram:
    """One binning's raw counts over some pulses."""

    name: str
    binning: int
    """It changes when the histogram is rebinned."""
    axis: Axis | None
    """The last axis, or None for a detector image."""
    axes: Sequence[Axis]
    counts: NDArray[np.int64] = field(repr=False)
    """By group and bin; or for an image by pixel, bank after bank and row after row.

    If it was given `axes`, it has a dimension for each, after one for its groups if it has any.
    """
    exposure: Exposure
    era: int | None
    last_era: int | None
    """That of the last pulse, which differs from `era` in a sum across a restart of timing."""
    first_pulse: int | None
    last_pulse: int | None
    run: int | None
    """None unless one run holds every pulse."""
    first_run: int | None
    last_run: int | None
    complete: bool
    """While false, some events of the pulses that were asked for are still to come."""
    seq: int
    _banks: Mapping[str, Json] = field(repr=False)
    _divisors: Sequence[Json] = field(repr=False)
    """One for each bank, or one for all the counts. With slices, each amount is a list."""
    _refusal: str | None = field(repr=False)
    """Why no divisor is right."""
    _partly_masked: Sequence[Sequence[int]] | None = field(repr=False)
    part: Part = "on_time"
    late_events: int | None = None
    """For a run's sum, how many late events the run has. The part "on_time" lacks them."""
    sensor_doubts: Sequence[Json] | None = None
    """Its pulses that went by a sensor's value which a late reading doubts. None if not known."""
    notes: Sequence[str] | None = None
    """Sentences on what its axes ignore, such as a calibration's TZERO. None if not known."""
    where: Mapping[str, Json] = field(default_factory=dict)
    """By quantity, the `range` that its events are in, with any `vector`."""
    runs: Sequence[int] = field(default=(), repr=False)
    """Those of its scan, if it is of one."""
    _slice_pulses: Sequence[int] = field(default=(), repr=False)
    _context: Context | None = field(default=None, repr=False)

    @classmethod
    def from_picture(
        cls,
        picture: bytes,
        banks_of: Callable[[int], Mapping[str, Json]],
        context: Context | None = None,
    ) -> Histogram:
        header, body = split_picture(picture)
        cells = np.frombuffer(body, f"<u{int(header['dtype'][1:]) // 8}")
        spec = header["histogram"]
        banks = banks_of(spec["makeup"])
        exposure = Exposure(**known_fields(Exposure, header["exposure"]))
        axis = Axis.from_json(spec["axis"]) if spec["axis"] else None
        divisors = [header["exposure"]]
        if own := header["divisors"]:
            by_bank = axis is None or spec["groups_per_bank"] > 0
            divisors = [own["banks"][bank] for bank in banks] if by_bank else [own["summed"]]
            if "slices" in own:
                divisors, own["refusal"] = own["slices"], None
        axes = [Axis.from_json(one) for one in spec["axes"] or []]
        shape = [] if axes and spec["groups_per_bank"] == 0 else [-1]
        axes = axes or ([axis] if axis else [])
        return cls(
            **known_fields(cls, header | {"exposure": exposure}),
            name=spec["name"],
            binning=spec["id"],
            axis=axis,
            where=spec.get("where", {}),
            axes=tuple(axes),
            counts=cells.astype(np.int64).reshape(shape + [one.bins for one in axes]),
            _banks=banks,
            _context=context,
            _divisors=divisors,
            _refusal=own["refusal"] if own else None,
            _partly_masked=header["partly_masked_cells"],
            _slice_pulses=own.get("slice_pulses", ()) if own else (),
        )

    @property
    def slices(self) -> Slices:
        """The exposure of each bin of its axes of the pulse: period, run_time and a sensor."""
        shape = [axis.bins for axis in self.axes if axis.quantity in OF_PULSE]
        if not shape:
            raise HalvardError(f"'{self.name}' has no axis of the pulse, and so no slices")
        banks = [-1] * (self.counts.ndim - len(self.axes))

        def amounts(pick: Callable[[Json], Any]) -> NDArray[np.float64]:
            return np.array([pick(one) for one in self._divisors], float).reshape(banks + shape)

        return Slices(
            np.array(self._slice_pulses, np.int64).reshape(shape),
            amounts(lambda divisor: divisor["seconds"]),
            amounts(_charge),
            {name: amounts(_counts_of(name)) for name in self.exposure.monitors},
            amounts(lambda divisor: divisor["beam_doubt"]),
            amounts(lambda divisor: divisor["monitor_doubt"]),
        )

    @property
    def is_reduction(self) -> bool:
        return self.binning >= 1 << 31

    @property
    def partly_masked(self) -> NDArray[np.bool_]:
        """True for each count that has, or may have, a pixel that was masked or regrouped."""
        flags = np.full(self.counts.size, self._partly_masked is None)
        for first, last in self._partly_masked or ():
            flags[first : last + 1] = True
        return flags.reshape(self.counts.shape)

    @property
    def edges(self) -> NDArray[np.float64]:
        if self.axis is None:
            raise HalvardError(f"'{self.name}' is a detector image, which has no bin edges")
        return self.axis.edges

    @property
    def centres(self) -> NDArray[np.float64]:
        edges = self.edges
        return centres_of(self.axes[-1].quantity, edges)

    def bank(self, name: str) -> NDArray[np.int64]:
        """One bank of an image, by row and column. Row 0 is at the bottom."""
        return self._bank_of(self.counts, name)

    def _bank_of(self, image: NDArray[Any], name: str) -> NDArray[Any]:
        if self.axis is not None:
            raise HalvardError(f"'{self.name}' is not a detector image")
        first = 0
        for bank in self._banks.values():
            pixels = bank["width"] * bank["height"]
            if bank["name"] == name:
                return image[first : first + pixels].reshape(bank["height"], bank["width"])
            first += pixels
        raise HalvardError(f"there is no bank '{name}'; there are {', '.join(self._banks)}")

    def normalised(self, monitor: str | None = None) -> NDArray[np.float64]:
        """The counts for each uAh of proton charge, or for each count of `monitor`.

        Each bank and slice is divided by what it was live for, or is NaN without any. A sum over
        banks that were live for different charges is refused. What is `partly_masked` is NaN.
        Under a band, a rate may be off by its `beam_doubt` or `monitor_doubt`.
        """
        if self._refusal:
            raise HalvardError(self._refusal)
        if self._partly_masked is None:
            raise HalvardError("no rate is known, since the masks of these pulses cannot be read")
        monitors = self.exposure.monitors
        if monitor is not None and monitor not in monitors:
            raise HalvardError(f"there is no monitor '{monitor}'; there are {list(monitors)}")
        divisor = self._divisor(_charge if monitor is None else _counts_of(monitor))
        if not (divisor > 0).any():
            what = "proton charge" if monitor is None else "monitor counts"
            if (self._doubts("monitor_doubt" if monitor else "beam_doubt") > MOST_BEAM_DOUBT).any():
                what += f" with a doubt of at most {MOST_BEAM_DOUBT}"
            raise HalvardError(f"these pulses have no {what} to normalise by")
        rates = np.asarray((self.counts.T / divisor.T).T, dtype=np.float64)
        rates[self.partly_masked] = np.nan
        return rates

    def _divisor(self, pick: Callable[[Json], Any], bank: str | None = None) -> NDArray[Any]:
        """One number if that does for all counts, or else one for each group or pixel.

        With slices it has the counts' dimensions, with a length of 1 in those that it ignores.
        """
        amounts = np.array([pick(one) for one in self._divisors], dtype=np.float64)
        if amounts.any() or self._refusal:
            amounts[amounts == 0] = np.nan
        if self._slice_pulses:
            shape = [axis.bins if axis.quantity in OF_PULSE else 1 for axis in self.axes]
            if self.counts.ndim == len(shape):
                return amounts.reshape(shape)
            return np.repeat(amounts, len(self.counts) // len(amounts), 0).reshape([-1, *shape])
        if len(amounts) == 1:
            return np.asarray(amounts[0])
        if bank is not None:
            return np.asarray(amounts[list(self._banks).index(bank)])
        if self.axis is not None:
            return np.repeat(amounts, len(self.counts) // len(amounts))
        return np.repeat(amounts, [one["width"] * one["height"] for one in self._banks.values()])

    def to_scipp(self, bank: str | None = None, *, context: bool = True) -> Any:
        """A `scipp.DataArray` of counts with Poisson variances, which needs scipp installed.

        An image has the dimension `detector_number`, or with `bank` the dimensions `y` and `x`.
        Any other histogram has `group`, and its axis with bin edges. The exposure becomes the
        coordinates `proton_charge`, `duration` and `<monitor>_counts`. They are not aligned, so
        arithmetic between two runs drops those that differ, and adding drops them all. If some
        source was not live throughout, they give what each group or pixel was live for.
        scipp's functions, unlike the array's methods, drop them all too. If a rate has a doubt,
        `beam_doubt` or `monitor_doubt` is the greatest.

        With `context` it asks the cluster for more. An image gets the mask `masked`, and the
        coordinates `position`, `sample_position` and `source_position` if those stood still. Each
        sensor's log is a scalar coordinate of its name, whose value is an array by `time`.
        """
        array, exposure = self._scipp_parts(bank, context)
        if context and self._context and not self.runs:
            logs = self._context.logs(self)
            exposure |= {
                name: one for name, one in logs.items() if name not in (*array.coords, *exposure)
            }
        exposure |= {name: one for name, one in self._scipp_doubts().items() if one.value}
        for name, amounts in exposure.items():
            array.coords[name] = amounts
            array.coords.set_aligned(name, False)
        return guard_exposure(array)

    def to_scipp_group(self, bank: str | None = None, *, context: bool = True) -> Any:
        """A `scipp.DataGroup` of `counts` and their exposure, so that adding runs adds both."""
        array, exposure = self._scipp_parts(bank, context)
        unequal = self._slice_pulses and None in _charge(self._divisors[0])
        if not (self._refusal or unequal or (self._doubts() > MOST_BEAM_DOUBT).any()):
            for amounts in exposure.values():
                amounts.values = np.nan_to_num(amounts.values)
        # Even at 0, since a sum of groups has only what they all have.
        return scipp().DataGroup(counts=array, **exposure, **self._scipp_doubts())

    def _scipp_doubts(self) -> dict[str, Any]:
        """The greatest of those that leave a rate."""
        greatest = {}
        for name in ("beam_doubt", "monitor_doubt"):
            doubts = self._doubts(name)
            if name == "monitor_doubt" and len(self.exposure.monitors) > 1:
                doubts = np.minimum(doubts, MOST_BEAM_DOUBT)  # Another may still give a rate.
            doubt = doubts[doubts <= MOST_BEAM_DOUBT].max(initial=0)
            greatest[name] = scipp().scalar(float(doubt))
        return greatest

    def _doubts(self, name: str = "beam_doubt") -> NDArray[np.float64]:
        return np.array([one.get(name, 0) for one in self._divisors], dtype=np.float64)

    def _scipp_parts(self, bank: str | None, context: bool) -> tuple[Any, dict[str, Any]]:
        sc = scipp()
        counts = self.counts if bank is None else self.bank(bank)
        exposure: dict[str, tuple[Callable[[Json], Any], str]] = {
            "proton_charge": (_charge, "uAh"),
            "duration": (lambda divisor: divisor["seconds"], "s"),
            **{f"{name}_counts": (_counts_of(name), "counts") for name in self.exposure.monitors},
        }
        coords = {}
        if self.axis is not None:
            if counts.ndim > len(self.axes):
                coords["group"] = sc.arange("group", len(counts), unit=None)
            for axis in self.axes:
                dim = SCIPP_NAMES.get(axis.quantity, axis.quantity)
                coords[dim] = sc.array(dims=[dim], values=axis.edges, unit=unit_or_none(axis.unit))
            dims = list(coords)
        else:
            dims = ["detector_number"] if bank is None else ["y", "x"]
            ids = self._pixel_ids(bank).reshape(counts.shape)
            coords["detector_number"] = sc.array(dims=dims, values=ids, unit=None)
            if bank is not None:
                for dim, size in zip(dims, counts.shape, strict=True):
                    coords[dim] = sc.arange(dim, size, unit=None)
        values = counts.astype(np.float64)
        data = sc.array(dims=dims, values=values, variances=values, unit="counts")
        variables = {}
        for name, (pick, unit) in exposure.items():
            amounts = self._divisor(pick, bank)
            its = [dim for dim, size in zip(dims, amounts.shape, strict=False) if size > 1]
            amounts = amounts.squeeze()
            variables[name] = (
                sc.array(dims=its, values=amounts, unit=unit)
                if amounts.ndim
                else sc.scalar(float(amounts), unit=unit)
            )
        flags = self.partly_masked if bank is None else self._bank_of(self.partly_masked, bank)
        masks = {"partly_masked": sc.array(dims=dims, values=flags)} if flags.any() else {}
        array = sc.DataArray(data, coords=coords, masks=masks, name=self.name)
        if context and self._context and self.axis is None and not self.runs:
            placed = np.concatenate([ids_by_position(one) for one in self._banks.values()])
            self._context.describe_pixels(self, placed, array)
        return array, variables

    def _pixel_ids(self, bank: str | None) -> NDArray[np.int64]:
        banks = self._banks.values() if bank is None else [self._banks[bank]]
        return np.asarray(np.concatenate([_ids_by_row(one) for one in banks]), dtype=np.int64)
