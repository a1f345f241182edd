"""Copies the user's classes, for the blocks of `ebbtide.run`."""

import abc
import enum
import random
from collections import deque
from collections.abc import Container
from typing import Any

import numpy as np

from ebbtide.job.ranks import objects

_COLLECTIONS = (dict, list, tuple, set, frozenset, deque, np.ndarray)
_BASES = (*_COLLECTIONS, int, float, complex, str, BaseException, enum.Enum, random.Random)


def can_be_copied(cls: Any) -> bool:
    """Whether its instances can be, so that none would be left with the original class."""
    return objects.is_plain(cls) or issubclass(cls, _BASES) or (issubclass(cls, type) and objects.is_users_class(cls))


def is_bare(cls: Any) -> bool:
    """Whether it is a named tuple or an enum with nothing added. Blocks share it, and so kernels that take it."""
    members = vars(cls).get("_member_map_", {})
    listed = {*members, *vars(cls).get("_fields", ())}
    public = {name for one in (cls, *members.values()) for name in vars(one) if name[0] != "_"}
    return bool(listed) and public <= listed


def all_classes() -> list[type]:
    """The subclasses of a class come after it, in the order in which they were made."""
    seen: set[int] = set()
    for cls in (found := list[type]([object])):  # which grows meanwhile
        subclasses: list[type] = type.__subclasses__(cls)
        found += [one for one in subclasses if id(one) not in seen]
        seen.update(map(id, subclasses))
    return found


def registrations(own: Container[str]) -> dict[int, list[type]]:
    """By the id of each class of these modules: the abstract classes with which it has been registered."""
    found: dict[int, list[type]] = {}
    for abstract in (cls for cls in all_classes() if isinstance(cls, abc.ABCMeta) and "_abc_impl" in vars(cls)):
        for reference in vars(abc)["_get_dump"](abstract)[0]:
            if (cls := reference()) is not None and str(cls.__module__) in own:
                found.setdefault(id(cls), []).append(abstract)
    return found


def new_class(original: type, metaclass: Any, bases: tuple[type, ...], abstracts: list[Any]) -> type:
    fixed = {name: value for name, value in vars(original).items() if name[:2] == "__" == name[-2:]}
    fixed = {
        name: value for name, value in fixed.items() if name not in ("__dict__", "__weakref__", "__init_subclass__")
    }
    cls: type = type.__new__(metaclass, original.__name__, bases, fixed | {"__qualname__": original.__qualname__})
    if "_abc_impl" in vars(original):
        type.__setattr__(cls, "_abc_impl", vars(original)["_abc_impl"])
    for abstract in abstracts:
        abc.ABCMeta.register(abstract, cls)
    return cls


def new_member(cls: type, original: Any) -> Any:
    base = type(original)._member_type_
    member = base.__new__(cls, *(base.__getnewargs__(original) if hasattr(base, "__getnewargs__") else ()))
    vars(member).update(vars(original))  # it is hashed by its name
    return member
