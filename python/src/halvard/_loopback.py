"""Plain HTTP to a loopback port, on which any user of the machine may be listening."""

from __future__ import annotations

import http.client
import ipaddress
import os
import socket
import ssl
import struct
import sys
from typing import NamedTuple

# From Linux's netlink.h, sock_diag.h and inet_diag.h.
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_QUESTION = struct.Struct("=IHH8xBB6x4s16s16s4x8s")
_ANSWER = struct.Struct("=4xH16xH56xII")


class _Found(NamedTuple):
    kind: int
    peer_port: int
    user: int
    inode: int


class GuardedConnection(http.client.HTTPConnection):
    """Unless the listener is this user's or root's, it must prove itself by TLS on that port."""

    def __init__(self, place: str, authority: str) -> None:
        super().__init__(place)
        self._authority = authority

    def connect(self) -> None:
        super().connect()
        link = self.sock
        if not ipaddress.ip_address(link.getpeername()[0]).is_loopback or _leads_to_own_user(link):
            return
        if not self._authority:
            raise ConnectionError("another user may be listening, and no authority is given")
        trust = ssl.create_default_context(cadata=self._authority)
        # Any member will do, and a tunnel gives a gateway another name.
        trust.check_hostname = False
        try:
            self.sock = trust.wrap_socket(link)
        except OSError as error:
            raise ConnectionError(f"its listener is no proven gateway: {error}") from error


def _leads_to_own_user(link: socket.socket) -> bool:
    """A connection that nobody has accepted yet has no inode, and some kernels call it root's.

    It dies with its listener, so if it is still there, that is the listener found just before.
    """
    listener, end = _find(link, connected=False), _find(link, connected=True)
    if end is None or not end.peer_port:
        return False
    owner = end if end.inode else listener
    return owner is not None and owner.user in (0, os.geteuid())


def _find(link: socket.socket, connected: bool) -> _Found | None:
    """Asks the kernel for the far end of `link`, or for the socket that listens there."""
    if sys.platform != "linux":
        return None
    far, near = link.getpeername(), link.getsockname()
    question = _QUESTION.pack(
        *(_QUESTION.size, _SOCK_DIAG_BY_FAMILY, 1, link.family, socket.IPPROTO_TCP),
        struct.pack("!HH", far[1], near[1] if connected else 0),
        socket.inet_pton(link.family, far[0]),
        socket.inet_pton(link.family, near[0]) if connected else b"",
        b"\xff" * 8,
    )
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(question)
            found = _Found(*_ANSWER.unpack(kernel.recv(_ANSWER.size, socket.MSG_DONTWAIT)))
    except (OSError, struct.error):
        return None
    return found if found.kind == _SOCK_DIAG_BY_FAMILY else None
