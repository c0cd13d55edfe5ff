"""Steering an instrument."""

from __future__ import annotations

import functools
import json
import math
import os
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import asdict
from types import EllipsisType
from typing import Any, get_args

import numpy as np
from numpy.typing import ArrayLike

from ._calibration import calibration_parts, grouping_parts
from ._errors import HalvardError, UnavailableError, log
from ._gateways import Gateways
from ._histogram import Axis, Histogram, Quantity
from ._records import Json, Region, Run
from ._results import ResultAxis, Source, publication, uses_of
from ._run_options import Bounds, FieldValue, limits
from ._stream import Deadline
from ._viewer import Viewer


def connect(
    name: str, cluster: str | os.PathLike[str] | None = None, *, patience: float = 60
) -> Instrument:
    """The instrument `name`. `cluster` is a `client.toml`, by default `$HALVARD_CLUSTER`.

    A call moves on from a gateway that fails, and raises `UnavailableError` only if none has
    answered for `patience` seconds.
    """
    return Instrument(name, Gateways.from_file(cluster, patience))


class Instrument(Viewer):
    """One instrument of a cluster.

    A command takes effect once, at the pulse `at` or else the next possible one, and returns when
    it is saved. Those that change a setting return that pulse, or the earliest that it can be if a
    Kafka bridge is over 5 s behind. With `if_version` they are refused
    if someone else's change came in between: give `state()["mask_version"]` for the two masks, and
    for a histogram its id, or 0 if it must not exist.
    """

    @functools.cached_property
    def _described(self) -> dict[int, dict[str, Any]]:
        """By pulse, the changes of the description that it has planned, with only their bands."""
        return {}

    @functools.cached_property
    def _result_versions(self) -> dict[tuple[int, str], int]:
        """By run and name, those that it has last been told."""
        return {}

    def _command(self, command: str, deadline: Deadline | None = None, **fields: Any) -> Json:
        """If time is up first it raises `UnavailableError`, since the command may yet act."""
        until = deadline.last_try if deadline else math.inf
        source = fields["name"] if command == "close_source" else None
        ticket = self._gateways.request(self._path + "/ticket", {"source": source}, deadline=until)
        body = {"command": command, "id": 1 + secrets.randbits(63), **json.loads(ticket), **fields}
        path = "/description/changes" if command == "set_description" else "/commands"
        reply: Json = json.loads(self._gateways.request(self._path + path, None, body, until))
        if reply.get("awaits_pulse") and not fields.get("queue"):
            log.warning("%s is saved, and acts when the data has reached its time", command)
        return reply

    def start_run(
        self,
        title: str = "",
        *,
        seconds: float | None = None,
        charge_uah: float | None = None,
        counts: int | None = None,
        relative_error: float | None = None,
        monitor: str | None = None,
        histogram: str | None = None,
        within: Bounds | None = None,
        result: str | None = None,
        fields: Mapping[str, FieldValue] | None = None,
        gates: Mapping[str, Bounds] | None = None,
        at: int | None = None,
        queue: bool = False,
    ) -> int:
        """Returns the run's id. It stops by itself at the first of the presets that it reaches.

        `counts` and their `relative_error` are of all detectors, of `monitor`, or in `histogram`,
        where `within` picks a part of the last axis. With `result`, the relative error is instead
        that of the number which is published under this name for the run. The run counts only while
        each sensor of `gates` is in its range. With `queue` it begins when the runs before it have
        ended.
        """
        preset = limits(
            seconds=seconds, charge_uah=charge_uah, counts=counts, relative_error=relative_error
        )
        preset |= {"monitor": monitor, "histogram": histogram, "range": within}
        preset |= {"result": result} if result else {}
        return self._start(
            None, title=title, preset=preset, fields=fields, gates=gates, at=at, queue=queue
        )

    def _start(self, deadline: Deadline | None, **fields: Any) -> int:
        reply = self._command("start_run", deadline, **fields)
        if absent := reply.get("absent"):
            log.warning("run %d starts without %s", reply["run"], ", ".join(absent))
        if unsure := reply.get("perhaps_absent"):
            log.warning("run %d may start without %s", reply["run"], ", ".join(unsure))
        return int(reply["run"])

    def stop_run(
        self, run: int | None = None, *, at: int | None = None, timeout: float | None = None
    ) -> Run:
        """Stops the current run, or only `run`, and waits for its final totals."""
        deadline = Deadline(timeout)
        reply = self._command("stop_run", deadline, run=run, at=at)
        if reply.get("may_stop_later_run"):
            log.warning("if run %d has just ended, this stops the run that took over", reply["run"])
        return self._finished(reply["run"], deadline)

    def stop_all_runs(self, *, timeout: float | None = None) -> Run:
        """As `stop_run`, and cancels every run that is queued or planned in the same step."""
        deadline = Deadline(timeout)
        return self._finished(self._command("stop_run", deadline, all=True)["run"], deadline)

    def pause(self, run: int | None = None, *, at: int | None = None) -> int:
        """Vetoes the pulses of the current run, or of `run`. They count towards no preset."""
        return int(self._command("pause_run", run=run, at=at)["at"])

    def resume(self, run: int | None = None, *, at: int | None = None) -> int:
        return int(self._command("resume_run", run=run, at=at)["at"])

    def count(
        self,
        title: str = "",
        *,
        seconds: float | None = None,
        charge_uah: float | None = None,
        counts: int | None = None,
        relative_error: float | None = None,
        monitor: str | None = None,
        histogram: str | None = None,
        within: Bounds | None = None,
        result: str | None = None,
        fields: Mapping[str, FieldValue] | None = None,
        gates: Mapping[str, Bounds] | None = None,
        timeout: float | None = None,
    ) -> Run:
        """Makes one run to a preset, as `start_run` does, and returns it finished."""
        preset = limits(
            seconds=seconds, charge_uah=charge_uah, counts=counts, relative_error=relative_error
        )
        if not any(preset.values()):
            raise ValueError("count needs a preset: seconds, charge_uah, counts or relative_error")
        preset |= {"monitor": monitor, "histogram": histogram, "range": within}
        preset |= {"result": result} if result else {}
        deadline = Deadline(timeout)
        run = self._start(deadline, title=title, preset=preset, fields=fields, gates=gates)
        return self._finished(run, deadline)

    def set_histogram(
        self,
        name: str,
        axis: Axis | None = None,
        *,
        axes: Sequence[Axis] | None = None,
        banks: Sequence[str] | None = None,
        groups_per_bank: int = 0,
        monitor: str | None = None,
        region: Region | None = None,
        where: Mapping[str, Bounds | Json] | None = None,
        backfill: bool = False,
        at: int | None = None,
        if_version: int | None = None,
    ) -> int:
        """Adds a histogram, or rebins the one with this name. Without an axis it is an image.

        `axes` gives it up to three instead of `axis`, and `banks` leaves the other banks out.
        It counts only the events that are in each range of `where`, from its low end up to but not
        including its high one. `backfill` also fills it from the start of the run.
        """
        cuts: dict[str, Any] = {"where": _open_ended(where)} if where else {}
        reply = self._command(
            "set_histogram",
            name=name,
            **_binning(axis, axes, banks, groups_per_bank, monitor, region),
            **cuts,
            backfill=backfill,
            at=at,
            if_version=if_version,
        )
        return int(reply["at"])

    def remove_histogram(
        self, name: str, *, at: int | None = None, if_version: int | None = None
    ) -> int:
        return int(self._command("remove_histogram", name=name, at=at, if_version=if_version)["at"])

    def set_mask(
        self,
        pixels: Iterable[int | range | Region] = (),
        *,
        at: int | None = None,
        if_version: int | None = None,
    ) -> int:
        """Masks exactly these pixel ids, ranges of ids and regions."""
        return int(self._command("set_mask", **_mask(pixels), at=at, if_version=if_version)["at"])

    def set_veto_mask(
        self, bits: int, *, at: int | None = None, if_version: int | None = None
    ) -> int:
        """Vetoes the pulses that have any of these veto bits."""
        return int(
            self._command("set_veto_mask", veto_mask=bits, at=at, if_version=if_version)["at"]
        )

    def set_description(self, parts: Mapping[str, Json | None], *, at: int | None = None) -> int:
        """Replaces these parts of the description in one step. See docs/reference/instrument.md."""
        pulse = int(self._command("set_description", parts=parts, at=at)["at"])
        if at is not None:
            band = {"band": parts["band"]} if "band" in parts else {}
            self._described.setdefault(pulse, {}).update(band)
        self.changes()
        return pulse

    def set_band(
        self,
        wavelength_start: float,
        wavelength_end: float | EllipsisType | None = ...,
        *,
        pulse_stride: int | EllipsisType | None = ...,
        pulse_phase: int | EllipsisType | None = ...,
        period_distance: float | EllipsisType | None = ...,
        at: int | None = None,
    ) -> int:
        """Changes the choppers' band, by a facility file's keys. Times are unwrapped by it.

        A key that is not given keeps its value, and one that is given as None is removed.
        """
        given = {
            "wavelength_start": wavelength_start,
            "wavelength_end": wavelength_end,
            "pulse_stride": pulse_stride,
            "pulse_phase": pulse_phase,
            "period_distance": period_distance,
        }
        band = {key: value for key, value in given.items() if value is not ...}
        if len(band) < len(given):
            kept = self._band_before(at)
            kept.pop("times_from", None)
            if band.get("pulse_stride", kept.get("pulse_stride")) != kept.get("pulse_stride"):
                kept.pop("pulse_phase", None)  # It belongs to the old stride.
            band = kept | band
        return self.set_description({"band": band}, at=at)

    def _band_before(self, at: int | None) -> dict[str, Any]:
        """The keys of the band that a change at that pulse would replace."""
        planned = [
            change
            for change in self.state()["pending"]
            if change["command"] == "set_description" and change["by"] != "motor"
            if at is not None and change["at"] <= at
        ]
        self.changes()
        band = self.description["band"]
        for change in sorted(planned, key=lambda change: int(change["at"])):
            if change["at"] not in self._described:
                raise HalvardError(
                    f"{change['by']} has planned a change of the description for pulse "
                    f"{change['at']}, so the band there is not known; give every key of the band"
                )
            band = self._described[change["at"]].get("band", band)
        return dict(band or {})

    def load_calibration(
        self,
        ids: ArrayLike,
        difc: ArrayLike,
        *,
        difa: ArrayLike = 0,
        tzero: ArrayLike = 0,
        at: int | None = None,
    ) -> int:
        """Gives each pixel id its DIFC. A bank that has any of the ids must have all of its own."""
        parts = calibration_parts(self._banks_now(), ids, difc, difa, tzero)
        return self.set_description(parts, at=at)

    def load_grouping(self, ids: ArrayLike, groups: ArrayLike, *, at: int | None = None) -> int:
        """Gives each pixel id its number on a `group` axis: from 1, or 0 or less for none."""
        return self.set_description(grouping_parts(self._banks_now(), ids, groups), at=at)

    def move_bank(self, bank: str, *, at: int | None = None, **place: Any) -> int:
        """Gives a bank its whole place, by a facility file's keys, and ends its calibration."""
        return self.set_description({f"place/{bank}": place}, at=at)

    def add_sensor(
        self,
        name: str,
        unit: str = "",
        *,
        source: str | None = None,
        stale_after_s: float | None = None,
        pv: str | None = None,
        at: int | None = None,
    ) -> int:
        """Adds a sensor to one of the instrument's sources of sensors, by default `sample`.

        A reading that is older than `stale_after_s` is no longer in force.
        """
        keys = {"unit": unit, "source": source, "stale_after_s": stale_after_s, "pv": pv}
        return self.set_description({f"sensor/{name}": keys}, at=at)

    def remove_sensor(self, name: str, *, at: int | None = None) -> int:
        return self.set_description({f"sensor/{name}": None}, at=at)

    def calibration_parts(
        self, ids: ArrayLike, difc: ArrayLike, *, difa: ArrayLike = 0, tzero: ArrayLike = 0
    ) -> dict[str, Json]:
        """What `load_calibration` would change, as `parts` for `reduce`."""
        return calibration_parts(self._banks_ever(), ids, difc, difa, tzero)

    def grouping_parts(self, ids: ArrayLike, groups: ArrayLike) -> dict[str, Json]:
        """The same for `load_grouping`."""
        return grouping_parts(self._banks_ever(), ids, groups)

    def reduce(
        self,
        name: str,
        axis: Axis | None = None,
        *,
        run: int | None = None,
        scan: str | float | None = None,
        axes: Sequence[Axis] | None = None,
        banks: Sequence[str] | None = None,
        groups_per_bank: int = 0,
        monitor: str | None = None,
        region: Region | None = None,
        mask: Iterable[int | range | Region] | None = None,
        veto_mask: int | None = None,
        parts: Mapping[str, Json | None] | None = None,
        seconds: tuple[float | None, float | None] | None = None,
        where: Mapping[str, Bounds | Json] | None = None,
        replace: bool = False,
        progress: Callable[[float], object] | None = None,
        timeout: float | None = None,
    ) -> Histogram:
        """Counts a finished run's events into a new histogram, which is kept beside the run.

        `mask`, `veto_mask` and the description's `parts` stand in for those that were in force,
        and do not change the instrument. Only the pulses count that lie within `seconds` of the
        run, and at which each sensor of `where` was in its range. Its other names are as for
        `set_histogram`. `progress` is told how much is done, from 0 to 1. The cluster carries on
        after a `TimeoutError`. With `scan`, it reduces each finished run, and gives the sum.
        """
        deadline = Deadline(timeout)
        body = {
            "name": name,
            **_binning(axis, axes, banks, groups_per_bank, monitor, region),
            **({} if mask is None else _mask(mask)),
            "veto_mask": veto_mask,
            "parts": parts or None,
            "seconds": seconds,
        }
        runs = self._run_or_scan(run, scan)
        for place, one in enumerate(runs):
            binning = self._begin_reduction(one, body, where or {}, replace, deadline)
            for done in self._progress_of(name, one, binning, deadline):
                if progress:
                    progress((place + done) / len(runs))
        if scan is not None:
            return self.histogram(name, scan=scan)
        return self.histogram(name, run=run, binning=binning)

    def _run_or_scan(self, run: int | None, scan: str | float | None) -> list[int]:
        if (run is None) == (scan is None):
            raise HalvardError("give either run or scan")
        if run is not None:
            return [run]
        if scan is None or not (runs := self._runs_of_scan(scan)):
            raise HalvardError(f"{self.name} has no finished run of the scan {scan!r}")
        return [one.id for one in runs]

    def _begin_reduction(
        self,
        run: int,
        body: Json,
        where: Mapping[str, Bounds | Json],
        replace: bool,
        deadline: Deadline,
    ) -> int:
        earlier = self._reductions(run, deadline) if replace else ()
        named = [one for one in earlier if one["name"] == body["name"]]
        ids = [one["id"] for one in named if one["state"] != "failed"]
        sensors = _open_ended(where)
        quantities = sensors.keys() & get_args(Quantity)
        if quantities:
            # A sensor may have a quantity's name.
            quantities -= self._await_run(run, deadline).sensors.keys()
        cuts = {quantity: sensors.pop(quantity) for quantity in quantities}
        body = {
            **body,
            **({"where": cuts} if cuts else {}),
            "id": 1 + secrets.randbits(63),
            "replaces": ids[-1] if ids else 0,
            "sensors": sensors or None,
        }
        return int(self._order_reduction(run, body, deadline)["histogram"])

    def _progress_of(
        self, name: str, run: int, binning: int, deadline: Deadline
    ) -> Iterator[float]:
        pause = 0.01
        while True:
            own = {one["id"]: one for one in self._reductions(run, deadline)}.get(binning)
            if own is None or own["state"] == "failed":
                raise HalvardError(own["error"] if own else f"'{name}' was removed or replaced")
            yield own["progress"]
            if own["state"] == "done":
                return
            if deadline.passed:
                raise TimeoutError(
                    f"'{name}' is {own['progress']:.0%} done after {deadline.timeout} s"
                )
            time.sleep(pause := min(pause + 0.005, 0.25))

    def remove_reduction(
        self, name: str, *, run: int | None = None, scan: str | float | None = None
    ) -> None:
        """Removes a reduction of that run or of that scan's runs, or cancels it."""
        found = False
        for its_run in self._run_or_scan(run, scan):
            deadline = Deadline(self._gateways.patience)
            for one in self._reductions(its_run, deadline):
                if one["name"] == name:
                    self._order_reduction(its_run, {"remove": one["id"]}, deadline)
                    found = True
        if not found:
            whose = f"run {run}" if scan is None else f"the scan {scan!r}"
            raise HalvardError(f"{whose} has no reduction '{name}'")

    def _order_reduction(self, run: int, body: Json, deadline: Deadline) -> Json:
        path = f"{self._path}/reductions/{run}"
        reply: Json = json.loads(self._gateways.request(path, None, body, deadline.last_try))
        return reply

    def _reductions(self, run: int, deadline: Deadline) -> Sequence[Json]:
        while (reductions := self._await_run(run, deadline).reductions) is None:
            if deadline.passed:
                raise UnavailableError(f"no gateway can read the reductions of run {run}")
            self._gateways.move_on()
            time.sleep(0.1)
        return reductions

    def publish(
        self,
        name: str,
        value: Any,
        *,
        error: Any = None,
        unit: str | Mapping[str, str] = "",
        run: int | None = None,
        of: Source | Sequence[Source] | None = None,
        pulses: tuple[int, int] | None = None,
        axes: Sequence[ResultAxis] | None = None,
    ) -> int:
        """Saves a number, an array or a table as a run's result, and returns its version.

        A table is a dict of columns, and its `error` and `unit` are dicts by column. `of` is what
        it was worked out from, which gives its run, its pulses, and the axes of an array that has
        the same cells. Without that or `pulses`, it counts as made from the whole run so far.
        If `of` is a list, its first gives those. The result goes out of date with any of them, and
        with every run that a curve among them used.
        """
        sources = [] if of is None else list(of) if isinstance(of, Sequence) else [of]
        of = sources[0] if sources else None
        if run is None and of is not None:
            run = of.run
        if run is None:
            raise HalvardError("say which run it is for, by `run`, or by `of` if that has just one")
        body: dict[str, Any] = {"name": name, "pulses": pulses}
        body |= {"used": uses} if (uses := uses_of(sources, run)) else {}
        body |= publication(value, error, unit, axes, of)
        if of is not None:
            body |= {"late_events": of.late_events or 0, "complete": of.complete}
        if of is not None and pulses is None:
            if of.first_pulse is None:
                raise HalvardError(f"'{of.name}' has no pulses yet")
            body["pulses"] = (of.first_pulse, of.last_pulse)
        return self._change_result(run, body)

    def withdraw(self, name: str, *, run: int) -> None:
        """Removes a result from its run."""
        self._change_result(run, {"name": name, "withdraw": True})

    def _change_result(self, run: int, body: Json) -> int:
        """It names the version that it replaces, so no try that is held up can undo a later one."""
        key = (run, body["name"])
        deadline = Deadline(self._gateways.patience)
        body = {**body, "id": 1 + secrets.randbits(63)}
        while True:
            request = {**body, "if_version": self._result_versions.get(key, 0)}
            path = f"{self._path}/publications/{run}"
            reply = json.loads(self._gateways.request(path, None, request))
            self._result_versions[key] = reply["version"]
            if reply["saved"]:
                return int(reply["version"])
            if deadline.passed:
                raise UnavailableError(f"others keep replacing '{body['name']}' of run {run}")

    def open_run(self, run: int) -> None:
        """Lets every proposal see this run. It needs a token without proposals."""
        self._gateways.request(f"{self._path}/openings/{run}", None, {"open": True})

    def close_run(self, run: int) -> None:
        """Takes `open_run` back."""
        self._gateways.request(f"{self._path}/openings/{run}", None, {"open": False})

    def close_source(self, source: str) -> None:
        """Signs a silent source off, giving up what it has not sent. It needs `administer`."""
        self._command("close_source", name=source)

    def restart_timing(self) -> None:
        """Lets the timing system begin again at any pulse ID. It needs `administer`."""
        self._command("restart_timing")


