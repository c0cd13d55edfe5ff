"""The order in which windows become final, for frames that are written out here."""

from types import SimpleNamespace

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
