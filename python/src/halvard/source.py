"""Act as a source of events, timing or readings.

A `Source` feeds `halvard send`, so the C++ source library does the packing, the resending and the
switching between ingests, and the guarantees are the same.
"""

from __future__ import annotations

import contextlib
import io
import itertools
import json
import math
import operator
import os
import queue
import shutil
import subprocess
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from types import TracebackType
from typing import IO, Any, Literal, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._errors import HalvardError

__all__ = ["OpenPulse", "Outcome", "Source", "SourceError", "Standing"]

MAX_BATCH_EVENTS = 4 << 20
MAX_CURSOR_BYTES = 64 << 10
# More than a batch, and each of its events, take of the buffer once they are packed.
_BATCH_BYTES = 512
_EVENT_BYTES = 9
_PIXEL_TYPE = np.dtype("<u4")
_TOF_TYPE = np.dtype("<i4")
_tells_of_saving = operator.methodcaller("startswith", b'{"type":"saved"')

Fate = Literal["saved", "refused", "in_doubt", "lost", "spooled", "set_aside"]


class SourceError(HalvardError):
    """The source could not join or go on, or something that it sent was not saved."""


@dataclass(frozen=True)
class OpenPulse:
    """What is saved of a pulse that is not closed. `items` counts its readings."""

    pulse: int
    events: int
    items: int


@dataclass(frozen=True)
class Standing:
    """Where the source's stream stood when it joined. Pulses before `closed` are refused."""

    closed: int
    open: tuple[OpenPulse, ...]
    cursor: str
    closed_by: str


@dataclass(frozen=True)
class Outcome:
    """What became of the batch with this number. One that is in doubt may be in the log."""

    batch: int
    fate: Fate
    events: int
    reason: str = ""


def _whole(name: str, value: int, bits: int = 63) -> int:
    number = operator.index(value)
    if not 0 <= number < 1 << bits:
        raise ValueError(f"{name} must be from 0 to {(1 << bits) - 1}, not {number}")
    return number


def _finite(name: str, value: float) -> float:
    if not math.isfinite(value):
        raise ValueError(f"{name} must be finite, not {value}")
    return float(value)


def _column(name: str, values: ArrayLike, dtype: np.dtype[Any]) -> NDArray[Any]:
    """`values` as `dtype`, unless that would change one of them."""
    if isinstance(values, np.ma.MaskedArray) and np.any(values.mask):
        raise ValueError(f"{name} has masked values: send only the others, as from compressed()")
    array = np.asarray(values)
    if array.ndim != 1:
        raise ValueError(f"{name} must have one dimension, not {array.ndim}")
    if array.size and array.dtype != dtype:
        if array.dtype.kind not in "iu":
            raise TypeError(f"{name} must be integers, not {array.dtype}")
        limits = np.iinfo(dtype)
        if int(array.min()) < limits.min or int(array.max()) > limits.max:
            raise ValueError(f"{name} must be from {limits.min} to {limits.max}")
    return np.ascontiguousarray(array, dtype=dtype)


def _write_all(descriptor: int, parts: list[Any]) -> None:
    """Writes a line and its columns, in one system call unless a signal interrupts it."""
    written = os.writev(descriptor, parts)
    if written == len(parts[0]) + sum(column.nbytes for column in parts[1:]):
        return
    rest = memoryview(b"".join(parts))[written:]
    while rest:
        rest = rest[os.write(descriptor, rest) :]


