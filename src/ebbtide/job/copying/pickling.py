"""Pickles a job's variables so that its functions keep their modules' globals, and its views stay views."""

import ctypes
import functools
import importlib
import io
import marshal
import mmap
import operator
import pickle
from collections.abc import Callable
from contextlib import suppress
from enum import Enum
from types import CellType, CodeType, FunctionType
from typing import Any

import cloudpickle  # type: ignore[import-untyped]
import numpy as np

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.copying.survey import CACHED_FUNCTION, home_of, is_definition, module_of
from ebbtide.job.fingerprints import has_own_code
from ebbtide.job.inputs import Input

_PROTOCOL = 4  # from 5 on, an array comes back as a view of a buffer, and cannot be resized
_FUNCTION_MEMBERS = "__name__", "__qualname__", "__module__", "__defaults__", "__kwdefaults__"


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO, reference: Callable[[Any], object]) -> None:
        super().__init__(file, _PROTOCOL)
        self._reference = reference
        self.witnesses: list[tuple[object, dict[str, str]]] = []  # the user's objects, and what each must arrive with

    def persistent_id(self, obj: Any) -> object:
        return self._reference(obj)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if isinstance(obj, np.ndarray) and _writes_to_a_shared_map(obj):
            raise TypeError("a copy of a memory map would lose what is written to it")
        if has_own_code(kind) and not issubclass(kind, type | Enum) and _pickles_itself(kind):
            self.witnesses.append((obj, _plain_attributes(obj)))
        if kind is np.ndarray and type(base := obj.base) is np.ndarray and base.flags.forc and obj.size:
            return np.ndarray, (obj.shape, obj.dtype, base, obj.ctypes.data - base.ctypes.data, obj.strides)
        if kind is io.TextIOWrapper:  # cloudpickle would put a `StringIO` in its place
            raise TypeError("an open file cannot be pickled")
        if kind is Input:
            return Input, obj.source
        # ctypes makes these types on demand, and gives them the caller's module.
        if kind is type(ctypes.Array) and "_length_" in vars(obj) and obj is obj._type_ * obj._length_:
            return operator.mul, (obj._type_, obj._length_)
        if kind is type(ctypes._Pointer) and "_type_" in vars(obj) and obj is ctypes.POINTER(obj._type_):
            return ctypes.POINTER, (obj._type_,)
        if kind is CodeType:  # cloudpickle would drop its file's name, which tracebacks need
            return marshal.loads, (marshal.dumps(obj),)
        if kind is CellType:  # it is filled afterwards, since it may hold its own function
            with suppress(ValueError):
                return _empty_cell, (), (None, {"cell_contents": obj.cell_contents})
        if kind is CACHED_FUNCTION and obj.__module__ == "__main__":
            return _cached, (obj.__wrapped__, obj.cache_parameters())
        # cloudpickle would give the function a copy of its globals.
        if kind is FunctionType and (is_definition(obj) or not home_of(obj)) and (module := module_of(obj)):
            members = {name: getattr(obj, name) for name in _FUNCTION_MEMBERS}
            return _function, (obj.__code__, module.__name__, obj.__closure__), (vars(obj), members)
        return super().reducer_override(obj)


class LossyPickleError(Exception):
    pass


def _writes_to_a_shared_map(array: Any) -> bool:
    owner = array
    while isinstance(owner, np.ndarray | memoryview) and not (isinstance(owner, np.memmap) and owner.mode == "c"):
        owner = owner.obj if isinstance(owner, memoryview) else owner.base
    return array.flags.writeable and isinstance(owner, mmap.mmap)


def _pickles_itself(kind: type) -> bool:
    return any(
        name in vars(base) for base in kind.__mro__[:-1] for name in ("__reduce__", "__reduce_ex__", "__getstate__")
    )


def _plain_attributes(one: object) -> dict[str, str]:
    """Private attributes are left out, since a class may rebuild its caches and handles."""
    public = {name: item for name, item in getattr(one, "__dict__", {}).items() if not name.startswith("_")}
    found = {}
    for name, item in public.items():
        with suppress(JobError):  # it is no plain value, so its bytes may differ in a true copy
            found[name] = values.checksum(values.dump_parts(item))
    return found


def _empty_cell() -> CellType:
    return CellType()


def _cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _function(code: CodeType, module: str, closure: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(code, vars(importlib.import_module(module)), closure=closure)


def dumps(value: object, reference: Callable[[Any], object]) -> bytes | str:
    """The pickle, or else why there can be none. It holds `reference(x)` in place of x, wherever that is not None."""
    try:
        (pickler := _Pickler(file := io.BytesIO(), reference)).dump((value, pickler.witnesses))
    except Exception as error:  # a library may refuse `pickle` with any error
        return repr(error)
    return file.getvalue()


def loads(pickled: bytes, resolve: Callable[[Any], object]) -> Any:
    """Raises LossyPickleError if an object of the user's has arrived without one of its attributes."""

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, reference: Any) -> Any:
            return resolve(reference)

    value, witnesses = Unpickler(io.BytesIO(pickled)).load()
    for one, attributes in witnesses:
        if lost := attributes.items() - _plain_attributes(one).items():
            raise LossyPickleError(f"pickling a {type(one).__name__} loses its attribute {min(lost)[0]}")
    return value