def _binning(
    axis: Axis | None,
    axes: Sequence[Axis] | None,
    banks: Sequence[str] | None,
    groups_per_bank: int,
    monitor: str | None,
    region: Region | None,
) -> dict[str, Any]:
    return {
        "axis": axis and axis.to_json(),
        "axes": None if axes is None else [one.to_json() for one in axes],
        "banks": banks,
        "groups_per_bank": groups_per_bank,
        "monitor": monitor,
        "region": region and asdict(region),
    }


def _open_ended(where: Mapping[str, Bounds | Json]) -> dict[str, Any]:
    """JSON has no infinity, and None means the same."""

    def ends(given: Any) -> Any:
        if isinstance(given, Mapping):
            return {**given, "range": ends(given.get("range"))}
        if np.shape(given) != (2,):
            raise HalvardError(f"a range of `where` is (low, high), not {given!r}")
        low, high = given
        return None if low == -math.inf else low, None if high == math.inf else high

    return {name: ends(given) for name, given in where.items()}


def _mask(pixels: Iterable[int | range | Region]) -> dict[str, Any]:
    mask: list[tuple[int, int]] = []
    shapes = []
    ids = []
    for item in [pixels] if isinstance(pixels, range) else pixels:
        if isinstance(item, Region):
            shapes.append(asdict(item))
        elif not isinstance(item, range):
            ids.append(item)
        elif item.step != 1:
            mask += [(pixel, pixel) for pixel in item]
        elif item:
            mask.append((item[0], item[-1]))
    _refuse_flags(ids)
    return {"mask": _joined(mask + [(pixel, pixel) for pixel in ids]), "shapes": shapes}


def _refuse_flags(ids: list[int]) -> None:
    """A flag for each pixel, as in a NeXus `pixel_mask`, would pass for the ids 0 and 1."""
    distinct = np.unique(ids)
    if np.size(ids) > 2 and np.size(ids) >= 2 * distinct.size and np.isin(distinct, (0, 1)).any():
        raise HalvardError(
            f"these {np.size(ids)} numbers have only {distinct.size} different values, so they"
            " seem to be a flag for each pixel; give the ids of the pixels to mask, each once,"
            " as in ids[flags != 0]"
        )


def _joined(ranges: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """The same pixels in as few ranges as can be, so that a large mask fits a request."""
    joined: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = (joined[-1][0], max(last, joined[-1][1]))
        else:
            joined.append((first, last))
    return joined
