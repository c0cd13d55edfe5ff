"""A failed test shows the machine's pressure and its clusters' status, and keeps them with the
logs, so one failure is enough."""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .fixtures import open_clusters
from .needs import OWN_CORES
from .pressure import Pressure, longest_waits
from .program import halvard

# Seconds. The cluster may be hung.
QUESTION_LIMIT = 20
PRESSURE = pytest.StashKey[Pressure]()


def _answer(cluster, *arguments):
    try:
        done = halvard(
            *arguments,
            check=False,
            env=cluster.env,
            program=cluster.program,
            timeout=QUESTION_LIMIT,
        )
    except (subprocess.TimeoutExpired, OSError) as error:
        return str(error)
    return done.stdout + done.stderr


def state_of(cluster):
    waits = longest_waits(cluster.processes())
    status = _answer(cluster, "status")
    runs = _answer(cluster, "run", "list", cluster.name)
    return f"{waits}\n{status[-6000:]}\n{runs[-2000:]}"


def _keep(cluster, kept):
    kept.mkdir()
    for log in [*cluster.directory.glob("*.log"), *cluster.directory.glob("*/logs/*.log")]:
        shutil.copy(log, kept / str(log.relative_to(cluster.directory)).replace("/", "+"))
    (kept / "status.json").write_text(_answer(cluster, "status", "--json", "--metrics"))


def pytest_addoption(parser):
    parser.addoption("--evidence", metavar="FOLDER", help="keep what failures leave there")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.stash[PRESSURE] = Pressure()


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if not report.failed:
        return
    prefix = f"failed-{re.sub(r'[^a-z0-9_]+', '-', item.name)[:100]}-"
    kept = Path(tempfile.mkdtemp(prefix=prefix, dir=item.config.getoption("evidence")))
    found = []
    if pressure := item.stash.get(PRESSURE, None):
        found.append(("pressure", pressure.report(item.stash.get(OWN_CORES, ()))))
    for cluster in open_clusters:
        found.append((f"cluster {cluster.directory}", state_of(cluster)))
        _keep(cluster, kept / cluster.directory.name)
    parts = [(item.nodeid, report.longreprtext), *report.sections, *found]
    (kept / "report.txt").write_text("".join(f"--- {title}\n{text}\n" for title, text in parts))
    report.sections += [*found, ("evidence", f"This, the logs and the metrics are kept in {kept}")]
