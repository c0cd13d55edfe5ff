"""A scipp array whose sum with another has no exposure, since scipp would keep that of one."""

from __future__ import annotations

import functools
import importlib
from collections.abc import Callable
from typing import Any

from ._errors import HalvardError

_ADDITIONS = ("__add__", "__radd__", "__iadd__")
_OPERATORS = ("sub", "rsub", "mul", "rmul", "truediv", "neg", "getitem", "copy", "deepcopy")


def scipp() -> Any:
    try:
        return importlib.import_module("scipp")
    except ImportError as error:
        raise HalvardError("to_scipp needs the package scipp") from error


def _is_exposure(name: str, coord: Any) -> bool:
    return not coord.aligned and (name in ("proton_charge", "duration") or name.endswith("_counts"))


@functools.cache
def array_class() -> Any:
    """What its operators and methods return is of this class too."""
    plain = scipp().DataArray

    def override(name: str) -> Callable[..., Any]:
        inherited = getattr(plain, name)

        @functools.wraps(inherited)
        def method(self: Any, *arguments: Any, **options: Any) -> Any:
            adds_arrays = name in _ADDITIONS and isinstance(arguments[0], plain)
            if adds_arrays and name == "__radd__":
                result = plain.__add__(arguments[0], self)
            else:
                result = inherited(self, *arguments, **options)
            if not isinstance(result, plain):
                return result
            if adds_arrays:
                stale = [key for key, one in result.coords.items() if _is_exposure(key, one)]
                for key in stale:
                    del result.coords[key]
            if result is self:
                return result
            return derived(result.data, coords=result.coords, masks=result.masks, name=result.name)

        return method

    public = [name for name in dir(plain) if name[0] != "_" and callable(getattr(plain, name))]
    names = [*public, *_ADDITIONS, *(f"__{name}__" for name in _OPERATORS)]
    # scipp picks the way to save an object by the name of its class.
    derived = type(plain.__name__, (plain,), {name: override(name) for name in names})
    return derived
