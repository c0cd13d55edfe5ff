"""Reading an instrument's frames, histograms and runs."""

from __future__ import annotations

import dataclasses
import itertools
import json
import os
import secrets
import time
import urllib.parse
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Unpack

import numpy as np

from ._context import Context
from ._curve import FORMATS, Curve, CurveOptions
from ._errors import HalvardError, RefusedError, UnavailableError, log
from ._gateways import Gateways
from ._histogram import Histogram
from ._polls import Polls
from ._records import Frame, Json, Part, Reading, Run, split_picture
from ._results import Result
from ._run_options import Bounds
from ._scan import Scan, bins_within
from ._stream import Deadline, Stream
from ._subscription import Subscription
from ._windows import Start, final_in_order, first_steady, with_known_age, with_sensors

# Seconds for finding out why the time ran out.
_EXPLAINING = 1.0
# Seconds for which gateways that are cut off from the log are passed over.
_CONFIRMING = 3.0
_ORDERS_A_PAGE = 100
_RUNS_A_PAGE = 100
_RUN_POLL_SECONDS = 0.5
_FILE_POLL_SECONDS = 0.05
# How many frames are read at first, and at most, in one step back.
_BLANK_POLL_SECONDS = 0.1
_SHORT_STEP = 8
_LONG_STEP = 512
_BLANK_STEP = 65_536
# Old frames are there already. This only keeps a gateway that lags from being asked in a spin.
_OLD_POLL_SECONDS = 0.02


def _histogram_path(name: str) -> str:
    return "/histograms/" + urllib.parse.quote(name, safe="")


def _span(
    run: int | None,
    last: int | None,
    since: int | None,
    pulses: tuple[int, int] | None,
    scan: str | float | None,
) -> str:
    given = {"run": run, "last": last, "since": since, "scan": scan}
    spans = [f"{word}:{number}" for word, number in given.items() if number is not None]
    if pulses is not None:
        spans.append(f"pulses:{pulses[0]}-{pulses[1]}")
    if len(spans) > 1:
        raise HalvardError("give only one of run, last, since and pulses, or else scan")
    return spans[0] if spans else "run"


def _results_filed(run: Run) -> int:
    file = run.file or {}
    return max(int(one.get("results", 0)) for one in [file, *file.get("supplements", ())])


