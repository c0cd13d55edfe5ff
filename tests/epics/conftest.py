import pytest
from harness.epics import FACILITY, beamline
from harness.program import wait_for


@pytest.fixture
def line(start_cluster):
    """A beamline with beam, and no `halvard epics` yet."""
    with beamline(start_cluster, FACILITY) as made:
        made.cluster.start_generator(600, "--sources", "timing,a,m", rate="20k", run=False)
        wait_for(made.cluster.frames, "beam")
        yield made
