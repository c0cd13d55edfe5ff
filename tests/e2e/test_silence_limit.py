"""A source of sensors that has a time limit holds frames and runs back for no longer."""

import signal
import time

import pytest
from halvard.source import Source
from harness.by_hand import ByHand
from harness.program import PATIENCE, wait_for

LIMIT_S = 3


@pytest.fixture
def limited(start_cluster):
    return start_cluster(edit={"limit_s = 30": f"limit_s = {{ sample = {LIMIT_S} }}"})


def closes(small):
    return [one for one in small.orders() if one["command"] == "close_source"]


def test_a_run_ends_without_a_silent_source_whose_readings_are_then_late(limited):
    with ByHand(limited, "sample") as beam:
        small, sample = beam.small, beam.sources["sample"]
        sample.send_reading("temperature", 300, pulse=600)
        run = small.start_run(seconds=0.3, at=606)
        beam.play(12)
        del beam.sources["sample"]
        began = time.monotonic()
        frame = beam.play(12)
        assert time.monotonic() - began >= LIMIT_S
        assert frame["in_force"] == {"temperature": None}
        record = small.wait_for_run(run, PATIENCE)
        assert {"source": "sample", "first_pulse": 612, "last_pulse": 623} in record.gaps
        assert record.sensors["temperature"].unknown_pulses == 12
        [order] = wait_for(lambda: closes(small), "the order to be listed")
        assert (order["by"], order["detail"]) == ("the silence limit", "sample")

        sample.send_reading("temperature", 301, pulse=615)
        sample.declare_loss(616, 617)
        sample.close_through(620)
        sample.send_reading("temperature", 302, pulse=626)
        sample.flush(PATIENCE)
        beam.sources["sample"] = sample
        late, exact = beam.play(6)["readings"]
        wanted = {"value": 301, "pulse": 624, "placement": "late", "latest_pulse": 615}
        assert wanted.items() <= late.items()
        assert (exact["pulse"], "placement" in exact) == (626, False)
        assert beam.play(6)["in_force"] == {"temperature": 302}
        assert small.run(run).sensors == record.sensors


def test_a_paused_program_loses_no_reading_though_its_ingests_die(limited):
    with ByHand(limited) as beam:
        sample = Source("small", "sample", limited.client_file, program=limited.program)
        beam.callback(sample.close)
        sample.send_reading("temperature", 1)
        sample.flush(PATIENCE)
        beam.play(6)
        helper = sample._process
        beam.callback(helper.send_signal, signal.SIGCONT)
        helper.send_signal(signal.SIGSTOP)
        for ingest in limited.status("ingest"):
            limited.signal(ingest, signal.SIGKILL)
        beam.declare(606, 612)
        beam.count(606, 612)
        beam.pulse = 612
        sample.send_reading("temperature", 2)
        time.sleep(0.2)
        assert "sample" in beam.play(30)["absent"]
        helper.send_signal(signal.SIGCONT)
        sample.flush(PATIENCE)
        beam.play(6)
        assert beam.play(6)["in_force"] == {"temperature": 2}
        readings = [one for frame in limited.frames() for one in frame["readings"]]
        assert {one.get("placement") for one in readings if one["value"] == 2} == {"late"}


def test_the_limit_does_not_run_while_the_log_is_down(limited):
    with ByHand(limited, "sample") as beam:
        sample = beam.sources["sample"]
        sample.send_reading("temperature", 300, pulse=600)
        beam.play(6)
        logs = limited.status("log")
        beam.declare(606, 612)
        beam.count(606, 612)
        beam.frame(last_pulse=611, provisional=False)
        with limited.paused(*logs):
            time.sleep(2 * LIMIT_S)
        beam.small.start_run()
        time.sleep(0.6)
        sample.close_through(611)
        frame = beam.frame(last_pulse=611, complete=True)
        assert frame["in_force"] == {"temperature": 300}
        assert closes(beam.small) == []
