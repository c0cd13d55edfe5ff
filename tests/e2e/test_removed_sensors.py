"""A sensor's old program goes on sending after the sensor has been removed."""

import signal

from halvard.source import Source
from harness.by_hand import ByHand
from harness.program import PATIENCE


def old_program(beam, outcomes):
    source = Source(
        "small",
        "sample",
        beam.cluster.client_file,
        program=beam.cluster.program,
        follow_timing=False,
        timeout=PATIENCE,
        on_outcome=outcomes.append,
    )
    beam.callback(source.close)
    return source


def test_restarted_ingests_go_on_refusing_its_readings(cluster):
    with ByHand(cluster) as beam:
        outcomes = []
        sample = beam.sources["sample"] = old_program(beam, outcomes)
        beam.play(12)
        beam.small.remove_sensor("field")
        beam.play(24)
        for ingest in cluster.status("ingest"):
            cluster.signal(ingest, signal.SIGKILL)
        beam.play(12)

        sample.send_reading("field", 3, pulse=beam.pulse)
        assert beam.play(6)["readings"] == []
        sample.flush(PATIENCE)
        assert any("has been removed" in str(outcome) for outcome in outcomes), outcomes


def test_a_backlog_from_while_it_did_not_exist_is_not_in_force_for_its_successor(cluster):
    with ByHand(cluster, "sample") as beam:
        sample = beam.sources["sample"]
        beam.play(12)
        beam.small.remove_sensor("field")
        beam.play(12)
        behind_at, beam.pulse = beam.pulse, beam.pulse + 120
        beam.declare(behind_at, beam.pulse)
        beam.count(behind_at, beam.pulse)
        beam.small.add_sensor("field", "mT")
        beam.small.add_sensor("heat", "W")
        beam.declare(beam.pulse, beam.pulse + 6)
        beam.count(beam.pulse, beam.pulse + 6)

        sample.send_reading("field", 3, pulse=behind_at)
        sample.send_reading("heat", 1, pulse=beam.pulse - 2)
        beam.pulse += 6
        assert beam.play(12)["in_force"] == {"heat": 1}


def test_a_reading_stamped_just_before_its_successor_began_is_in_force(cluster):
    with ByHand(cluster, "sample") as beam:
        beam.play(12)
        beam.small.remove_sensor("field")
        beam.play(12)
        began = beam.pulse + 6
        beam.declare(beam.pulse, began)
        beam.count(beam.pulse, began)
        beam.pulse = began
        beam.small.add_sensor("field", "mT")
        beam.sources["sample"].send_reading("field", 3000, pulse=began - 2)
        assert beam.play(12)["in_force"] == {"field": 3000}


def test_a_reading_past_a_planned_removal_is_not_in_force_for_a_prompt_successor(cluster):
    with ByHand(cluster, "sample") as beam:
        sample = beam.sources["sample"]
        beam.play(12)
        cluster.api(
            "commands", {"command": "set_description", "parts": {"sensor/field": None}, "at": 630}
        )
        sample.send_reading("field", 3, pulse=660)
        sample.flush(PATIENCE)
        beam.play(78)
        beam.small.add_sensor("field", "mT")
        assert beam.play(12)["in_force"] == {}
