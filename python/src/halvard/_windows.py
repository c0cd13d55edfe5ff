"""What follows from a stream of frames."""

from __future__ import annotations

import math
from collections.abc import Iterator

from ._errors import HalvardError
from ._records import Frame


def complete_in_order(frames: Iterator[Frame]) -> Iterator[Frame]:
    """The last frame of each window that is first published among `frames`, in order of pulse."""
    waiting: dict[tuple[int, int], Frame] = {}
    guessed = None
    next_start = None
    seq = 0
    for frame in frames:
        if frame.seq <= seq:
            # The cluster was restored from a copy, so what was awaited will never come.
            waiting, guessed, next_start = {}, None, None
        seq = frame.seq
        if frame.provisional:
            guessed = frame.start
            continue
        if next_start is None and (not frame.correction or frame.start == guessed):
            next_start = frame.start
        if next_start is None or frame.start < next_start:
            continue
        # Windows are first published in order, which the dictionary keeps.
        waiting[frame.start] = frame
        while waiting and (oldest := next(iter(waiting.values()))).complete:
            del waiting[oldest.start]
            next_start = (oldest.era, oldest.last_pulse + 1)
            yield oldest


def first_steady(
    windows: Iterator[Frame],
    sensor: str,
    band: tuple[float, float],
    hold_pulses: float,
    silence_is_steady: bool,
) -> Frame:
    """The first window by whose end the sensor has been within `band` for `hold_pulses`."""
    # Pulses are counted as they pass, since their IDs may leap.
    passed = 0
    since = None
    for window in windows:
        seen = [
            (passed + one.pulse - window.first_pulse, one.value)
            for one in window.readings
            if one.name == sensor
        ]
        end = passed + window.last_pulse + 1 - window.first_pulse
        if window.unlisted_readings and seen:
            # Any of those before the last may have been outside the band.
            seen = [(passed, math.nan), seen[-1]]
        if silence_is_steady:
            seen.insert(0, (passed, window.in_force.get(sensor, math.nan)))
            seen.append((end, seen[-1][1]))
        passed = end
        for pulse, value in seen:
            if not band[0] <= value <= band[1]:
                since = None
            elif since is None:
                since = pulse
        if seen and since is not None and seen[-1][0] - since >= hold_pulses:
            return window
    raise HalvardError(f"the frames ended before {sensor} was steady")
