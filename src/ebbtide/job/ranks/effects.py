"""Notes what a constructor changes outside its job object, so that `ebbtide.run` can undo that before it repeats it."""

import builtins
import copy
import io
import logging
import os
import random
import sys
from collections.abc import Container
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job.loading.small_packages import is_blocks_file
from ebbtide.job.ranks import c_copies, inventory, library_states, objects, parts, sharing
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.library_states import State
from ebbtide.job.ranks.objects import Fingerprint, Kind

Entries = dict[Any, Any]  # as in `objects.entries`. In a difference, `Absent` stands for an entry that is absent
GENERATORS = {"random": random._inst, "numpy.random": np.random.mtrand._rand}
SWAPPED = (sys, builtins, os.environ, *GENERATORS.values())  # never copied: a block's context has their contents


class Absent:
    """Stands for an entry that an object does not have. Any value, `...` included, may be an entry."""


def _is_same(old: Any, new: Any) -> bool:
    return old.digest == new.digest if type(old) is type(new) is State else inventory.is_same(old, new)


def is_users(module: Any) -> bool:
    file = getattr(module, "__dict__", {}).get("__file__")
    return isinstance(file, str) and is_blocks_file(file) and not objects.is_compiled(module)


def own_modules(job: Any) -> dict[str, ModuleType]:
    named = ("__main__", type(job).__module__)
    return {name: module for name, module in sys.modules.copy().items() if name in named or is_users(module)}


def read(obj: Any) -> Entries:
    if obj is sys or obj is os.environ:
        return {"stdout": sys.stdout, "stderr": sys.stderr} if obj is sys else dict(os.environ)
    if obj is builtins:  # those with two underscores, such as `__import__`, belong to the process
        return {name: value for name, value in vars(builtins).copy().items() if name[:2] != "__"}
    if library_states.has_state(obj):
        return {(): library_states.read(obj)}
    return {(): objects.bytes_of(obj).tobytes()} if isinstance(obj, np.ndarray) else objects.entries(obj)


def difference(old: Entries, new: Entries) -> Entries:
    pairs = ((label, old.get(label, Absent), new.get(label, Absent)) for label in old | new)
    return {label: now for label, was, now in pairs if not _is_same(was, now)}


def write(obj: Any, changes: Entries) -> None:
    if changes and isinstance(obj, np.ndarray):
        objects.bytes_of(obj)[:] = np.frombuffer(changes[()], np.uint8)
    elif library_states.has_state(obj):
        if state := changes.get(()):
            library_states.write(obj, state)
    elif obj is os.environ:
        for name, value in changes.items():
            obj.pop(name, None) if value is Absent else obj.update({name: value})
    elif changes:
        for name in changes if obj is builtins else ():
            process.note_builtin(name)  # so that the caller gets its own back
        old = read(obj)
        kept = {label: value for label, value in (old | changes).items() if value is not Absent}
        objects.assign(obj, old, kept)


def _handler_lists() -> list[list[logging.Handler]]:
    return [getattr(one, "handlers", []) for one in (logging.root, *logging.Logger.manager.loggerDict.values())]


def _reach(queue: list[Any], own: Container[str]) -> list[tuple[Any, Entries]]:
    """All that these objects lead to and that can change. In a module or a class, it follows only what code names."""
    found, seen, names = [], {}, set[str]()
    spaces: list[Entries] = [vars(builtins)]
    while queue:
        if type(obj := queue.pop()) not in inventory.SCALARS and id(obj) not in seen:
            seen[id(obj)], kind = obj, objects.kind_of(obj, own)
            kind = Kind.MUTABLE if kind is Kind.OTHER and parts.has_own_way(type(obj)) else kind
            if kind is Kind.ARRAY and objects.is_flat(root := objects.root_of(obj)) and root.flags.owndata:
                found += [(root, read(root))] if root is obj else []
                queue.append(root)
            elif kind is Kind.MUTABLE:
                found.append((obj, entries := read(obj)))
                spaces += [entries] if (is_space := isinstance(obj, ModuleType | type)) else []
                queue += [type(obj), *(() if is_space else entries.values())]
            elif kind is Kind.OTHER and library_states.has_state(obj):
                found.append((obj, read(obj)))
            if type(obj) is FunctionType and (module := obj.__globals__.get("__name__", "")) in own:
                names |= sharing.names_in(obj.__code__)
                queue.append(sys.modules[module])
            if kind in (Kind.TUPLE, Kind.OTHER) or (kind is Kind.MUTABLE and isinstance(obj, FunctionType | type)):
                queue += objects.parts(obj)
        if not queue:
            named = [one for space in spaces for name, one in space.items() if name in names or name[:2] == "__"]
            queue = [one for one in named if type(one) not in inventory.SCALARS and id(one) not in seen]
    return found


class Effects:
    """What one run of a constructor has changed. Make it just before that run, and call `conclude` just after."""

    def __init__(self, job: Any, arguments: Any) -> None:
        reached = _reach([type(job), arguments], modules := own_modules(job))
        self.c_memory = c_copies.ConstructorsEffects(modules.values(), (obj for obj, _ in reached))
        self._before = reached + [(one, read(one)) for one in (*SWAPPED, *_handler_lists())]
        self._iterators = []  # such as `itertools.count`. They cannot be wound back, so a copy takes their place
        for _, entries in reached:
            for label in [label for label, one in entries.items() if hasattr(type(one), "__next__")]:
                with suppress(Exception):
                    self._iterators.append((entries, label, copy.copy(entries[label])))

    def conclude(self) -> None:
        """The constructor has returned. The loggers that it has made count as having had no handlers."""
        for entries, label, first in self._iterators:
            if Fingerprint([first], ()).digest != Fingerprint([entries[label]], ()).digest:
                entries[label] = first
        before = {id(obj): (obj, old) for obj, old in [*((one, {}) for one in _handler_lists()), *self._before]}
        if builtins.open is io.open:  # the process's first run may have wrapped both meanwhile
            before[id(builtins)][1]["open"] = builtins.open
        self._changes = [(obj, old, new) for obj, old in before.values() if difference(old, new := read(obj))]
        self.c_memory.conclude()
        del self._before, self._iterators

    def patches(self) -> list[tuple[Any, Entries, Entries]]:
        """Each object that was changed, the changes that undo that, and those that the caller has made since."""
        patches = []
        for obj, before, after in self._changes:
            now, changed = read(obj), difference(before, after)
            undo, later = (
                {label: one for label, one in changes.items() if label in changed or type(label) is tuple}
                for changes in (difference(now, before), difference(after, now))
            )
            patches.append((obj, undo, later))
        return patches
