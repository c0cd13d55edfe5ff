"""A loop over frames that runs in the background."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Iterator
from typing import Self

from ._errors import UnavailableError, log
from ._records import Frame
from ._stream import Deadline

_RETRY_SECONDS = 1.0


class Subscription:
    """Calls a function from a thread of its own, until it is closed. See `Instrument.subscribe`."""

    def __init__(
        self,
        frames: Callable[[Deadline], Iterator[Frame]],
        function: Callable[[Frame], object],
        every: float,
    ) -> None:
        self.error: Exception | None = None
        """What the last call raised, or why there are no frames. None once a call succeeds."""
        self._closed = threading.Event()
        self._calling = threading.RLock()
        self._deadline = Deadline(None)
        first = frames(self._deadline)
        self._thread = threading.Thread(
            target=self._follow, args=(first, frames, function, every), daemon=True
        )
        self._thread.start()

    @property
    def active(self) -> bool:
        """False once it is closed, or the cluster has refused it."""
        return self._thread.is_alive() and not self._closed.is_set()

    def close(self) -> None:
        """Waits for a call that is under way. There is none after that."""
        self._closed.set()
        with self._calling:
            self._deadline.timeout = 0
            self._deadline.renew()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _follow(
        self,
        loop: Iterator[Frame] | None,
        frames: Callable[[Deadline], Iterator[Frame]],
        function: Callable[[Frame], object],
        every: float,
    ) -> None:
        while not self._closed.is_set():
            try:
                loop = loop or frames(self._deadline)
                frame = next(loop)
            except Exception as error:
                loop = None
                if self._closed.is_set():
                    return
                goes_on = isinstance(error, UnavailableError)
                self._note(error, "waits" if goes_on else "has ended")
                if not goes_on:
                    return
                self._closed.wait(_RETRY_SECONDS)
            else:
                due = time.monotonic() + every
                self._call(function, frame)
                self._closed.wait(max(0, due - time.monotonic()))

    def _call(self, function: Callable[[Frame], object], frame: Frame) -> None:
        try:
            with self._calling:
                if not self._closed.is_set():
                    function(frame)
                    self.error = None
        except Exception as error:
            self._note(error, "goes on after its function failed")

    def _note(self, error: Exception, outcome: str) -> None:
        if repr(error) != repr(self.error):
            log.warning("a subscription %s", outcome, exc_info=error)
        self.error = error
