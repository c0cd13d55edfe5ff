"""A failed test shows its clusters' status and keeps their logs, so one failure is enough."""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .fixtures import open_clusters
from .program import halvard

# Seconds. The cluster may be hung.
QUESTION_LIMIT = 20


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


def _keep(cluster, test):
    """Returns the report's text."""
    kept = Path(tempfile.mkdtemp(prefix=f"failed-{re.sub(r'[^a-z0-9_]+', '-', test)[:100]}-"))
    for log in [*cluster.directory.glob("*.log"), *cluster.directory.glob("*/logs/*.log")]:
        shutil.copy(log, kept / str(log.relative_to(cluster.directory)).replace("/", "+"))
    (kept / "status.json").write_text(_answer(cluster, "status", "--json", "--metrics"))
    status = _answer(cluster, "status")
    runs = _answer(cluster, "run", "list", cluster.name)
    return f"{status[-6000:]}\n{runs[-2000:]}\nThe logs and metrics are kept in {kept}"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for cluster in open_clusters:
            report.sections.append((f"cluster {cluster.directory}", _keep(cluster, item.name)))
