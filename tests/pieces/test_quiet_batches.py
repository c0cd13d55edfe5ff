"""On separate machines, a batch that is too small to cut goes as one piece, to few workers."""

import pytest
from harness import wait_for
from harness.beam import beam_on
from harness.site import site_of

pytestmark = pytest.mark.needs(cores=3)

# Each bank then has two stripes, and is cut from 50 kB. At 1 M events/s its pulses have half that.
FORTY_WORKERS = {"workers = 4, nodes = 2, mergers = 2": "workers = 40, nodes = 8"}


def metric(cluster, role, name):
    return [one.get("metrics", {}).get(name, 0) for one in cluster.status(role, metrics=True)]


def test_its_events_pass_ingest_by_and_wake_few_workers(start_cluster):
    with site_of(start_cluster, 4, "", edit=FORTY_WORKERS) as site:
        cluster = site.cluster
        ledger = cluster.generate(2, rate="1M")
        cluster.check_run(1, ledger)
        events = sum(line["events"] for line in ledger)
        # Two copies, of two bytes an event or more.
        assert sum(metric(cluster, "log", "pieces_received_bytes_total")) > 4 * events
        stripes = {chunk.parent.name for chunk in cluster.directory.rglob("bank*/stripe-*/*")}
        assert stripes == {"stripe-00"}
        # Each bank's first share, the monitor's, and any that stood in for those.
        folded = metric(cluster, "worker", "folded_events_total")
        assert 0 < sum(count > 0 for count in folded) < len(folded) * 3 / 4


def test_its_events_outlast_a_keeper(start_cluster):
    with site_of(start_cluster, 4, "", edit=FORTY_WORKERS) as site:
        cluster = site.cluster

        def a_keeper():
            others = (host for host in site.hosts if host != site.own)
            chunks = "archiver-*/**/bank*/stripe-00/*"
            return next((host for host in others if any(site.data(host).glob(chunks))), None)

        with beam_on(cluster, rate="1M") as beam:
            keeper = wait_for(a_keeper, "an archive of the pieces")
            site.kill(keeper)
            beam.await_frames()
            site.start(keeper)
            cluster.wait_for_health()
