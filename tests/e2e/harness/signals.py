"""A signal takes effect some time after it is sent. These wait until it has."""

import contextlib
import os
import select
from pathlib import Path

from .program import PATIENCE, wait_for


def wait_for_end(pid):
    """Waits for its last thread. Till then it may write, and it keeps its ports and locks."""
    try:
        handle = os.pidfd_open(pid)
    except OSError:
        return
    try:
        poll = select.poll()
        poll.register(handle, select.POLLIN)
        assert poll.poll(1000 * PATIENCE), f"waited {PATIENCE} s in vain for {pid} to end"
    finally:
        os.close(handle)


def wait_for_pause(pid):
    """A process's other threads go on until its first one has had a turn."""

    def thread_states():
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    yield (thread / "stat").read_text().rpartition(") ")[2][:1]

    wait_for(lambda: {"R", "S"}.isdisjoint(thread_states()), f"{pid} to pause", pause=0.002)
