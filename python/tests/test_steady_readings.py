"""When a sensor counts as steady, for windows of six pulses that are written out here."""

import json
from types import SimpleNamespace

import halvard
import pytest
from halvard._stream import Deadline
from halvard._windows import first_steady


def windows(readings, firsts, unlisted):
    """The sensor's old value is 300."""
    in_force = 300
    for first in firsts:
        own = [halvard.Reading(p, "t", v, 0) for p, v in readings.items() if 0 <= p - first < 6]
        yield SimpleNamespace(
            first_pulse=first,
            last_pulse=first + 5,
            seconds=0.1,
            complete=True,
            readings=own,
            unlisted_readings=int(first == unlisted),
            in_force={"t": in_force},
            in_force_from={},
            sensor_gaps=[],
            sensor_doubts=[],
            rivals={},
        )
        in_force = own[-1].value if own else in_force


def steady_at(readings, silence_is_steady=False, firsts=range(0, 120, 6), unlisted=None):
    frames = windows(readings, firsts, unlisted)
    try:
        window = first_steady(frames, "t", (299, 301), 0.2, 60, silence_is_steady)
    except halvard.HalvardError:
        return None
    return window.first_pulse


@pytest.mark.parametrize(
    ("readings", "first_pulse"),
    [
        ({}, None),
        ({50: 300}, None),
        ({2: 300, 13: 300}, None),
        ({2: 300, 14: 300}, 12),
        ({2: 300, 8: 310, 9: 300, 14: 300, 25: 300}, 24),
        ({2: 300, 8: float("nan"), 14: 300}, None),
        ({2: 300, 14: 300, 15: 310}, None),
    ],
)
def test_only_new_readings_prove_a_hold(readings, first_pulse):
    assert steady_at(readings) == first_pulse


def test_a_sensor_that_is_sent_on_change_is_steady_while_silent():
    assert steady_at({}, True) == 6
    assert steady_at({3: 310, 20: 300}, True) == 30


def test_a_leap_in_pulse_ids_is_no_time_held():
    assert steady_at({2: 300, 6001: 300}, firsts=[0, 6000]) is None


def test_readings_that_a_frame_does_not_list_may_have_been_anything():
    assert steady_at({2: 300, 8: 300, 14: 300, 20: 300}, unlisted=6) == 18


def test_a_shown_window_of_skipped_ids_is_no_time_held():
    before, after = windows({2: 300, 6001: 300}, [0, 6000], None)
    skipped = SimpleNamespace(**vars(after) | {"first_pulse": 6, "last_pulse": 5999})
    skipped.seconds, skipped.readings = 0, [halvard.Reading(5000, "t", 300, 0)]
    with pytest.raises(halvard.HalvardError):
        first_steady(iter([before, skipped, after]), "t", (299, 301), 0.2, 60, False)


def test_time_without_beam_is_held_as_far_as_ids_and_the_sensors_clock_agree():
    def steady(ns_per_pulse):
        frames = list(windows({}, range(0, 120, 6), None))
        for one in frames:
            time_ns = 1 + one.first_pulse * ns_per_pulse
            one.seconds, one.readings = 0, [halvard.Reading(one.first_pulse, "t", 300, time_ns)]
        return first_steady(iter(frames), "t", (299, 301), 0.2, 60, False).first_pulse

    assert steady(10**9 // 60) == steady(10**12) == 12
    assert steady(10**9 // 120) == 24


def test_a_reading_without_a_time_makes_no_leap_count():
    before, after = windows({2: 300}, [0, 6000], None)
    after.readings = [halvard.Reading(6001, "t", 300, 1_800_000_000 * 10**9)]
    with pytest.raises(halvard.HalvardError):
        first_steady(iter([before, after]), "t", (299, 301), 0.2, 60, False)


def test_the_hold_begins_anew_after_a_window_that_is_written_off():
    frames = list(windows(dict.fromkeys(range(0, 60, 6), 300), range(0, 60, 6), None))
    frames[1].complete = False
    assert first_steady(iter(frames), "t", (299, 301), 0.2, 60, False).first_pulse == 24


def test_a_correction_of_an_old_window_does_not_end_the_wait_for_a_blank_one():
    correction = {"seq": 11, "provisional": False, "correction": True}
    news = iter(
        [
            {"frames": [correction], "seq": seq, "blank_seq": blank}
            for seq, blank in ((11, 0), (12, 12))
        ]
    )
    newest = [SimpleNamespace(seq=10)]
    viewer = SimpleNamespace(
        _now=lambda _: 10,
        _await=lambda *_, **__: json.dumps(next(news)),
        _newest_window=lambda *_: newest,
    )
    assert halvard.Instrument._standing_window(viewer, "t", Deadline(None)) == newest
    assert next(news, None) is None


@pytest.mark.parametrize(
    ("first", "last", "first_pulse"),
    [
        ({}, {}, 12),
        ({"placement": "estimated", "earliest_pulse": 1, "latest_pulse": 3}, {}, 24),
        ({}, {"placement": "late", "earliest_pulse": 13, "latest_pulse": 13}, 24),
        ({}, {"placement": "estimated", "latest_pulse": 14}, 24),
        ({"placement": "unplaced"}, {}, 24),
        ({}, {"other_sensor": True}, None),
    ],
)
def test_marked_readings_prove_only_the_shortest_hold(first, last, first_pulse):
    frames = list(windows({26: 300}, range(0, 60, 6), None))
    frames[0].readings = [halvard.Reading(2, "t", 300, 0, **first)]
    frames[2].readings = [halvard.Reading(14, "t", 300, 0, **last)]
    try:
        found = first_steady(iter(frames), "t", (299, 301), 0.2, 60, False).first_pulse
    except halvard.HalvardError:
        found = None
    assert found == first_pulse


@pytest.mark.parametrize(("silence_is_steady", "first_pulse"), [(False, 24), (True, 18)])
def test_the_hold_begins_anew_after_a_gap(silence_is_steady, first_pulse):
    frames = list(windows(dict.fromkeys([2, 10, 14, 26], 300), range(0, 60, 6), None))
    frames[1].sensor_gaps = [{"sensor": "t", "first_pulse": 7, "last_pulse": 9}]
    found = first_steady(iter(frames), "t", (299, 301), 0.2, 60, silence_is_steady)
    assert found.first_pulse == first_pulse


@pytest.mark.parametrize("hold", [0, 0.2])
@pytest.mark.parametrize("rivals", [{"t": [300, 301]}, {"t": [300, 302]}, {"t": None}, {}])
def test_a_doubt_counts_as_a_gap_unless_its_readings_are_in_the_band(rivals, hold):
    frames = list(windows({}, range(0, 60, 6), None))
    for frame in frames[:3]:
        pulses = {"first_pulse": frame.first_pulse, "last_pulse": frame.last_pulse}
        frame.sensor_doubts, frame.rivals = [{"sensor": "t"} | pulses], rivals
    steady_from = 0 if rivals == {"t": [300, 301]} else 18
    found = first_steady(iter(frames), "t", (299, 301), hold, 60, True)
    assert found.first_pulse == steady_from + (6 if hold else 0)


def test_a_value_in_force_may_have_no_latest_pulse():
    frames = list(windows({2: 300}, range(0, 60, 6), None))[1:]
    for frame in frames:
        frame.in_force_from = {"t": {"pulse": 2, "placement": "estimated", "latest_pulse": None}}
    assert first_steady(iter(frames), "t", (299, 301), 0, 60, True).first_pulse == 6
