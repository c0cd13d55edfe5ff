"""Reading an instrument's frames, histograms and runs."""

from __future__ import annotations

import dataclasses
import json
import math
import time
import urllib.parse
from collections.abc import Iterator, Sequence
from typing import Any

from ._errors import HalvardError, UnavailableError, log
from ._gateways import Gateways
from ._histogram import Histogram
from ._polls import Polls
from ._records import Frame, Json, Run
from ._windows import complete_in_order, first_steady

# Seconds for which a gateway holds a request for frames.
_POLL = 0.5
_LEAST_TRYING = 2.0
_ORDERS_A_PAGE = 100
_RUNS_A_PAGE = 100


def _timed_out(problems: Sequence[str]) -> TimeoutError:
    return TimeoutError(" ".join(["the time ran out.", *problems]))


def _histogram_path(name: str) -> str:
    return "/histograms/" + urllib.parse.quote(name, safe="")


def deadline_after(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


class Viewer:
    """The part of `Instrument` that needs only the right to watch.

    An iterator of frames starts when its method is called, or after the frame whose `seq` is
    `after`. It raises `TimeoutError` if no frame comes for `timeout` seconds.
    """

    def __init__(self, name: str, gateways: Gateways) -> None:
        self.name = name
        self._gateways = gateways
        self._path = "/api/instruments/" + urllib.parse.quote(name, safe="")
        # No picture is older than this frame, whichever gateway gives it. Summaries do not raise
        # it, since the log may stop before it has their bins.
        self._pictured = 0
        self.description: Json = self._get("")
        """Its banks, sources, monitors and sensors, as in docs/api.md."""
        gateways.put_in_order(self.description["gateways"])
        self._banks = {bank["name"]: bank for bank in self.description["banks"]}

    def _get(self, path: str, **query: Any) -> Any:
        return json.loads(self._gateways.request(self._path + path, query))

    def _await(self, path: str, deadline: float, **query: Any) -> bytes:
        """For loops and waits, which outlast a stopped log for as long as a gateway says why."""
        while True:
            try:
                # Even with no time left, a gateway that is merely slow gets a few tries.
                until = max(deadline, time.monotonic() + _LEAST_TRYING)
                return self._gateways.request(self._path + path, query, deadline=until)
            except UnavailableError:
                problems = self.state()["problems"]
                if time.monotonic() >= deadline:
                    raise _timed_out(problems) from None

    def state(self) -> Json:
        """Whether frames are coming and if not why, and the run, histograms and mask in force."""
        state: Json = self._get("/state")
        return state

    def changes(self) -> Json:
        """The description's `version`, and the `parts` that are not the first description's."""
        changes: Json = self._get("/description")
        # The gateway that answered has caught up, and is asked first.
        self.description = self._get("")
        return changes

    # Frames

    def summaries(self, after: int | None = None, timeout: float | None = None) -> Iterator[Frame]:
        """Every frame once and in order, partial ones and corrections too, without bins."""
        batches = self._batches(
            self._now(deadline_after(timeout)) if after is None else after, timeout
        )
        return (frame for batch in batches for frame in batch)

    def frames(self, *histograms: str, timeout: float | None = None) -> Iterator[Frame]:
        """The newest window each time, which may be partial. A slow loop skips windows."""
        return self._newest(self._now(deadline_after(timeout)), histograms, timeout)

    def windows(
        self, *histograms: str, after: int | None = None, timeout: float | None = None
    ) -> Iterator[Frame]:
        """Every window once it is complete, in order of pulse. A slow loop only falls behind."""
        complete = complete_in_order(self.summaries(after, timeout))
        return (self._with_bins(frame, histograms, timeout) for frame in complete)

    def _now(self, deadline: float) -> int:
        return self._learn_newest(json.loads(self._await("/frames", deadline, last=0))["seq"])

    def _learn_newest(self, seq: int) -> int:
        """Takes the log's own word, which is lower than before only after a restore."""
        self._pictured = min(self._pictured, seq)
        return seq

    def _polls(self) -> Polls:
        return Polls(self._gateways, self._path + "/frames")

    def _batches(
        self,
        after: int,
        timeout: float | None,
        deadline: float = math.inf,
        polls: Polls | None = None,
    ) -> Iterator[list[Frame]]:
        polls = polls or self._polls()
        quiet_until = deadline_after(timeout)
        while True:
            left = min(quiet_until, deadline) - time.monotonic()
            answer = polls.next(after, round(max(0, min(_POLL, left)), 3))
            if answer.get("rewound"):
                log.warning(
                    "%s was restored from a copy: its frames end at %d, not %d",
                    *(self.name, self._learn_newest(answer["seq"]), after),
                )
            after = answer["seq"]
            if answer["frames"]:
                yield [Frame.from_json(frame) for frame in answer["frames"]]
                quiet_until = deadline_after(timeout)
            if time.monotonic() >= min(quiet_until, deadline):
                raise _timed_out(self.state()["problems"])

    def _newest(
        self, after: int, histograms: Sequence[str], timeout: float | None
    ) -> Iterator[Frame]:
        shown = (0, 0)
        polls = self._polls()
        while True:
            # After a long pause in the loop, only the last few frames matter.
            after = max(after, self._now(deadline_after(timeout)) - 50)
            batch = next(self._batches(after, timeout, polls=polls))
            if batch[0].seq <= after:
                shown = (0, 0)
            after = batch[-1].seq
            real = [one for one in batch if not one.provisional and one.start >= shown]
            if real:
                frame = max(real, key=lambda one: (one.start, one.seq))
                shown = frame.start
                yield self._with_bins(frame, histograms, timeout)

    def _with_bins(self, frame: Frame, names: Sequence[str], timeout: float | None) -> Frame:
        span = f"pulses:{frame.first_pulse}-{frame.last_pulse}"
        bins = {}
        for name in names:
            # Any gateway that has this frame will do.
            picture = self._await(
                _histogram_path(name),
                deadline_after(timeout),
                sum=span,
                era=frame.era,
                after=max(self._pictured, frame.seq),
                stale=True,
            )
            bins[name] = self._unpack(picture)
        return dataclasses.replace(frame, histograms=bins)

    # Histograms and runs

    def histogram(
        self,
        name: str,
        *,
        run: int | None = None,
        last: int | None = None,
        since: int | None = None,
        pulses: tuple[int, int] | None = None,
        era: int | None = None,
        binning: int | None = None,
        stale: bool = False,
    ) -> Histogram:
        """The totals of the newest run, or of what one of these names.

        `run` is a run's id, and `last` a number of seconds up to 60. `since` takes the windows
        that begin at or after that pulse, and `pulses` those that begin from the first to the
        last, both in the present `era` unless one is given.
        `binning` picks an earlier binning of a rebinned histogram. `stale` accepts old
        counts, as while the log is down.
        """
        given = {"run": run, "last": last, "since": since}
        spans = [f"{word}:{number}" for word, number in given.items() if number is not None]
        if pulses is not None:
            spans.append(f"pulses:{pulses[0]}-{pulses[1]}")
        if len(spans) > 1:
            raise HalvardError("give only one of run, last, since and pulses")
        span = spans[0] if spans else "run"
        # Only a stale answer can be older than a picture that this client has had.
        after = self._pictured if stale else None
        query = {"sum": span, "era": era, "binning": binning, "after": after, "stale": stale}
        histogram = self._unpack(self._gateways.request(self._path + _histogram_path(name), query))
        if not stale and run is None:
            self._learn_newest(histogram.seq)
        return histogram

    def _unpack(self, picture: bytes) -> Histogram:
        histogram = Histogram.from_picture(picture, self._banks)
        self._pictured = max(self._pictured, histogram.seq)
        return histogram

    def runs(
        self, *, limit: int | None = None, before: int | None = None, stale: bool = False
    ) -> list[Run]:
        """Newest first: all, or at most `limit`, of those with ids under `before`."""
        runs: list[Run] = []
        while limit is None or len(runs) < limit:
            wanted = _RUNS_A_PAGE if limit is None else min(limit - len(runs), _RUNS_A_PAGE)
            page = self._get("/runs", before=before, limit=wanted, stale=stale)
            runs += map(Run.from_json, page["runs"])
            if page["lost"]:
                log.warning("no archive has the records of runs %s", page["lost"])
            if (before := page["older"]) is None:
                break
        return runs

    def run(self, run: int, *, stale: bool = False) -> Run:
        return Run.from_json(self._get(f"/runs/{run}", stale=stale))

    def orders(self, *, limit: int | None = 100) -> list[Json]:
        """The newest `limit` orders, or all with `None`, newest first, as the API gives them."""
        orders: list[Json] = []
        start = None
        while limit is None or len(orders) < limit:
            wanted = _ORDERS_A_PAGE if limit is None else min(limit - len(orders), _ORDERS_A_PAGE)
            page = self._get("/orders", limit=wanted, **{"from": start})
            orders += page["orders"]
            if page["lost"]:
                log.warning("no archive has the older orders")
            if (start := page["older"]) is None:
                break
        return orders

    def _await_run(self, run: int, deadline: float) -> Run:
        return Run.from_json(json.loads(self._await(f"/runs/{run}", deadline)))

    # Waiting. Each raises `TimeoutError` after `timeout` seconds.

    def wait_for_run(self, run: int, timeout: float | None = None) -> Run:
        """Waits until the run has finished, so that its totals are final and durable."""
        deadline = deadline_after(timeout)
        while True:
            found = self._await_run(run, deadline)
            if found.state == "finished":
                return found
            if time.monotonic() >= deadline:
                newest = self._get("/frames", last=1, stale=True)["frames"]
                missing = ", ".join(newest[0]["missing"]) if newest else ""
                why = f"; waiting for {missing}" if missing else ""
                raise TimeoutError(f"run {run} has not finished after {timeout} s{why}")
            time.sleep(0.05)

    def wait_for_counts(self, events: int, timeout: float | None = None) -> Frame:
        """Waits until the current run has this many saved events, and returns that frame."""
        run = None
        deadline = deadline_after(timeout)
        for batch in self._batches(self._now(deadline), None, deadline):
            for frame in batch:
                if frame.run is not None and frame.run_events >= events:
                    return frame
                run = run or frame.run
            if run is not None and batch[-1].run != run:
                ended = self._await_run(run, deadline)
                total = ended.exposure.events
                if ended.state == "finished" and total < events:
                    raise HalvardError(f"run {run} finished with only {total} events")
        raise AssertionError("frames never end")

    def wait_for_reading(
        self,
        sensor: str,
        value: float,
        *,
        tolerance: float,
        hold: float = 0,
        on_change: bool = False,
        timeout: float | None = None,
    ) -> Frame:
        """Waits until a sensor has stayed within `tolerance` of `value` for `hold` seconds.

        A silent sensor proves nothing, so two new readings must lie `hold` seconds apart. For one
        that is sent only `on_change`, silence counts as steady. It goes by complete windows, and
        returns the last of them.
        """
        if all(one["name"] != sensor for one in self.description["sensors"]):
            self.changes()
        sensors = [one["name"] for one in self.description["sensors"]]
        if sensor not in sensors:
            raise HalvardError(f"{self.name} has no sensor '{sensor}'; it has {sensors}")
        deadline = deadline_after(timeout)
        batches = self._batches(self._now(deadline), None, deadline)
        frames = complete_in_order(frame for batch in batches for frame in batch)
        hold_pulses = hold * self.description["pulse_hz"]
        silence_is_steady = on_change or hold == 0
        try:
            return first_steady(
                frames,
                sensor,
                (value - tolerance, value + tolerance),
                hold_pulses,
                silence_is_steady,
            )
        except TimeoutError as error:
            raise TimeoutError(f"{sensor} was not seen to stay near {value}: {error}") from None
