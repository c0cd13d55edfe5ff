"""A scipp array whose exposure cannot pass into a sum.

scipp never adds coordinates: of two that are equal, it keeps one. So the exposure is kept on the
Python object, where `coords` shows it and scipp's own functions cannot carry it along.
Whatever lists the coordinates, to save them or to build a plain array, gets it sealed instead.
"""

from __future__ import annotations

import functools
import importlib
import zlib
from collections import ChainMap
from collections.abc import Callable, Iterator
from typing import Any

from ._errors import HalvardError

_ADDITIONS = ("__add__", "__radd__", "__iadd__")
_OPERATORS = ("sub", "rsub", "mul", "rmul", "truediv", "neg", "getitem", "copy", "deepcopy", "repr")
_IN_PLACE = ("sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor")
_SEALED = "original_"
_PARTS = ("data", "masks", "name")
# The names that scippneutron and its relatives give these coordinates.
SCIPP_NAMES = {"d_spacing": "dspacing", "q": "Q", "qx": "Qx", "qy": "Qy", "qz": "Qz"}


def scipp() -> Any:
    try:
        return importlib.import_module("scipp")
    except ImportError as error:
        raise HalvardError("to_scipp needs the package scipp") from error


def unit_or_none(text: str) -> Any:
    """None for a sensor's unit that scipp does not know."""
    try:
        return scipp().Unit(text)
    except scipp().UnitError:
        return None


def _is_exposure(name: str, coord: Any) -> bool:
    return not coord.aligned and (
        name in ("proton_charge", "duration", "beam_doubt", "monitor_doubt")
        or (name.endswith("_counts") and coord.dtype != scipp().DType.DataArray)
    )


def _exposure_in(array: Any) -> dict[str, Any]:
    return {name: one for name, one in array.coords.items() if _is_exposure(name, one)}


def _is_slice(array: Any) -> bool:
    """scipp says so only by refusing to change its masks."""
    try:
        del array.masks["\0"]
    except (scipp().DataArrayError, KeyError) as error:
        return not isinstance(error, KeyError)
    return False


def _exposed(array: Any) -> Any:
    """A plain array on the same memory, whose own coordinates include the exposure."""
    if not isinstance(array, _classes()[0]):
        return array
    coords = dict(ChainMap(*array.coords.maps))
    return scipp().DataArray(array.data, coords=coords, masks=array.masks, name=array.name)


def _sealed(amounts: Any, array: Any) -> Any:
    """A coordinate that differs from that of any other counts, so scipp drops it from a sum."""
    sc = scipp()
    counts = (array.data if array.bins is None else array.data.bins.sum()).values
    checksum = sc.scalar(zlib.crc32(counts.tobytes()))
    sealed = sc.scalar(sc.DataArray(amounts, coords={"checksum_of_counts": checksum}))
    holder = sc.DataArray(sc.scalar(0), coords={"sealed": sealed})
    holder.coords.set_aligned("sealed", False)
    return holder.coords["sealed"]


class _Coords(ChainMap[str, Any]):
    """The exposure, and then scipp's own coordinates."""

    def __init__(self, array: Any, own: Any) -> None:
        super().__init__(array._exposure, own)
        self._array = array

    def _holder(self, name: str) -> Any:
        return self.maps[0 if name in self.maps[0] else 1]

    def unsealed(self, name: str) -> str:
        short = name.removeprefix(_SEALED)
        return short if short in self.maps[0] else name

    def __iter__(self) -> Iterator[str]:
        return iter([*self.maps[1], *(_SEALED + name for name in self.maps[0])])

    def __missing__(self, name: str) -> Any:
        return _sealed(self.maps[0][self.unsealed(name)], self._array)

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and super().__contains__(self.unsealed(name))

    def __setitem__(self, name: str, coord: Any) -> None:
        if name != self.unsealed(name):
            name, coord = self.unsealed(name), coord.value.data
        if name in self.maps[0]:
            checked = _exposed(self._array).coords
            checked[name] = coord
            checked.set_aligned(name, False)
            coord = checked[name]
        self._holder(name)[name] = coord

    def __delitem__(self, name: str) -> None:
        name = self.unsealed(name)
        del self._holder(name)[name]

    def pop(self, name: str, *default: Any) -> Any:
        name = self.unsealed(name)
        return self._holder(name).pop(name, *default)

    def copy(self, deep: bool = True) -> Any:
        return scipp().DataArray(self._array.data, coords=dict(self)).coords.copy(deep=deep)

    def set_aligned(self, name: str, aligned: bool) -> None:
        if name not in self.maps[0]:
            self._holder(name).set_aligned(name, aligned)

    def __getattr__(self, name: str) -> Any:
        return getattr(_exposed(self._array).coords, name)


