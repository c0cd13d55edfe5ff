"""A pixel that was masked for only some of a sum's pulses has no rate."""

import csv
import json

import numpy as np
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.with_scipp import run_with_scipp

MASKED_IN_SCIPP = """
import json, halvard
image = halvard.connect("small").histogram("image", run=1)
arrays = [image.to_scipp(), image.to_scipp("bank1"), image.to_scipp_group()["counts"]]
print(json.dumps([one.coords["detector_number"].values[one.masks["partly_masked"].values].tolist()
                  for one in arrays]))
"""


def test_only_cells_with_a_partly_masked_pixel_lack_a_rate(cluster):
    def without_rate(name, *options):
        text = cluster.run("histogram", "csv", "small", name, "--normalise", "charge", *options)
        return [row for row in csv.DictReader(text.stdout.splitlines()) if not row["normalised"]]

    with ByHand(cluster, "bank2") as beam:
        small = beam.small
        small.set_mask([5000])
        small.start_run("flat", seconds=0.4, at=600)
        beam.play(12)
        small.set_mask([1, 5000, 10131])
        beam.play(12)
        small.wait_for_run(1)

    image = small.histogram("image")
    assert image.counts[0] == 12 * EVENTS_PER_PULSE
    assert np.isnan(image.normalised()).nonzero()[0].tolist() == [0, 8192 + 130]
    pixels = [(row["bank"], row["x"], row["y"]) for row in without_rate("image")]
    assert pixels == [("bank1", "0", "0"), ("bank2", "2", "1")]

    groups = np.isnan(small.histogram("d_spacing").normalised())
    assert groups.all(1).nonzero()[0].tolist() == groups.any(1).nonzero()[0].tolist() == [0, 4]
    assert {row["group"] for row in without_rate("d_spacing")} == {"0", "4"}
    assert {row["group"] for row in without_rate("d_spacing", "--rows", 3)} == {"0", "3"}

    before, after = (small.histogram("image", pulses=one) for one in [(600, 611), (612, 623)])
    assert (before.normalised()[0], after.normalised()[0]) == (EVENTS_PER_PULSE, 0)
    assert json.loads(run_with_scipp(cluster, MASKED_IN_SCIPP)) == [[1, 10131], [1], [1, 10131]]


def test_a_run_under_one_mask_has_a_rate_however_often_other_settings_changed(cluster):
    with ByHand(cluster) as beam:
        small = beam.small
        small.set_mask([2])
        small.start_run(seconds=13, at=600)
        for change in range(130):
            beam.play(6)
            beam.bank.send_events(beam.pulse, [2], [5_000_000])
            small.set_veto_mask(1 + change % 2)
        small.wait_for_run(1)

    image = small.histogram("image", run=1)
    assert image.counts[:2].tolist() == [780 * EVENTS_PER_PULSE, 0]
    assert image.normalised()[0] == EVENTS_PER_PULSE


def test_each_of_more_masks_than_a_gateway_keeps_is_allowed_for(cluster):
    with ByHand(cluster) as beam:
        small = beam.small
        small.start_run(seconds=30, at=600)
        for change in range(300):
            small.set_mask([2, 10 + 2 * change])
            beam.bank.send_events(beam.pulse, [2], [5_000_000])
            beam.play(6)
        small.wait_for_run(1)

    rates = small.histogram("image", run=1).normalised()[:8192]
    assert rates[:2].tolist() == [EVENTS_PER_PULSE, 0]
    assert np.isnan(rates).nonzero()[0].tolist() == list(range(9, 609, 2))
