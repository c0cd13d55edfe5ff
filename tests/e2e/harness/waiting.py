import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from halvard._stream import Stream

from .program import wait_for


def waiting_for_frames(call, *arguments):
    """Makes a call on another thread, and returns its future once it polls for new frames."""
    polling, poll = threading.Event(), Stream.poll
    with mock.patch.object(Stream, "poll", lambda *given: polling.set() or poll(*given)):
        pool = ThreadPoolExecutor()
        future = pool.submit(call, *arguments)
        pool.shutdown(wait=False)
        wait_for(lambda: polling.is_set() or future.done(), "the wait to begin")
    return future
