"""Real Halvard clusters for tests. The fixtures are `cluster` and `start_cluster`."""

from .cluster import Cluster
from .program import PROGRAM, ROOT, Child, halvard, wait_for

__all__ = ["PROGRAM", "ROOT", "Child", "Cluster", "halvard", "wait_for"]
