"""Nothing converts times that may be wrapped, unless their description says what they are."""

import halvard
import pytest
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE

FACILITY = """
[[instrument]]
name = "small"
pulse_hz = 60
moderator_distance = {moderator}
{band}
processes = {{ workers = 2, nodes = 1, mergers = 0 }}
bank = [{{ name = "bank1", width = 2, height = 1, first_id = 1, {place} }}]
histogram = [{{ name = "image" }}]
"""
BAND = "wavelength_start = 2.1"
ARC = "distance = 2, two_theta = [20, 90]"
AXIS = halvard.Axis("wavelength", 0, 2, 2)
WHOLE_AXIS = halvard.Axis("wavelength", 0, 3, 3)


def long_one(band=""):
    return FACILITY.format(moderator=60, band=band, place=ARC)


def far_by_its_table(tmp_path, band=""):
    table = tmp_path / "far.csv"
    table.write_text("id,x,y,z\n1,4,0,0\n2,0,4,0\n")
    return FACILITY.format(moderator=30, band=band, place=f'position_file = "{table}"')


def test_a_reduction_needs_the_origin_of_the_times_of_all_its_pulses(start_cluster):
    cluster = start_cluster(text=long_one(BAND))
    with ByHand(cluster) as beam:
        small = beam.small
        beam.play(12)
        run = small.start_run()
        beam.play(12)
        small.set_description({"band": {}})
        beam.play(12)
        small.stop_run(timeout=PATIENCE)
    cluster.audited_run(run)
    with pytest.raises(halvard.HalvardError, match="must say what its times count from"):
        small.reduce("wrapped", AXIS, run=run)
    banded = small.reduce("banded", WHOLE_AXIS, run=run, parts={"band": {"wavelength_start": 2.1}})
    assert banded.counts.ravel().tolist() == [0, 0, 24 * EVENTS_PER_PULSE]


def test_a_backfill_does_not_reach_back_before_the_band(start_cluster):
    with ByHand(start_cluster(text=long_one())) as beam:
        beam.play(6)
        beam.small.start_run()
        beam.play(12)
        beam.small.set_band(2.1)
        beam.play(6)
        with pytest.raises(halvard.RefusedError, match="cannot be backfilled"):
            beam.small.set_histogram("wrapped", WHOLE_AXIS, backfill=True)
        beam.small.set_histogram("pixels", backfill=True)


def test_a_backfill_is_given_up_if_only_a_table_shows_that_times_were_wrapped(
    start_cluster, tmp_path
):
    with ByHand(start_cluster(text=far_by_its_table(tmp_path))) as beam:
        beam.play(6)
        run = beam.small.start_run()
        beam.play(12)
        beam.small.set_band(2.1)
        beam.play(6)
        beam.small.set_histogram("late", WHOLE_AXIS, backfill=True)
        beam.play(6)
        beam.small.stop_run(timeout=PATIENCE)
        found = beam.small.histogram("late", run=run)
    assert found.counts.ravel().tolist() == [0, 0, 6 * EVENTS_PER_PULSE]
    assert (found.first_pulse, found.exposure.pulses) == (624, 6)


def reload_without_band(cluster):
    halvard.connect("small", cluster.client_file).set_histogram("added", WHOLE_AXIS)
    cluster.config.write_text(cluster.config.read_text().replace(BAND, ""))
    return cluster.run("reload", check=False)


def test_a_reload_takes_the_band_from_no_histogram_that_a_command_added(start_cluster):
    reload = reload_without_band(start_cluster(text=long_one(BAND)))
    assert reload.returncode != 0
    assert "may be wrapped" in reload.stderr


def test_a_reload_leaves_the_band_that_only_a_table_shows_to_be_needed(start_cluster, tmp_path):
    reload = reload_without_band(start_cluster(text=far_by_its_table(tmp_path, BAND)))
    assert reload.returncode != 0
    assert "may be wrapped" in reload.stderr


def test_a_reload_takes_the_band_that_a_table_shows_to_be_needless(start_cluster, tmp_path):
    near = far_by_its_table(tmp_path, BAND).replace("distance = 30", "distance = 28")
    assert reload_without_band(start_cluster(text=near)).returncode == 0


@pytest.mark.parametrize("histogram_first", [False, True])
def test_a_planned_change_leaves_the_band_that_only_a_table_shows_to_be_needed(
    start_cluster, tmp_path, histogram_first
):
    cluster = start_cluster(text=far_by_its_table(tmp_path, BAND))
    small = halvard.connect("small", cluster.client_file)
    orders = [
        lambda: small.set_description({"band": {}}, at=900),
        lambda: small.set_histogram("added", WHOLE_AXIS, at=600),
    ]
    first, second = reversed(orders) if histogram_first else orders
    first()
    with pytest.raises(halvard.RefusedError, match="may be wrapped"):
        second()
    small.set_histogram("times", halvard.Axis("tof", 0, 16000, 2))
