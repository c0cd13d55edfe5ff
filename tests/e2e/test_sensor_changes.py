"""Which readings are in force once a sensor has been removed, moved or given another unit."""

import time

import pytest
from halvard import HalvardError
from halvard.source import Source
from harness.by_hand import ByHand
from harness.program import PATIENCE
from harness.released import STANDSTILLS, unpack_release

FURNACE = {'unit = "T"': 'unit = "T"\nsource = "furnace"'}


def test_a_moved_sensor_has_only_the_readings_of_its_new_source(start_cluster):
    with ByHand(start_cluster(edit=FURNACE), "sample", "furnace") as beam:
        beam.sources["sample"].send_reading("temperature", 4.2, pulse=beam.pulse)
        assert beam.play(12)["in_force"] == {"temperature": 4.2}
        beam.small.add_sensor("temperature", "K", source="furnace")
        assert beam.play(6)["in_force"] == {}
        beam.sources["furnace"].send_reading("temperature", 900, pulse=beam.pulse)
        assert beam.play(12)["in_force"] == {"temperature": 900}


def test_a_removed_sensor_leaves_no_reading_but_to_the_windows_before(cluster):
    with ByHand(cluster, "sample") as beam:
        sample = beam.sources["sample"]
        sample.send_reading("temperature", 300, pulse=beam.pulse)
        sample.send_reading("field", 2, pulse=beam.pulse)
        beam.play(12)
        # The sensors' source is behind while the change is published.
        beam.declare(612, 618)
        beam.small.remove_sensor("temperature")
        beam.declare(618, 624)
        beam.frame(first_pulse=618, provisional=False)
        beam.count(612, 624)
        beam.pulse = 624
        assert beam.play(6)["in_force"] == {"field": 2}
        assert beam.frame(first_pulse=612, complete=True)["in_force"]["temperature"] == 300

        beam.small.add_sensor("temperature", "K")
        beam.small.add_sensor("field", "T")
        assert beam.play(6)["in_force"] == {"field": 2}
        beam.small.add_sensor("field", "mT")
        assert beam.play(6)["in_force"] == {}


def test_a_reading_from_before_a_new_unit_is_not_in_force_though_timing_stood(cluster):
    with ByHand(cluster, "sample") as beam:
        sample = beam.sources["sample"]
        beam.play(12)
        sample.send_reading("temperature", 300, pulse=beam.pulse)
        sample.send_reading("field", 2, pulse=beam.pulse)
        sample.flush(PATIENCE)
        beam.small.add_sensor("temperature", "mK")
        beam.small.add_sensor("field", "mT")
        sample.send_reading("field", 2000, pulse=beam.pulse)
        assert beam.play(12)["in_force"] == {"field": 2000}
        sample.send_reading("temperature", 50, pulse=beam.pulse)
        assert beam.play(12)["in_force"] == {"field": 2000, "temperature": 50}


def test_a_sensor_that_is_replaced_while_timing_stands_has_none_of_the_old_readings(cluster):
    with ByHand(cluster, "sample") as beam:
        beam.sources["sample"].send_reading("temperature", 4.2, pulse=beam.pulse)
        beam.sources["sample"].send_reading("field", 2, pulse=beam.pulse)
        beam.play(12)
        beam.small.remove_sensor("temperature")
        beam.small.add_sensor("temperature", "K")
        assert beam.play(12)["in_force"] == {"field": 2}
        beam.sources["sample"].send_reading("temperature", 300, pulse=beam.pulse)
        beam.play(6)
        beam.small.add_sensor("pressure", "bar")
        assert beam.play(12)["in_force"] == {"field": 2, "temperature": 300}


def test_a_planned_unit_that_a_restart_of_timing_brings_on_ends_the_last_reading(cluster):
    with ByHand(cluster, "sample") as beam:
        beam.play(12)
        beam.small.add_sensor("field", "mT", at=100_000)
        for name, value in (("field", 2.5), ("temperature", 300)):
            beam.sources["sample"].send_reading(name, value, pulse=beam.pulse)
        beam.sources["sample"].sign_off()
        beam.small.restart_timing()
    with ByHand(cluster, "sample") as beam:
        beam.pulse = 1200
        assert beam.play(12)["in_force"] == {"temperature": 300}


def test_no_reading_from_before_a_releases_new_unit_is_in_force(start_cluster):
    cluster = unpack_release(start_cluster, STANDSTILLS).start("--sources-ended")
    with ByHand(cluster, "sample") as beam:
        beam.pulse = 648
        # It goes on from the killed life's first open pulse, and so leaves no gap.
        beam.sources["sample"].send_reading("behind", None, pulse=636)
        assert beam.play(12)["in_force"] == {"kept": 2, "planned": 2, "renewed": 2}
        beam.sources["sample"].send_reading("standing", 3, pulse=beam.pulse)
        assert beam.play(12)["in_force"]["standing"] == 3


@pytest.mark.parametrize("before", [True, False], ids=["before", "after"])
def test_a_waiting_reading_is_in_force_only_if_taken_after_a_new_unit(cluster, before):
    options = {"program": cluster.program, "follow_timing": True, "timeout": PATIENCE}
    with ByHand(cluster) as beam, Source("small", "sample", cluster.client_file, **options) as one:
        beam.play(12)
        # Timing is silent for so long that no tick covers a reading.
        time.sleep(1)
        if before:
            one.send_reading("field", 2.5)
            one.flush(PATIENCE)
        time.sleep(1)
        beam.small.add_sensor("field", "mT")
        if not before:
            one.send_reading("field", 2.5)
        assert not [frame for frame in cluster.frames() if frame["readings"]]
        beam.play(12)
        one.flush(PATIENCE)
        in_force = beam.play(240)["in_force"]
        saved = [reading for frame in cluster.frames() for reading in frame["readings"]]
        assert {reading["value"] for reading in saved} == {2.5}
        assert in_force == ({} if before else {"field": 2.5})


def test_a_stated_unit_tells_which_sensor_a_reading_is_of(cluster):
    with ByHand(cluster, "sample") as beam:
        sample = beam.sources["sample"]
        beam.play(6)
        beam.declare(606, 612)
        beam.count(606, 612)
        beam.pulse = 612
        beam.small.add_sensor("field", "mT")
        sample.send_reading("field", 2, pulse=607, unit="T")
        sample.send_reading("field", 2500, pulse=611, unit="mT")
        assert beam.play(6)["in_force"] == {"field": 2500}
        listed = beam.frame(first_pulse=606, complete=True)["readings"]
        marks = [(one.get("other_sensor"), one.get("unit")) for one in listed]
        assert marks == [(None, None), (True, "mT")]
        with pytest.raises(HalvardError, match='is in "mT", but its reading is in "T"'):
            sample.send_reading("field", 3, pulse=beam.pulse, unit="T")
            sample.flush(PATIENCE)


def test_a_reading_that_follows_an_edit_is_of_the_new_sensor(cluster):
    with ByHand(cluster, "sample") as beam:
        for step in range(20):
            beam.small.add_sensor("field", f"unit{step}")
            beam.sources["sample"].send_reading("field", step, pulse=beam.pulse)
            assert beam.play(12)["in_force"] == {"field": step}
