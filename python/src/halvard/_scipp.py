"""A scipp array whose sum with another has no exposure, since scipp would keep that of one."""

from __future__ import annotations

import functools
import importlib
from collections.abc import Callable
from typing import Any

from ._errors import HalvardError

_ADDITIONS = ("__add__", "__radd__", "__iadd__")
_OPERATORS = ("sub", "rsub", "mul", "rmul", "truediv", "neg", "getitem", "copy", "deepcopy")
_IN_PLACE = ("sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor")
_PARTS = ("data", "coords", "masks", "name")


def scipp() -> Any:
    try:
        return importlib.import_module("scipp")
    except ImportError as error:
        raise HalvardError("to_scipp needs the package scipp") from error


def _is_exposure(name: str, coord: Any) -> bool:
    return not coord.aligned and (name in ("proton_charge", "duration") or name.endswith("_counts"))


def _is_slice(array: Any) -> bool:
    """scipp says so only by refusing to change its masks."""
    try:
        del array.masks["\0"]
    except (scipp().DataArrayError, KeyError) as error:
        return not isinstance(error, KeyError)
    return False


def _slice_class(base: Any) -> Any:
    """It passes changes to scipp's own slice, which refuses any that would not reach the whole."""

    def attribute(name: str) -> property:
        return property(
            lambda self: getattr(self._slice, name),
            lambda self, value: setattr(self._slice, name, value),
        )

    def in_place(name: str) -> Callable[[Any, Any], Any]:
        def method(self: Any, other: Any) -> Any:
            result = getattr(self._slice, name)(other)
            return self if result is self._slice else result

        return method

    members: dict[str, Any] = {name: attribute(name) for name in _PARTS}
    members |= {f"__i{name}__": in_place(f"__i{name}__") for name in _IN_PLACE}
    return type(base.__name__, (base,), members)


@functools.cache
def array_class() -> Any:
    """What its operators and methods return is of this class too."""
    plain = scipp().DataArray

    def adopt(array: Any) -> Any:
        kind = sliced if _is_slice(array) else derived
        adopted = kind(array.data, coords=array.coords, masks=array.masks, name=array.name)
        if kind is sliced:
            adopted._slice = array
        return adopted

    def override(name: str) -> Callable[..., Any]:
        inherited = getattr(plain, name)

        @functools.wraps(inherited)
        def method(self: Any, *arguments: Any, **options: Any) -> Any:
            adds_arrays = name in _ADDITIONS and isinstance(arguments[0], plain)
            target = self._slice if isinstance(self, sliced) else self
            if adds_arrays and name == "__radd__":
                result = plain.__add__(arguments[0], target)
            else:
                result = inherited(target, *arguments, **options)
            if not isinstance(result, plain):
                return result
            if adds_arrays:
                stale = [key for key, one in result.coords.items() if _is_exposure(key, one)]
                if _is_slice(result):
                    return adopt(plain.drop_coords(result, stale)[...])
                for key in stale:
                    del result.coords[key]
            return self if result is target else adopt(result)

        return method

    public = [name for name in dir(plain) if name[0] != "_" and callable(getattr(plain, name))]
    names = [*public, *_ADDITIONS, *(f"__{name}__" for name in _OPERATORS)]
    # scipp picks the way to save an object by the name of its class.
    derived = type(plain.__name__, (plain,), {name: override(name) for name in names})
    sliced = _slice_class(derived)
    return derived
