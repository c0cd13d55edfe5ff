"""An ingest that does not answer."""

from harness.program import wait_for


def serving(cluster, source):
    def find():
        for ingest in cluster.api("health")["processes"]:
            states = {part["name"]: part["state"] for part in ingest.get("parts", [])}
            if ingest["role"] == "ingest" and states.get(source) == "connected":
                return cluster.process("ingest", name=ingest["name"])
        return None

    return wait_for(find, f"the ingest of {source}")


def test_a_run_names_no_source_as_absent_for_its_ingests_silence(stepped):
    cluster = stepped.cluster
    with cluster.paused(serving(cluster, "a")):
        reply = cluster.api("commands", {"command": "start_run"})
    assert reply["absent"] == []
    assert "sample" in reply["perhaps_absent"]
