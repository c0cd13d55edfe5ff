"""A reduction compares no values of a sensor that are in different units."""

import h5py
import halvard
import pytest
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE

COLD = {"heat": (20, 30)}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    """Run 1 has 12 pulses at 25 K, and then 12 at 25 degC, by a sensor that a command added."""
    cluster = start_shared_cluster()
    with ByHand(cluster, "sample") as beam:
        beam.small.start_run(at=618)
        beam.play(6)
        for unit in ("K", "degC"):
            beam.small.set_description({"sensor/heat": {"unit": unit}}, at=beam.pulse + 6)
            beam.play(12)
            beam.sources["sample"].send_reading("heat", 25, pulse=beam.pulse, unit=unit)
            beam.play(6)
        beam.play(6)
        beam.small.stop_run(timeout=PATIENCE)
    cluster.audited_run(1)
    return cluster


@pytest.fixture
def small(cluster):
    return halvard.connect("small", cluster.client_file, patience=PATIENCE)


def test_a_filter_takes_only_pulses_of_one_unit(small):
    with pytest.raises(halvard.HalvardError, match="of one unit"):
        small.reduce("both", run=1, where=COLD)
    cold = small.reduce("cold", run=1, where=COLD, seconds=(0, 0.2))
    assert cold.counts.sum() == 12 * EVENTS_PER_PULSE


def test_an_axis_takes_no_pulses_of_two_units(small):
    with pytest.raises(halvard.HalvardError, match="of one unit"):
        small.reduce("sliced", halvard.Axis("sensor", 0, 300, 30, sensor="heat"), run=1)


def test_an_axis_has_the_unit_of_its_pulses(cluster, small, tmp_path):
    axis = halvard.Axis("sensor", 0, 300, 30, sensor="heat")
    units = {"kelvin": "K", "celsius": "degC"}
    for name, seconds in ("kelvin", (0, 0.2)), ("celsius", (0.3, None)):
        made = small.reduce(name, axis, run=1, banks=["bank1"], seconds=seconds)
        assert made.axis.unit == units[name]
    with pytest.raises(halvard.HalvardError, match="other bins"):
        small.curve("kelvin", run=1, background=1, background_histogram="celsius")
    cluster.run("export", "small", "--run", 1, "--output", tmp_path / "own.nxs")
    with h5py.File(tmp_path / "own.nxs") as root:
        for name, unit in units.items():
            assert root[f"entry/reductions/{name}/{name}_histogram/sensor"].attrs["units"] == unit
