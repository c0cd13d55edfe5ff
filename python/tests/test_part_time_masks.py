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
