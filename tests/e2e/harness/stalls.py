"""`pytest --stalls` finds tests that only pass if they are quick.

It holds each test up before its commands and requests, as a busy machine may, and takes no CPU.
"""

import functools
import itertools
import random
import time

import pytest

from .cluster import Cluster

CHANCE = 0.2
LONGEST_S = 3
# Some tests make thousands of requests.
MOST_STALLS = 12


def pytest_addoption(parser):
    parser.addoption("--stalls", action="store_true", help="hold tests up at random")


def _stalling(method, count):
    @functools.wraps(method)
    def stalled(*arguments, **keywords):
        if random.random() < CHANCE and next(count) < MOST_STALLS:
            time.sleep(random.uniform(0, LONGEST_S))
        return method(*arguments, **keywords)

    return stalled


@pytest.fixture(autouse=True)
def stalls(pytestconfig, monkeypatch):
    if not pytestconfig.getoption("stalls"):
        return
    count = itertools.count()
    for name in ("run", "spawn", "fetch", "signal"):
        monkeypatch.setattr(Cluster, name, _stalling(getattr(Cluster, name), count))
