"""What a source that has only a token can do with pieces, against real processes."""

import socket
import ssl
import struct
import tomllib

import msgpack
import psutil
import pytest
from harness import wait_for
from harness.program import PATIENCE

HELLO, OPEN, CHALLENGE, WELCOME, PARCEL, DROPPED = 0x003, 0x301, 0x302, 0x304, 0x305, 0x308
PROTOCOL = 1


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


class Forger:
    """Speaks the sources' protocol to an ingest, and to no log node."""

    def __init__(self, cluster, link, ingest):
        self.link, self.replies = link, link.makefile("rb")
        token = tomllib.loads(cluster.holder.read_text())["client"]["token"]
        self.send(HELLO, ["forger", ingest, token])

    def send(self, kind, fields):
        body = msgpack.packb(fields)
        self.link.sendall(struct.pack("<IHH", len(body), kind, 1) + body)

    def receive(self):
        size, kind, _ = struct.unpack("<IHH", self.replies.read(8))
        return kind, msgpack.unpackb(self.replies.read(size))

    def open(self, established):
        """Returns the last batch that is settled, the first open pulse, and the life."""
        stamp, incumbent = None, 0
        while True:
            opening = ["bank1", 77, established, stamp, PATIENCE * 10**9, incumbent]
            self.send(OPEN, [*opening, False, False, None, False, None, PROTOCOL])
            kind, fields = self.receive()
            if kind == WELCOME:
                return fields[0][0], fields[1][0], fields[4]
            assert kind == CHALLENGE, fields
            stamp, incumbent = fields[:2]


def test_forged_receipts_list_nothing(shared):
    ingest = shared.process("ingest")
    ports = psutil.Process(ingest["pid"]).connections("inet")
    (address,) = [port.laddr for port in ports if port.status == "LISTEN"]
    trust = ssl.create_default_context(cadata=shared.client["authority"])
    connection = socket.create_connection(address, PATIENCE)
    with trust.wrap_socket(connection, server_hostname=address.ip) as link:
        forger = Forger(shared, link, f"{shared.name}/{ingest['name']}")
        settled, pulse, life = forger.open(established=False)
        assert (settled, life > 0) == (0, True)

        manifest = [0, [[123, 1, 200, [["log-0", 1001], ["log-1", 1003]]]]]
        batch = [pulse, b"", 0, [], [], pulse + 1, False, None, False, [], 0, False, False, ""]
        forger.send(PARCEL, [1, 0, [*batch, manifest]])
        assert forger.receive()[0] == DROPPED
        assert forger.open(established=True) == (0, pulse, 0), "nothing is saved, and all is inline"
        wait_for(
            lambda: "without the receipts" in str(shared.process(name=ingest["name"])["problems"]),
            "the ingest to say why",
        )
