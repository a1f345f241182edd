"""Writes a block's saved variables over a new build of it. `saving` describes the format."""

import io
import mmap
import os
import pickle
import sqlite3
import subprocess
import sys
from collections.abc import Callable, Container
from contextlib import suppress
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.job.api import Block
from ebbtide.job.ranks import (
    descriptor_names,
    frames,
    hashed,
    inventory,
    library_memos,
    memory,
    memos,
    objects,
    older_releases,
    pages,
    readers,
    resources,
    sets,
    sources,
    temporary,
)
from ebbtide.job.ranks.inventory import Inventory, Item
from ebbtide.job.ranks.objects import Array, Kind, Lost, LostError
from ebbtide.job.ranks.saving import Keep, KeepIfLocal, state_parts, unpack

ALIGNMENT = 32  # of the narrowest vectors that `malloc` does not align


class Restorer(pickle.Unpickler):
    """Restores a block that goes on in the job that saved it.

    The pickles call the methods that have no underscore by name, so those names are a part of the stored format.
    """

    def __init__(self, built: Inventory, data: memoryview, block: Block, state: Any, cache: Any) -> None:
        pickles, self._arrays = unpack(data)
        super().__init__(io.BytesIO(pickles))
        self.state, self.cache = state, cache
        self._built, self._block = built, block
        self._state_parts = list(state_parts(state))
        self.version = data[0]
        self._by_path = built.by_path if self.version > 2 else built.by_former_path
        self._found: dict[Any, Any] = {}
        self._written: set[int] = set()  # the ids of the build's objects that have been given their saved contents
        self._filled: set[int] = set()  # the same, of arrays
        self._shifts: dict[int, int] = {}  # by the id of an array: how far its views lie from where they were
        self._renewed: dict[tuple[Any, int], int] = {}  # descriptors, by their variables' names and saved numbers
        self.losses: list[Lost] = []

    def restore(self, import_modules: Callable[[list[str]], None]) -> Any:
        """Returns the settings that were saved."""
        names, folders, *_ = self.load()
        sys.path[:0] = [folder for folder in folders if folder not in sys.path]
        import_modules(names)
        for variable in older_releases.unsaved_before_format_3(self._built) if self.version < 3 else ():
            raise LostError(f"the job changes {variable}, which the release that made its checkpoint did not save")
        while (record := self.load())[0] != "end":
            getattr(self, record[0])(*record[1:])
        for item in self._built.items.values() if self.version < 3 else ():
            if type(item.obj) is memos.Memo:
                item.obj.upgrade_keys()
        if self._renewed or sources.may_name(self._built.own.values(), descriptor_names.GIVERS):
            descriptor_names.renew_in_state(self.state, self._renewed, self._built.own)
        self.memo.clear()  # it refers to this restorer, and would keep the block's memory until a collection
        return record[1]

    @property
    def paths_used(self) -> Container[Any]:
        return self._found.keys()

    def persistent_load(self, pid: Any) -> Any:
        return getattr(self, pid[0])(*pid[1:])

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self.lost if found is Lost else found

    def itself(self) -> "Restorer":
        return self

    def ignore(self, obj: Any) -> Any:
        return obj

    def vars_of(self, obj: Any) -> Any:
        return vars(obj)

    def method(self, owner: Any, name: str) -> Any:
        """To hold a method of a lost object is not yet to use it."""
        return owner if type(owner) is Lost else getattr(owner, name)

    def fill(self, obj: Any, entries: dict[Any, Any]) -> None:
        hashed.refill(obj, entries)

    def compute_again(self, *entry: Any) -> None:
        library_memos.compute_again(*entry)

    def link_frames(self, links: frames.Links) -> None:
        frames.link([link for link in links if type(link[0]) is not Lost])

    def native(self, name: Any) -> Array:
        """A library's static variables, or one of its allocations."""
        if not (bounds := self._built.native_spans().get(name)):
            raise LostError(f"an array lies in {name}, which the block's next build did not load or allocate")
        return memory.array_at(*bounds)

    def id_of(self, obj: Any) -> int:
        return id(obj)

    def set_files(self, files: dict[str, temporary.Entry]) -> None:
        temporary.write(files)

    def lost(self, what: str) -> Lost:
        self.losses.append(lost := Lost(what))
        return lost

    def unsaved(self, why: str) -> None:
        """Stands for all the variables of a block that could not be saved."""
        raise LostError(why)

    def reorder(self, obj: Any, *order: Any) -> None:
        if issubclass(type(obj), set | frozenset):
            sets.reorder(obj, *order)

    def set_contents(self, obj: Any, contents: Any, changed: bool) -> None:
        if type(obj) is not Lost:
            resources.set_contents(obj, contents)

    def block(self) -> Block:
        return self._block

    def set_cache(self, cache: Any) -> None:
        self.cache = cache

    def set_state(self, state: Any) -> None:
        """The state again, since it shares objects or memory with the variables."""
        self.state = state

    def path(self, cls: type, folder: str, rest: str, is_temporary_folder: bool) -> Any:
        path = self._built.folders.get(folder, folder) + rest
        if is_temporary_folder:
            with suppress(FileExistsError, NotADirectoryError):  # the build's file, which `set_files` removes
                os.makedirs(path, exist_ok=True)
        return cls(path)

    def text(self, cls: type, *pieces: str) -> str | bytes:
        """Every second piece is the key of a folder."""
        text = "".join(self._built.folders.get(one, one) if at % 2 else one for at, one in enumerate(pieces))
        return text if cls is str else os.fsencode(text)

    def child(self, path: str, what: str) -> Any:
        """A child process whose output is lost."""
        if path not in self._found and isinstance(child := self.handle(path, None), subprocess.Popen):
            vars(child)["stdout"] = self.lost(what)
        return self._found[path]

    def set_recipes(self, saved: dict[str, bytes] | None) -> None:
        """They matter only to another job."""

    def set_origins(self, origins: dict[str, bytes]) -> None:
        for path, origin in origins.items():
            if item := self._by_path.get(path):
                item.origin = origin

    def nan(self) -> float:
        return np.nan

    def handle(self, path: str, position: Any) -> Any:
        if path not in self._found:
            item = self._by_path.get(path)
            self._found[path] = item.obj if item else self.lost(f"{path} holds something that was not built again")
            if item and position:
                resources.set_position(item.obj, *position)
        return self._found[path]

    def private(self, path: str, position: Any, changed: bool) -> Any:
        """A temporary file or database, whose contents are in its position."""
        return self.handle(path, position)

    def factors(self, path: str, probe: bytes) -> Any:
        """An object that cannot be saved and holds factorisations. They may have been made from other numbers."""
        if path not in self._found and (item := self._by_path.get(path)) and memos.probe_of(item.obj) != probe:
            self._found[path] = self.lost(f"{path} holds a factorisation that each build makes differently")
        return self.handle(path, None)

    def cursor(self, path: str, has_rows: bool) -> Any:
        if path not in self._found and isinstance(cursor := self.handle(path, None), sqlite3.Cursor):
            if has_rows:
                lost = self.lost(f"{path} holds a cursor with rows that are still to be fetched")
                self._found[path] = readers.InterruptedCursor(cursor, lost)
            elif readers.has_rows(cursor):
                cursor.fetchall()
        return self._found[path]

    def ordered_set(self, number: int, cls: Any, size: int, members: list[Any]) -> Any:
        """A set whose members are hashed by address. If one of them leads back to it, their list is not yet whole."""
        if number not in self._found:
            if cls is frozenset and len(members) < size:
                raise LostError("a frozenset holds an object that leads back to it")
            self._found[number] = sets.OrderedSet() if cls is set else sets.OrderedFrozenSet(members)
        self._found[number].take_order(members)
        return self._found[number]

    def inner(self, path: str, checksum: bytes, place: int) -> Any:
        """A part of a long collection that was not saved, since it had not changed."""
        self.same(path, checksum)
        parts = item.inner if (item := self._by_path.get(path)) else []
        return parts[place] if place < len(parts) else self.lost(f"{path} holds something that was not built again")

    def number(self, path: str, saved: str) -> Any:
        """An int that seemed to be a process id, a descriptor or an address. This build shows whether it is one."""
        if path not in self._built.numbers:
            return self.handle(path, None)
        built, is_local = self._built.numbers[path]
        return built if is_local else int(saved)

    def same(self, path: str, checksum: bytes) -> Any:
        """A large value that was not saved, since it had not changed."""
        item = self._by_path.get(path)
        # Up to format 2, a long collection that held arrays counted as one value.
        if not item or (item.checksum or (self.version < 3 and inventory.checksum_of(item.obj))) != checksum:
            raise LostError(
                f"{path} came out differently when its block was built again. Seed whatever fills it, or make it "
                "in `setup` or `constant`"
            )
        item.reproducible = True
        return item.obj

    def find(self, path: str, cls: Any) -> Any:
        """The build's object at this path, or else an empty one of the class. For code, `cls` is a class's name."""
        if path not in self._found:
            item = self._by_path.get(path)
            if item and item.kind is Kind.MUTABLE and (cls is None or cls is type(item.obj) or _names(cls, item.obj)):
                self._found[path] = item.obj
            elif issubclass(type(cls), type) and (objects.is_plain(cls) or cls in (dict, list, set)):
                self._found[path] = cls.__new__(cls)
            else:
                self._found[path] = self.lost(f"{path} holds something that was not built again")
        return self._found[path]

    def array(self, path: str | None, checksum: bytes | None, source: Any, scratch: bool, *layout: Any) -> Array:
        """`source` is a slice of the saved bytes, the place of an array in the state, or None for no contents.

        For a scratch array it is a list of offsets and slices, between which the array has zeros.
        """
        shape, dtype, strides, writeable = layout
        item = self._by_path.get(path or "")
        if item and item.kind is Kind.ARRAY and not checksum:
            _recast(item.obj, shape, dtype, strides)
        if item and item.kind is Kind.ARRAY and (item.obj.shape, item.obj.dtype, item.obj.strides) == layout[:3]:
            array: Array = item.obj
            self._write_once(item)
            item.reproducible, item.checksum = item.reproducible and item.checksum == checksum, checksum
        elif type(source) is int and not scratch:
            return np.ndarray(shape, dtype, objects.bytes_of(self._state_parts[source]).data, 0, strides)
        elif scratch:
            array = inventory.scratch(shape, dtype, "C" if strides[-1:] == (dtype.itemsize,) else "F")
        else:
            array = np.ndarray(shape, dtype, strides=strides)
        if type(source) is list:
            self._filled.add(id(array))
            _set_writeable(array, True)
            for run in pages.runs_in_use(data := objects.bytes_of(array)):
                data[run] = 0
            for start, part in source:
                data[start:][: part.stop - part.start] = np.frombuffer(self._arrays[part], np.uint8)
        elif source is not None:
            self._filled.add(id(array))
            saved = self._arrays[source] if type(source) is slice else objects.bytes_of(self._state_parts[source]).data
            if array.flags.writeable or array.flags.owndata or objects.bytes_of(array).data != saved:
                _set_writeable(array, True)
                objects.bytes_of(array)[:] = np.frombuffer(saved, np.uint8)
        _set_writeable(array, writeable)
        return array

    def view(self, offsets: tuple[int, ...], root: Array, offset: int, *layout: Any) -> Array:
        """A view of an array that the build holds only through views, which began at `offsets` when it was saved.

        Each build places an aligned buffer by its address, and compiled code may know that place. So the contents move.
        """
        item = self._built.items.get(id(root))
        if item and id(root) not in self._shifts:
            shifts = {new - old for new, old in zip(item.offsets or (), offsets, strict=False)}
            first = root.ctypes.data + (item.offsets or (1,))[0]
            is_aligned = len(shifts) == 1 and first % ALIGNMENT == 0 and abs(min(shifts)) < mmap.PAGESIZE
            self._shifts[id(root)] = shift = shifts.pop() if is_aligned else 0
            item.offsets = item.offsets if is_aligned else offsets
            if shift and id(root) in self._filled:
                objects.bytes_of(root)[:], item.checksum = np.roll(objects.bytes_of(root), shift), None
        return objects.view_of(root, offset + self._shifts.get(id(root), 0), *layout)

    def note_order(self, obj: Any) -> None:
        """Of a dict whose entries follow: they are not in the order of the build."""

    def changed_fields(self, obj: Any, fields: dict[Any, tuple[bytes, Any]]) -> None:
        """Of a ctypes structure, whose entries follow: a hash of each one's first value, and its value."""
        if item := self._built.items.get(id(obj)):
            item.fields |= {name: first for name, (first, _) in fields.items()}

    def _write_once(self, item: Item) -> None:
        if id(item.obj) in self._written and self.version < 3:
            raise LostError(f"an earlier release has saved two variables under the one name {item.path}")
        self._written.add(id(item.obj))

    def set_members(self, obj: Any, members: Any, changed: bool) -> None:
        objects.refill(obj, members)
        if item := self._built.items.get(id(obj)):
            self._write_once(item)
            item.first, item.reproducible, item.members, item.checksum, item.inner = None, False, None, None, []
            if not changed:
                inventory.note_members(item)

    def set_entries(self, obj: Any, entries: dict[Any, Any], changed: dict[Any, Any]) -> None:
        if type(obj) is Lost:
            return
        old, item = objects.entries(obj), self._built.items.get(id(obj))
        new = {label: value for label, value in old.items() if self.version < 3 and _is_new_in_format_3(label)}
        for label, value in entries.items():
            if type(value) is KeepIfLocal:
                if item and label in item.kept and self._was_drawn(item, label, value.value, old.get(label)):
                    item.kept.discard(label)
                if (
                    item
                    and label in item.kept
                    and type(value.value) is type(old.get(label)) is int
                    and old[label] in self._built.descriptors
                ):
                    self._renewed[label, value.value] = old[label]
                value = Keep if item and label in item.kept else value.value
            elif item and type(value) in (int, tuple):
                item.kept.discard(label)  # it was no descriptor in the last build, so it is one here only by chance
            if value is not Keep or label in old:
                new[label] = old[label] if value is Keep else value
        objects.assign(obj, old, new)
        if item:
            self._write_once(item)
            item.changed, item.checksum, item.members = changed, None, None
            item.first = {label: value for label, value in new.items() if label not in changed}
            self._list_copies(item, item.first, old)

    def _was_drawn(self, item: Item, label: Any, saved: Any, built: Any) -> bool:
        """Whether it has only by chance equalled a descriptor in both builds."""
        own, numbers = self._built.own, built if type(built) is tuple else (built,)
        is_users = isinstance(item.obj, ModuleType | type) or type(item.obj).__module__ in (*own, "builtins")
        if (
            not is_users
            or saved == built
            or not any(type(one) is int and one in self._built.descriptors for one in numbers)
        ):
            return False
        return not descriptor_names.is_descriptor(inventory.path_of(item.path, label, 0), own, self._built.has_drawn)

    def _list_copies(self, item: Item, unchanged: dict[Any, Any], old: dict[Any, Any]) -> None:
        """An object that came as a copy takes the place of the build's, so that a later change to it is noticed."""
        built = self._built
        held = [
            (inventory.path_of(item.path, label, at), one, old.get(label, ...))
            for at, (label, one) in enumerate(unchanged.items())
        ]
        for path, value, first in held:  # which grows meanwhile
            value = objects.root_of(value) if type(value) is np.ndarray else value
            if id(value) in built.items or type(value) in objects.SCALARS:
                continue
            if issubclass(type(value), tuple):
                firsts = dict(enumerate(first)) if issubclass(type(first), tuple) else {}
                held += [(f"{path}<{place}>", one, firsts.get(place)) for place, one in enumerate(value)]
            elif objects.kind_of(value, built.own) is Kind.OTHER or objects.is_table_of_objects(value):
                checksum = objects.Fingerprint(value, built.own, built.name_of).digest
                built.items[id(value)] = Item(value, path, Kind.OTHER, False, checksum, origin=built.origin_of(first))


class TrustingRestorer(Restorer):
    """Takes the build's object for each that was not saved, without checking that the two are equal."""

    def same(self, path: str, checksum: bytes) -> Any:
        return self.handle(path, None)

    def factors(self, path: str, probe: bytes) -> Any:
        return self.handle(path, None)


def _names(name: Any, code: Any) -> bool:
    return type(name) is str and name == type(code).__name__


def _is_new_in_format_3(label: Any) -> bool:
    return label == "default_factory" or (type(label) is str and label.startswith(objects.GLOBAL))


def _recast(array: Array, shape: Any, dtype: Any, strides: Any) -> None:
    """The job may have assigned to the array's `shape` or `dtype`. Compiled code may know its address."""
    if (array.shape, array.dtype) != (shape, dtype) and array.flags.c_contiguous:
        with suppress(ValueError, TypeError):
            if array.reshape(-1).view(dtype).reshape(shape).strides == strides:
                for name, value in (("shape", -1), ("dtype", dtype), ("shape", shape)):
                    setattr(array, name, value)


def _set_writeable(array: Array, writeable: bool) -> None:
    if array.flags.writeable != writeable:  # NumPy may refuse even to set the value that it has
        array.flags.writeable = writeable
