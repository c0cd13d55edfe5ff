"""Waits and loops end on what they are for, and when their time is up."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import halvard
import pytest
from halvard._stream import Stream
from harness.program import PATIENCE, wait_for
from harness.waiting import waiting_for_frames


def test_a_count_that_the_run_has_reached_is_not_waited_for(stepped):
    run = stepped.instrument.start_run()
    stepped.play(12)
    stepped.timing.sign_off()
    stepped.shown()
    frame = stepped.instrument.wait_for_counts(100, timeout=PATIENCE / 4)
    assert (frame.run, frame.run_events) == (run, 120)


def test_blank_windows_slow_neither_a_poll_nor_a_wait(stepped, monkeypatch):
    def poll_is_quick():
        for _ in range(10):
            for source in (stepped.bank, stepped.timing):
                source.close_through(stepped.pulse)
                source.flush(PATIENCE)
            stepped.pulse += 1
        newest, began = stepped.cluster.api("frames", last=0)["seq"], time.monotonic()
        answer = stepped.cluster.api("frames", after=newest - 1, wait=0)
        return not answer["frames"] and time.monotonic() - began < 1.5

    stepped.instrument.start_run()
    stepped.play(12)
    stepped.shown()
    wait_for(poll_is_quick, "a poll that does not wait for frames that will never come")
    stepped.timing.sign_off()
    polls, poll = [], Stream.poll
    monkeypatch.setattr(Stream, "poll", lambda *given: polls.append(given) or poll(*given))
    assert stepped.instrument.wait_for_counts(100, timeout=PATIENCE).run_events == 120
    assert not polls


def test_the_counts_of_the_run_before_end_no_wait(stepped):
    instrument = stepped.instrument
    instrument.start_run(seconds=1)
    stepped.play(66, bank=False)
    stepped.shown(complete=False)
    second = instrument.start_run()
    waiting = waiting_for_frames(stepped.connect().wait_for_counts, 300, PATIENCE)
    stepped.play(6)
    stepped.shown()
    stepped.play(30)
    assert waiting.result().run == second


def test_a_run_that_is_still_stopping_is_not_the_current_one(stepped):
    instrument = stepped.instrument
    instrument.start_run(seconds=1)
    stepped.play(30)
    stepped.play(42, bank=False)
    wait_for(lambda: instrument.run(1).state == "stopping", "the run to stop")
    with pytest.raises(TimeoutError):
        instrument.wait_for_counts(100, timeout=2)


def test_a_run_that_ends_short_ends_the_wait_though_no_frame_follows(stepped):
    stepped.instrument.start_run()
    stepped.play(6)
    stepped.timing.sign_off()
    stepped.shown()
    waiting = waiting_for_frames(stepped.connect().wait_for_counts, 1000, PATIENCE / 4)
    stepped.instrument.stop_run(timeout=PATIENCE)
    with pytest.raises(halvard.HalvardError, match="only 60 events"):
        waiting.result()


@pytest.mark.parametrize("loop", ["frames", "windows"])
@pytest.mark.timeout(PATIENCE)
def test_provisional_frames_do_not_put_a_timeout_off(stepped, loop):
    stepped.shown()
    with pytest.raises(TimeoutError):
        next(getattr(stepped.instrument, loop)(timeout=2))
    assert any(one["provisional"] for one in stepped.cluster.api("frames", last=5)["frames"])


def test_a_timeout_holds_while_no_gateway_answers(stepped):
    instrument = stepped.connect(patience=3 * PATIENCE)
    run = instrument.start_run()
    frames = instrument.summaries(after=1 + stepped.shown()["seq"], timeout=1)
    with stepped.cluster.paused(*stepped.cluster.status("gateway")):
        for wait in (lambda: next(frames), lambda: instrument.wait_for_run(run, 1)):
            began = time.monotonic()
            with pytest.raises(TimeoutError, match="no gateway answers"):
                wait()
            assert time.monotonic() - began < 20


def test_a_timeout_covers_the_command_before_the_wait(stepped):
    instrument = stepped.connect(patience=PATIENCE)
    with stepped.cluster.paused(*stepped.cluster.status("gateway")):
        for call in (
            instrument.stop_run,
            lambda timeout: instrument.count(seconds=1, timeout=timeout),
        ):
            began = time.monotonic()
            with pytest.raises(halvard.UnavailableError):
                call(timeout=1)
            assert time.monotonic() - began < 20


@pytest.mark.parametrize("loop", ["frames", "windows"])
def test_a_loop_over_a_new_histogram_begins_at_its_first_window(stepped, loop):
    instrument = stepped.instrument
    stepped.shown()
    first = instrument.set_histogram("fine", halvard.Axis("tof", 0, 1000, 4), at=stepped.pulse + 12)
    frames = getattr(instrument, loop)("fine", timeout=PATIENCE)
    stepped.play(12)
    stepped.shown()
    with ThreadPoolExecutor() as pool:
        looping = pool.submit(next, frames)
        time.sleep(1)
        stepped.play(6)
        assert looping.result().first_pulse == first


def test_a_loop_over_no_histogram_is_refused(stepped):
    windows = stepped.instrument.windows("nothing", timeout=PATIENCE)
    stepped.play(6)
    with pytest.raises(halvard.RefusedError, match="nothing"):
        next(windows)


def test_windows_resume_exactly_after_any_that_was_corrected(stepped):
    windows = stepped.instrument.windows(after=stepped.shown()["seq"], timeout=PATIENCE)
    stepped.play(120, bank=False)
    stepped.shown(complete=False)
    stepped.play(12)
    seen = list(itertools.islice(windows, 22))
    assert seen[0].correction
    for window, following in itertools.pairwise(seen):
        assert next(stepped.instrument.windows(after=window.seq, timeout=PATIENCE)) == following
