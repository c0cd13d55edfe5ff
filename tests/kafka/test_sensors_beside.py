"""Sensors that the library stamps, while the bridge plays timing."""

import time

import halvard
import pytest
from harness import PROGRAM, wait_for

from .beam import start
from .facility import ev44

PERIOD_NS = 10**9 // 60


@pytest.mark.parametrize(("disorder_ms", "lead_ns"), [(4000, 0), (500, 4 * 10**9)])
def test_a_sensor_beside_the_bridge_keeps_its_pulses(cluster, kafka, disorder_ms, lead_ns):
    file = cluster.directory / "bridge.toml"
    settings = f'brokers = "{kafka.brokers}"\ndisorder_ms = {disorder_ms}\nfrom_beginning = true\n'
    file.write_text(settings + '[topics]\ndetectors = ["events"]\n')
    start(cluster, file)
    began_ns = time.time_ns()

    def readings():
        return [(frame, one) for frame in cluster.frames() for one in frame["readings"]]

    with halvard.Source("small", "sample", cluster.client_file, program=PROGRAM) as sample:
        for pulse in range(16 * 60):
            due_ns = began_ns + pulse * PERIOD_NS
            time.sleep(max(0, due_ns - time.time_ns()) / 1e9)
            for partition in range(3):
                kafka.send("events", ev44("efu", [due_ns + lead_ns], [0], [5], [1]), partition)
            if pulse == 9 * 60:
                before_ns = time.time_ns()
                sample.send_reading("temperature", 4)
                after_ns = time.time_ns()
    ((frame, _),) = wait_for(readings, "the reading")
    # The bridge holds each pulse for at least 4 s.
    assert before_ns - 2e9 < frame["time_ns"] - lead_ns < after_ns + 2e9
