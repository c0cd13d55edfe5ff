"""Wrapped times through the bridge, on an instrument that uses every second pulse."""

import halvard
import numpy as np
from harness import wait_for
from harness.program import PATIENCE

from .beam import bridge_file, plan, said, start, time_of
from .facility import ev44, pu00, read_da00

BAND = "moderator_distance = 59\nwavelength_start = 2.4\npulse_stride = 2\npulse_phase = 1\n#"
MAP = """name = "image"
[[instrument.histogram]]
name = "map"
axes = [
  { quantity = "two_theta", range = [0, 180], bins = 3 },
  { quantity = "wavelength", range = [2, 5], bins = 30 },
]"""


def test_skipped_pulses_are_told_by_their_times(start_cluster, kafka):
    cluster = start_cluster(edit={"moderator_distance = 8": BAND, 'name = "image"': MAP})
    refused = cluster.run("bridge", "small", bridge_file(cluster, kafka), check=False)
    assert "state 'used_pulse_ns'" in refused.stderr

    # Numbered from 1 as they come, the pulses in use would get even IDs.
    settings = f"disorder_ms = 100\nidle_ms = 600000\nused_pulse_ns = {time_of(-99)}"
    more = '[publish]\ntopic = "results"\nhistograms = ["map"]'
    bridge = start(cluster, bridge_file(cluster, kafka, settings, True, more))
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    plan(kafka, "first", 10, 50)
    # At 60 m, neutrons of 4.05 angstrom come three pulses and 11.4 ms after their own.
    for pulse in range(80):
        kafka.send("events", pu00(time_of(pulse), 0.25, int(pulse in (21, 30))), 0)
        count = 0 if pulse % 2 else 500 if pulse == 24 else 5
        for part in range(3):
            events = ev44("efu", [time_of(pulse)], [0], [11_425_000] * count, [1] * count)
            kafka.send("events", events, part)
        kafka.send("monitors", ev44("cbm1", [time_of(pulse)], [0], [2_000_000], []))
    kafka.flush()

    assert cluster.audited_run(1)["sources"]["bank1"]["vetoed"] == 1500
    counts = cluster.bins("map", "run:1")[0]
    assert counts[20] == counts.sum() == 19 * 15
    values = wait_for(lambda: len(found := kafka.read("results")) >= 3 and found, "three windows")
    signal, axes, _ = read_da00(values[2])[2]["signal"]
    assert (list(axes), np.ravel(signal)[20]) == (["two_theta", "wavelength"], 45)


def test_a_stride_that_was_set_through_the_api_is_known_to_the_bridge(cluster, kafka):
    instrument = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    instrument.set_description(
        {"band": {"wavelength_start": 1, "pulse_stride": 2, "pulse_phase": 0}}
    )
    bridge = cluster.spawn("bridge", "small", bridge_file(cluster, kafka))
    wait_for(lambda: said(bridge, "ready") or not bridge.running(), "the bridge's answer")
    assert "state 'used_pulse_ns'" in bridge.errors()
