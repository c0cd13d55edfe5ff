"""Finds a gateway that has moved to another host, where it keeps its port."""

from __future__ import annotations

import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Sequence

# Seconds.
FOR_EACH_HOST = 1.0
BETWEEN_SEARCHES = 2.0


class Whereabouts:
    """One gateway's address. A new host must show the cluster's certificate."""

    def __init__(self, url: str, hosts: Sequence[str], trust: ssl.SSLContext | None) -> None:
        self.url = urllib.parse.urlsplit(url)
        self._hosts = hosts
        self._trust = trust
        self._search: threading.Thread | None = None

    def note_silence(self) -> None:
        """Looks for it in the background."""
        if self._hosts and not (self._search and self._search.is_alive()):
            search = threading.Thread(target=self._look, daemon=True)
            search.start()
            self._search = search

    def _look(self) -> None:
        for host in self._hosts:
            if host != self.url.hostname and self._is_on(host):
                self.url = self.url._replace(netloc=f"{host}:{self.url.port}")
                break
        time.sleep(BETWEEN_SEARCHES)

    def _is_on(self, host: str) -> bool:
        if self._trust is None or self.url.port is None:
            return False
        try:
            with (
                socket.create_connection((host, self.url.port), FOR_EACH_HOST) as plain,
                self._trust.wrap_socket(plain, server_hostname=host),
            ):
                return True
        except OSError:
            return False