class Source:
    """One life of the source `name` of `instrument`. Any thread may call any method.

    Each method that sends returns the number of its last batch, and waits while the buffer is
    full. A batch that is not saved makes the next call raise `SourceError`, unless `on_outcome`
    is given; that is then called for every batch, in order, on a thread of the source's own.

    Leaving a `with` block signs off. Leaving it by an exception only closes, so that windows wait
    for the source's next life.

    `cluster` is a `client.toml` (default: `$HALVARD_CLUSTER`), and `program` is `halvard` itself
    (default: `$HALVARD`, or else the one on the PATH). For sensors, `follow_timing` has the library
    time readings and send the watermarks. `timeout` is in seconds, for joining and for closing.

    `buffer_bytes` is the memory for batches that wait. With `spool`, a directory of this source's
    own, they go on to disk, up to `spool_bytes`, and outlast a crash; what does not fit is declared
    lost. It then starts without the cluster, its `standing` is empty, and it takes no cursors.

    `resumes` says whether this life sends all that came after the standing's cursor. If it does not
    say, the run lists the pulses that it skips as `presumed`. A spool says so itself.
    """

    def __init__(
        self,
        instrument: str,
        name: str,
        cluster: str | os.PathLike[str] | None = None,
        follow_timing: bool = True,
        on_outcome: Callable[[Outcome], None] | None = None,
        timeout: float = 30,
        *,
        program: str | os.PathLike[str] | None = None,
        buffer_bytes: int = 256 << 20,
        spool: str | os.PathLike[str] | None = None,
        spool_bytes: int = 16 << 30,
        resumes: bool | None = None,
    ) -> None:
        found = shutil.which(os.fspath(program or os.environ.get("HALVARD") or "halvard"))
        if found is None:
            raise SourceError("cannot find the halvard program: put it on the PATH or set HALVARD")
        words = [found, "send", f"--wait={math.ceil(timeout)}", "--status"]
        words += [f"--buffer={_whole('buffer_bytes', buffer_bytes)}"]
        if spool is not None:
            words += [f"--spool={os.fspath(spool)}"]
            words += [f"--spool-size={_whole('spool_bytes', spool_bytes)}"]
        if resumes not in (None, True, False):
            raise TypeError(f"resumes must be True, False or None, not {resumes!r}")
        words += [] if resumes is None else [f"--resumes={'yes' if resumes else 'no'}"]
        words += [] if follow_timing else ["--own-watermarks"]
        words += [] if cluster is None else [f"--cluster={os.fspath(cluster)}"]
        # In a session of its own, so that Ctrl-C does not end it before it has saved its buffer.
        self._process = subprocess.Popen(
            [*words, "--", instrument, name],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        self._input = cast(IO[bytes], self._process.stdin)
        self._output = cast(io.BufferedReader, self._process.stdout)
        self._timeout = timeout
        self._on_outcome = on_outcome
        self._sending = threading.RLock()
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._unsettled: deque[int] = deque()
        self._settled = 0
        self._untold: BaseException | None = None
        self._ended: str | None = None
        self._closing = False
        self._spools = spool is not None
        self._trouble = ""
        # For each batch that the last status did not count, the most that it can take.
        self._uncounted: deque[int] = deque()
        self._uncounted_bytes = 0
        self._counted = 0
        self.buffer_bytes = buffer_bytes
        self.buffered_bytes = 0
        self.spooled_bytes = 0
        self.saved_events = 0
        self.lost_events = 0
        _sources.add(self)
        try:
            self.standing = self._join()
        except BaseException:
            # It has no batches yet, and must not join later in place of another life.
            with self._process:
                self._process.kill()
            raise
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()

    def send_events(
        self,
        pulse: int,
        pixels: ArrayLike | None,
        tofs_ns: ArrayLike,
        last: bool = False,
        *,
        cursor: str | None = None,
        late: bool = False,
    ) -> int:
        """Sends events of one pulse. A monitor has no `pixels`. `last` also closes the pulse.

        `cursor` is saved with the events, and comes back in the next life's `standing`. With
        `late`, events of a pulse that is closed are saved and tallied as late, instead of being
        refused.
        """
        pulse = _whole("pulse", pulse)
        columns = [_column("tofs_ns", tofs_ns, _TOF_TYPE)]
        count = len(columns[0])
        if pixels is not None:
            columns.insert(0, _column("pixels", pixels, _PIXEL_TYPE))
            if len(columns[0]) != count:
                raise ValueError(f"there are {len(columns[0])} pixels but {count} times of flight")
        # Written by hand, since `json.dumps` would be a third of the cost of a small batch.
        start = b'{"pulse":%d%b%b,"events":' % (
            pulse,
            b',"pixels":false' if pixels is None else b"",
            b',"late":true' if late else b"",
        )
        ending = self._ending(pulse if last else None, cursor)
        end = b"," + json.dumps(ending).encode()[1:] if ending else b"}"
        with self._sending:
            while count > MAX_BATCH_EVENTS:
                parts = [column[:MAX_BATCH_EVENTS] for column in columns]
                line = b'%b%d,"continued":true}\n' % (start, MAX_BATCH_EVENTS)
                self._write([line, *parts], MAX_BATCH_EVENTS)
                columns = [column[MAX_BATCH_EVENTS:] for column in columns]
                count -= MAX_BATCH_EVENTS
            return self._write([b"%b%d%b\n" % (start, count, end), *columns], count)

    def try_send(
        self,
        pulse: int,
        pixels: ArrayLike | None,
        tofs_ns: ArrayLike,
        last: bool = False,
        *,
        cursor: str | None = None,
        late: bool = False,
        timeout: float = 0,
    ) -> int:
        """`send_events` for one batch, which waits at most `timeout` seconds for room.

        Returns 0, and sends nothing, if the buffer is still full.
        """
        if np.size(tofs_ns) > MAX_BATCH_EVENTS:
            raise ValueError(f"try_send takes at most {MAX_BATCH_EVENTS} events at a time")
        deadline = time.monotonic() + timeout
        while self._wait_for_room(deadline - time.monotonic()):
            # Another thread may be stuck in a call that waits, so look at the room now and then.
            if self._sending.acquire(timeout=0.01):
                try:
                    if self._wait_for_room(0):
                        return self.send_events(
                            pulse, pixels, tofs_ns, last, cursor=cursor, late=late
                        )
                finally:
                    self._sending.release()
        return 0

    def trouble(self) -> str:
        """Why it has ended, or nothing is acknowledged, as a sentence. Empty if all is well."""
        return self._ended or self._trouble

    def send_pulse(
        self,
        pulse: int,
        time_ns: int | None = None,
        charge_uah: float = 0,
        veto_bits: int = 0,
        jump: bool = False,
        *,
        cursor: str | None = None,
        period: int = 0,
    ) -> int:
        """Declares and closes a pulse, by default at this moment. A leap in IDs needs `jump`.

        `period` is a state of the experiment, such as a flipper's, counted from 0.
        """
        info = {
            "pulse": _whole("pulse", pulse),
            "time_ns": time.time_ns() if time_ns is None else _whole("time_ns", time_ns),
            "charge_uah": _finite("charge_uah", charge_uah),
            "veto_bits": _whole("veto_bits", veto_bits, 32),
        }
        if _whole("period", period, 32):
            info["period"] = int(period)
        batch = {"pulses": [info], "jump": bool(jump), "monotonic_ns": time.monotonic_ns()}
        return self._send(batch | self._ending(pulse, cursor))

    def send_reading(
        self,
        name: str,
        value: float | str | None,
        pulse: int | None = None,
        time_ns: int | None = None,
        *,
        unit: str | None = None,
        alarm: str | None = None,
        cursor: str | None = None,
    ) -> int:
        """Sends a sensor's reading, by default for the pulse under way. `None` is "not valid".

        With a `unit`, it is refused if the sensor has another. An `alarm` is "minor" or "major",
        or without a value "invalid" or "disconnected".
        """
        reading = {
            "name": str(name),
            "valid": value is not None,
            "pulse": _whole("pulse", pulse or 0),
            "time_ns": _whole("time_ns", time_ns or 0),
        }
        if isinstance(value, str):
            reading["text"] = value
        elif value is not None:
            reading["value"] = _finite("value", value)
        if alarm is not None:
            reading["alarm"] = str(alarm)
        if unit is not None:
            reading["unit"] = str(unit)
        batch = {"readings": [reading], "monotonic_ns": time.monotonic_ns()}
        return self._send(batch | self._ending(None, cursor))

    def close_through(self, pulse: int, jump: bool = False, *, cursor: str | None = None) -> int:
        """Says that nothing more comes for `pulse` or any before it."""
        return self._send({"jump": bool(jump)} | self._ending(pulse, cursor))

    def declare_loss(self, first: int, last: int, *, cursor: str | None = None) -> int:
        """Says that events of these pulses, which must still be open, were lost unsent.

        The source's counts are then normalised without them.
        """
        lost = {"first_pulse": _whole("first", first), "last_pulse": _whole("last", last)}
        return self._send({"lost": [lost]} | self._ending(None, cursor))

    def declare_omission(self, cause: str, events: int = 0, *, cursor: str | None = None) -> int:
        """Tells `status` and the run's record of input that was left out, in one sentence."""
        omission = {"omission": str(cause), "left_out": _whole("events", events, 32)}
        return self._send(omission | self._ending(None, cursor))

    def flush(self, timeout: float | None = None) -> None:
        """Waits for the outcome of every batch so far, or raises `TimeoutError`."""
        with self._changed:
            last = self._settled + len(self._unsettled)
            done = self._changed.wait_for(lambda: self._settled >= last, timeout)
            self._raise_untold()
            if self._ended is not None and not self._closing:
                raise SourceError(self._ended)
        if not done:
            raise TimeoutError(f"the cluster has not acknowledged everything in {timeout} s")

    def sign_off(self) -> None:
        """Leaves, so that no window waits for this source any more, and closes."""
        try:
            self._send({"sign_off": True}, tell=False)
        finally:
            self.close()

    def close(self) -> None:
        """Waits for what is buffered, for at most `timeout`, and ends this life."""
        self._closing = True
        if self not in _sources:
            return
        # A spool's last write may take long, and must not be cut short.
        grace = 60 if self._spools else 2
        deadline = threading.Timer(self._timeout + grace, self._process.kill)
        deadline.start()
        try:
            with self._sending, contextlib.suppress(BrokenPipeError):
                self._input.close()
            self._listener.join()
        finally:
            deadline.cancel()
        with self._changed:
            self._raise_untold()

    def __enter__(self) -> Source:
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        trace: TracebackType | None,
    ) -> None:
        if kind is None and not self._closing:
            self.sign_off()
        else:
            self.close()

    def _wait_for_room(self, timeout: float) -> bool:
        def has_room() -> bool:
            taken = self.buffered_bytes
            return taken == 0 or taken < self.buffer_bytes or self._ended is not None

        with self._changed:
            return self._changed.wait_for(has_room, timeout)

    def _leave_to_parent(self) -> None:
        """In a forked child, whose copy of the pipe would keep `halvard send` from its end."""
        with open(os.devnull, "wb") as nowhere, contextlib.suppress(ValueError):
            os.dup2(nowhere.fileno(), self._input.fileno(), inheritable=False)
        self._sending = threading.RLock()
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._unsettled.clear()
        self._untold = None
        self._closing = True
        self._ended = "the source belongs to the process that made it, and not to a fork"

    def _join(self) -> Standing:
        line = json.loads(self._output.readline() or "{}")
        if line.get("type") != "ready":
            self._process.communicate()
            raise SourceError(line.get("reason", self._exit_reason()))
        pulses = tuple(OpenPulse(one["pulse"], one["events"], one["items"]) for one in line["open"])
        return Standing(line["closed"], pulses, line["cursor"], line["closed_by"])

    def _exit_reason(self) -> str:
        status = self._process.wait()
        return f"halvard send ended with status {status}" if status else "the source is closed"

    def _ending(self, through: int | None, cursor: str | None) -> dict[str, Any]:
        ending: dict[str, Any] = {} if through is None else {"closed": _whole("pulse", through) + 1}
        if cursor is not None:
            if self._spools:
                raise ValueError("a source with a spool has no cursors: it resumes from the spool")
            if len(cursor.encode()) > MAX_CURSOR_BYTES:
                raise ValueError(f"a cursor holds at most {MAX_CURSOR_BYTES} bytes")
            ending["cursor"] = cursor
        return ending

    def _send(self, header: dict[str, Any], tell: bool = True) -> int:
        return self._write([json.dumps(header).encode() + b"\n"], 0, tell)

    def _write(self, parts: list[Any], events: int, tell: bool = True) -> int:
        with self._sending:
            with self._lock:
                if tell:
                    self._raise_untold()
                if self._ended is not None or self._input.closed:
                    raise SourceError(self._ended or "the source is closed")
                self._unsettled.append(events)
                most = _BATCH_BYTES + 2 * len(parts[0]) + _EVENT_BYTES * events
                self._uncounted.append(most)
                self._uncounted_bytes += most
                self.buffered_bytes += most
                number = self._settled + len(self._unsettled)
            try:
                _write_all(self._input.fileno(), parts)
            except BaseException as error:
                # Part of a batch has gone out, so nothing can follow it.
                with contextlib.suppress(OSError):
                    self._input.close()
                if not isinstance(error, BrokenPipeError):
                    raise
                if threading.current_thread() is not self._listener:
                    self._listener.join()
                raise SourceError(self._ended or "the source has ended") from None
        return number

    def _raise_untold(self) -> None:
        error, self._untold = self._untold, None
        if error is not None:
            raise error

    def _chunks(self) -> Iterator[bytes]:
        """A callback may wait to send, and `halvard send` makes room only if it can write."""
        if self._on_outcome is None:
            return iter(self._output.read1, b"")
        chunks: queue.SimpleQueue[bytes] = queue.SimpleQueue()

        def read() -> None:
            while chunk := self._output.read1():
                chunks.put(chunk)
            chunks.put(b"")

        threading.Thread(target=read, daemon=True).start()
        return iter(chunks.get, b"")

    def _listen(self) -> None:
        reason = None
        unfinished = b""
        with self._output:
            for chunk in self._chunks():
                *lines, unfinished = (unfinished + chunk).split(b"\n")
                for saved, run in itertools.groupby(lines, _tells_of_saving):
                    if saved:
                        self._settle_saved(len(list(run)))
                        continue
                    for line in map(json.loads, run):
                        if line["type"] == "failed":
                            reason = line["reason"]
                        elif line["type"] == "status":
                            self._take_status(line)
                        elif line["batch"] > 0:
                            self._settle(line["type"], line["reason"])
                        elif line["type"] in ("refused", "set_aside"):
                            self._tell_of_earlier_life(line)
        exit_reason = self._exit_reason()
        with self._changed:
            self._ended = reason or exit_reason
            self._changed.notify_all()
        while self._unsettled:
            self._settle("in_doubt", self._ended)

    def _take_status(self, status: dict[str, Any]) -> None:
        with self._changed:
            while self._counted < status["batches"]:
                self._uncounted_bytes -= self._uncounted.popleft()
                self._counted += 1
            self._trouble = status["trouble"]
            self.buffered_bytes = status["buffered_bytes"] + self._uncounted_bytes
            self.spooled_bytes = status["spooled_bytes"]
            self._changed.notify_all()

    def _settle_saved(self, batches: int) -> None:
        if self._on_outcome is not None:
            for _ in range(batches):
                self._settle("saved", "")
            return
        with self._changed:
            self.saved_events += sum(self._unsettled.popleft() for _ in range(batches))
            self._settled += batches
            self._changed.notify_all()

    def _call_back(self, outcome: Outcome) -> BaseException | None:
        try:
            if self._on_outcome is not None:
                self._on_outcome(outcome)
        except BaseException as raised:  # Even `sys.exit` must not end the listener.
            return raised
        return None

    def _tell_of_earlier_life(self, line: dict[str, Any]) -> None:
        error = self._call_back(Outcome(0, line["type"], line["events"], line["reason"]))
        with self._changed:
            self._untold = self._untold or error

    def _settle(self, fate: Fate, reason: str) -> None:
        outcome = Outcome(self._settled + 1, fate, self._unsettled[0], reason)
        error: BaseException | None = None
        if self._on_outcome is not None:
            error = self._call_back(outcome)
        elif fate == "spooled":
            error = SourceError(f"batch {outcome.batch} waits in the spool for the next life")
        elif fate in ("refused", "in_doubt"):
            error = SourceError(f"batch {outcome.batch} was not saved: {reason}")
        with self._changed:
            self._unsettled.popleft()
            self._settled += 1
            if fate == "saved":
                self.saved_events += outcome.events
            elif fate != "spooled":
                self.lost_events += outcome.events
            self._untold = self._untold or error
            self._changed.notify_all()


_sources: weakref.WeakSet[Source] = weakref.WeakSet()


def _leave_sources_to_parent() -> None:
    for source in _sources:
        source._leave_to_parent()
    _sources.clear()


os.register_at_fork(after_in_child=_leave_sources_to_parent)
