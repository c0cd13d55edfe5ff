"""What the cluster cannot yet tell of a source."""

import time

import halvard
import pytest
from harness.open_bugs import expect, open_bug
from harness.program import PATIENCE, wait_for
from harness.stepped import FACILITY, Stepped


def test_a_wrong_watermark_before_a_silence_shuts_no_events_out(stepped):
    stepped.bank.close()

    def fates_within_its_time():
        outcomes = []
        with stepped.source("a", on_outcome=outcomes.append) as bank:
            began = time.monotonic()
            stepped.play(6, bank=False)
            bank.close_through(stepped.pulse + 590)
            time.sleep(2)
            bank.send_events(stepped.pulse, [1], [500_000], last=True)
            sent_in_time = time.monotonic() - began < 6
            bank.flush(PATIENCE)
            if sent_in_time:
                return [one.fate for one in outcomes]
            # The machine stalled, so the watermark may have come true before the events.
            stepped.play(600, bank=False)
        return None

    assert wait_for(fates_within_its_time, "a try without a stall") == ["refused", "saved"]


def test_a_short_wrong_watermark_shuts_no_events_out(stepped):
    cluster = stepped.cluster
    stepped.bank.close()
    outcomes = []
    bank = stepped.source("a", on_outcome=outcomes.append)
    time.sleep(0.3)
    # So that both batches reach ingest together, however busy the machine is.
    with cluster.paused(*cluster.status("ingest")):
        bank.close_through(stepped.pulse + 5)
        bank.send_events(stepped.pulse, [1], [500_000], last=True)
        wait_for(lambda: bank._counted == 2 and bank.trouble(), "the batches to be overdue")
    bank.flush(PATIENCE)
    assert [one.fate for one in outcomes] == ["refused", "saved"]


def test_a_source_without_a_spool_is_told_what_its_wrong_watermark_shut_out(stepped):
    stepped.bank.close()
    outcomes = []
    bank = stepped.source("a", on_outcome=outcomes.append)
    first = stepped.pulse
    bank.close_through(first + 59)
    stepped.play(60, bank=False)
    bank.flush(PATIENCE)
    bank.send_events(first, [1], [500_000], last=True)
    bank.flush(PATIENCE)
    _, events = outcomes
    assert events.fate == "refused"
    assert f"pulse {first} is closed" in events.reason


def send_too_many_readings(stepped):
    (source,) = (
        one for one in stepped.instrument.description["sources"] if one["kind"] == "sensors"
    )
    with stepped.source(source["name"], follow_timing=False) as sample:
        for batch in range(67):
            reading = {"name": "temperature", "value": batch, "pulse": stepped.pulse + batch // 11}
            sample._send({"readings": [reading] * 4000})
    stepped.play(12)


@open_bug("unlisted-readings")
def test_a_complete_frame_itself_lists_any_number_of_readings(stepped):
    send_too_many_readings(stepped)
    frame = wait_for(
        lambda: next(
            (f for f in stepped.cluster.all_frames() if f["readings"] and f["complete"]), None
        ),
        "the frame with the readings",
    )
    assert len(frame["readings"]) + frame["unlisted_readings"] == 264_000
    expect(frame["unlisted_readings"] == 0, "all its readings")


def test_watch_lists_any_number_of_readings(stepped):
    first, watch = stepped.pulse, stepped.cluster.watch("--after=0", name="x")
    send_too_many_readings(stepped)
    last = stepped.shown()["seq"]
    frames = wait_for(
        lambda: (found := watch.records()) and found[-1]["seq"] >= last and found, "the last frame"
    )
    assert [one["seq"] for one in frames] == sorted({one["seq"] for one in frames})
    (frame,) = (one for one in frames if one["first_pulse"] == first and one["complete"])
    assert frame["unlisted_readings"] == 0
    assert [(one["pulse"], one["value"]) for one in frame["readings"]] == [
        (first + batch // 11, batch) for batch in range(66) for _ in range(4000)
    ]


def test_a_frame_lists_any_number_of_readings(stepped):
    first, windows = stepped.pulse, stepped.instrument.windows(timeout=PATIENCE)
    send_too_many_readings(stepped)
    frame = next(one for one in windows if one.readings)
    assert (frame.first_pulse, frame.complete, frame.unlisted_readings) == (first, True, 0)
    assert [(one.pulse, one.value) for one in frame.readings] == [
        (first + batch // 11, batch) for batch in range(66) for _ in range(4000)
    ]
    assert [one.value for one in next(windows).readings] == [66] * 4000


@pytest.mark.parametrize("ingests_die", [False, True])
def test_a_run_says_that_its_times_of_flight_contradict_the_description(
    start_cluster, request, ingests_die
):
    text = FACILITY.replace("pulse_hz = 60", "pulse_hz = 60\nlongest_flight_time_ms = 33")
    stepped = Stepped(start_cluster(text=text))
    request.addfinalizer(stepped.close)

    for _ in range(250):
        stepped.play(1)
    if ingests_die:
        stepped.cluster.kill_all("ingest")
    (omission,) = stepped.count(12).omissions
    assert (omission["source"], "lack whole periods" in omission["latest"]) == ("a", True)

    for _ in range(12):
        stepped.bank.send_events(stepped.pulse, [1], [25_000_000])
        stepped.bank.flush(PATIENCE)
    stepped.play(12)
    assert not stepped.count(12).omissions


PERIOD_NS = 16_666_667


def count_one_more_event(start_cluster, request, key, tof_ns):
    """Returns the counts in each millisecond that has any."""
    text = FACILITY.replace("pulse_hz = 60", f"pulse_hz = 60\n{key}")
    stepped = Stepped(
        start_cluster(text=text.replace("first_id = 1", "first_id = 1, distance = 2"))
    )
    request.addfinalizer(stepped.close)
    stepped.instrument.set_histogram("tof", halvard.Axis("tof", 0, 32_000, 32))
    run = stepped.instrument.start_run(seconds=0.1)
    stepped.bank.send_events(stepped.pulse, [1], [tof_ns])
    stepped.play(18)
    stepped.instrument.wait_for_run(run, PATIENCE)
    counts = stepped.instrument.histogram("tof", run=run).counts[0]
    return {ms: count for ms, count in enumerate(counts) if count}


def test_a_wrapped_time_of_flight_makes_no_false_peak(start_cluster, request):
    # Over 10 m, the band's neutrons fly from 5 ms to a period more. This one flew for a period and
    # 3.5 ms, and its readout counts from the latest pulse.
    counts = count_one_more_event(start_cluster, request, "wavelength_start = 2", 3_500_000)
    assert counts == {17: 60, 20: 1}


def test_assumed_a_wrapped_time_is_identical_to_a_short_flight(start_cluster, request):
    def sent(pulse, flight_ns, wraps):
        periods, rest_ns = divmod(flight_ns, PERIOD_NS) if wraps else (0, flight_ns)
        return pulse + periods, rest_ns

    _, tof_ns = short = sent(100, 3_500_000, wraps=False)
    assert sent(99, PERIOD_NS + 3_500_000, wraps=True) == short
    # So the description is believed, and the answer is the short flight's.
    counts = count_one_more_event(start_cluster, request, 'times_from = "own_pulse"', tof_ns)
    assert (counts[3], 20 in counts) == (1, False)
