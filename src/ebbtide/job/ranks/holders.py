"""Copies the objects that `pickle` refuses, though they only hold or show others.

If the blocks of `ebbtide.run` shared one, they would reach the caller's data and functions through it.
"""

import gc
import weakref
from collections import OrderedDict
from types import MappingProxyType
from typing import Any

from ebbtide.job.ranks import objects, resources

_DESCRIPTORS = {staticmethod: ("__func__",), classmethod: ("__func__",), property: ("fget", "fset", "fdel")}
WEAK_DICTS = (weakref.WeakKeyDictionary, weakref.WeakValueDictionary)
_VIEWS = {
    type(getattr(kind(), name)()): getattr(kind, name)
    for kind in (dict, OrderedDict)
    for name in ("keys", "values", "items")
}


def weakly_held_by(obj: Any) -> list[Any]:
    if type(obj) is weakref.ref:
        return [obj()]
    if type(obj) is weakref.WeakValueDictionary:
        return list(obj.values())
    return list(obj) if type(obj) is weakref.WeakKeyDictionary else []


def reduce(obj: Any) -> tuple[Any, ...] | None:
    """None for any other object. A weak dict comes out empty."""
    cls: Any = type(obj)
    if cls is weakref.ref:
        return resources.recipe(obj) if obj.__callback__ is None else None
    if cls in WEAK_DICTS:
        return cls, ()
    if cls is MappingProxyType or cls in _VIEWS:
        (shown,) = gc.get_referents(obj)
        is_of_class = type(shown) is dict and "__module__" in shown
        return None if is_of_class or objects.global_name(shown, ()) else (_VIEWS.get(cls, cls), (shown,))
    for base, names in _DESCRIPTORS.items():
        if issubclass(cls, base) and objects.built_in_base(cls) is base:
            return _as_base(obj, base, names)
    if cls.__name__ == "FunctionWrapper" and hasattr(cls, "_self_wrapper"):  # from `wrapt`
        return _as_base(obj, cls, ("__wrapped__", "_self_wrapper", "_self_enabled"))
    return None


def _as_base(obj: Any, base: Any, names: tuple[str, ...]) -> tuple[Any, ...]:
    made = _new, (type(obj), base, *(getattr(obj, name) for name in names))
    return made if type(obj) is base else (*made, objects.entries(obj), None, None, objects.fill)


def _new(cls: Any, base: Any, *args: Any) -> Any:
    base.__init__(obj := base.__new__(cls), *args)
    return obj
