"""A sensor's log in scipp, where the sensor had lost its value."""

import json

import halvard
from harness.program import PATIENCE, PROGRAM
from harness.with_scipp import run_with_scipp

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 10
window_pulses = 2
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 1, height = 1, first_id = 1 }]
sensor = [{ name = "t", unit = "K", stale_after_s = 1 }]
histogram = [{ name = "tof", axis = "tof", range = [0, 1000], bins = 1 }]
"""
LOGS = """
import json, halvard, numpy
view = halvard.connect("x")
sums = [view.histogram("tof", **span) for span in ({"run": 1}, {"pulses": (100, 159)})]
logs = [one.to_scipp().coords["t"].value for one in sums]
print(json.dumps([(log.coords["pulse"].values[numpy.isnan(log.values)] // 20).tolist()
                  for log in logs]))
"""


def test_a_log_has_every_gap_of_a_run_and_of_a_sum_outside_one(start_cluster):
    cluster = start_cluster(text=FACILITY)
    view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    options = {"program": PROGRAM, "follow_timing": False, "timeout": PATIENCE}
    timing, bank, sample = sources = [
        halvard.Source("x", name, cluster.client_file, **options)
        for name in ("timing", "a", "sample")
    ]
    run = view.start_run(seconds=40, at=120)
    for pulse in range(100, 522):
        timing.send_pulse(pulse, pulse * 10**8, 1)
        bank.send_events(pulse, [1], [5], True)
        if pulse % 20 == 0:
            sample.send_reading("t", 4.0, pulse)
        sample.close_through(pulse)
    for source in sources:
        source.sign_off()
    view.wait_for_run(run, PATIENCE)
    of_run, across = json.loads(run_with_scipp(cluster, LOGS))
    # The reading that is in force at the run's start had gone stale too.
    assert (set(of_run), set(across)) == (set(range(5, 26)), {5, 6, 7})
