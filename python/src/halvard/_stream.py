"""One loop's place among an instrument's frames, and its time limit."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Iterator

from ._polls import Polls
from ._records import Frame

# Seconds for which a gateway holds a request for frames.
_POLL = 0.5
# Even with no time left, a gateway that is merely slow gets a few tries.
_LEAST_TRYING = 2.0


class Deadline:
    def __init__(self, timeout: float | None) -> None:
        self.timeout = math.inf if timeout is None else timeout
        self.renew()

    def renew(self) -> None:
        now = time.monotonic()
        self.at = now + self.timeout
        self.last_try = max(self.at, now + _LEAST_TRYING)
        """Until when an answer is waited for."""

    def anew(self) -> Deadline:
        return Deadline(self.timeout)

    @property
    def passed(self) -> bool:
        return time.monotonic() >= self.at


class Stream:
    """The frames after `after`. Frames do not renew the deadline: its owner knows which count."""

    def __init__(
        self,
        polls: Polls,
        after: int,
        deadline: Deadline,
        timed_out: Callable[[], TimeoutError],
        on_rewind: Callable[[int, int], None],
    ) -> None:
        self.after = after
        self.start = after
        """The last number up to the first `after` that the cluster has used, once it is known."""
        self.rewinds = 0
        """How often the cluster has turned out to be restored from a copy."""
        self._mark: str | None = None
        self._polls = polls
        self._deadline = deadline
        self._timed_out = timed_out
        self._on_rewind = on_rewind
        self._polled_under: float | None = None

    def poll(self, seconds: float = _POLL) -> list[Frame]:
        """The next few, or none. Each deadline allows one poll, however short it is."""
        deadline = self._deadline
        if deadline.passed and self._polled_under == deadline.at:
            raise self._timed_out()
        self._polled_under = deadline.at
        wait = round(max(0, min(seconds, deadline.at - time.monotonic())), 3)
        answer = self._polls.next(self.after, wait, deadline.last_try, self._mark)
        if answer is None:
            raise self._timed_out()
        if answer.get("rewound"):
            self.rewinds += 1
            self._mark = None
            self._on_rewind(answer["seq"], self.after)
        if answer["frames"]:
            self._mark = answer["frames"][-1].get("mark")
        self.start = min(self.start, answer.get("after", self.start))
        self.after = answer["seq"]
        return [Frame.from_json(frame) for frame in answer["frames"]]

    def __iter__(self) -> Iterator[Frame]:
        while True:
            yield from self.poll()
