"""Polls for frames at two gateways at once, so that a slow or failed one costs no time."""

from __future__ import annotations

import itertools
import json
import math
import os
import queue
import threading
import time
from collections.abc import Iterator

from ._errors import UnavailableError
from ._gateways import BETWEEN_ROUNDS, FIRST_TRY, Gateways, more_telling
from ._records import Json

_FOLLOWED = 2


class Polls:
    """For one loop over frames. Each gateway has at most one poll under way, on its own thread."""

    def __init__(self, gateways: Gateways, path: str) -> None:
        self._gateways = gateways
        self._path = path
        # By gateway: the `after` of its poll, and how long it may be silent if it has failed.
        self._asked: dict[int, int] = {}
        self._limits: dict[int, float] = {}
        self._outcomes: queue.SimpleQueue[tuple[int, Json | Exception]] = queue.SimpleQueue()
        # Gateways that are cut off from the log have no news, so the others are asked in turn.
        self._others = itertools.cycle(gateways.order[_FOLLOWED:])
        self._other: int | None = None
        self._process = os.getpid()

    def next(
        self, after: int, wait: float, until: float = math.inf, mark: str | None = None
    ) -> Json | None:
        """As `GET /frames?after=&mark=&wait=`, from whichever gateway answers first, if any does
        before the moment `until`."""
        if self._process != os.getpid():
            # A forked child has none of the threads.
            self._process = os.getpid()
            self._forget_polls()
        deadline = time.monotonic() + self._gateways.patience
        failure = None
        while True:
            for index in self._followed():
                self._ask(index, after, wait, mark)
            left = until - time.monotonic()
            try:
                index, outcome = self._outcomes.get(
                    timeout=min(max(0, left), threading.TIMEOUT_MAX)
                )
            except queue.Empty:
                return None
            asked = self._asked.pop(index)
            if isinstance(outcome, UnavailableError):
                limit = 2 * self._limits.get(index, FIRST_TRY)
                self._limits[index] = min(limit, self._gateways.patience)
                failure = more_telling(failure, outcome)
                all_failed = len(self._limits) == len(self._gateways.order)
                if all_failed and time.monotonic() >= deadline:
                    raise UnavailableError(str(failure))
                continue
            self._limits.pop(index, None)
            if isinstance(outcome, Exception):
                if asked == after:
                    raise outcome
                continue
            if outcome["frames"] and index != self._other:
                self._other = None
            # An earlier poll's answer leaves no gap, but may repeat frames.
            frames = [one for one in outcome["frames"] if one["seq"] > after]
            if asked == after or (asked < after and frames):
                self._note_answer(index, outcome)
                return {**outcome, "frames": frames}

    def _followed(self) -> Iterator[int]:
        answering = 0
        for index in self._gateways.order:
            if answering < _FOLLOWED or index == self._other:
                yield index
                answering += index not in self._limits

    def _note_answer(self, index: int, answer: Json) -> None:
        if answer.get("rewound"):
            # Polls that are under way may bring frames from before the restore.
            self._forget_polls()
        if not answer["frames"]:
            self._other = next(self._others, None)
        elif index != self._other:
            self._gateways.current = index

    def _forget_polls(self) -> None:
        self._asked, self._outcomes = {}, queue.SimpleQueue()

    def _ask(self, index: int, after: int, wait: float, mark: str | None) -> None:
        if index in self._asked:
            return
        self._asked[index] = after
        limit, outcomes = self._limits.get(index), self._outcomes

        def poll() -> None:
            if limit is not None:
                time.sleep(BETWEEN_ROUNDS)
            try:
                query = {"after": after, "wait": wait} | ({"mark": mark} if mark else {})
                answer = self._gateways.ask(index, self._path, query, limit or FIRST_TRY)
                outcomes.put((index, json.loads(answer)))
            except Exception as error:
                outcomes.put((index, error))

        threading.Thread(target=poll, name="halvard poll", daemon=True).start()
