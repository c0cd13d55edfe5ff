"""A core of a shared machine is slower at some moments than at others, even in processor time."""

import contextlib
import os
import socket
import statistics
import time

from .program import PATIENCE

# No more is put down to the machine.
MOST_SLOWDOWN = 1.5


@contextlib.contextmanager
def on_cores(cores):
    """This thread keeps to them meanwhile, and the programs that it starts do for good."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def _time_fixed_work(core):
    """Like a node's work, it is mostly sockets. The first round warms the caches."""
    near, far = socket.socketpair()
    with near, far, on_cores({core}):
        for messages in (50, 300):
            began = time.thread_time()
            for _ in range(messages):
                near.send(bytes(2048))
                far.recv(4096)
        return time.thread_time() - began


def slowdown_while(is_going_on, cores):
    """How many times longer work takes on these cores meanwhile than on the machine's best."""
    times, deadline = [], time.monotonic() + PATIENCE
    while not times or is_going_on():
        assert time.monotonic() < deadline, "what is measured did not end"
        time.sleep(0.03)
        times.append(_time_fixed_work(cores[len(times) % len(cores)]))
    # One lucky sample must not excuse anything.
    best = statistics.quantiles([*times, *map(_time_fixed_work, os.sched_getaffinity(0))], n=40)[0]
    return min(max(statistics.mean(times) / best, 1), MOST_SLOWDOWN)
