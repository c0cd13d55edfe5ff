import pytest
from harness.epics import beamline
from harness.program import wait_for

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
window_pulses = 6
moderator_distance = 8
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 64, height = 32, first_id = 1 }]
monitor = [{ name = "m", flight_path = 7 }]
histogram = [{ name = "image" }]
sensor = [
  { name = "omega", unit = "deg", pv = "BL7:OMEGA" },
  { name = "temperature", unit = "K", pv = "BL7:T" },
  { name = "label", pv = "BL7:SAMPLE" },
  { name = "shutter", pv = "BL7:SHUTTER" },
]
"""


@pytest.fixture
def line(start_cluster):
    """A beamline with beam, and no `halvard epics` yet."""
    with beamline(start_cluster, FACILITY) as made:
        made.cluster.start_generator(600, "--sources", "timing,a,m", rate="20k", run=False)
        wait_for(made.cluster.frames, "beam")
        yield made
