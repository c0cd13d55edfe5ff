"""What a run can be started with."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

Bounds = tuple[float | None, float | None]
"""Both ends are included, and None stands for no bound."""
FieldValue = str | float | Sequence[str]


def limits(**given: float | None) -> dict[str, Any]:
    for name, limit in given.items():
        # To the cluster 0 means no limit, so the run would never stop.
        if limit is not None and not limit > 0:
            raise ValueError(f"{name} must be above 0, not {limit}")
    counts = given.get("counts")
    return given | ({"counts": int(counts)} if counts and counts % 1 == 0 else {})
