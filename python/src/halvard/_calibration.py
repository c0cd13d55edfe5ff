"""Sorting a calibration into banks."""

from __future__ import annotations

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike

from ._errors import HalvardError
from ._histogram import ids_by_position
from ._records import Json


def calibration_parts(banks: Iterable[Json], ids: ArrayLike, difc: ArrayLike) -> dict[str, Json]:
    """Ids that no bank has are passed over, as in a file."""
    if np.shape(ids) != np.shape(difc):
        raise ValueError(f"the ids have the shape {np.shape(ids)}, and DIFC {np.shape(difc)}")
    known, first_rows, rows = np.unique(ids, return_index=True, return_counts=True)
    if (rows > 1).any():
        raise HalvardError(f"pixel {known[rows > 1][0]} is given twice")
    values = np.ravel(np.asarray(difc, dtype=np.float64))[first_rows]
    parts: dict[str, Json] = {}
    for bank in banks:
        wanted = ids_by_position(bank)
        given = np.isin(wanted, known)
        if not given.any():
            continue
        if not given.all():
            raise HalvardError(f"pixel {wanted[~given][0]} of bank '{bank['name']}' has no DIFC")
        table = values[np.searchsorted(known, wanted)]
        if (wrong := ~np.isfinite(table) | (table < 0)).any():
            raise HalvardError(f"the DIFC of pixel {wanted[wrong][0]} cannot be {table[wrong][0]}")
        parts[f"calibration/{bank['name']}"] = {"table": table}
    if not parts:
        raise HalvardError("no bank has any of these ids")
    return parts
