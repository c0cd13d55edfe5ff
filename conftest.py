"""Gives every Python test the fixtures that start real clusters."""

pytest_plugins = ["harness.fixtures", "harness.needs", "harness.evidence", "harness.stalls"]
