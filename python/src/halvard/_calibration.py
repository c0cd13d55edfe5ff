"""Sorting a calibration or a grouping into banks."""

from __future__ import annotations

from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._errors import HalvardError
from ._histogram import ids_by_position
from ._records import Json


def _by_bank(
    banks: Iterable[Json], ids: ArrayLike, numbers: ArrayLike, what: str, least: float = 0
) -> dict[str, NDArray[np.float64]]:
    """Ids that no bank has are passed over, as in a file."""
    if np.shape(ids) != np.shape(numbers):
        raise ValueError(f"the ids have the shape {np.shape(ids)}, and {what} {np.shape(numbers)}")
    known, first_rows, rows = np.unique(ids, return_index=True, return_counts=True)
    if (rows > 1).any():
        raise HalvardError(f"pixel {known[rows > 1][0]} is given twice")
    values = np.ravel(np.asarray(numbers, dtype=np.float64))[first_rows]
    tables = {}
    for bank in banks:
        wanted = ids_by_position(bank)
        given = np.isin(wanted, known)
        if not given.any():
            continue
        if not given.all():
            raise HalvardError(f"pixel {wanted[~given][0]} of bank '{bank['name']}' has no {what}")
        table = values[np.searchsorted(known, wanted)]
        if (wrong := ~np.isfinite(table) | (table < least)).any():
            raise HalvardError(
                f"the {what} of pixel {wanted[wrong][0]} cannot be {table[wrong][0]}"
            )
        tables[bank["name"]] = table
    if not tables:
        raise HalvardError("no bank has any of these ids")
    return tables


def calibration_parts(
    banks: Collection[Json],
    ids: ArrayLike,
    difc: ArrayLike,
    difa: ArrayLike = 0,
    tzero: ArrayLike = 0,
) -> dict[str, Json]:
    columns = [_by_bank(banks, ids, difc, "DIFC")]
    if np.any(difa) or np.any(tzero):
        for what, term in (("DIFA", difa), ("TZERO", tzero)):
            each = term if np.ndim(term) else np.full(np.shape(ids), term)
            columns.append(_by_bank(banks, ids, each, what, -np.inf))
    return {
        f"calibration/{bank}": {"table": np.column_stack([one[bank] for one in columns]).ravel()}
        for bank in columns[0]
    }


def grouping_parts(banks: Iterable[Json], ids: ArrayLike, groups: ArrayLike) -> dict[str, Json]:
    if np.any(np.mod(groups, 1) > 0):
        raise HalvardError("a group's number must be whole")
    tables = _by_bank(banks, ids, groups, "group", -np.inf)
    return {f"grouping/{bank}": {"table": table.clip(0)} for bank, table in tables.items()}
