"""Saves a block's variables, against the inventory of its build.

The format is a head (version, length of the pickles, whether zlib has compressed them), a series of pickles that share
one memo, and the bytes of arrays. Version 1 had no compression, and its head ended with the length.
In versions 1 and 2, two objects could have one path.
Each pickle is a call of a method of `restoring.Restorer`. An object of the inventory appears as a persistent id, which
is such a call too, and its contents follow in a pickle of their own. Any other object is pickled as usual.
"""

import builtins
import ctypes
import gc
import importlib
import io
import marshal
import operator
import os
import pickle
import re
import sqlite3
import struct
import subprocess
import sys
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import PurePath
from types import BuiltinMethodType, CellType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from ebbtide.job import numerics
from ebbtide.job.api import Block, Group, JobError
from ebbtide.job.engine.fiber import LiveBlock
from ebbtide.job.ranks import (
    frames,
    hashed,
    inventory,
    library_memos,
    memory,
    named_tuples,
    native,
    objects,
    offered,
    opaque_objects,
    pages,
    readers,
    recipes,
    renaming,
    resources,
    sets,
    structures,
    temporary,
)
from ebbtide.job.ranks.inventory import SCALARS, Inventory, Item
from ebbtide.job.ranks.memos import Recomputable, probe_of
from ebbtide.job.ranks.objects import SMALL_BYTES, Array, Fingerprint, Kind, Lost
from ebbtide.job.ranks.parts import owners_of_held_parts
from ebbtide.job.values import Parts

VERSION = 3
_HEAD, _HEAD_OF_VERSION_1 = struct.Struct("<BQ?"), struct.Struct("<BQ")
_MOST_COMPRESSED_BYTES = 16 << 10  # larger pickles are mostly the job's data, and zlib would hold the block up
RESTORER = object()  # in a pickle, it stands for the restorer that reads it
_UNCHECKED = frozenset({type(None), bool, float})
LEAST_ADDRESS = 1 << 40  # a smaller int may well be data


class Keep:
    """Stands for an entry for which the new build's value will do."""


class KeepIfLocal:
    """Stands for an entry that seemed to name something of the process. See `Inventory._is_local`."""

    def __init__(self, value: Any) -> None:
        self.value = value


def call(restorer: Any, method: str, *args: Any) -> Any:
    """Pickles name this function, the two classes above and three functions below, so none may be renamed."""
    return getattr(restorer, method)(*args)


def _pack(pickles: bytes) -> bytes:
    compressed = len(pickles) <= _MOST_COMPRESSED_BYTES
    body = zlib.compress(pickles, 1) if compressed else pickles
    return _HEAD.pack(VERSION, len(body), compressed) + body


def unsaved(why: str) -> Parts:
    """What is saved for a block whose variables cannot be. The job can go on for as long as that block stays."""
    return [_pack(pickle.dumps(([], [])) + pickle.dumps(("unsaved", why)))]


def unpack(data: memoryview) -> tuple[bytes | memoryview, memoryview]:
    """The pickles and the bytes of arrays in a block's saved variables."""
    if not 1 <= data[0] <= VERSION:
        raise JobError(f"a block's variables are in format {data[0]}, and this Ebbtide reads formats 1 to {VERSION}")
    head = _HEAD_OF_VERSION_1 if data[0] == 1 else _HEAD
    _, length, *compressed = head.unpack_from(data)
    body, arrays = data[head.size :][:length], data[head.size + length :]
    return zlib.decompress(body) if any(compressed) else body, arrays


def held_files_in(data: memoryview) -> bytes:
    """What `HeldFiles.save` gave, which is needed before the variables are restored."""

    class Reader(pickle.Unpickler):
        def persistent_load(self, pid: Any) -> None:
            pass

    return b"".join(Reader(io.BytesIO(unpack(data)[0])).load()[2:])


def ids_in_state(parts: list[Any], root_of: Callable[[Array], Array] = objects.root_of) -> set[int]:
    """The ids of the objects in `state_parts`. An array counts as the array that owns its memory."""
    inner = [
        one for part in parts if numerics.is_sparse(part) for one in vars(part).values() if type(one) is np.ndarray
    ]
    return {id(root_of(one) if type(one) is np.ndarray else one) for one in (*parts, *inner)}


