"""Runs a script in the Python that has scipp."""

import os
import subprocess

import pytest

from .program import ROOT


def run_with_scipp(cluster, script, *arguments):
    python = os.environ.get("HALVARD_CONDA_PYTHON")
    if not python:
        pytest.skip("HALVARD_CONDA_PYTHON names no Python with scipp")
    env = cluster.env | {"PYTHONPATH": str(ROOT / "python" / "src")}
    return subprocess.check_output([python, "-W", "error", "-c", script, *arguments], env=env)
