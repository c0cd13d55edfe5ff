"""An instrument as a detector for Bluesky, whose protocols need no import of it."""

from __future__ import annotations

import contextlib
import math
import secrets
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

from ._errors import HalvardError, RefusedError, log
from ._instrument import Instrument
from ._records import Run
from ._run_options import Bounds, limits

_PRESETS = ("seconds", "charge_uah", "counts", "relative_error")
# The longest that one wait lasts before it looks whether its point is still wanted.
_TURN_SECONDS = 0.25
_STOPPING_SECONDS = 5.0

_Found = TypeVar("_Found")


class _AbandonedError(Exception):
    pass


class _Point:
    """One run, and Bluesky's status of it."""

    def __init__(self, timeout: float | None) -> None:
        self.timeout = timeout
        self.deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        self.abandoned = threading.Event()
        self.readings: Future[dict[str, Any] | None] = Future()
        """None if it was abandoned, which is no failure: Bluesky asks again if it goes on."""

    @property
    def done(self) -> bool:
        return self.readings.done()

    @property
    def success(self) -> bool:
        return self.done and self.exception() is None

    def exception(self, timeout: float | None = 0.0) -> BaseException | None:
        return self.readings.exception(timeout)

    def add_callback(self, callback: Callable[[_Point], object]) -> None:
        self.readings.add_done_callback(lambda _: callback(self))

    def __repr__(self) -> str:
        return str((self.done and self.exception()) or "a Halvard run")

    def wait(self, once: Callable[[float], _Found], lack: str) -> _Found:
        while not self.abandoned.is_set():
            with contextlib.suppress(TimeoutError):
                return once(_TURN_SECONDS)
            if time.monotonic() > self.deadline:
                raise TimeoutError(f"{lack} after {self.timeout} s")
        raise _AbandonedError


class BlueskyDetector:
    """Each trigger makes one run, and `read` gives those `columns` of its row in `Instrument.scan`.

    `options` are those of `Instrument.start_run`, and need a preset. It waits for each of
    `results` to be published for the finished run. A point fails rather than give no number.
    """

    parent = None

    def __init__(
        self,
        instrument: Instrument,
        name: str | None = None,
        *,
        columns: Sequence[str] = ("counts_per_uah", "error_per_uah", "counts", "seconds"),
        results: Sequence[str] = (),
        histogram: str | None = None,
        within: Bounds | None = None,
        timeout: float | None = None,
        **options: Any,
    ) -> None:
        if not any(limits(**{key: options.get(key) for key in _PRESETS}).values()):
            raise ValueError(f"a detector needs a preset: one of {', '.join(_PRESETS)}")
        if within and not histogram:
            raise ValueError("within needs a histogram")
        self.instrument = instrument
        self.name = name or instrument.name
        self.options = options
        self.timeout = timeout
        self._columns = tuple(dict.fromkeys(["run", *results, *columns]))
        self._results = tuple(results)
        self._signal: dict[str, Any] = {"histogram": histogram, "within": within}
        self._point: _Point | None = None
        self.scan: Any = None
        """The field `scan` of the runs of the latest plan."""

    @property
    def hints(self) -> dict[str, list[str]]:
        return {"fields": [f"{self.name}_{column}" for column in self._columns[1:2]]}

    def stage(self) -> list[Any]:
        own = f"{time.strftime('%Y-%m-%d-%H%M%S')}-{secrets.token_hex(2)}"
        self.scan = (self.options.get("fields") or {}).get("scan", own)
        return [self]

    def unstage(self) -> list[Any]:
        self._abandon()
        return [self]

    def pause(self) -> None:
        self._abandon()

    def resume(self) -> None:
        """Bluesky goes back to its checkpoint, and triggers again."""

    def trigger(self) -> _Point:
        self._abandon()
        point = self._point = _Point(self.timeout)
        threading.Thread(target=self._take, args=(point,), daemon=True).start()
        return point

    def read(self) -> dict[str, Any]:
        readings = self._point and self._point.done and self._point.readings.result()
        if not readings:
            raise HalvardError(f"{self.name} has no finished run to read; trigger it, and wait")
        return readings

    def describe(self) -> dict[str, Any]:
        return {
            f"{self.name}_{column}": {
                "source": f"halvard:{self.instrument.name}:{column}",
                "dtype": "integer" if column in ("run", "counts") else "number",
                "shape": [],
            }
            for column in self._columns
        }

    def read_configuration(self) -> dict[str, Any]:
        return {f"{self.name}_scan": {"value": str(self.scan or ""), "timestamp": time.time()}}

    def describe_configuration(self) -> dict[str, Any]:
        source = f"halvard:{self.instrument.name}:scan"
        return {f"{self.name}_scan": {"source": source, "dtype": "string", "shape": []}}

    def _abandon(self) -> None:
        if point := self._point:
            point.abandoned.set()
            with contextlib.suppress(TimeoutError):
                point.exception(2 * _STOPPING_SECONDS)
        self._point = None

    def _take(self, point: _Point) -> None:
        try:
            readings = self._readings_of(point, self._count(point))
        except _AbandonedError:
            point.readings.set_result(None)
        except Exception as error:
            point.readings.set_exception(error)
        else:
            point.readings.set_result(readings)

    def _count(self, point: _Point) -> Run:
        options = dict(self.options)
        if self.scan is not None:
            options["fields"] = {**(options.get("fields") or {}), "scan": self.scan}
        by_counts = options.get("counts") or options.get("relative_error")
        if by_counts and not options.get("monitor") and not options.get("result"):
            options |= self._signal
        run = self.instrument.start_run(**options)
        try:
            finished = point.wait(
                lambda seconds: self.instrument.wait_for_run(run, seconds),
                f"run {run} has not finished",
            )
        except Exception:
            self._stop(run)
            raise
        if finished.stopped_by != "preset":
            raise HalvardError(f"run {run} was stopped by {finished.stopped_by} before its preset")
        return finished

    def _stop(self, run: int) -> None:
        try:
            # If it has ended, or only waits for a source, it is out of the way.
            with contextlib.suppress(RefusedError, TimeoutError):
                self.instrument.stop_run(run, timeout=_STOPPING_SECONDS)
        except HalvardError as error:
            log.warning("run %d may still be counting: %s", run, error)

    def _await_result(self, point: _Point, name: str, run: int) -> None:
        def once(seconds: float) -> None:
            if self.instrument.wait_for_result(name, run=run, timeout=seconds).out_of_date:
                time.sleep(seconds)
                raise TimeoutError

        point.wait(once, f"run {run} has no current result '{name}'")

    def _readings_of(self, point: _Point, run: Run) -> dict[str, Any]:
        for name in self._results:
            self._await_result(point, name, run.id)
        row = self.instrument.scan([run], **self._signal)
        if run.omissions or run.lost:
            raise HalvardError(f"run {run.id} lacks events that were left out or lost")
        readings = {}
        for column in self._columns:
            if column not in row:
                raise HalvardError(f"run {run.id} has no '{column}'; it has {', '.join(row)}")
            (value,) = row[column].tolist()
            if not isinstance(value, int | float) or not math.isfinite(value):
                raise HalvardError(f"the '{column}' of run {run.id} is not a number, but {value}")
            readings[f"{self.name}_{column}"] = {"value": value, "timestamp": run.end_ns / 1e9}
        return readings
