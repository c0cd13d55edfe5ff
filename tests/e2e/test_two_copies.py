"""A cluster goes from three copies of each piece to two, and back, with the beam on."""

import json

import pytest
from harness import wait_for
from harness.beam import beam_on
from harness.cluster import UNRAISED
from harness.site import site_of

pytestmark = pytest.mark.needs(cores=3)

TWELVE_NODES = {"workers = 4, nodes = 2, mergers = 2": "workers = 12, nodes = 12"}


def test_raising_the_level_moves_the_nodes_to_two_keepers_and_the_key_moves_them_back(
    start_cluster,
):
    def start_unraised(**options):
        return start_cluster(env=UNRAISED, **options)

    with site_of(start_unraised, 4, "", edit=TWELVE_NODES) as site:
        cluster = site.cluster

        def places():
            """Those of the nodes, and whether they are for two copies, once all hosts agree."""
            files = {(site.data(host) / "client.toml").read_text() for host in site.hosts}
            tables = {text[text.index("[client.places]") :].split("\n\n")[0] for text in files}
            own = cluster.client["places"]
            return len(tables) == 1 and (own["small/node"], "two_copies" in own)

        def await_places(two_copies):
            wait_for(lambda: (found := places()) and found[1] == two_copies, "the new places")
            site.says("Nothing is wrong")
            return cluster.client["places"]["small/node"]

        def stored():
            logs = cluster.status("log", metrics=True)
            events = sum(line["events"] for line in beam.generator.ledger())
            return sum(one["metrics"]["pieces_received_bytes_total"] for one in logs), events

        def bytes_an_event():
            size, events = stored()
            wait_for(lambda: stored()[1] > events + 2_000_000, "more events")
            later_size, later_events = stored()
            return (later_size - size) / (later_events - events)

        with beam_on(cluster, rate="1M") as beam:
            nodes = await_places(two_copies=False)
            of_three = bytes_an_event()

            cluster.run("level", "--raise", "--yes")
            moved = await_places(two_copies=True)
            assert moved != nodes
            assert [one["host"] for one in cluster.status("node")] == moved
            # A busy machine makes hosts late, and so adds third copies.
            wait_for(lambda: bytes_an_event() < 0.8 * of_three, "two copies")

            text = cluster.config.read_text()
            cluster.config.write_text(text.replace("[cluster]", "[cluster]\npiece_copies = 3"))
            cluster.run("reload", "--all")
            await_places(two_copies=False)
            wait_for(lambda: bytes_an_event() > 0.9 * of_three, "three copies")
        assert not json.loads(cluster.run("hosts", "--json").stdout)["decisions"]
