"""Lets an object from the build die when the job drops it, if the job could tell: by a finalizer or a weak reference.

An inventory holds all that it lists. So while the job runs, the items of such objects and of their holders are set
aside, with only the objects' ids. A save takes back those whose objects are still alive.
"""

import weakref
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from types import MethodType, ModuleType
from typing import Any, NamedTuple

from ebbtide.job.api import Job
from ebbtide.job.ranks import objects, sources
from ebbtide.job.ranks.inventory import CACHE, Inventory, Item
from ebbtide.job.ranks.objects import Kind


@dataclass(frozen=True)
class StandIn:
    """Takes an object's place in an item, and stays if the object has died. Pickles name this class."""

    address: int


class _SetAside(NamedTuple):
    item: Item
    cls: type
    reference: "weakref.ref[Any] | None"  # a list or a dict can have none, and is found again through its holder


def _within(values: Iterable[Any]) -> Iterator[Any]:
    """The objects, and what the tuples and bound methods among them hold, since those have no items."""
    for value in values:
        if (cls := type(value)) not in objects.SCALARS:
            yield value
            if issubclass(cls, tuple | frozenset | MethodType):
                yield from _within(objects.parts(value))


def _held_by(obj: Any) -> Iterator[Any]:
    entries = objects.entries(obj)
    return _within([*_keys_in(entries), *entries.values(), *objects.code_parts(obj)])


def _keys_in(labels: Iterable[Any]) -> list[Any]:
    return [label[0] for label in labels if type(label) is tuple and label]


def _noted_in(item: Item) -> Iterator[Any]:
    first = item.first or {}
    return _within([*_keys_in([*item.order, *item.changed]), *first.values(), *(item.members or ())])


def _replace_in(item: Item, replace: Callable[[Any], Any]) -> None:
    def relabel(label: Any) -> Any:
        return tuple(map(replace, label)) if type(label) is tuple else label

    item.first = item.first and {relabel(label): replace(value) for label, value in item.first.items()}
    item.members = item.members and list(map(replace, item.members))
    item.changed = {relabel(label): value for label, value in item.changed.items()}
    item.order, item.kept = tuple(map(relabel, item.order)), set(map(relabel, item.kept))


class Lifetimes:
    """Takes items out of one block's inventory, and puts them back. The block's context must be the current one."""

    def __init__(self, built: Inventory) -> None:
        self._built = built
        self._aside: dict[int, _SetAside] = {}
        self._holders: list[Item] = []  # those with stand-ins
        self._never_finalized: list[Any] = []
        self._is_whole = False
        self.has_mortals = False

    def _mortals(self) -> list[Item]:
        """The items of the objects whose end the job may notice."""
        built = self._built
        instances = (item for item in built.items.values() if item.kind is Kind.MUTABLE and not _lasts(item))
        own = [item for item in instances if type(item.obj).__module__ in built.own]
        if own and sources.uses_weak_references(built.own.values()):
            return own
        return [item for item in own if hasattr(type(item.obj), "__del__") or weakref.getweakrefcount(item.obj)]

    def let_go(self) -> None:
        """The job is about to run."""
        self.has_mortals = bool(found := {id(item.obj): item for item in self._mortals()})
        if not found:
            return
        holders = defaultdict[int, list[Item]](list)
        for item in self._built.items.values():
            if item.kind is Kind.MUTABLE and not item.checksum:
                for one in (*_noted_in(item), *_held_by(item.obj)):
                    holders[id(one)].append(item)
        affected: dict[int, Item] = {}
        for key in (queue := list(found)):  # which grows meanwhile
            for item in holders[key]:
                affected[id(item)] = item
                if id(item.obj) not in found and not _lasts(item):
                    found[id(item.obj)] = item
                    queue.append(id(item.obj))

        def hide(value: Any) -> Any:
            return value if found.keys().isdisjoint(map(id, _within([value]))) else StandIn(id(value))

        self._holders = list(affected.values())
        for item in self._holders:
            _replace_in(item, hide)
        for key, item in found.items():
            del self._built.items[key], self._built.by_path[item.path]
            reference = weakref.ref(item.obj) if type(item.obj).__weakrefoffset__ else None
            self._aside[key], item.obj = _SetAside(item, type(item.obj), reference), None

    def take_back(self) -> None:
        aside, self._aside, living = self._aside, {}, dict[int, Any]()
        queue = [one for item in self._holders if item.obj is not None for one in _held_by(item.obj)]
        queue += [one.reference() for one in aside.values() if one.reference]
        for obj in queue:  # which grows meanwhile
            living[id(obj)] = obj
            if (one := aside.get(id(obj))) and (one.reference() is obj if one.reference else one.cls is type(obj)):
                self._built.items[id(obj)] = self._built.by_path[one.item.path] = aside.pop(id(obj)).item
                one.item.obj = obj
                queue += _held_by(obj)

        def show(value: Any) -> Any:
            return living.get(value.address, value) if type(value) is StandIn and value.address not in aside else value

        while self._holders:
            if (holder := self._holders.pop()).obj is not None:
                _replace_in(holder, show)
        for path in [path for path, item in self._built.by_former_path.items() if item.obj is None] if aside else ():
            del self._built.by_former_path[path]

    @contextmanager
    def whole(self) -> Iterator[None]:
        """Meanwhile the inventory lists every object of the build that is alive."""
        was_whole, self._is_whole = self._is_whole, True
        self.take_back()
        try:
            yield
        finally:
            self._is_whole = was_whole
        if not was_whole:
            self.let_go()

    def retire_all_but(self, paths: Container[Any]) -> None:
        """After a restore that has used the objects at these paths. The others have been finalized once already."""
        ids = {id(item.obj) for item in self._mortals() if item.path in paths}
        for item in (item for item in self._mortals() if item.path not in paths):
            self._never_finalized.append(item.obj)
            for name, value in (attributes := objects.attributes_of(item.obj)).items():
                attributes[name] = None if id(value) in ids else value  # or that could never die


def _lasts(item: Item) -> bool:
    return issubclass(type(item.obj), ModuleType | type | Job) or item.path in (CACHE, "builtins")
