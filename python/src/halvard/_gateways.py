"""HTTP requests to whichever of a cluster's gateways answers."""

from __future__ import annotations

import http.client
import json
import math
import os
import ssl
import threading
import time
import tomllib
import urllib.parse
import weakref
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from ._errors import HalvardError, RefusedError, UnavailableError, log
from ._loopback import GuardedConnection
from ._moves import Whereabouts

# Seconds. "Changing gateway" in docs/reference/api.md gives the rule and its times.
FIRST_TRY = 0.5
BETWEEN_ROUNDS = 0.1
PER_BYTE = 0.5e-6

NOT_ADMITTED = (http.HTTPStatus.UNAUTHORIZED, http.HTTPStatus.FORBIDDEN)


class NoAnswerError(UnavailableError):
    """One gateway could not be reached, or was silent."""


class TooOftenError(UnavailableError):
    """A gateway takes no more requests just now."""


class ForgottenError(RefusedError):
    """The cluster no longer knows what became of a command's earlier tries."""


class Gateways:
    """Several threads may use one of these at once, and so may forked processes."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        authority: str,
        patience: float,
        hosts: Sequence[str] = (),
    ) -> None:
        """`hosts` are those to which a gateway may move."""
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._authority = authority
        secure = bool(hosts) or any(urllib.parse.urlsplit(url).scheme == "https" for url in urls)
        self._trust = ssl.create_default_context(cadata=authority or None) if secure else None
        self._places = [Whereabouts(url, hosts, self._trust) for url in urls]
        self.patience = patience
        self.order = list(range(len(urls)))
        """The gateways' numbers, in the order in which they are tried."""
        self.current = 0
        """The gateway that the next request goes to first."""
        self._lock = threading.Lock()
        self._idle: list[list[http.client.HTTPConnection]] = [[] for _ in urls]
        _IN_USE.add(self)

    def leave_parent(self) -> None:
        """In a forked child. On a shared connection, each would read the other's answers."""
        self._lock = threading.Lock()
        self.close()

    @classmethod
    def from_file(cls, file: str | os.PathLike[str] | None, patience: float) -> Gateways:
        path = file or os.environ.get("HALVARD_CLUSTER")
        if not path:
            raise HalvardError("give the cluster's client.toml, or name it in HALVARD_CLUSTER")
        try:
            table = tomllib.loads(Path(path).read_text(encoding="utf-8-sig")).get("client")
        except (OSError, ValueError) as error:
            raise HalvardError(f"cannot read {path}: {error}") from error
        if not isinstance(table, dict) or not table.get("gateways"):
            raise HalvardError(f"{path} lists no gateways; use the client.toml of `halvard up`")
        # With one list of hosts, each has a log node.
        hosts = list(dict.fromkeys(table.get("places", {}).get("log", ())))
        return cls(
            table["gateways"], table.get("token", ""), table.get("authority", ""), patience, hosts
        )

    def close(self) -> None:
        with self._lock:
            for connections in self._idle:
                while connections:
                    connections.pop().close()

    def __del__(self) -> None:
        if hasattr(self, "_idle"):
            self.close()

    def put_in_order(self, urls: Sequence[str]) -> None:
        """Takes an instrument's order. Gateways that are known here by other names come last."""
        places = {urllib.parse.urlsplit(url): place for place, url in enumerate(urls)}
        self.order.sort(key=lambda index: places.get(self._places[index].url, len(urls)))
        self.current = self.order[0]

    def move_on(self) -> None:
        """Asks another gateway next, since one that is cut off from the log has no news."""
        self.current = (self.current + 1) % len(self._places)

    def request(
        self,
        path: str,
        query: Mapping[str, Any] | None = None,
        body: Any = None,
        deadline: float = math.inf,
        into: BinaryIO | None = None,
    ) -> bytes:
        """A POST if there is a `body`. It may be sent twice, so it must be idempotent.

        With `into`, the answer replaces that file's content.
        """
        began = time.monotonic()
        limit = FIRST_TRY
        failure: UnavailableError | None = None
        in_doubt = False
        while True:
            # However many gateways make a round long, the first has time for a slow answer.
            first_limit = max(limit, min(time.monotonic() - began, self.patience))
            for index in dict.fromkeys([self.current, *self.order]):
                left = deadline - time.monotonic()
                if failure and left <= 0:
                    break
                wanted = first_limit if index == self.current else limit
                try:
                    answer = self.ask(
                        index, path, query or {}, min(wanted, max(left, FIRST_TRY)), body, into
                    )
                except TooOftenError as error:
                    failure = error
                    break
                except UnavailableError as error:
                    failure = more_telling(failure, error)
                    in_doubt = body is not None
                except RefusedError as error:
                    if in_doubt and isinstance(error, ForgottenError):
                        raise UnavailableError(str(error)) from error
                    if in_doubt and error.status in NOT_ADMITTED:
                        raise UnavailableError(
                            f"{error}; an earlier try may take effect"
                        ) from error
                    raise
                else:
                    self.current = index
                    return answer
            else:
                limit = min(2 * limit, self.patience)
            if time.monotonic() >= min(deadline, began + self.patience):
                raise UnavailableError(str(failure))
            time.sleep(BETWEEN_ROUNDS)

    def ask(
        self,
        index: int,
        path: str,
        query: Mapping[str, Any],
        limit: float,
        body: Any = None,
        into: BinaryIO | None = None,
    ) -> bytes:
        """One try at one gateway, silent for at most `limit` seconds beyond its `wait` and body."""
        given = {key: value for key, value in query.items() if value is not None}
        words = {
            key: str(one).lower() if isinstance(one, bool | np.bool_) else one
            for key, one in given.items()
        }
        escaped = urllib.parse.urlencode(words, quote_via=urllib.parse.quote)
        target = f"{path}?{escaped}" if words else path
        content = None if body is None else json.dumps(body, default=_plain).encode()
        limit += PER_BYTE * len(content or b"")
        try:
            status, answer = self._exchange(
                index, target, content, given.get("wait", 0) + limit, into
            )
        except (OSError, http.client.HTTPException) as error:
            place = self._places[index].url.netloc
            self._places[index].note_silence()
            raise NoAnswerError(f"no gateway answers ({place}: {error})") from error
        if status == http.HTTPStatus.SERVICE_UNAVAILABLE:
            raise UnavailableError(_cause_in(answer))
        if status == http.HTTPStatus.TOO_MANY_REQUESTS:
            raise TooOftenError(_cause_in(answer))
        if status == http.HTTPStatus.CONFLICT and _field_in(answer, "in_doubt"):
            raise ForgottenError(_cause_in(answer), status)
        if status != http.HTTPStatus.OK:
            raise RefusedError(_cause_in(answer), status)
        return answer

    def _exchange(
        self, index: int, target: str, content: bytes | None, timeout: float, into: BinaryIO | None
    ) -> tuple[int, bytes]:
        with self._lock:
            connection = self._idle[index].pop() if self._idle[index] else self._open(index)
        try:
            connection.timeout = timeout
            if connection.sock is not None:
                connection.sock.settimeout(timeout)
            connection.request("POST" if content else "GET", target, content, self._headers)
            response = connection.getresponse()
            if into and response.status == http.HTTPStatus.OK:
                _save(response, into)
            answer = response.read()
        except BaseException:
            connection.close()
            raise
        with self._lock:
            self._idle[index].append(connection)
        for note in json.loads(response.getheader("Halvard-Notes", "[]")):
            log.warning("%s", note)
        return response.status, answer

    def _open(self, index: int) -> http.client.HTTPConnection:
        url = self._places[index].url
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, context=self._trust)
        if "Authorization" in self._headers:
            return GuardedConnection(url.netloc, self._authority)
        return http.client.HTTPConnection(url.netloc)


