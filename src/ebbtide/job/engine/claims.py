"""Weak references to the arrays that calls have used, which give way when the job resizes an array in place."""

import sys
import weakref
from functools import cache
from typing import Any

import numpy as np

from ebbtide.job.api import Array
from ebbtide.job.ranks.module_attributes import replace_members

_resize = vars(np.ndarray)["resize"]
_tables: "weakref.WeakValueDictionary[int, Claims]" = weakref.WeakValueDictionary()


class Claims(dict[int, tuple[int, "weakref.ref[Array]"]]):
    """By the id of the owner of some memory: the last block to use it in a call, and the array that it passed."""

    def __init__(self) -> None:
        _tables[id(self)] = self
        _give_way_to_resize()


class _Resize:
    """NumPy refuses an array that has a weak reference. It also counts the others, so `resize` cannot be wrapped."""

    def __get__(self, array: Any, cls: Any = None) -> Any:
        for claims in list(_tables.values()):
            claims.pop(id(array), None)
        return _resize.__get__(array, cls)


@cache
def _give_way_to_resize() -> None:
    if sys.version_info < (3, 14):  # from then on NumPy may count a bound method as one reference too many
        replace_members(np.ndarray, {"resize": _Resize()})
