"""The order in which windows become final, for frames that are written out here."""

from types import SimpleNamespace

import pytest
from halvard._windows import final_in_order


class Frames(list):
    rewinds = 0


def frame(first, complete):
    return SimpleNamespace(
        first_pulse=first,
        start=(0, first),
        end=(0, first + 6),
        complete=complete,
        correction=complete,
        provisional=False,
        written_off=False,
    )


def test_windows_that_are_written_off_without_a_frame_hold_no_later_one_up():
    frames = Frames([*(frame(first, False) for first in (6, 12, 18, 24)), frame(18, True)])
    final = [(one.first_pulse, one.complete) for one in final_in_order(frames)]
    assert final == [(6, False), (12, False), (18, True)]


@pytest.mark.parametrize("place", [0, 1])
def test_the_window_before_timings_first_pulse_is_given_whenever_it_is_filled(place):
    frames = Frames([frame(6, False), frame(6, True)])
    frames.insert(place, frame(0, True))
    assert [one.first_pulse for one in final_in_order(frames)] == [0, 6]


def test_it_is_not_given_to_a_loop_that_begins_at_a_later_window():
    frames = Frames([frame(0, True), frame(6, True), frame(12, False), frame(12, True)])
    assert [one.first_pulse for one in final_in_order(frames)] == [12]


@pytest.mark.parametrize("place", [0, 1])
def test_it_is_given_though_blank_windows_without_frames_follow_it(place):
    frames = Frames([frame(12, False), frame(12, True)])
    frames.insert(place, frame(0, True))
    assert [one.first_pulse for one in final_in_order(frames)] == [0, 12]


def test_a_window_between_them_is_not_taken_for_blank_before_its_frame_has_come():
    frames = Frames([frame(12, False), frame(0, True), frame(6, True), frame(12, True)])
    assert [one.first_pulse for one in final_in_order(frames)] == [12]