_IN_USE: weakref.WeakSet[Gateways] = weakref.WeakSet()


def _leave_parent() -> None:
    for gateways in _IN_USE:
        gateways.leave_parent()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_leave_parent)


def more_telling(earlier: UnavailableError | None, later: UnavailableError) -> UnavailableError:
    """A gateway's own words go before another's silence."""
    if earlier is None or isinstance(earlier, NoAnswerError):
        return later
    return earlier if isinstance(later, NoAnswerError) else later


def _save(response: http.client.HTTPResponse, file: BinaryIO) -> None:
    file.seek(0)
    file.truncate()
    while part := response.read(1 << 20):
        try:
            file.write(part)
        except OSError as error:
            raise HalvardError(f"cannot write {file.name}: {error}") from error
    if response.length:
        raise http.client.HTTPException("the file was broken off; it may have changed on its disk")


def _plain(value: Any) -> Any:
    """Lets numpy's numbers and arrays into JSON."""
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"{value!r} cannot be sent as JSON")


def _field_in(answer: bytes, name: str) -> Any:
    try:
        return json.loads(answer)[name]
    except (ValueError, KeyError, TypeError):
        return None


def _cause_in(answer: bytes) -> str:
    return str(_field_in(answer, "error") or answer[:200].decode(errors="replace"))
