"""Lets a pickle carry objects with their own `__hash__` that hold each other in sets, or as the keys of dicts.

Such an object may join a set before it has been given its attributes. So it is made with those that its hash can need.
"""

from contextlib import suppress
from types import FunctionType
from typing import Any

import numpy as np

from ebbtide.job.ranks import objects

_DEPTH = 4  # of the objects that a hash is followed through. A cycle among those could not be pickled


def _has_own_hash(cls: Any) -> bool:
    return type(cls.__hash__) is FunctionType


def _compared_attributes(cls: Any) -> list[str]:
    """Those that the class names in `__hash__`, in `__eq__`, and in the methods and properties that those name."""
    members = {name: one for base in reversed(cls.__mro__[:-1]) for name, one in vars(base).items()}
    for name in (names := ["__hash__", "__eq__"]):  # which grows meanwhile
        member = members.get(name)
        if type(function := member.fget if type(member) is property else member) is FunctionType:
            names += objects.operands(function.__code__, "LOAD_ATTR", "LOAD_METHOD").difference(names)
    return names


def _can_come_first(value: Any, depth: int = _DEPTH) -> bool:
    """Whether a pickle can make the value without first making what holds it."""
    cls: Any = type(value)
    if not objects.can_change(value) or (cls is np.ndarray and not value.dtype.hasobject):
        return True
    if issubclass(cls, tuple) or cls in (frozenset, list):
        parts = list(value)
    elif objects.is_plain(cls) and not objects.saves_itself(cls):
        names = _compared_attributes(cls) if _has_own_hash(cls) else []
        parts = [one for name, one in objects.entries(value).items() if name in names]
    else:
        return False
    return depth > 0 and all(_can_come_first(one, depth - 1) for one in parts)


def mend(obj: Any, reduced: Any) -> Any:
    """Takes any reduction, and changes only one from `objects.by_attributes`."""
    cls = type(obj)
    if not (_has_own_hash(cls) and type(reduced) is tuple and reduced[0] is object.__new__):
        return reduced
    if reduced[-1] is not objects.fill or not any(map(objects.can_change, reduced[2].values())):
        return reduced
    names = _compared_attributes(cls)
    first = {
        name: one
        for name, one in reduced[2].items()
        if (_can_come_first(one) if name in names else not objects.can_change(one))
    }
    return _new, (cls, first), reduced[2], None, None, refill


def can_be_filled_later(obj: Any, reduced: Any) -> bool:
    """Whether the object that this reduction makes has its final hash before it gets its state."""
    cls: Any = type(obj)
    if type(reduced) is tuple and reduced[-1] is refill and not hasattr(cls, "__del__"):
        with suppress(Exception):
            return hash(_new(*reduced[1])) == hash(_new(cls, reduced[2]))
    return type(reduced) is tuple and reduced[-1] is objects.fill and cls.__hash__ in (None, object.__hash__)


def _new(cls: Any, attributes: dict[str, Any]) -> Any:
    """Pickles name this function and the next."""
    objects.fill(obj := object.__new__(cls), attributes)
    return obj


def refill(obj: Any, attributes: dict[str, Any]) -> None:
    """As `objects.fill`, but those that the object was made with take their old places among the rest."""
    if _has_own_hash(type(obj)):
        objects.attributes_of(obj).clear()
    objects.fill(obj, attributes)