class Viewer:
    """The part of `Instrument` that needs only the right to watch.

    An iterator of frames starts when its method is called, or after the frame whose `seq` is
    `after`. It raises `TimeoutError` if it has nothing to yield for `timeout` seconds.
    """

    def __init__(self, name: str, gateways: Gateways) -> None:
        self.name = name
        self._gateways = gateways
        self._path = "/api/instruments/" + urllib.parse.quote(name, safe="")
        # No picture is older than this frame, whichever gateway gives it. Summaries do not raise
        # it, since the log may stop before it has their bins.
        self._pictured = 0
        self.description: Json = self._get_newest("")
        """Its banks, sources, monitors and sensors, as in docs/reference/api.md."""
        gateways.put_in_order(self.description["gateways"])
        is_visitor = self.description.get("proposals") is not None
        self._context = Context(gateways, self._path, self.description["pulse_hz"], is_visitor)

    def _get(self, path: str, **query: Any) -> Any:
        return json.loads(self._gateways.request(self._path + path, query))

    def _await(self, path: str, deadline: Deadline, **query: Any) -> bytes:
        """For loops and waits, which outlast a stopped log for as long as a gateway says why."""
        while True:
            try:
                return self._gateways.request(self._path + path, query, deadline=deadline.last_try)
            except UnavailableError:
                if deadline.passed or not self._answers_by(deadline):
                    raise self._timed_out() from None

    def _answers_by(self, deadline: Deadline) -> bool:
        try:
            self._gateways.request(self._path + "/state", deadline=deadline.at)
        except UnavailableError:
            if not deadline.passed:
                raise
        return not deadline.passed

    def _get_briefly(self, path: str, **query: Any) -> Any:
        until = time.monotonic() + _EXPLAINING
        return json.loads(self._gateways.request(self._path + path, query, deadline=until))

    def _get_newest(self, path: str) -> Any:
        """From a gateway that the log confirms, if there is one."""
        try:
            until = time.monotonic() + min(_CONFIRMING, self._gateways.patience)
            query = {"stale": False}
            return json.loads(self._gateways.request(self._path + path, query, deadline=until))
        except UnavailableError:
            return self._get(path)

    def _timed_out(self) -> TimeoutError:
        try:
            problems = self._get_briefly("/state")["problems"]
        except UnavailableError as error:
            problems = [str(error)]
        return TimeoutError(" ".join(["the time ran out.", *problems]))

    def state(self) -> Json:
        """Whether frames are coming and if not why, and the run, histograms and mask in force.

        Its `stale` is true if no gateway could confirm that it includes every order.
        """
        state: Json = self._get_newest("/state")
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
        deadline = Deadline(timeout)
        stream = self._stream(self._now(deadline) if after is None else after, deadline)
        return self._loop(iter(stream), (), deadline)

    def frames(self, *histograms: str, timeout: float | None = None) -> Iterator[Frame]:
        """The newest window each time, which may be partial. A slow loop skips windows."""
        return self._newest_frames(histograms, Deadline(timeout))

    def _newest_frames(self, histograms: Sequence[str], deadline: Deadline) -> Iterator[Frame]:
        newest = self._newest(self._stream(self._now(deadline), deadline), deadline)
        return self._loop(newest, histograms, deadline)

    def subscribe(
        self, function: Callable[[Frame], object], *histograms: str, every: float = 0
    ) -> Subscription:
        """Calls `function` with each of `frames`, in the background, until the result is closed.

        Calls begin at least `every` seconds apart. It outlasts outages, and whatever the function
        raises, which it logs.
        """
        if not callable(function):
            raise TypeError("subscribe takes a function, and then the names of any histograms")
        if histograms and not self._are_ordered(histograms, Deadline(self._gateways.patience)):
            raise HalvardError(f"{self.name} lacks one of the histograms {list(histograms)}")
        return Subscription(lambda until: self._newest_frames(histograms, until), function, every)

    def windows(
        self, *histograms: str, after: int | None = None, timeout: float | None = None
    ) -> Iterator[Frame]:
        """Every window once it is complete, in order of pulse. A slow loop only falls behind.

        With the `seq` of a window that it has yielded as `after`, it goes on with the next.
        """
        deadline = Deadline(timeout)
        if after is None:
            final = self._final_from_now(deadline)
        else:
            final = self._final_after(after, deadline)
        return self._loop(self._complete(final), histograms, deadline)

    def _loop(
        self, frames: Iterator[Frame], histograms: Sequence[str], deadline: Deadline
    ) -> Iterator[Frame]:
        begun = False
        deadline.renew()
        for frame in frames:
            if histograms and frame.withheld:
                if deadline.passed:
                    raise TimeoutError("the time ran out, with no frame of your proposals' runs")
                continue
            try:
                filled = self._with_bins(frame, histograms, deadline)
            except RefusedError as error:
                # The first windows may be from before a histogram that has just been ordered.
                if begun or error.status != 404 or not self._are_ordered(histograms, deadline):
                    raise
                continue
            begun = True
            yield self._with_all_readings(filled, deadline)
            deadline.renew()

    def _are_ordered(self, histograms: Sequence[str], deadline: Deadline) -> bool:
        state = json.loads(self._await("/state", deadline, stale=False))
        planned = [one for one in state["pending"] if one["command"] == "set_histogram"]
        return set(histograms) <= {one["name"] for one in state["histograms"] + planned}

    def _now(self, deadline: Deadline) -> int:
        return self._learn_newest(json.loads(self._await("/frames", deadline, last=0))["seq"])

    def _learn_newest(self, seq: int) -> int:
        """Takes the log's own word, which can be lower than before only after a restore."""
        self._pictured = min(self._pictured, seq)
        return seq

    def _stream(self, after: int, deadline: Deadline) -> Stream:
        polls = Polls(self._gateways, self._path + "/frames")
        return Stream(polls, after, deadline, self._timed_out, self._note_rewind)

    def _note_rewind(self, end: int, expected: int) -> None:
        log.warning(
            "%s was restored from a copy: its frames go on after %d, not %d",
            *(self.name, self._learn_newest(end), expected),
        )

    def _backwards(self, seq: int, deadline: Deadline) -> Iterator[Frame]:
        """The frames up to `seq`, which the log has reached, newest first."""
        step = _SHORT_STEP
        # Any number of blank windows may lie between the newest frame and `seq`.
        held = json.loads(self._await("/frames", deadline, last=step, stale=True))
        for one in reversed(held["frames"] if held["seq"] >= seq else []):
            if one["seq"] <= seq:
                yield Frame.from_json(one)
                seq = one["seq"] - 1
        while seq > 0:
            first = max(0, seq - step)
            stream = self._stream(first, deadline)
            frames: list[Frame] = []
            while stream.after < seq and not stream.rewinds:
                frames += stream.poll(_OLD_POLL_SECONDS)
            frames = [frame for frame in frames if frame.seq <= seq]
            yield from reversed(frames)
            seq = stream.after if stream.rewinds else stream.start
            step = min(2 * step, _LONG_STEP if frames else _BLANK_STEP)

    def _final_from_now(self, deadline: Deadline) -> Iterator[Frame]:
        newest = json.loads(self._await("/frames", deadline, last=1))
        last = next(map(Frame.from_json, newest["frames"]), None)
        guessed = last.start if last and last.provisional else None
        stream = self._stream(self._learn_newest(newest["seq"]), deadline)
        return final_in_order(stream, guessed=guessed)

    def _standing_window(self, sensor: str, deadline: Deadline) -> list[Frame]:
        """Waits for a window. If that is blank, and so has no frame, the one before still holds."""
        start = self._now(deadline)
        while True:
            news = json.loads(self._await("/frames", deadline, last=1))
            fresh = [one for one in news["frames"] if one["seq"] > start and not one["provisional"]]
            if any(not one["correction"] for one in fresh):
                return []
            if news.get("blank_seq", 0) > start:
                return self._newest_window(sensor, news["seq"], deadline)
            # A correction tells of the present only if it is of the newest window.
            corrected = self._newest_window(sensor, news["seq"], deadline) if fresh else []
            if corrected and corrected[0].seq > start:
                return corrected
            if deadline.passed:
                raise self._timed_out()
            time.sleep(_BLANK_POLL_SECONDS)

    def _newest_window(self, sensor: str, seq: int, deadline: Deadline) -> list[Frame]:
        """As of that frame, if it is complete and not from before a change of the sensor."""
        self.changes()
        now = {one["name"]: one for one in self.description["sensors"]}.get(sensor, {})
        since = now.get("since", {"era": 0, "pulse": 0})
        newest: dict[Start, Frame] = {}
        for frame in self._backwards(seq, deadline):
            if frame.provisional:
                continue
            newest.setdefault(frame.start, frame)
            # The first frame after a provisional one is a correction too.
            if not frame.correction:
                window = newest[max(newest)]
                holds = window.complete and window.start >= (since["era"], since["pulse"])
                return [window] if holds else []
        return []

    def _final_after(self, after: int, deadline: Deadline) -> Iterator[Frame]:
        start: Start | None = None
        stream = self._stream(max(0, after - 1), deadline)
        last = None
        while stream.after < after and not stream.rewinds:
            last = next(iter(stream.poll()), None)
        if stream.rewinds:
            after = stream.after
        if last and last.seq == after and last.complete:
            start = last.end
            if last.correction:
                # Later windows may have been published before this one was complete.
                firsts = (one for one in self._backwards(after, deadline) if not one.correction)
                after = next((one.seq for one in firsts if one.start <= last.start), 0)
        yield from final_in_order(self._stream(after, deadline), start)

    def _complete(self, final: Iterator[Frame]) -> Iterator[Frame]:
        for window in final:
            if window.complete:
                yield window
            else:
                log.warning("the window of pulse %d is written off", window.first_pulse)

    def _newest(self, stream: Stream, deadline: Deadline) -> Iterator[Frame]:
        shown = (0, 0)
        while True:
            # After a long pause in the loop, only the last few frames matter.
            now = self._now(deadline)
            stream.after = max(stream.after, now - 50)
            rewinds = stream.rewinds
            batch = more = stream.poll()
            # A second gateway's answer may have waited here since before that pause.
            while more and stream.after < now and not deadline.passed:
                more = stream.poll(0)
                batch = batch + more
            if stream.rewinds > rewinds:
                shown, batch = (0, 0), more
            real = [one for one in batch if not one.provisional and one.start >= shown]
            if real:
                frame = max(real, key=lambda one: (one.start, one.seq))
                shown = frame.start
                yield frame

    def _with_all_readings(self, frame: Frame, deadline: Deadline) -> Frame:
        if frame.unlisted_readings == 0 or frame.withheld:
            return frame
        if not (frame.complete or frame.written_off):
            return frame
        readings: list[Reading] = []
        query = {"mark": frame.mark, "from": 0}
        while query["from"] is not None:
            page = json.loads(self._await("/readings", deadline.anew(), **query))
            readings += map(Reading.from_json, page["readings"])
            query["from"] = page["next"]
        readings.sort(key=lambda one: one.pulse)
        return dataclasses.replace(frame, readings=readings, unlisted_readings=0)

    def _with_bins(self, frame: Frame, names: Sequence[str], deadline: Deadline) -> Frame:
        if not names:
            return frame
        span = f"pulses:{frame.first_pulse}-{frame.last_pulse}"
        bins = {}
        for name in names:
            # Any gateway that has this frame will do.
            picture = self._await(
                _histogram_path(name),
                deadline.anew(),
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
        scan: str | float | None = None,
        last: int | None = None,
        since: int | None = None,
        pulses: tuple[int, int] | None = None,
        era: int | None = None,
        binning: int | None = None,
        part: Part = "on_time",
        stale: bool = False,
    ) -> Histogram:
        """The totals of the newest run, or of what one of these names.

        `run` is a run's id, and `last` a number of seconds up to 60. `since` takes the windows
        that begin at or after that pulse, and `pulses` those that begin from the first to the
        last, both in the present `era` unless one is given.
        `scan` adds up the finished runs whose field `scan` has that value.
        `binning` picks an earlier binning of a rebinned histogram. A run's `part` may also be
        "late", for the events that came after their pulses had closed, or "all".
        `stale` accepts old counts, as while the log is down.
        """
        span = _span(run, last, since, pulses, scan)
        # Only a stale answer can be older than a picture that this client has had.
        after = self._pictured if stale else None
        query = {"sum": span, "era": era, "binning": binning, "after": after, "stale": stale}
        query["part"] = part
        picture = self._whole_picture(self._path + _histogram_path(name), query)
        histogram = self._unpack(picture, of_run=span.startswith("run"))
        if not stale and run is None:
            self._learn_newest(histogram.seq)
        return histogram

    def curve(self, histogram: str, **options: Unpack[CurveOptions]) -> Curve:
        """A histogram less a `background`, over a `reference` or the solid angle, with its errors.

        Its own sum is chosen as for `histogram`.
        """
        return Curve.from_picture(self._curve(histogram, dict(options)))

    def save_curve(
        self,
        path: str | os.PathLike[str],
        histogram: str,
        *,
        difc: float | Sequence[float] | None = None,
        **options: Unpack[CurveOptions],
    ) -> None:
        """Saves a `curve` as CSV, xye, GSAS (.gsa), NXcanSAS (.h5) or ORSO (.ort), by its name."""
        if (form := FORMATS.get(Path(path).suffix)) is None:
            raise ValueError(f"the name of a curve's file must end in one of {', '.join(FORMATS)}")
        Path(path).write_bytes(self._curve(histogram, {**options, "format": form, "difc": difc}))

    def _curve(self, histogram: str, query: dict[str, Any]) -> bytes:
        keys = "run", "last", "since", "pulses", "scan"
        query["sum"] = _span(*(query.pop(key, None) for key in keys))
        if monitor := query.pop("monitor", None):
            query["per"] = f"monitor:{monitor}"
        lists = {key: ",".join(map(str, one)) or None for key, one in query.items() if np.ndim(one)}
        path = f"{self._path}/curves/{urllib.parse.quote(histogram, safe='')}"
        if "format" not in query:
            return self._whole_picture(path, query | lists)
        if query["sum"].startswith("scan:"):
            self._whole_picture(path, query | lists | {"format": None, "difc": None})
        return self._gateways.request(path, query | lists)

    def _whole_picture(self, path: str, query: Json) -> bytes:
        """A gateway that takes long over a scan answers with some of its runs, and goes on."""
        while True:
            picture = self._gateways.request(path, query)
            header = split_picture(picture)[0] if query["sum"].startswith("scan:") else {}
            if not header.get("runs_to_come"):
                return picture
            log.warning("%d of the scan's runs are still being added", header["runs_to_come"])

    def _banks_of(self, makeup: int) -> dict[str, Json]:
        if makeup > self.description["makeup"]:
            self.description = self._get("")
        banks = [*self.description["earlier_makeups"], self.description][makeup]["banks"]
        return {bank["name"]: bank for bank in banks}

    def _banks_now(self) -> list[Json]:
        self.description = self._get("")
        return list(self.description["banks"])

    def _banks_ever(self) -> list[Json]:
        now = self._banks_now()
        earlier = [bank for one in self.description["earlier_makeups"] for bank in one["banks"]]
        return list({bank["name"]: bank for bank in earlier + now}.values())

    def _unpack(self, picture: bytes, *, of_run: bool = False) -> Histogram:
        context = self._context.of_runs() if of_run else self._context
        histogram = Histogram.from_picture(picture, self._banks_of, context)
        self._pictured = max(self._pictured, histogram.seq)
        return histogram

    def runs(
        self,
        *,
        limit: int | None = None,
        before: int | None = None,
        stale: bool = False,
        title: str | None = None,
        fields: Mapping[str, str | float] | None = None,
        sensors: Mapping[str, Bounds] | None = None,
    ) -> list[Run]:
        """Newest first: all, or at most `limit`, of those with ids under `before`.

        It leaves out any that lack `title` in their titles, or one of the `fields`, or whose mean
        of one of the `sensors` is not in its range.
        """
        search: dict[str, Any] = {"title": title}
        search |= {f"field.{name}": value for name, value in (fields or {}).items()}
        for name, bounds in (sensors or {}).items():
            search[f"sensor.{name}"] = ":".join("" if end is None else str(end) for end in bounds)
        runs: list[Run] = []
        while limit is None or len(runs) < limit:
            wanted = _RUNS_A_PAGE if limit is None else min(limit - len(runs), _RUNS_A_PAGE)
            page = self._get("/runs", before=before, limit=wanted, stale=stale, **search)
            runs += map(Run.from_json, page["runs"])
            if page["lost"]:
                log.warning("no archive has the records of runs %s", page["lost"])
            if (before := page["older"]) is None:
                break
        return runs

    def run(self, run: int, *, stale: bool = False) -> Run:
        return Run.from_json(self._get(f"/runs/{run}", stale=stale))

    def result(self, name: str, *, run: int | None = None, stale: bool = False) -> Result:
        """The newest version of what was published under this name for a run, or the newest run."""
        if run is None and (run := self.state()["last_run"]) is None:
            raise HalvardError(f"{self.name} has had no run yet")
        if not name:
            raise HalvardError("a name cannot be empty")
        return Result.from_json(name, run, self._get(f"/results/{run}", name=name, stale=stale))

    def wait_for_result(
        self, name: str, *, run: int, after: int = 0, timeout: float | None = None
    ) -> Result:
        """Waits until the run has this result, in a later version than `after`."""
        deadline = Deadline(timeout)
        changes = None
        while True:
            wait = round(max(0, min(_RUN_POLL_SECONDS, deadline.at - time.monotonic())), 3)
            news = json.loads(self._await(f"/results/{run}", deadline, after=changes, wait=wait))
            changes, found = news["changes"], news["results"].get(name)
            if found and found["version"] > after:
                is_whole = found["kind"] == "number"
                return (
                    Result.from_json(name, run, found) if is_whole else self.result(name, run=run)
                )
            if deadline.passed:
                raise TimeoutError(f"run {run} has no new result '{name}' after {timeout} s")

    def scan(
        self,
        runs: str | float | Iterable[Run | int],
        *,
        histogram: str | None = None,
        within: Bounds | None = None,
    ) -> Scan:
        """One table of these runs, or of the finished ones whose field `scan` has this value.

        The counts are those of all detectors, or of `histogram`, where `within` picks the bins
        whose centres on its last axis lie in that range.
        """
        if within and not histogram:
            raise ValueError("within needs a histogram")
        if isinstance(runs, str) or not isinstance(runs, Iterable):
            points = self._runs_of_scan(runs)
        else:
            # A given record may be older than its run's latest omission or late events.
            points = [self.run(run.id if isinstance(run, Run) else int(run)) for run in runs]
        if not points:
            raise HalvardError(f"{self.name} has no finished run of the scan {runs!r}")
        if histogram is None:
            banks = [self._banks_of(run.makeup) for run in points]
            records = [self._get(f"/runs/{run.id}", rates=True) for run in points]
            scan = Scan.of_detectors(records, banks)
        else:
            scan = Scan.of_totals(
                points, [self._total(histogram, run.id, within) for run in points]
            )
        scan.add_results([self._results_of(run) for run in scan.runs])
        return scan

    def _runs_of_scan(self, scan: str | float) -> list[Run]:
        found = reversed(self.runs(fields={"scan": scan}))
        return [run for run in found if run.state == "finished" and not run.cancelled]

    def _results_of(self, run: Run) -> dict[str, Result]:
        heads = run.results
        if heads is None:
            heads = self._get(f"/results/{run.id}")["results"]
        return {
            name: Result.from_json(name, run.id, head)
            if head["kind"] == "number"
            else self.result(name, run=run.id)
            for name, head in heads.items()
        }

    def _total(self, histogram: str, run: int, within: Bounds | None) -> Json:
        def header(part: Json) -> Json:
            view = {"sum": f"run:{run}", "columns": 1, "rows": 1, **part}
            path = self._path + _histogram_path(histogram)
            return split_picture(self._gateways.request(path, view))[0]

        whole = header({})
        if within is None or all(end is None for end in within):
            return whole
        return header(bins_within(whole["histogram"], within))

    def orders(self, *, limit: int | None = 100) -> list[Json]:
        """The newest `limit` orders, or all with `None`, newest first, as the API gives them."""
        orders: list[Json] = []
        start = None
        while limit is None or len(orders) < limit:
            wanted = _ORDERS_A_PAGE if limit is None else min(limit - len(orders), _ORDERS_A_PAGE)
            page = self._get("/orders", limit=wanted, **{"from": start})
            orders += page["orders"]
            if page["lost"]:
                log.warning("some orders are in no archive")
            if (start := page["older"]) is None:
                break
        return orders

    def _await_run(self, run: int, deadline: Deadline, wait: float = 0) -> Run:
        wait = round(max(0, min(wait, deadline.at - time.monotonic())), 3)
        return Run.from_json(json.loads(self._await(f"/runs/{run}", deadline, wait=wait)))

    # Waiting. Each raises `TimeoutError` after `timeout` seconds.

    def wait_for_run(self, run: int, timeout: float | None = None) -> Run:
        """Waits until the run has finished, so that its totals are final and durable."""
        return self._finished(run, Deadline(timeout))

    def _finished(self, run: int, deadline: Deadline) -> Run:
        while (found := self._await_run(run, deadline, _RUN_POLL_SECONDS)).state != "finished":
            if deadline.passed:
                raise TimeoutError(
                    f"run {run} has not finished after {deadline.timeout} s{self._lack()}"
                )
        return found

    def wait_for_file(self, run: int, timeout: float | None = None) -> str:
        """Waits until the run's file has been written, and returns its path on the cluster.

        The file, or a supplement, then has the results that were published before the call.
        """
        deadline = Deadline(timeout)
        path = self._first_file(run, deadline)
        found = self._finished(run, deadline)
        if found.results != {} or _results_filed(found) > 0:
            changes = json.loads(self._await(f"/results/{run}", deadline))["changes"]
            while _results_filed(found) < changes:
                if deadline.passed:
                    raise TimeoutError(f"the file of run {run} lacks results after {timeout} s")
                time.sleep(_FILE_POLL_SECONDS)
                found = self._finished(run, deadline)
            path = (found.file or {}).get("path", path)
        return path

    def _first_file(self, run: int, deadline: Deadline) -> str:
        while "path" not in (file := (found := self._finished(run, deadline)).file or {}):
            if (found.deleted and "before_file" not in found.deleted) or found.cancelled:
                cause = "its raw events were deleted" if found.deleted else "it was cancelled"
                raise HalvardError(f"run {run} gets no file, since {cause}")
            if not self.description["exports"]:
                self.description = self._get("")
            if not self.description["exports"]:
                raise HalvardError(f"{self.name} writes no files, as it has no 'export' path")
            if deadline.passed:
                cause = f": {file['error']}" if "error" in file else ""
                raise TimeoutError(f"run {run} has no file after {deadline.timeout} s{cause}")
            time.sleep(_FILE_POLL_SECONDS)
        return str(file["path"])

    def fetch_file(
        self,
        run: int,
        to: str | os.PathLike[str] = ".",
        *,
        supplement: int | None = None,
        timeout: float | None = None,
    ) -> Path:
        """Waits for the run's file, and copies it to a file or into a folder of this machine.

        `supplement` picks one of its supplements instead, from 1.
        """
        name = Path(self.wait_for_file(run, timeout))
        if supplement:
            name = name.with_stem(f"{name.stem}.late.{supplement}")
        target = Path(to) / name.name if Path(to).is_dir() else Path(to)
        partial = target.with_name(f".{secrets.token_hex(8)}.partial")
        try:
            with partial.open("xb") as file:
                query = {"supplement": supplement}
                self._gateways.request(f"{self._path}/files/{run}", query, into=file)
            return partial.replace(target)
        finally:
            partial.unlink(missing_ok=True)

    def _lack(self) -> str:
        try:
            newest = self._get_briefly("/frames", last=1, stale=True)["frames"]
        except UnavailableError as error:
            return f"; {error}"
        missing = ", ".join(newest[0]["missing"]) if newest else ""
        return f"; waiting for {missing}" if missing else ""

    def wait_for_counts(self, events: int, timeout: float | None = None) -> Frame:
        """Waits until the current run has this many saved events, and returns a frame that says so.

        The current run is the one going on or planned at the call, or else the next to begin.
        """
        deadline = Deadline(timeout)
        stream = self._stream(self._now(deadline), deadline)
        listed = json.loads(self._await("/runs", deadline, limit=1))["runs"]
        current = json.loads(self._await("/state", deadline, stale=False))["run"]
        if current and current["state"] == "stopping":
            current = None
        run = current["id"] if current else None
        highest = listed[0]["id"] if listed else 0

        def shows_them(frame: Frame) -> bool:
            return frame.run == run and frame.run_events >= events and not frame.provisional

        if current and current["exposure"]["events"] >= max(events, 1):
            return next(filter(shows_them, self._backwards(self._now(deadline), deadline)))
        while True:
            batch = stream.poll()
            for frame in batch:
                if run is None and (frame.run or 0) > highest:
                    run = frame.run
                if run is not None and shows_them(frame):
                    return frame
            if run is not None and (not batch or batch[-1].run != run):
                ended = self._await_run(run, deadline)
                total = ended.exposure.events
                if ended.state == "finished" and total < max(events, 1):
                    raise HalvardError(f"run {run} finished with only {total} events")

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
        sensors = {one["name"]: one for one in self.description["sensors"]}
        if sensor not in sensors:
            raise HalvardError(f"{self.name} has no sensor '{sensor}'; it has {list(sensors)}")
        deadline = Deadline(timeout)
        frames = self._final_from_now(deadline)
        silence_is_steady = on_change or hold == 0
        try:
            if hold == 0 and "stale_after_s" in sensors[sensor]:
                fresh_ids = sensors[sensor]["stale_after_s"] * self.description["pulse_hz"]
                frames = with_known_age(frames, sensor, fresh_ids)
            elif hold == 0:
                frames = itertools.chain(self._standing_window(sensor, deadline), frames)
            return first_steady(
                map(with_sensors, frames),
                sensor,
                (value - tolerance, value + tolerance),
                hold,
                self.description["pulse_hz"],
                silence_is_steady,
            )
        except TimeoutError as error:
            raise TimeoutError(f"{sensor} was not seen to stay near {value}: {error}") from None
