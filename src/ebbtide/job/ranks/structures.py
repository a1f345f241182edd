"""Reads and writes a ctypes structure by the names of its fields, for a job whose structure may have another layout."""

import ctypes
from collections.abc import Iterator
from typing import Any

from xxhash import xxh3_128_digest

_POINTERS: Any = (ctypes._Pointer, ctypes._CFuncPtr, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_wchar_p)  # type: ignore[attr-defined]

Path = tuple[str, ...]


def _leaves(structure: Any) -> Iterator[tuple[Path, Any]]:
    for base in reversed(type(structure).__mro__):
        for name, cls, *_ in vars(base).get("_fields_", ()):
            if issubclass(cls, ctypes.Structure):
                yield from (((name, *path), value) for path, value in _leaves(getattr(structure, name)))
            elif not issubclass(cls, _POINTERS):
                value = getattr(structure, name)
                yield (name,), bytearray(value) if isinstance(value, cls) else value


def fields_of(structure: Any) -> dict[Path, Any]:
    """The values of all but pointers. An array or a union counts as a bytearray."""
    return dict(_leaves(structure))


def checksum_of(value: Any) -> bytes:
    return xxh3_128_digest(value if type(value) is bytearray else repr(value).encode())


def set_field(structure: Any, path: Path, value: Any) -> None:
    for name in path[:-1]:
        structure = getattr(structure, name)
    if type(value) is bytearray:
        value = type(getattr(structure, path[-1])).from_buffer_copy(value)
    setattr(structure, path[-1], value)