def _slice_class(base: Any) -> Any:
    """It passes changes to scipp's own slice, which refuses any that would not reach the whole."""

    def attribute(name: str) -> property:
        return property(
            lambda self: getattr(self._slice, name),
            lambda self, value: setattr(self._slice, name, value),
        )

    members = {name: attribute(name) for name in _PARTS}
    members["coords"] = property(lambda self: _Coords(self, self._slice.coords))
    return type(base.__name__, (base,), members)


def _adopt(array: Any, exposure: dict[str, Any]) -> Any:
    sliced = _is_slice(array)
    coords = {name: one for name, one in array.coords.items() if not _is_exposure(name, one)}
    adopted = _classes()[sliced](array.data, coords=coords, masks=array.masks, name=array.name)
    adopted._exposure = exposure
    adopted._slice = array if sliced else None
    return adopted


def guard_exposure(array: Any) -> Any:
    """The same array, in the class that this module is about."""
    return _adopt(array, _exposure_in(array))


def _override(name: str) -> Callable[..., Any]:
    plain = scipp().DataArray
    inherited = getattr(plain, name)

    @functools.wraps(inherited)
    def method(self: Any, *arguments: Any, **options: Any) -> Any:
        adds_arrays = name in _ADDITIONS and isinstance(arguments[0], plain)
        target = self if self._slice is None else self._slice
        if name == "drop_coords" and arguments:
            listed = [arguments[0]] if isinstance(arguments[0], str) else arguments[0]
            arguments = ([self.coords.unsealed(one) for one in listed],)
        if name == "assign_coords":
            assigned = self.copy(deep=False)
            assigned.coords.update(*filter(None, arguments), **options)
            return assigned
        if name.startswith("__i"):
            result = inherited(target, *arguments)
            if adds_arrays:
                self._exposure.clear()
            return self if result is target else result
        if adds_arrays and name == "__radd__":
            result = plain.__add__(arguments[0], target)
        else:
            result = inherited(_exposed(self), *map(_exposed, arguments), **options)
        if not isinstance(result, plain):
            return result
        exposure = {} if adds_arrays else _exposure_in(result)
        return _adopt(inherited(target, *arguments) if name == "__getitem__" else result, exposure)

    return method


@functools.cache
def _classes() -> tuple[Any, Any]:
    """Of arrays, and of their slices. What their operators and methods return is of these too."""
    plain = scipp().DataArray
    names = [name for name in dir(plain) if name[0] != "_" and callable(getattr(plain, name))]
    names = [name for name in names if name != "save_hdf5"]
    names += [*_ADDITIONS, *(f"__{name}__" for name in _OPERATORS)]
    names += [f"__i{name}__" for name in _IN_PLACE if hasattr(plain, f"__i{name}__")]
    members: dict[str, Any] = {name: _override(name) for name in names}
    members["coords"] = property(lambda self: _Coords(self, plain.coords.__get__(self)))
    members["_exposure"] = functools.cached_property(lambda _: {})
    members["_slice"] = None
    # scipp picks the way to save an object by the name of its class.
    derived = type(plain.__name__, (plain,), members)
    return derived, _slice_class(derived)
