"""What a source that has only a token can do with pieces, against real processes."""

import tomllib

import psutil
import pytest
from harness import wait_for
from harness.program import PATIENCE
from harness.wire import CHALLENGE, DROPPED, OPEN, PARCEL, PROTOCOL, WELCOME, wire_to

ALIVE, ECHO, GREET = 0x323, 0x325, 0x701


@pytest.fixture(scope="module")
def shared(start_shared_cluster):
    cluster = start_shared_cluster()
    cluster.holder = cluster.directory / "holder.toml"
    rights = ("--send", cluster.name, "--steer", cluster.name)
    cluster.run("token", "create", "holder", *rights, "--output", cluster.holder)
    return cluster


def piece_bytes(cluster):
    logs = cluster.status("log", metrics=True)
    return sum(one["metrics"]["pieces_received_bytes_total"] for one in logs)


def test_its_batches_go_as_pieces(shared):
    ledger = shared.generate(1, "--cluster", shared.holder, rate="4M")
    shared.check_run(1, ledger)
    # Two copies or more, of two bytes an event or more.
    assert piece_bytes(shared) > 4 * sum(line["events"] for line in ledger)


def wire_of(cluster, process, name):
    ports = psutil.Process(process["pid"]).connections("inet")
    (address,) = [port.laddr for port in ports if port.status == "LISTEN"]
    token = tomllib.loads(cluster.holder.read_text())["client"]["token"]
    return wire_to(name, address, cluster.client["authority"], token)


def test_its_link_to_a_keeper_outlasts_the_greeting_that_a_late_piece_sends(shared):
    log = shared.process("log")
    with wire_of(shared, log, log["name"]) as source:
        for message in ((ECHO, [1]), (GREET, []), (ECHO, [2])):
            source.send(*message)
        while (answer := source.receive()) != (ECHO, [2]):
            assert answer[0] in (ALIVE, ECHO), answer


def join(forger, established):
    """Returns the last batch that is settled, the first open pulse, and the life."""
    stamp, incumbent = None, 0
    while True:
        opening = ["bank1", 77, established, stamp, PATIENCE * 10**9, incumbent]
        forger.send(OPEN, [*opening, False, False, None, False, None, PROTOCOL])
        kind, fields = forger.receive()
        if kind == WELCOME:
            return fields[0][0], fields[1][0], fields[4]
        assert kind == CHALLENGE, fields
        stamp, incumbent = fields[:2]


def test_forged_receipts_list_nothing(shared):
    ingest = shared.process("ingest")
    # It speaks to no log node.
    with wire_of(shared, ingest, f"{shared.name}/{ingest['name']}") as forger:
        settled, pulse, life = join(forger, established=False)
        assert (settled, life > 0) == (0, True)

        manifest = [0, [[123, 1, 200, [["log-0", 1001], ["log-1", 1003]]]]]
        batch = [pulse, b"", 0, [], [], pulse + 1, False, None, False, [], 0, False, False, ""]
        forger.send(PARCEL, [1, 0, [*batch, manifest]])
        assert forger.receive()[0] == DROPPED
        assert join(forger, established=True) == (0, pulse, 0), (
            "nothing is saved, and all is inline"
        )
        wait_for(
            lambda: "without the receipts" in str(shared.process(name=ingest["name"])["problems"]),
            "the ingest to say why",
        )
