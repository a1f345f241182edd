"""Finds the objects that a package offers by name and that cannot be copied, such as `mpmath.mp` and `mpmath.pi`.

A variable that holds one refers to the package's own, however the job has come by it.
"""

import copyreg
import inspect
import sys
from functools import lru_cache
from types import FunctionType
from typing import Any

from ebbtide.job.ranks import objects

_tried: dict[int, tuple[Any, bool]] = {}  # by id: the object, and whether it leads to one that cannot be unpickled


@lru_cache(maxsize=256)
def _names_in(package: str, size: int) -> dict[int, str]:
    return {id(one): name for name, one in objects.attributes_of(sys.modules.get(package)).copy().items()}


def cannot_be_unpickled(obj: Any) -> bool:
    """Whether its `__new__` needs arguments that its pickle lacks."""
    if not objects.has_only_attributes(obj) or type(new := type(obj).__new__) is not FunctionType:
        return False
    if type(reduced := objects.reduce(obj)) is tuple and reduced[0] is vars(copyreg)["__newobj__"]:
        try:
            inspect.signature(new).bind(*reduced[1])
        except TypeError:
            return True
    return False


def name_of(obj: Any) -> tuple[str, str] | None:
    """The package of such an object, and its name there."""
    variables = objects.attributes_of(sys.modules.get(package := str(type(obj).__module__).partition(".")[0]))
    if not (name := _names_in(package, len(variables)).get(id(obj))) or variables.get(name) is not obj:
        return None
    if not objects.has_only_attributes(obj) or objects.is_users_class(type(obj)):
        return None
    if id(obj) not in _tried:
        reached = (one for _, one in objects.Fingerprint(obj, ()).memo.copy().values())
        _tried[id(obj)] = obj, any(map(cannot_be_unpickled, reached))
    return (package, name) if _tried[id(obj)][1] else None


def classes_made_for(met: list[Any]) -> set[int]:
    """By id: those that hold, and are held by, an object like these that the job has made, as with `mp.clone()`."""
    holders = filter(objects.has_only_attributes, met) if any(map(cannot_be_unpickled, met)) else ()
    return {
        id(cls)
        for holder in holders
        for cls in objects.entries(holder).values()
        if issubclass(type(cls), type) and any(one is holder for one in vars(cls).values())
    }
