"""The sources' protocol, spoken by hand."""

import socket
import ssl
import struct
from contextlib import contextmanager

import msgpack

from .program import PATIENCE

HELLO, OPEN, CHALLENGE, WELCOME, PARCEL, DROPPED = 0x003, 0x301, 0x302, 0x304, 0x305, 0x308
PROTOCOL = 1


class Wire:
    def __init__(self, link):
        self.link, self.replies = link, link.makefile("rb")

    def send(self, kind, fields):
        body = msgpack.packb(fields)
        self.link.sendall(struct.pack("<IHH", len(body), kind, 1) + body)

    def receive(self):
        size, kind, _ = struct.unpack("<IHH", self.replies.read(8))
        return kind, msgpack.unpackb(self.replies.read(size))


@contextmanager
def wire_to(ingest, address, authority, token):
    trust = ssl.create_default_context(cadata=authority)
    connection = socket.create_connection(address, PATIENCE)
    with trust.wrap_socket(connection, server_hostname=address[0]) as link:
        wire = Wire(link)
        with wire.replies:
            wire.send(HELLO, ["forger", ingest, token])
            yield wire