def state_parts(state: Any) -> Iterator[Any]:
    """The arrays and other changeable objects in a state, in an order that survives its encoding."""
    cls = type(state)
    if cls is np.ndarray or cls is bytearray or numerics.is_generator(state) or numerics.is_sparse(state):
        yield state
    elif cls in (dict, list, tuple, SimpleNamespace):
        yield from () if cls is tuple else (state,)
        for item in vars(state).values() if cls is SimpleNamespace else state.values() if cls is dict else state:
            if type(item) not in SCALARS:
                yield from state_parts(item)


def _function(code: bytes, home: Any, cells: Any) -> Any:
    """`home` is its module, or else its globals."""
    function = FunctionType(marshal.loads(code), home if type(home) is dict else vars(home), closure=cells)
    owner, _, name = function.__qualname__.rpartition(".")
    if type(home) is dict or not home.__name__.startswith("ebbtide.job.") or "<" in function.__qualname__:
        return function
    # Up to format 2, Ebbtide's own methods were saved as code. The classes that make up a block have changed since.
    return getattr(getattr(home, owner, LiveBlock), name, function)


def _cell() -> Any:
    return CellType()


def _method(function: Any, owner: Any) -> Any:
    """A call of the block is looked up afresh, since its saved code may be that of another version of Ebbtide."""
    is_call = (
        issubclass(type(owner), Block)
        and type(function) is FunctionType
        and function.__module__.startswith("ebbtide.job.")
    )
    return getattr(owner, function.__name__) if is_call else MethodType(function, owner)


class _GlobalsOf:
    """Stands for the globals of a function that the build has made with `exec`."""

    def __init__(self, function: FunctionType) -> None:
        self.function = function


class _Memory:
    """Stands for the memory of which arrays are views."""

    def __init__(self, root: Array) -> None:
        self.root = root


@dataclass
class Aliases:
    """The ties between objects that only a whole pass over the variables reveals. A second pass saves them."""

    by_id: dict[int, Any] = field(default_factory=dict)  # each int that is the `id` of an object
    owners: dict[int, Any] = field(default_factory=dict)  # by id: each dict that is the `__dict__` of an object
    hosts: list[memory.Span] = field(default_factory=list)
    by_attributes: dict[int, Any] = field(default_factory=dict)  # by id: see `parts`

    def __bool__(self) -> bool:
        return bool(self.by_id or self.owners or self.hosts or self.by_attributes)


