"""What follows from a stream of frames."""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import NamedTuple

from ._errors import HalvardError
from ._records import Frame, Reading
from ._stream import Stream

Start = tuple[int, int]


def final_in_order(
    frames: Stream, next_start: Start | None = None, guessed: Start | None = None
) -> Iterator[Frame]:
    """The last frame of each window, complete or written off, in order of pulse.

    It begins at `next_start`, or else with the first window that is first published among
    `frames`. `guessed` is the window of a provisional frame just before them.
    """
    waiting: dict[Start, Frame] = {}
    rewinds = frames.rewinds
    first: Start | None = None
    early: Frame | None = None
    passed_over: Start = (0, 0)
    for frame in frames:
        if frames.rewinds > rewinds:
            # The cluster was restored from a copy, so what was awaited will never come.
            waiting, guessed, next_start, early, passed_over = {}, None, None, None, (0, 0)
        rewinds = frames.rewinds
        if frame.provisional:
            guessed = frame.start
            continue
        if next_start is None and (not frame.correction or frame.start == guessed):
            next_start = first = frame.start
        # The IDs before timing's first pulse have no frame until something is found in them. That
        # one is a correction, and may come before or after the first frame of the next window.
        if frame.first_pulse == 0 and frame.start != first:
            early = frame
        if early is not None and first is not None and first == next_start:
            # Blank windows have no frames. Any others between the two have shown by now.
            blank_between = frame.start == first and _is_final(frame) and passed_over < early.end
            if early.end == first or (
                blank_between and early.start < first < (early.start[0] + 1, 0)
            ):
                next_start = first = early.start
                waiting = {early.start: early, **waiting}
        if next_start is None or frame.start < next_start:
            passed_over = max(passed_over, frame.start)
            continue
        waiting[frame.start] = frame
        if frame.first_pulse == 0:
            waiting = dict(sorted(waiting.items()))
        # Windows become final in order, so nothing can come before one that is. Those that still
        # wait before it are written off without a frame, since their stored ones are lost.
        while waiting:
            oldest = next(iter(waiting.values()))
            if not (_is_final(oldest) or (_is_final(frame) and oldest.start < frame.start)):
                break
            del waiting[oldest.start]
            next_start = oldest.end
            yield oldest


def _is_final(frame: Frame) -> bool:
    return frame.complete or frame.written_off


def with_sensors(window: Frame) -> Frame:
    if window.withheld == "all":
        raise HalvardError(
            "a token with proposals sees the sensors only from the start of one of its runs until "
            "another proposal's; start a run first"
        )
    return window


def with_known_age(windows: Iterator[Frame], sensor: str, fresh_ids: float) -> Iterator[Frame]:
    """Leaves out those that cannot tell whether the sensor's last value has gone stale.

    One without pulses needs a reading that was taken within `fresh_ids` of its end.
    """
    for window in windows:
        taken = [
            one.pulse if one.placement == "exact" else one.earliest_pulse or 0
            for one in window.readings
            if one.name == sensor
        ]
        if window.pulses or (taken and window.last_pulse - taken[-1] <= fresh_ids):
            yield window


class _Sight(NamedTuple):
    """A sensor had this value at some moment between two others."""

    value: float
    earliest: float = 0
    latest: float = 0

    @classmethod
    def of(cls, reading: Reading, at: int) -> _Sight:
        """`at` is the moment of the pulse that it is listed under."""
        if not reading.comes_into_force:
            return cls(math.nan)
        if reading.placement == "exact":
            return cls(reading.value, at, at)
        first, last, shift = reading.earliest_pulse, reading.latest_pulse, at - reading.pulse
        # Even with no bound on its pulse, it was read before its frame was published.
        latest = at if last is None else last + shift
        return cls(reading.value, -math.inf if first is None else first + shift, latest)


def _changes(
    window: Frame, sensor: str, band: tuple[float, float]
) -> list[tuple[int, Reading | None]]:
    """The sensor's readings by pulse, with `None` after those at each end of a gap.

    A doubt counts as a gap, unless the readings that cause it are all within `band`.
    """
    changes: list[tuple[int, Reading | None]] = [
        (one.pulse, one) for one in window.readings if one.name == sensor
    ]
    rivals = window.rivals.get(sensor)
    harmless = rivals is not None and band[0] <= rivals[0] and rivals[1] <= band[1]
    for gap in [*window.sensor_gaps, *(() if harmless else window.sensor_doubts)]:
        if gap["sensor"] == sensor:
            changes += [(gap["first_pulse"], None), (gap["last_pulse"], None)]
    return sorted(changes, key=lambda change: change[0])


def first_steady(
    windows: Iterator[Frame],
    sensor: str,
    band: tuple[float, float],
    hold: float,
    pulse_hz: float,
    silence_is_steady: bool,
) -> Frame:
    """The first window by whose end the sensor has been within `band` for `hold` seconds.

    A reading whose pulse is not known exactly proves only the shortest hold that it allows.
    """
    # Time is counted in the pulse periods that each window lasts, since IDs may leap.
    passed = 0
    since = math.inf
    before: tuple[int, Reading] | None = None
    for window in windows:
        end = passed + round(window.seconds * pulse_hz)
        seen: list[_Sight] = []
        for pulse, one in _changes(window, sensor, band):
            at = max(passed, end - (window.last_pulse + 1 - pulse))
            if one is None:
                seen.append(_Sight(math.nan))
                continue
            if before and before[1].time_ns != 0:
                # Pulses that timing does not declare, as without beam, last no time. They count
                # as far as both the IDs and the sensor's clock have gone on.
                by_clock = round((one.time_ns - before[1].time_ns) * pulse_hz / 1e9)
                at = max(at, before[0] + max(0, min(one.pulse - before[1].pulse, by_clock)))
            before = (at, one)
            seen.append(_Sight.of(one, at))
            end = max(end, at)
        if window.unlisted_readings and seen:
            # Any of those before the last may have been outside the band.
            seen = [_Sight(math.nan), seen[-1]]
        if not window.complete:
            # So may any that were lost.
            seen = [_Sight(math.nan)]
        if silence_is_steady:
            origin = window.in_force_from.get(sensor, {})
            # A reading from before a restart of timing may have any pulse.
            in_era = origin.get("pulse", 0) < window.first_pulse
            latest = origin.get("latest_pulse") or 0
            doubt = max(0, latest - window.first_pulse) if in_era else 0
            seen.insert(0, _Sight(window.in_force.get(sensor, math.nan), passed, passed + doubt))
            seen.append(_Sight(seen[-1].value, end, end))
        passed = end
        for sight in seen:
            since = min(since, sight.latest) if band[0] <= sight.value <= band[1] else math.inf
        if not seen or since == math.inf:
            continue
        if hold == 0 or seen[-1].earliest - since >= hold * pulse_hz:
            return window
    raise HalvardError(f"the frames ended before {sensor} was steady")
