"""Finds the libraries' objects that must be saved or copied by their attributes, though they have their own way.

That way may make an object's parts anew, as `bidict` does with its inverse. A variable that holds such a part would no
longer belong to the object. The own way is otherwise the better one, since it leaves out what is stale elsewhere.
"""

import weakref
from collections import deque
from collections.abc import Callable, Container, Iterable, Set
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job.ranks import heap, objects, resources
from ebbtide.job.ranks.objects import Fingerprint, Kind

ById = dict[int, Any]
_COLLECTIONS = (tuple, list, dict, set, deque)


def has_own_way(cls: Any) -> bool:
    """Whether its instances could go by their attributes too. One that is hashed by its value does not change."""
    if type(cls.__hash__) is FunctionType or hasattr(cls, "__del__") or str(cls.__module__).startswith("pandas"):
        return False  # `frames` keeps the ties of pandas
    is_collection = objects.built_in_base(cls) in (dict, list) and type(cls.__reduce__) is FunctionType
    return (is_collection or (objects.is_plain(cls) and objects.saves_itself(cls))) and not objects.is_users_class(cls)


def _by_id(values: Iterable[Any]) -> ById:
    changing = filter(objects.can_change, values)
    return {id(one): one for one in (objects.root_of(one) if type(one) is np.ndarray else one for one in changing)}


def _is_code(obj: Any) -> bool:
    return issubclass(type(obj), type | FunctionType | ModuleType)


def _inside(obj: Any, own: Container[str]) -> Iterable[Any]:
    cls, kind = type(obj), objects.kind_of(obj, own)
    if cls is weakref.ref:
        return [obj()]
    if kind is Kind.MUTABLE or (kind is Kind.OTHER and has_own_way(cls)):
        return [*objects.entries(obj).values(), *objects.code_parts(obj)]
    return objects.parts(obj) if kind is Kind.TUPLE else ()


def _walk(roots: Iterable[Any], own: Container[str], enters: Callable[[Any], bool]) -> ById:
    found = new = _by_id(roots)
    while new:
        inner = _by_id(one for obj in filter(enters, new.values()) for one in _inside(obj, own))
        found.update(new := {key: one for key, one in inner.items() if key not in found})
    return found


def _parts_of(obj: Any, own: Container[str]) -> ById:
    """Its attributes, and what its collections and weak references lead to."""
    attributes = objects.entries(obj).values()
    holders = (one for one in attributes if issubclass(type(one), (*_COLLECTIONS, weakref.ref)))
    found = _by_id([*attributes, *(one for holder in holders for one in _inside(holder, own))])
    kinds = Kind.MUTABLE, Kind.ARRAY, Kind.OTHER
    return {key: one for key, one in found.items() if not _is_code(one) and objects.kind_of(one, own) in kinds}


def _kept_by(obj: Any, parts: ById, own: Container[str]) -> set[int]:
    """The ids of itself, and of the objects that its own way hands to `pickle` as they are."""

    def name_of(one: Any) -> str | None:
        return "kept" if id(one) in parts or type(one) is np.ndarray or objects.has_only_attributes(one) else None

    return {id(obj), *_by_id(Fingerprint(obj, own, name_of).named)}


def _is_looked_up(obj: Any) -> bool:
    """Whether its own way gives the library's one instance. The trial hands over nothing that it could change."""
    if type(reduced := objects.reduce(obj)) is not tuple:
        return True
    if any(objects.can_change(one) and not _is_code(one) for one in reduced[1]):
        return False
    with suppress(Exception):
        return reduced[0](*reduced[1]) is obj
    return True


def _can_be_saved(obj: Any, own: Container[str]) -> bool:
    if (kind := objects.kind_of(obj, own)) is Kind.HANDLE:
        return type(obj) in resources.MADE_AGAIN
    has_address = any(type(one) is int and heap.is_pointer(one) for one in _inside(obj, own))
    return not has_address and (kind is not Kind.OTHER or bool(objects.reduce(obj)))


def owners_of_held_parts(
    met: list[Any], roots: list[Any], own: Container[str], changed: Set[int] = frozenset()
) -> ById:
    """Those among `met`, which a pickle of `roots` has, whose own way drops a part that a variable holds.

    So are those that drop one of the objects whose ids are in `changed`, at any depth.
    """
    classes = set(filter(has_own_way, set(map(type, met))))
    theirs = (one for one in met if type(one) in classes) if classes else ()
    owners = _by_id(one for one in theirs if not (objects.is_wrapper(one) or objects.is_link_of_slots(one)))
    ids, held, found = set(map(id, met)) if owners else set(), ById(), ById()
    for owner in (queue := list(owners.values())):  # which grows meanwhile
        parts = _parts_of(owner, own) if objects.kind_of(owner, own) in (Kind.MUTABLE, Kind.OTHER) else {}
        if not parts or (ids.isdisjoint(parts) and not changed):
            continue
        kept = _kept_by(owner, parts, own)
        dropped = {key: one for key, one in parts.items() if key not in kept}
        if not held and not ids.isdisjoint(dropped):
            held = _walk(roots, own, lambda one: type(one) not in classes or objects.is_wrapper(one))
        if (is_held := any(key in held for key in dropped)) or changed:
            behind = _behind(dropped, kept, own)
            is_tied = is_held or not changed.isdisjoint(behind)
            if (
                is_tied
                and all(_can_be_saved(one, own) for one in (owner, *behind.values()))
                and not _is_looked_up(owner)
            ):
                found[id(owner)] = owner
                inner = {key: one for key, one in behind.items() if key not in owners and has_own_way(type(one))}
                owners |= inner
                queue += inner.values()
    return found


def _behind(dropped: ById, kept: Set[int], own: Container[str]) -> ById:
    """All that an object's attributes would add to its pickle."""
    reached = _walk(dropped.values(), own, lambda one: id(one) not in kept and not _is_code(one))
    return {key: one for key, one in reached.items() if key not in kept}
