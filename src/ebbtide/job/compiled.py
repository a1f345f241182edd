"""Replaces methods of compiled classes, for every object of the class, however early the job got hold of it."""

import ctypes
import gc
from collections.abc import Mapping


def replace_members(kind: type, members: Mapping[str, object]) -> None:
    """A compiled class refuses `setattr`, which leaves writing to the dict behind its read-only `__dict__`."""
    (namespace,) = gc.get_referents(vars(kind))
    namespace.update(members)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))
