"""Restores variables in formats 1 and 2, and counts as lost what those took from the next build with no proof."""

import gc
import io
import os
import sqlite3
import subprocess
from collections import defaultdict
from collections.abc import Callable
from functools import cached_property
from types import FunctionType
from typing import Any

from ebbtide.job.ranks import inventory, memos, native, objects, older_releases, readers, resources, sets, sources
from ebbtide.job.ranks.inventory import Item
from ebbtide.job.ranks.keys import Key
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.objects import Array, Fingerprint, Kind
from ebbtide.job.ranks.restoring import ALIGNMENT, Restorer


class OlderRestorer(Restorer):
    """Restores a block that release 0.4.0 has saved."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._handles = [item.obj for item in self._built.items.values() if item.kind is Kind.HANDLE]
        self._offsets: defaultdict[int, set[int]] = defaultdict(set)  # by the id of an array: those of its saved views
        self._copies: dict[int, Any] = {}  # by the id of a set that is hashed by address: one that has its saved order
        self._sets: list[Any] = []

    def restore(self, import_modules: Callable[[list[str]], None]) -> Any:
        for item in self._built.items.values():
            if item.has_views and objects.is_table_of_objects(item.obj) and item.path in self._changed:
                raise older_releases.not_saved(f"the views of {item.path}")
        settings = super().restore(import_modules)
        for item in self._built.items.values() if self._may_keep_addresses() else ():
            saved, first = self._offsets.get(id(item.obj)), (item.offsets or (0,))[0]
            if saved and item.offsets and first not in saved and (item.obj.ctypes.data + first) % ALIGNMENT == 0:
                raise older_releases.not_saved(f"the place of the aligned buffer {item.path}")
        changed = set(self._built.changed_paths())
        for function in (one for item in self._built.items.values() for one in _keep_their_globals(item.obj)):
            for name in changed.intersection(Key(function, self._built.own).globals):
                raise older_releases.not_saved(f"the value that {name} had when {function.__name__} first ran")
        older_releases.refuse_unsaved(self._built)
        self._put_sets_in_order()
        return settings

    @cached_property
    def _changed(self) -> set[str]:
        return set(older_releases.passed_variables(self._built))

    def _may_keep_addresses(self) -> bool:
        has_c_data = any(objects.is_c_data(item.obj) for item in self._built.items.values())
        return has_c_data or bool(self._built.pointers) or native.has_libraries()

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._view_of if found is objects.view_of else self.method if found is getattr else found

    def _view_of(self, root: Array, offset: int, *layout: Any) -> Array:
        self._offsets[id(root)].add(offset)
        return objects.view_of(root, offset, *layout)

    def same(self, path: str, checksum: bytes) -> Any:
        if (item := self._by_path.get(path)) and item.kind is Kind.ARRAY and self._sets_layouts:
            raise older_releases.not_saved(f"a new shape or dtype of {path}")
        return super().same(path, checksum)

    @cached_property
    def _sets_layouts(self) -> bool:
        targets = (one.rpartition(".") for one in older_releases.assigned_in_source(self._built))
        return any(name in ("shape", "dtype", "strides") and holder not in ("", "self") for holder, _, name in targets)

    def handle(self, path: str, position: Any) -> Any:
        if path not in self._found and (item := self._by_path.get(path)):
            super().handle(path, position and self._within_file(item, *position))
            self._found[path] = self._vouched_for(item)
        return super().handle(path, position)

    def _within_file(self, item: Item, position: int | None, contents: bytes | None) -> tuple[Any, ...]:
        """A file of the working directory has begun anew, and the old position would leave a hole in it."""
        file = getattr(item.obj, "stream", item.obj)  # of a log handler
        is_stream = isinstance(file, io.IOBase) and not file.closed and file.writable()
        if not position or contents is not None or not (is_stream or isinstance(file, int)):
            return position, contents
        if is_stream:
            file.flush()
        if position <= (size := os.fstat(file.fileno() if is_stream else file).st_size):
            return position, contents
        if sources.uses_positions(self._built.own.values()):
            raise older_releases.not_saved(f"the contents of the file that {item.path} has open")
        return resources.AT_END if is_stream else size, contents

    def _vouched_for(self, item: Item) -> Any:
        """The build's object, or what stands for it if the saved one may have been unlike it."""
        obj, path, built = item.obj, item.path, self._built
        if id(obj) in objects.shared or path.startswith(inventory.CONSTANT):
            return obj
        if item.kind in (Kind.MUTABLE, Kind.ARRAY):  # it was a value of `ebbtide.once`
            older_releases.refuse_changes_to_once(built, path, self._changed)
        elif item.kind is Kind.OTHER:
            now = Fingerprint(obj, built.own, built.name_of)
            is_from_constant = path.startswith(inventory.CACHE) and any(
                older_releases.passed_variables(built, ["constant"])
            )
            if now.opaque or ((now.has_factors and built.has_drawn) or is_from_constant):
                return self.lost(f"{path} holds a {type(obj).__name__} that may differ from the last build's")
        elif isinstance(obj, sqlite3.Cursor) and readers.has_rows(obj):
            return readers.InterruptedCursor(obj, self.lost(f"{path} holds a cursor that may have been read"))
        elif readers.would_start_again(obj, self._handles):
            lost = self.lost(f"{path} holds a {type(obj).__name__} that is being read")
            if not isinstance(obj, subprocess.Popen):
                return lost
            vars(obj)["stdout"] = lost
        return obj

    def reorder(self, obj: Any, *order: Any) -> None:
        super().reorder(obj, *order)
        members = order[0]
        made = [one for one in members if not isinstance(one, type)]  # a set of classes is there to be looked in
        if type(obj) in (set, frozenset) and len(members) > 1 and any(map(sets.is_hashed_by_address, made)):
            self._sets.append(obj)
            self._copies[id(obj)] = self.ordered_set(id(obj), type(obj), len(members), members)

    def _put_sets_in_order(self) -> None:
        """The pickles have made plain sets, so each is replaced where it is held. None is, if a tuple holds one."""
        ours = tuple(self._sets)
        holders = [one for one in gc.get_referrers(*ours) if one is not ours and one is not self._sets] if ours else []
        holders = [one for one in holders if type(one) is not Item and one is not self]
        if any(objects.kind_of(one, self._built.own) is not Kind.MUTABLE for one in holders):
            raise LostError("a set of objects has lost its order, which the release that saved it did not keep")
        # A class must not be changed through its dict.
        classes = [item.obj for item in self._built.items.values() if item.first and isinstance(item.obj, type)]
        for holder in (*classes, *holders):
            if not self._copies.keys().isdisjoint(map(id, (old := dict(objects.entries(holder))).values())):
                objects.assign(holder, old, {label: self._copies.get(id(one), one) for label, one in old.items()})
        self.cache = self._copies.get(id(self.cache), self.cache)


def _keep_their_globals(obj: Any) -> list[Any]:
    """Functions that will be compiled or called again, with no record of the globals that they saw the first time."""
    cls: Any = type(obj)
    if cls is FunctionType and "memoized" in vars(obj):
        held = (one for cell in obj.__closure__ or () for one in objects.entries(cell).values())
        entries = [entry for one in held if type(one) is memos.Memo for entry in one.memo.values()]
        return [vars(obj)["memoized"]] * any(type(one) is bytes and one == memos.probe_of(None) for one in entries)
    if cls.__module__.startswith("numba.np.ufunc."):
        return [one for one in (getattr(obj, "__wrapped__", None),) if type(one) is FunctionType]
    if cls.__name__ == "JitClassType":
        return list(obj.class_type.methods.values())
    return objects.code_parts(obj) if hasattr(getattr(cls, "_numba_type_", None), "struct") else []
