"""A member of etcd moves onto the host of a root and an ingest, which make way for it."""

import time

import pytest
from harness import wait_for
from harness.beam import beam_on
from harness.site import site_of

LEAVING, TAKING = "10.0.1.6", "10.0.1.5"


@pytest.fixture
def site(start_cluster):
    with site_of(start_cluster, 6, "replace_after_s = 10") as site:
        assert site.cluster.process("etcd", host=LEAVING)["name"] == "etcd-1"
        yield site


def lead_from(cluster, host):
    """Kills the other root until the one on this host leads."""

    def leads():
        leader = cluster.process("root", state="leader")
        if leader["host"] != host:
            cluster.process("root", host=host, state="standby")
            cluster.kill(name=leader["name"])
        return leader["host"] == host

    wait_for(leads, "that root to lead")


@pytest.mark.alone
def test_frames_go_on_though_etcd_falls_silent_as_a_lost_member_is_replaced(site):
    cluster = site.cluster
    log = site.data(TAKING) / "logs" / "etcd-1.log"
    with beam_on(cluster) as beam:
        staying = [one for one in cluster.roll_call(roles=["etcd"]) if one["host"] != LEAVING]
        lead_from(cluster, TAKING)
        # The root that is to take over is a little late.
        with cluster.paused(cluster.process("root", state="standby")):
            site.kill(LEAVING)
            wait_for(log.exists, "the member to move", pause=0.005)
            time.sleep(0.5)
        wait_for(
            lambda: log.exists() and "joining as a new member" in log.read_text(),
            "the lost member to be removed",
            pause=0.005,
        )
        with cluster.paused(*staying):
            began = time.monotonic()
            while time.monotonic() < began + 10:
                beam.await_frames()
        site.says("Nothing is wrong")
        assert TAKING not in {one["host"] for one in cluster.status("root")}
