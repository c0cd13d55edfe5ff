"""With `--allotments`, each test starts once what it needs is free, and has that to itself."""

import contextlib
import os

import pytest

from .allotment import Machine, Needs
from .fixtures import open_clusters

OF_HOSTS = Needs(cores=2)
OWN_CORES = pytest.StashKey[list]()


def pytest_addoption(parser):
    parser.addoption("--allotments", metavar="FOLDER", help="shared by runners that take turns")
    parser.addoption("--cores-times", type=int, default=1, help="for a build that is slower")


def pytest_configure(config):
    if folder := config.getoption("allotments"):
        config.pluginmanager.register(Allotter(folder, config.getoption("cores_times")))


def needs_of(item):
    usual = OF_HOSTS if "loopback_hosts" in item.fixturenames else Needs()
    marker = item.get_closest_marker("needs")
    return usual._replace(**marker.kwargs) if marker else usual


class Allotter:
    def __init__(self, folder, cores_times):
        self._machine = Machine(folder, os.sched_getaffinity(0))
        self._cores_times = cores_times
        self._held = contextlib.ExitStack()
        self._own = None

    def _needs(self, item):
        """A shared cluster keeps its allotment, which must do for any other test of its file."""
        users = [item]
        if "start_shared_cluster" in item.fixturenames:
            users = [one for one in item.session.items if one.path == item.path]
        cores, disk = map(max, zip(*map(needs_of, users), strict=True))
        return Needs(cores * self._cores_times, disk)

    # It comes first, so that the wait does not count against the test's timeout.
    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item):
        if not self._own:
            self._own = self._held.enter_context(self._machine.allotted(self._needs(item)))
        item.stash[OWN_CORES] = self._own
        yield
        if not open_clusters:
            self._held.close()
            self._own = None
