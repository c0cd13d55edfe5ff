"""What scipp wants beside a histogram's counts: its pixels' places and mask, and sensors' logs."""

from __future__ import annotations

import json
import time
from operator import itemgetter
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._errors import HalvardError, log
from ._gateways import Gateways
from ._records import Json, split_picture
from ._scipp import scipp, unit_or_none

if TYPE_CHECKING:
    from ._histogram import Histogram

# Seconds. The counts are of use without the rest, so it is not waited for long.
_PATIENCE = 5.0
# A run's record that lists so many may have joined some, or left them out.
_MOST_LISTED_GAPS = 16


def _no_context() -> None:
    return None


def _within(ranges: list[list[int]], ids: NDArray[Any]) -> NDArray[np.bool_]:
    ends = np.reshape(ranges, (-1, 2)) + np.array([0, 1])
    return np.asarray(np.searchsorted(ends.ravel(), ids, side="right") % 2 == 1)


class Context:
    """Whatever the cluster cannot give is left out, with a warning."""

    def __init__(
        self,
        gateways: Gateways,
        path: str,
        pulse_hz: float,
        is_visitor: bool,
        *,
        of_run: bool = False,
    ) -> None:
        self._gateways, self._path, self._pulse_hz = gateways, path, pulse_hz
        self._is_visitor, self._of_run = is_visitor, of_run

    def of_runs(self) -> Context:
        """For a run's totals. A sum by their pulses would lack those that were backfilled."""
        return Context(self._gateways, self._path, self._pulse_hz, self._is_visitor, of_run=True)

    def __reduce__(self) -> tuple[Any, ...]:
        """A histogram can be pickled, but not its connections."""
        return _no_context, ()

    def _ask(self, path: str, **query: Any) -> bytes:
        return self._gateways.request(self._path + path, query, None, time.monotonic() + _PATIENCE)

    def _about(self, of: Histogram, what: str, by_run: bool) -> tuple[dict[str, Any], memoryview]:
        span = f"run:{of.run}" if by_run else f"pulses:{of.first_pulse}-{of.last_pulse}"
        query = {"sum": span, "era": of.era, "binning": of.binning, "after": of.seq, what: True}
        return split_picture(self._ask(f"/histograms/{of.name}", stale=True, **query))

    def _masked(self, of: Histogram, array: Any, by_run: bool) -> NDArray[np.bool_]:
        ids = array.coords["detector_number"].values
        header = self._about(of, "mask", by_run)[0]
        masked = _within(header["masked"], ids)
        # A run that goes on may have had a mask lifted since these counts were taken.
        lifted = _within(header["partly_masked"], ids)
        if "partly_masked" in array.masks:
            lifted &= ~array.masks["partly_masked"].values
        if by_run and not of.is_reduction and lifted.any():
            masked |= lifted & _within(self._about(of, "mask", False)[0]["masked"], ids)
        return masked

    def describe_pixels(self, of: Histogram, placed: NDArray[Any], array: Any) -> None:
        """`placed` has the pixel ids in the order in which the cluster gives their places."""
        if of.first_pulse is None or of.era != of.last_era:
            return
        sc = scipp()
        ids = array.coords["detector_number"].values
        by_run = self._of_run and of.run is not None
        try:
            if (masked := self._masked(of, array, by_run)).any():
                array.masks["masked"] = sc.array(dims=array.dims, values=masked)
            header, cells = self._about(of, "places", by_run)
        except HalvardError as error:
            log.warning("'%s' lacks its pixels' places or mask: %s", of.name, error)
            return
        order = np.argsort(placed)
        places = np.frombuffer(cells, "<f8").reshape(-1, 3)
        places = places[order[np.searchsorted(placed[order], ids)]]
        if np.isnan(places).all():
            return
        array.coords["position"] = sc.vectors(dims=array.dims, values=places, unit="m")
        array.coords["sample_position"] = sc.vector([0, 0, 0], unit="m")
        if distance := header["moderator_distance"]:
            array.coords["source_position"] = sc.vector([0, 0, -distance], unit="m")

    def _pages(self, **query: Any) -> list[Json]:
        pages = [json.loads(self._ask("/logs", **query))]
        while (cursor := pages[-1]["next"]) is not None:
            pages.append(json.loads(self._ask("/logs", **query, **{"from": cursor})))
        return pages

    def logs(self, of: Histogram) -> dict[str, Any]:
        if of.first_pulse is None or of.last_pulse is None or of.era != of.last_era:
            return {}
        query = {"era": of.era, "first_pulse": of.first_pulse, "last_pulse": of.last_pulse}
        query |= {"run": of.run} if self._is_visitor else {}
        try:
            pages = self._pages(**query)
            run = json.loads(self._ask(f"/runs/{of.run}", stale=True)) if of.run else {}
            gaps = run.get("sensor_gaps", ())
            if not run or len(gaps) >= _MOST_LISTED_GAPS:
                listed = self._pages(**query, gaps=True)
                gaps = [gap for page in listed for gap in page["sensor_gaps"]]
        except HalvardError as error:
            log.warning("'%s' lacks its sensors' logs: %s", of.name, error)
            return {}
        by_name: dict[str, list[Json]] = {}
        for reading in (one for page in pages for one in page["readings"]):
            by_name.setdefault(reading["name"], []).append(reading)
        for gap in gaps:
            if of.first_pulse <= gap["first_pulse"] <= of.last_pulse:
                end = {"pulse": gap["first_pulse"], "value": None, "time_ns": None, "unit": None}
                by_name.setdefault(gap["sensor"], []).append(end)
        units = {name: one["unit"] for name, one in run.get("sensors", {}).items()}
        return {
            name: self._log(sorted(its, key=itemgetter("pulse")), start, units.get(name))
            for name, its in by_name.items()
            if (start := pages[0].get("start"))
        }

    def _log(self, readings: list[Json], start: Json, usual_unit: str | None) -> Any:
        """Values in another unit than the last one's are NaN."""
        sc = scipp()
        unit = next((one["unit"] for one in readings[::-1] if one["unit"] is not None), usual_unit)
        values = [one["value"] if one["unit"] in (unit, None) else None for one in readings]
        pulses = np.array([one["pulse"] for one in readings], np.int64)
        # A sensor's own clock need not be timing's, so its pulse dates a reading.
        after_ns = np.rint((pulses - start["pulse"]) * (1e9 / self._pulse_hz)).astype(np.int64)
        coords = {
            "time": sc.datetimes(dims=["time"], values=start["time_ns"] + after_ns, unit="ns"),
            "pulse": sc.array(dims=["time"], values=pulses, unit=None),
        }
        known = None if unit is None else unit_or_none(unit)
        data = sc.array(dims=["time"], values=np.array(values, float), unit=known)
        return sc.scalar(sc.DataArray(data, coords=coords))