class Saver(pickle.Pickler):
    """Pickles one block's variables, once. The parts that it returns are good only until the block next runs."""

    def __init__(self, built: Inventory, state: Any, aliases: Aliases | None = None) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file, 5)
        self.where = ""  # the variable that is being saved
        self.lost: list[str] = []
        self._lost_factors: dict[int, str] = {}  # by id, with their lines in `lost`
        self.resources: list[Any] = []
        self._built, self._items, self._state = built, built.items, state
        self._ids: dict[int, Any] = {}  # the persistent ids of the items met so far
        self._queue: deque[Item] = deque()
        self._arrays: Parts = []
        self._array_bytes = 0
        self._changes_met = 0  # counts the meetings with a changed item that is saved as a new object
        self._memories: dict[int, _Memory] = {}
        self._prefixes = tuple(sorted(built.folders.values(), key=len, reverse=True))
        self._folders = {folder: name for name, folder in built.folders.items()}
        parts = list(state_parts(state))
        self.aliases, self._is_first_pass = aliases or Aliases(), not aliases
        self._addresses = memory.Memories(built, self.aliases.hosts)
        root_of = self._addresses.root_of
        self._in_state = ids_in_state(parts, root_of)
        self._whole_in_state = {
            id(root): place
            for place, part in enumerate(parts)
            if type(part) is np.ndarray and part.nbytes == (root := root_of(part)).nbytes and objects.is_flat(part)
        }
        # By id: the parts of the long collections that will not be saved, with their places in those.
        self._inner = {
            id(part): (item, place)
            for item in built.items.values()
            if item.inner and self._is_still_built(item)
            for place, part in enumerate(item.inner)
        }
        elsewhere = (self._inner, self._items, self._addresses.native_names)
        self._shares_with_state = any(key in ids for key in self._in_state for ids in elsewhere)
        self._sets: dict[int, Any] = {}
        self._ordered_sets: dict[int, tuple[Any, Any]] = {}  # by id: the persistent id, and the set
        self._frames: dict[int, Any] = {}
        self._dicts: set[int] = set()  # the ids of those that hooks have made or taken from an object
        self._holders: dict[int, Any] = {}  # see `objects.by_shared_attributes`
        self._spaces: dict[int, Any] = {}  # what stands for the globals of functions from `exec`
        self._unfilled: deque[tuple[str, Any]] = deque()  # objects whose attributes follow in a pickle of their own
        self._handles = [one.obj for one in built.items.values() if one.kind is Kind.HANDLE]
        self._typed = {resources.typed_address(one): one for one in self._handles}
        self._large_ints, self._state_parts = set[int](), parts

    @staticmethod
    def _is_still_built(item: Item) -> bool:
        """Whether the next build gives this long collection as it is now. If it has changed, that is noted."""
        if item.kind is Kind.MUTABLE:
            is_unchanged = inventory.is_unchanged(item)
        else:
            is_flat = SCALARS.issuperset(map(type, item.obj))
            is_unchanged = is_flat or (
                inventory.checksum_of(item.obj) == item.checksum and inventory.has_same_parts(item)
            )
        if not is_unchanged:
            item.checksum, item.members, item.inner = None, None, []
        return item.can_be_rebuilt

    def save(self, imports: list[str], files: Any, roots: list[Any], cache: Any, settings: Any) -> Parts:
        """`imports` names the modules that hooks have imported. It comes first, and `settings` last."""
        self.dump((list(imports), sys.path if imports else [], settings["held_files"]))
        self.dump(("set_files", files))
        self.where = inventory.CACHE
        self.dump(("set_cache", cache))
        for root in roots:
            self.persistent_id(root)
        self._drain()
        if self._shares_with_state:
            self.where = "state"
            self.dump(("set_state", self._state))
            self._drain()
        self.where = "its settings"
        self.dump(("ignore", settings))
        self._drain()
        for one in list(self._sets.values()):
            if not (item := self._items.get(id(one))) or not item.can_be_rebuilt:
                self.dump(("reorder", one, *sets.order_of(one)))
        if self._frames:
            self.dump(("link_frames", frames.links_of(list(self._frames.values()))))
        if self._lost_factors:
            self._save_memoised_factors()
        met = (self._items[key] for key in self._ids if key in self._items)
        # After unseeded draws the next build has other origins, and any of these may change later.
        wanted = (one for one in met if one.origin and (self._built.has_drawn or self._is_saved_whole(one)))
        self.dump(("set_origins", {one.path: one.origin for one in wanted}))
        changed = recipes.changed_names(self._built) | (
            recipes.compiled_names(self._built) if settings["native"] else set()
        )
        self.dump(("set_recipes", recipes.hashes_in(self._built, changed)))
        self.dump(("end", settings))
        if self._is_first_pass:
            self._find_aliases([*roots, cache, self._state])
        needed = {id(self._addresses.root_of(host.holder)) for host in self.aliases.hosts}
        for key in self._items.keys() - self._ids.keys() - needed if not self.needs_second_pass else ():
            if not self._items[key].path.startswith(inventory.CONSTANT):
                self._built.forget(self._items[key])
        self.clear_memo()
        return [_pack(self._file.getvalue()), *self._arrays]

    def _save_memoised_factors(self) -> None:
        found: set[int] = set()
        met = [self._items[key].obj for key in self._ids if key in self._items]
        for wrapper in filter(objects.is_wrapper, met):
            for entry, factors in library_memos.entries_with(self._lost_factors.keys(), wrapper):
                self.dump(("compute_again", *entry))
                found |= factors
        for key in found:
            self.lost.remove(self._lost_factors[key])

    @staticmethod
    def _is_saved_whole(item: Item) -> bool:
        """Whether it has changed, and a job that starts from this one would take all of it or none."""
        if item.first is None:
            return item.checksum is None
        return bool(item.changed) and not isinstance(item.obj, dict) and any(type(one) is tuple for one in item.changed)

    @property
    def needs_second_pass(self) -> bool:
        return self._is_first_pass and bool(self.aliases)

    def _find_aliases(self, roots: list[Any]) -> None:
        pickled = (one for _, one in self.memo.copy().values() if type(one) not in (str, tuple))
        met = [*self._state_parts, *(one.obj for one in self._items.values()), *pickled]
        by_id = {id(one): one for one in met if id(one) in self._large_ints} if self._large_ints else {}
        owners = memory.owners_of(self._dicts, met, self._built.own)
        by_attributes = owners_of_held_parts(met, [*roots, *map(type, roots)], self._built.own)
        self.aliases = Aliases(by_id, owners, self._addresses.overlaps(met), by_attributes)

    @property
    def is_self_contained(self) -> bool:
        """Whether what was saved depends on the variables alone: not on the state, nor on where objects lie."""
        return not (self._shares_with_state or self.aliases or self.lost)

    def persistent_id(self, obj: Any) -> Any:
        cls, key = type(obj), id(obj)
        if cls in _UNCHECKED:
            return ("nan",) if obj is np.nan else None  # jobs test for it with `is`
        if (
            (cls is bytes or (cls is str and "/" in obj))
            and key not in self._items
            and (pieces := self._with_folders(obj))
        ):
            return "text", cls, *pieces
        if key not in self._items and (
            cls is tuple or obj is Keep or (cls is str and not obj.startswith(self._prefixes))
        ):
            return None  # most objects leave here
        if cls is int and obj >= LEAST_ADDRESS:
            if obj in self.aliases.by_id:
                return "id_of", self.aliases.by_id[obj]
            self._large_ints.add(obj)
        if key in self._inner and key not in self._items:
            holder, place = self._inner[key]
            return "inner", holder.path, holder.checksum, place
        if cls is dict and key not in self._items:
            if key in self.aliases.owners:
                return "vars_of", self.aliases.owners[key]
            if obj is vars(builtins):
                return "vars_of", builtins
            self._dicts.add(key)
        elif issubclass(cls, set | frozenset):
            if ordered := self._ordered_set(obj):
                return ordered
            self._sets[key] = obj
        elif frames.is_frame(cls):
            self._frames[key] = obj
        address = cls.__name__ in ("List", "Dict") and resources.typed_address(obj)
        if address and self._typed.setdefault(address, obj) is not obj:
            return "ignore", self._typed[address]
        if key in self._in_state and not issubclass(cls, np.ndarray):  # `_memory` deals with arrays
            self._shares_with_state = True
        if item := self._items.get(key):
            if key not in self._ids:
                self._ids[key] = None
                self._ids[key] = self._identify(item)
            self._changes_met += item.kind in (Kind.OTHER, Kind.TUPLE) and item.checksum is None
            return self._ids[key]
        if (cls is str or issubclass(cls, PurePath)) and (text := str(obj)).startswith(self._prefixes):
            prefix = next(prefix for prefix in self._prefixes if text.startswith(prefix))
            return (
                "path",
                cls,
                self._folders[prefix],
                text[len(prefix) :],
                temporary.is_temporary(text) and os.path.isdir(text),
            )
        return ("itself",) if obj is RESTORER else None

    @cached_property
    def _folder_pattern(self) -> re.Pattern[str]:
        return renaming.pattern_of(self._folders)

    def _with_folders(self, obj: str | bytes) -> list[str] | None:
        """For text that names a folder of the block's, and is not merely a path: its pieces and the folders' keys."""
        if isinstance(obj, bytes) and (len(obj) > renaming.MOST_BYTES or b"/" not in obj or b"\0" in obj):
            return None
        if len(pieces := self._folder_pattern.split(os.fsdecode(obj))) == 1:
            return None
        if isinstance(obj, str) and len(pieces) == 3 and not pieces[0]:
            return None
        return [self._folders[piece] if at % 2 else piece for at, piece in enumerate(pieces)]

    def _ordered_set(self, members: Any) -> Any:
        """The persistent id of a set whose order only a `sets.OrderedSet` can keep."""
        cls = type(members)
        base = set if issubclass(cls, set) else frozenset
        if known := self._ordered_sets.get(id(members)):
            return known[0]
        is_plain = cls in (base, sets.OrderedSet, sets.OrderedFrozenSet)
        if not is_plain or (cls is base and (len(members) < 2 or not any(map(sets.is_hashed_by_address, members)))):
            return None
        named = "ordered_set", len(self._ordered_sets), base, len(members), list(members)
        self._ordered_sets[id(members)] = named, members
        return named

    def _identify(self, item: Item) -> Any:
        """Its persistent id, or None if it is to be pickled as any other object."""
        obj, path = item.obj, item.path
        if item.kind is Kind.ARRAY or type(obj) is Recomputable:
            return None
        if type(obj) is int:
            return "number", path, str(obj)
        if type(obj) is weakref.ref and obj() is None:
            return None
        if (
            type(obj) is weakref.ref
            and not getattr(obj, "__callback__", None)
            and (target := self._items.get(id(obj())))
            and target.kind is Kind.OTHER
        ):
            return None  # since that may be saved as a new object
        if item.kind is Kind.HANDLE:
            self.resources.append(obj)
            self._queue += [item] * (objects.wraps_others(obj) or resources.has_contents(obj, self._built.own))
            if what := resources.unsavable_in(obj):
                return "lost", self._lose(what)[1][0]
            is_checked = not self._built.is_trusting and id(obj) not in objects.shared
            if is_checked and isinstance(obj, sqlite3.Cursor):
                return "cursor", path, readers.has_rows(obj)
            if is_checked and readers.would_start_again(obj, self._handles):
                self.lost.append(f"{path} holds a {type(obj).__name__} that is being read")
                return ("child", path, self.lost[-1]) if isinstance(obj, subprocess.Popen) else ("lost", self.lost[-1])
            closed = type(obj) is resources.Descriptor and obj not in self._built.descriptors
            position = None if closed else resources.position_of(obj)
            if position and position[1] is not None and item.first_contents:
                return "private", path, position, resources.checksum_in(position) != item.first_contents
            return "handle", path, position
        if item.kind is Kind.OTHER:
            now = Fingerprint(obj, self._built.own, self._built.name_of)
            is_trusted = self._built.is_trusting or not now.opaque or opaque_objects.are_unchanged(now.opaque_parts)
            if now.digest != item.checksum or not is_trusted:
                item.checksum = None
            is_as_built = item.checksum and (not now.savable or (now.size > SMALL_BYTES and item.can_be_rebuilt))
            if is_as_built or (not now.opaque and self._built.travels_as_memory(item)):
                self._queue.append(item)
                item.probe = item.probe or (probe_of(obj) if now.has_factors else None)
                return ("factors", path, item.probe) if item.probe else ("handle", path, None)
            return None
        if not item.inner and (item.kind is Kind.TUPLE or (item.kind is Kind.MUTABLE and item.first is None)):
            self._is_still_built(item)
        if item.can_be_rebuilt:
            return "same", path, item.checksum
        if item.kind is not Kind.MUTABLE:
            return None
        self._queue.append(item)
        is_code = issubclass(type(obj), type | FunctionType | ModuleType | CellType)
        return "find", path, type(obj).__name__ if is_code else type(obj)

    def _drain(self) -> None:
        while self._queue or self._unfilled:
            if self._unfilled:
                self.where, obj = self._unfilled.popleft()
                self.dump(("fill", obj, objects.entries(obj)))
                continue
            item = self._queue.popleft()
            obj, self.where = item.obj, item.path
            if item.kind is Kind.HANDLE and resources.has_contents(obj, self._built.own):
                contents = resources.contents_of(obj)
                changed = Fingerprint([contents], self._built.own).digest != item.first_contents
                self.dump(("set_contents", obj, contents, changed))
            elif item.kind is not Kind.MUTABLE:
                held = self._built.own_things_in(obj) + Fingerprint(obj, self._built.own, self._built.name_of).named
                self.dump(("ignore", [one for one in held if self._is_listed(one)]))
            elif item.first is None or inventory.is_long(obj):
                item.first = None
                self.dump(("set_members", obj, dict(obj) if type(obj) is dict else list(obj), item.members is None))
            else:
                self._save_entries(item, item.first)

    def _is_listed(self, obj: Any) -> bool:
        return id(objects.root_of(obj) if type(obj) is np.ndarray else obj) in self._items

    def _has_new_mask(self, obj: Any) -> bool:
        mask = getattr(obj, "_mask", None) if issubclass(type(obj), np.ndarray) else None
        return type(mask) is np.ndarray and not self._is_listed(mask)

    def _is_stale_address(self, value: int) -> bool:
        if value < LEAST_ADDRESS or id(value) in self._items or value in self.aliases.by_id:
            return False
        self._large_ints.add(value)
        return native.is_address(value)

    def _save_entries(self, item: Item, first: dict[Any, Any]) -> None:
        obj, entries = item.obj, objects.entries(item.obj)
        changed = [label for label in first if label not in entries]
        for place, (label, value) in enumerate(entries.items()):
            cls, old = type(value), first.get(label, Keep)
            same = inventory.is_same(old, value)
            if same and label in item.kept and cls is not resources.Descriptor:
                self.persistent_id(old)
                is_number = cls is int or (cls is tuple and SCALARS.issuperset(map(type, value)))
                entries[label] = KeepIfLocal(value) if is_number and not objects.is_c_data(obj) else Keep
            elif cls not in SCALARS:
                self.where = inventory.path_of(item.path, label, place)
                changes = self._changes_met
                if self.persistent_id(value) is None:
                    self.persistent_id(objects.root_of(value)) if cls is np.ndarray else None
                    self.dump(("ignore", value))  # on its own, so that `where` names whatever is lost
                    same &= changes == self._changes_met and not self._has_new_mask(value)
            elif cls is int and self._is_stale_address(value):
                self.where = inventory.path_of(item.path, label, place)
                entries[label] = Lost(*self._lose("an address in the worker's memory")[1])
            if not same:
                changed.append(label)
        for label in changed:
            old = first.pop(label, ...)
            item.changed.setdefault(label, old if inventory.is_setting(old) else self._built.origin_of(old) or ...)
        first_items = set(item.order)
        for label in item.changed.keys() - entries.keys() - first_items:
            if type(label) is tuple:  # or a dict whose keys come and go would leave a longer list at each save
                del item.changed[label]
        kept = [label for label in item.order if label in entries] if isinstance(obj, dict) else []
        if is_reordered := kept != [label for label in entries if type(label) is tuple][: len(kept)]:
            self.dump(("note_order", obj))
        self.where = item.path
        for part in objects.code_parts(obj):
            self.persistent_id(part)
        self.persistent_id(type(obj))
        if item.fields and item.changed:
            now = structures.fields_of(obj).items()
            fields = {
                name: (item.fields[name], one) for name, one in now if structures.checksum_of(one) != item.fields[name]
            }
            self.dump(("changed_fields", obj, fields))
        if item.changed or is_reordered or any(value is not Keep for value in entries.values()):
            self.dump(("set_entries", obj, entries, item.changed))

    def reducer_override(self, obj: Any) -> Any:
        cls: Any = type(obj)
        if cls is Lost:
            return Lost, (object.__getattribute__(obj, "what"),)
        if cls is KeepIfLocal:
            return KeepIfLocal, (obj.value,)
        if cls is _GlobalsOf:
            return getattr, (obj.function, "__globals__")
        if cls is _Memory:
            return self._memory(obj.root)
        if cls is resources.Descriptor:
            return self._lose("a file descriptor")
        if cls is Recomputable and obj.is_unchanged(self._built.own):
            return bytes, (obj.probe,)
        if cls is CodeType:
            return marshal.loads, (marshal.dumps(obj),)
        if cls is MethodType:
            return _method, (obj.__func__, obj.__self__)
        if issubclass(cls, BuiltinMethodType) and not isinstance(obj.__self__, ModuleType | type | None):
            return call, (RESTORER, "method", obj.__self__, obj.__name__)
        if cls is BuiltinMethodType and objects.replaced_builtin(obj.__name__) is obj:
            return objects.first_builtin, (obj.__name__,)
        if issubclass(cls, Block):
            return call, (RESTORER, "block")
        if issubclass(cls, Group):  # it has expired anyway
            return Lost, (f"{self.where} holds a group from an earlier hook",)
        if cls is readers.InterruptedCursor:
            pending = type(obj.current) is Lost
            return (cls, (obj.cursor, obj.current)) if pending else (call, (RESTORER, "ignore", obj.cursor))
        if cls is ModuleType and objects.is_loose(obj) and not objects.is_compiled(obj):
            return ModuleType, (obj.__name__,), objects.entries(obj), None, None, objects.fill
        if issubclass(cls, ModuleType):
            return importlib.import_module, (obj.__name__,)
        kind = objects.kind_of(obj, self._built.own)
        if kind is Kind.ARRAY:
            return self._array(obj)
        if kind is Kind.GLOBAL or issubclass(cls, type | np.ufunc):
            return self._global(obj)
        if cls is FunctionType:
            if not objects.has_loose_globals(obj) and obj.__globals__["__name__"] not in self._built.own:
                with suppress(pickle.PicklingError, AttributeError):  # a library's method is saved by its name
                    pickle.dumps(obj)
                    return NotImplemented
            if name := objects.exported_name(obj):
                return getattr, (sys.modules[name[0]], name[1])
            if (home := self._home_of(obj)) is None:
                return self._lose("a function of a module that has been replaced")
            made = marshal.dumps(obj.__code__), home, obj.__closure__
            return _function, made, objects.entries(obj), None, None, objects.fill
        if name := offered.name_of(obj):
            return getattr, (sys.modules[name[0]], name[1])
        if cls is CellType:
            return _cell, (), objects.entries(obj), None, None, objects.fill
        if walk := readers.DictWalk.of(obj):
            return walk.__reduce__()
        if kind is Kind.HANDLE and (id(obj) not in objects.shared or not objects.reduce(obj)):
            self.resources.append(obj)
            return resources.recipe(obj) or self._lose(f"a {cls.__module__}.{cls.__qualname__}")
        if issubclass(cls, tuple) and id(obj) in self._tables_of_classes:
            return call, (RESTORER, "method", *self._tables_of_classes[id(obj)])
        findable = id(cls) in self._items or ("<locals>" not in cls.__qualname__ and self._is_importable(cls))
        if kind is Kind.MUTABLE and (listed := self._items.get(id(objects.attributes_of(obj)))):
            self._holders[id(listed.obj)] = listed.obj
        if findable and (sharing := objects.by_shared_attributes(obj, self._holders)):
            return sharing
        # The `__reduce__` of a class that the build has made, such as one registry's quantity, may name another class.
        saves_itself = objects.saves_itself(cls) if kind is Kind.MUTABLE else id(cls) in self._items
        is_doubted = saves_itself or (kind is Kind.OTHER and objects.is_link(obj))
        is_doubted = is_doubted and kind in (Kind.MUTABLE, Kind.OTHER) and objects.has_only_entries(cls)
        # Its own way may drop some attributes, so that is used only if it must be.
        by_entries = id(obj) in self.aliases.by_attributes or (findable and is_doubted and self._goes_by_entries(obj))
        if findable and (reduced := objects.by_attributes(obj) if by_entries else objects.reduce(obj)):
            if self._addresses.points_into_another(obj):
                return self._lose(f"a {cls.__qualname__} whose memory another object uses")
            if (borrowed := memory.borrowed_by(obj)) is not None:
                return memory.data_over, (cls, borrowed)
            reduced = hashed.mend(obj, reduced)
            if self._built.has_long_chains and hashed.can_be_filled_later(obj, reduced):
                self._unfilled.append((self.where, obj))
                return reduced[:2]
            return reduced
        loss = self._lose(f"a {cls.__module__}.{cls.__qualname__}")
        if cls.__name__ == "SuperLU":
            self._lost_factors[id(obj)] = self.lost[-1]
        return loss

    @cached_property
    def _tables_of_classes(self) -> dict[int, tuple[type, str]]:
        """By id: the class and name of each tuple in which a library such as `attrs` describes a class of the build."""
        classes = (item.obj for item in self._items.values() if item.kind is Kind.MUTABLE)
        return {
            id(table): (cls, name)
            for cls in classes
            if issubclass(type(cls), type)
            for name, table in vars(cls).items()
            if name[:2] == "__" == name[-2:] and issubclass(type(table), tuple)
        }

    def _goes_by_entries(self, obj: Any) -> bool:
        """A link's neighbours are left to their own turn, or each trial would walk the whole chain."""
        entries, link = objects.entries(obj), type(obj) if objects.is_link_of_slots(obj) else None
        if any(type(one) is int and self._is_stale_address(one) for one in entries.values()):
            return False

        def name_of(one: Any) -> str | None:
            return "link" if type(one) is link else self._name_if_savable(one)

        trial = Fingerprint(entries, self._built.own, name_of)
        if trial.is_too_deep and not self._built.has_long_chains:
            raise RecursionError  # the stack may have run out only because the object lies far down a chain
        if link and not trial.savable:  # its own way is no better, if that drops its neighbours
            return link not in map(type, Fingerprint(obj, self._built.own, name_of).named)
        return trial.savable

    def _name_if_savable(self, obj: Any) -> str | None:
        """For an object that this saver can carry, though `pickle` could not."""
        return "made again" if type(obj) in resources.MADE_AGAIN else self._built.name_of(obj)

    def _home_of(self, function: FunctionType) -> Any:
        """Its module or its globals. Of the many globals that a code generator gives it, it gets those that it uses."""
        space = function.__globals__
        if not objects.has_loose_globals(function):
            module = sys.modules.get(space.get("__name__", ""))
            return module if getattr(module, "__dict__", None) is space else None
        for item in self._items.values() if id(space) not in self._spaces else ():
            if type(item.obj) is FunctionType and item.obj.__globals__ is space:
                self._spaces[id(space)] = _GlobalsOf(item.obj)
        is_whole = id(space) in self._items or "__spec__" in space or not inventory.is_long(space)
        return self._spaces.setdefault(id(space), space if is_whole else {})

    def _is_importable(self, cls: type) -> bool:
        """A class that a hook has made with a call, such as `namedtuple`, only seems to be in its module."""
        module = self._built.own.get(cls.__module__)
        return (
            not module
            or objects.is_compiled(module)
            or ctypes.Array in cls.__bases__
            or vars(module).get(cls.__qualname__) is cls
        )

    def _global(self, obj: Any) -> Any:
        if issubclass(type(obj), type) or type(obj) in (FunctionType, type(getattr), np.ufunc):
            with suppress(Exception):
                pickle.dumps(obj)
                return NotImplemented
        if isinstance(obj, type) and ctypes.Array in obj.__bases__:
            return operator.mul, (obj._type_, obj._length_)  # type: ignore[attr-defined]
        if name := objects.global_name(obj, self._built.own):
            return getattr, (sys.modules[name[0]], name[1])
        if isinstance(obj, type) and (recipe := named_tuples.recipe(obj)):
            return recipe
        if type(obj) is np.ufunc and obj.__name__.endswith("(vectorized)") and obj.identity is None:
            return np.frompyfunc, (gc.get_referents(obj)[0], obj.nin, obj.nout)
        return self._lose(f"the {'class' if isinstance(obj, type) else 'function'} {obj.__name__}, made by a hook")

    def _lose(self, what: str) -> tuple[Any, tuple[str]]:
        self.lost.append(f"{self.where} holds {what}")
        return Lost, (self.lost[-1],)

    def _array(self, array: Array) -> Any:
        if id(array) in self._addresses.native_names:
            return call, (RESTORER, "native", self._addresses.native_names[id(array)])
        root = self._addresses.root_of(array)
        if not array.size or array.dtype.hasobject or not objects.is_flat(root):
            return objects.reduce_with_objects(array)
        if array is root and type(root) is np.ndarray:
            return self._memory(root)
        whole = root if type(root) is np.ndarray else self._memories.setdefault(id(root), _Memory(root))
        attributes = None if isinstance(array, np.memmap) else getattr(array, "__dict__", None)
        view, offsets = (
            (whole, *objects.describe_view(array, root)),
            (item := self._items.get(id(root))) and item.offsets,
        )
        made = (call, (RESTORER, "view", offsets, *view)) if offsets else (objects.view_of, view)
        return *made, attributes or None, None, None, objects.fill

    def _add_bytes(self, data: Array) -> slice:
        self._arrays.append(data.data)
        self._array_bytes += len(data)
        return slice(self._array_bytes - len(data), self._array_bytes)

    def _memory(self, root: Array) -> Any:
        key, item = id(root), self._items.get(id(root))
        path, in_state = item and item.path, key in self._in_state
        self._shares_with_state |= in_state
        if item:
            self._ids.setdefault(key, None)
            if item.kind is Kind.HANDLE or self._addresses.native_span(root):
                return call, (RESTORER, "handle", path, None)
            if item.layout != inventory.layout_of(root):
                item.checksum = None
            if item.checksum and inventory.checksum_of(root) != item.checksum:
                item.checksum = None
            if root.nbytes > SMALL_BYTES and item.can_be_rebuilt and not in_state:
                return call, (RESTORER, "same", path, item.checksum)
        if not item and (owner := objects.owner_of(root)):
            return objects.view_into, owner
        own_folder = "" if item else self._built.folders.get("<own>", "")
        is_mapped = resources.is_external(root) or resources.maps_own_file(root, own_folder)
        if isinstance(root, np.memmap) and is_mapped:
            return resources.map_again, (root.filename, root.mode, root.offset, root.shape, root.dtype, root.flags.fnc)
        source: Any
        if key in self._whole_in_state:
            source = self._whole_in_state[key]
        elif inventory.is_scratch(root):  # much of it may never be used
            data = objects.bytes_of(root)
            source = [(run.start, self._add_bytes(data[run])) for run in pages.runs_in_use(data)]
        else:
            source = self._add_bytes(objects.bytes_of(root))
        layout = root.shape, root.dtype, root.strides, root.flags.writeable
        return call, (RESTORER, "array", path, item and item.checksum, source, inventory.is_scratch(root), *layout)
