"""The callbacks that ctypes and cffi make of Python functions, of which each block of `ebbtide.run` has its own."""

import ctypes
import gc
import sys
from typing import Any

from ebbtide.job.ranks import garbage

_C_FUNCTION = ctypes._CFuncPtr  # type: ignore[attr-defined]


def function_of(obj: Any) -> Any:
    """What it calls, or None if it is no callback."""
    if issubclass(type(obj), _C_FUNCTION) and obj._b_base_ is None and type(obj._objects) is dict:
        thunks = [one for one in obj._objects.values() if type(one).__name__ == "CThunkObject"]
        parts = gc.get_referents(*thunks)
        return next((one for one in parts if callable(one) and not issubclass(type(one), type)), None)
    return parts[1] if (parts := _cffi_parts(obj)) else None


def _cffi_parts(obj: Any) -> Any:
    """Its type, its function, the bytes that it returns after an error, and its handler for errors."""
    if type(obj).__name__ == "__CDataOwnGC" and sys.modules["_cffi_backend"].typeof(obj).kind == "function":
        return next(one for one in gc.get_referents(obj) if type(one) is tuple)
    return None


def address_of(callback: Any) -> int:
    if _cffi_parts(callback):
        return int(sys.modules["_cffi_backend"].FFI().cast("uintptr_t", callback))
    return int.from_bytes(bytes(callback), sys.byteorder)


def everywhere() -> list[Any]:
    """All that this process has, other than Ebbtide's own."""
    found = garbage.instances(lambda cls: issubclass(cls, _C_FUNCTION) or cls.__name__ == "__CDataOwnGC")
    functions = zip(found, map(function_of, found), strict=True)
    return [one for one, function in functions if function is not None and not _is_ebbtides(function)]


def _is_ebbtides(function: Any) -> bool:
    return str(getattr(function, "__module__", "")).startswith(f"{__package__}.")


def like(original: Any, function: Any) -> Any:
    """A callback of the same type that calls another function."""
    if not (parts := _cffi_parts(original)):
        return type(original)(function)
    backend, (kind, _, failed, on_error) = sys.modules["_cffi_backend"], parts
    pointer = backend.new_pointer_type(kind.result)
    error = backend.cast(pointer, backend.FFI().from_buffer(failed))[0] if any(failed) else None
    return backend.callback(kind, function, error, on_error)
