"""Lists the objects that a block's build has made, each under the path by which it was first reached.

Two builds of a block give the same paths. So a saved block can name an object that cannot be saved, or need not be, and
a restored block can be written into the objects of its new build, which files and compiled code may already refer to.
"""

import ctypes
import gc
import io
import marshal
import os
import re
import sys
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from operator import is_
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_128_digest

from ebbtide.job.ranks import (
    absences,
    frames,
    native,
    objects,
    pages,
    pydantic_models,
    resources,
    sets,
    shared_values,
    sources,
    structures,
    temporary,
)
from ebbtide.job.ranks.context import memory_at
from ebbtide.job.ranks.objects import SMALL_BYTES, Array, Fingerprint, Kind
from ebbtide.job.ranks.origins import Origins

CACHE, CONSTANT = "block.cache", "block.constant"
LONG = 256  # a list, dict, set or tuple with more items is compared and saved as a whole
SCALARS = objects.SCALARS
_FOLLOWED = (np.ndarray, bytearray, io.TextIOWrapper, io.BufferedReader, io.BufferedWriter)
_BULK = (list, dict, set, tuple, frozenset)
_CHANGEABLE = (list, dict, set)
_MOST_FIELDS = 8  # a longer collection of numbers is taken for data, and not for a record that may hold a descriptor
_LEAST_UNIQUE_INT = 257  # Python has one object for each smaller one, so its identity says nothing

_scratch: weakref.WeakValueDictionary[int, Array] = weakref.WeakValueDictionary()
_builds: Counter[tuple[str, bytes]] = Counter()  # how many builds in this process gave this checksum at this path


def scratch(shape: Any, dtype: Any = float, order: Any = "C") -> Array:
    """An array of zeros for work space. Only the pages of it that are in use are saved and moved."""
    array = np.zeros(shape, dtype, order)
    _scratch[id(array)] = array
    return array


def is_scratch(root: Array) -> bool:
    return id(root) in _scratch


@dataclass(slots=True)
class Item:
    """An object that the build has made."""

    obj: Any
    path: str
    kind: Kind
    reproducible: bool  # the cache hook has made it, and has drawn no random numbers
    checksum: bytes | None = None  # a hash of its first contents; None once they have changed, or if it has `first`
    first: dict[Any, Any] | None = None  # its entries that have not changed
    kept: set[Any] = field(default_factory=set)  # labels of code and of local names, for which a new build's will do
    changed: dict[Any, Any] = field(default_factory=dict)  # by label: the first value if that was a scalar, or `...`
    members: list[Any] | None = None  # of a long collection, as they first were; None once they have changed
    first_contents: bytes = b""  # a hash of `resources.contents_of` a handle, or of a compiled object's fields
    inner: list[Any] = field(default_factory=list)  # `inner_parts` of a long collection, as they first were
    probe: bytes | None = None  # `memos.probe_of` an object that cannot be saved, once that is known
    origin: bytes | None = None  # see `origins`
    is_late: bool = False  # it belongs to a module that a hook has imported
    offsets: tuple[int, ...] | None = ()  # where the views of an array begin; None if a variable holds the array itself
    has_views: bool = False
    layout: Any = None  # of an array: its first `layout_of`. Of a long set: its first `_table_of`
    order: tuple[Any, ...] = ()  # of a collection: the labels of its first items
    fields: dict[structures.Path, bytes] = field(default_factory=dict)  # a hash of each first field of a structure

    @property
    def can_be_rebuilt(self) -> bool:
        """Whether another build would give the same contents: by the cache hook's contract, or since two builds did."""
        if self.checksum is None or self.is_late:
            return False
        return self.reproducible or _builds[self.path, self.checksum] > 1


def path_of(holder: str, label: Any, place: int) -> str:
    if type(label) is str:
        return f"{holder}.{label}"
    return f"{holder}[{label[0]!r:.80}]" if label and type(label[0]) in SCALARS else f"{holder}[#{place}]"


def is_memo(path: str) -> bool:
    """Whether the path leads into the table of a `memos.Memo`, which its function holds in a closure."""
    return bool(re.search(r">\.cell_contents\.memo(_hits|_misses)?\b", path))


def is_same(old: Any, new: Any) -> bool:
    return old is new or (type(old) is type(new) and type(new) in (*SCALARS, bytes) and old == new)


def is_setting(value: Any) -> bool:
    """Whether it is so small and plain that its first value can be noted, and compared with another job's."""
    if type(value) is tuple:
        return len(value) <= _MOST_FIELDS and all(map(is_setting, value))
    return type(value) in SCALARS or issubclass(type(value), complex | np.number | np.bool_)


def is_long(obj: Any) -> bool:
    return type(obj) in _BULK and len(obj) > LONG


def members_of(collection: Any) -> list[Any]:
    return [*collection, *collection.values()] if type(collection) is dict else list(collection)


def inner_parts(collection: Any) -> list[Any]:
    """All that a collection of plain data holds, at any depth, and that can change in place."""
    found: list[Any] = []
    seen = {id(collection): collection}
    for holder in (holders := [collection]):  # which grows meanwhile
        if not SCALARS.issuperset(map(type, members := members_of(holder))):
            found += [one for one in members if type(one) in _CHANGEABLE or objects.has_memory(one)]
            holders += [seen.setdefault(id(one), one) for one in members if type(one) in _BULK and id(one) not in seen]
    return found


def data_checksum_of(collection: Any) -> bytes | None:
    """None unless it holds only plain data. Arrays in it are listed, since other variables may be their views."""
    checksum = checksum_of(collection)
    return None if not checksum or any(map(objects.has_memory, inner_parts(collection))) else checksum


def has_same_parts(item: Item) -> bool:
    """Equal contents are not enough, since a variable may hold one of the parts."""
    now = inner_parts(item.obj) if item.inner else []
    return len(now) == len(item.inner) and all(map(is_, now, item.inner))


def checksum_of(obj: Any) -> bytes | None:
    """A hash of an array's memory, or of a value that has only Python's own types in it."""
    if isinstance(obj, np.ndarray):
        return xxh3_128_digest(objects.bytes_of(obj).data)
    with suppress(ValueError):
        return xxh3_128_digest(marshal.dumps(obj, 2))  # later versions depend on reference counts
    return None


def layout_of(array: Array) -> tuple[Any, ...]:
    """All that the job can change in an array without writing to it. A dtype's names change in place."""
    return array.shape, array.dtype, array.dtype.names, array.flags.writeable


def is_unchanged(item: Item) -> bool:
    """Whether a long collection is as it was built. One with only scalars in it needs no hashing."""
    members = members_of(item.obj)
    if item.members is None or len(members) != len(item.members) or item.layout != _table_of(item.obj):
        return False
    if all(map(is_, members, item.members)) and (item.checksum is None or SCALARS.issuperset(map(type, members))):
        return True
    return item.checksum is not None and checksum_of(item.obj) == item.checksum and has_same_parts(item)


def note_members(item: Item) -> None:
    """Takes the present contents of a long collection for its first."""
    item.members, item.checksum = members_of(item.obj), data_checksum_of(item.obj)
    item.inner, item.layout = inner_parts(item.obj) if item.checksum else [], _table_of(item.obj)


def _table_of(collection: Any) -> int | None:
    """A hash of what decides the order of a set after its next change."""
    return hash(sets.order_of(collection)[1:]) if type(collection) is set else None


def pointers_in(obj: Any) -> dict[int, int]:
    """Those in an instance of an extension type, by word, other than to the objects that it is known to hold."""
    words = memory_at(id(obj), type(obj).__basicsize__ & -8).cast("Q")
    held = {id(type(obj)), *map(id, gc.get_referents(obj))}
    return {at: word for at, word in enumerate(words) if at > 1 and word not in held and native.is_pointer(word)}


class Inventory:
    """The objects that one block's build has made, by id and by path.

    `own` has the block's modules, by name. `folder` holds the job's files, and `tmp` the block's temporary ones.
    """

    def __init__(self, own: dict[str, ModuleType], folder: str, tmp: str) -> None:
        self.own = own
        self.items: dict[int, Item] = {}
        self.by_path: dict[str, Item] = {}
        self.by_former_path: dict[str, Item] = {}  # up to format 2, the last of the objects at one path took it
        self._last: deque[tuple[str, Any]] = deque()  # listed after the rest, which keeps the paths that 0.5.0 gave it
        self._path_uses: Counter[str] = Counter()
        self.native_spans: Callable[[], dict[Any, tuple[int, int]]] = dict  # of the native memory that travels, by name
        self.native_carries: Callable[[str], bool] = lambda _: False  # whether all of an object's C memory travels
        self.has_long_chains = False  # of objects that hooks have made, too long to pickle by recursion
        self.is_trusting = False
        self.has_drawn = False  # the constructor has drawn unseeded numbers
        self._counted: list[tuple[str, bytes]] = []  # in `_builds`
        self._can_get_descriptors = True
        self._texts: list[str | bytes] = []  # C may keep pointers into them, and a restore replaces them with copies
        self.descriptors: set[int] = set()  # that the build has opened
        self.pointers: dict[str, int] = {}  # the addresses that it has left in variables, by path
        self.numbers: dict[str, tuple[int, bool]] = {}  # each int that it has made, and whether `_is_local`, by path
        self.folders = {"<job>": folder} | ({"<tmp>": os.path.dirname(tmp), "<own>": tmp} if tmp else {})
        self.folders |= {"<top>": absences.top} if folder.startswith(f"{absences.top or None}/") else {}

    def trust(self, large_values: bool) -> None:
        """For a save that is a part of the build, which takes the next build's word for all that cannot be saved."""
        self.is_trusting = True
        for item in self.items.values():
            item.reproducible |= large_values

    def successor(self) -> "Inventory":
        """An empty inventory of the same build, which must not count as a second build that agrees with this one."""
        _builds.subtract(self._counted)
        inventory = Inventory(self.own, self.folders["<job>"], self.folders.get("<own>", ""))
        inventory.descriptors, inventory.has_long_chains = self.descriptors, self.has_long_chains
        inventory.has_drawn = self.has_drawn
        return inventory

    def release_texts(self, is_pointed_into: Callable[[int, int], bool]) -> None:
        """Lets the large ones die when the job drops them, unless its compiled code points into them."""
        self._texts = [
            one for one in self._texts if len(one) <= SMALL_BYTES or is_pointed_into(id(one), one.__sizeof__())
        ]

    def origin_of(self, value: Any) -> bytes | None:
        """As `Item.origin`, for anything that the build has left in a variable."""
        return Origins(self.items, self.folders.values()).of(value)

    def name_of(self, obj: Any) -> str | None:
        return item.path if (item := self.items.get(id(obj))) and item.kind is not Kind.OTHER else None

    def arrays(self) -> list[Array]:
        return [item.obj for item in self.items.values() if isinstance(item.obj, np.ndarray)]

    def changed_paths(self) -> Iterator[str]:
        """The variables that the last save found changed since the build, less memos and the cache."""
        for item in self.items.values():
            if item.path.startswith(CACHE) or is_memo(item.path) or is_scratch(item.obj):
                continue
            if item.first is not None:
                paths = (path_of(item.path, label, place) for place, label in enumerate(item.changed))
                yield from (path for path in paths if not is_memo(path))
            elif item.kind in (Kind.ARRAY, Kind.OTHER, Kind.MUTABLE) and not (item.checksum or item.members):
                yield item.path

    def add_modules(self) -> list[Item]:
        """Returns the items of the modules that were not listed yet."""
        new = [(name, module) for name, module in sorted(self.own.items()) if id(module) not in self.items]
        return self.add(new)

    def add(self, roots: Iterable[tuple[str, Any]], reproducible: bool = False) -> list[Item]:
        """Lists all that these objects lead to, nearest first. Returns the new items."""
        queue, new = deque(roots), []
        if not queue:
            return []
        self._can_get_descriptors = sources.can_get_descriptors(self.own.values())
        has_packages = any("-packages/" in str(vars(one).get("__file__")) for one in self.own.values())
        while queue or self._last:
            path, obj = (queue or self._last).popleft()
            met = obj
            if type(obj) in (str, bytes):
                self._texts.append(obj)
            elif is_long(obj) and id(obj) not in self.items:
                self._texts += [one for one in members_of(obj) if type(one) is bytes]
            if id(obj) not in self.items and (kind := self._kind_of(obj, path)):
                if kind is Kind.ARRAY:
                    queue += self._numbered(path, objects.parts(obj))
                    obj = objects.root_of(obj)
                    kind = Kind.OTHER if objects.is_table_of_objects(obj) else kind
                if kind is Kind.TUPLE and not (is_long(obj) and data_checksum_of(obj)):
                    queue += self._numbered(path, list(obj) if isinstance(obj, tuple) else objects.parts(obj))
                elif id(obj) not in self.items and (kind is not Kind.ARRAY or objects.is_flat(obj)):
                    is_repeated = reproducible or (shared_values.is_made_once(obj) and not self.has_drawn)
                    item = Item(obj, self._unique(path), kind, is_repeated)
                    self.items[id(obj)] = self.by_path[item.path] = self.by_former_path[path] = item
                    queue += self._look_into(item, path)
                    new.append(item)
            if has_packages and id(obj) in self.items:  # up to format 2, no path led through a small package
                self.by_former_path.setdefault(path, self.items[id(obj)])
            if issubclass(type(met), np.ndarray):
                self._note_view(met)
        is_evidence, inside = not sources.seeds_from_clock(self.own.values()), {}
        for item in new:
            if item.kind is Kind.OTHER:
                found = Fingerprint(item.obj, self.own, self.name_of)
                item.checksum, inside[id(item.obj)] = found.digest, found.named
            if item.checksum and is_evidence:
                _builds[item.path, item.checksum] += 1
                self._counted.append((item.path, item.checksum))
                if item.kind is Kind.ARRAY and _builds[item.path, item.checksum] > 1 and not item.reproducible:
                    pages.share(item.obj, item.checksum)
        Origins(self.items, self.folders.values()).note(new, inside)
        return new

    def _note_view(self, array: Array) -> None:
        root = objects.root_of(array)
        if (item := self.items.get(id(root))) and array is not root:
            item.has_views = True
        if item and item.offsets is not None and len(item.offsets) < _MOST_FIELDS:
            item.offsets = None if array is root else (*item.offsets, array.ctypes.data - root.ctypes.data)

    def _unique(self, path: str) -> str:
        """A module and an attribute of its package have one path, as have the old and the new value of a variable."""
        self._path_uses[path] += 1
        return path if self._path_uses[path] == 1 else self._unique(f"{path}~{self._path_uses[path]}")

    def forget(self, item: Item) -> None:
        """The block no longer refers to the object."""
        self.by_former_path.clear()  # it has been saved, so no older format will be restored over it
        del self.items[id(item.obj)]
        self.by_path.pop(item.path, None)

    def snapshot(self) -> list[tuple[Item, dict[Any, Any]]]:
        return [(item, objects.entries(item.obj)) for item in self.items.values() if item.first is not None]

    def add_changes(self, snapshot: list[tuple[Item, dict[Any, Any]]]) -> None:
        """Counts what has been assigned since the snapshot as a part of the build."""
        for item, before in snapshot:
            now = objects.entries(item.obj)
            assigned = {
                label: value for label, value in now.items() if label not in before or before[label] is not value
            }
            self.add(list(self._note_entries(item, item.path, assigned)))

    def _kind_of(self, obj: Any, path: str) -> Kind | None:
        """None for an object that needs no item."""
        kind = objects.kind_of(obj, self.own)
        if kind is not Kind.ATOM:
            return None if kind is Kind.GLOBAL or type(obj) is objects.Lost else kind
        if type(obj) is resources.Descriptor:
            return Kind.HANDLE
        if objects.has_memory(obj):  # a record, which is a view
            return Kind.ARRAY
        if type(obj) is int:
            self.numbers[path] = obj, (is_local := self._is_local(obj))
            if is_local and obj >= _LEAST_UNIQUE_INT:
                self.pointers[path] = obj
                return Kind.HANDLE
        if isinstance(obj, str | PurePath) and temporary.is_temporary(str(obj)):
            if not str(obj).startswith(self.folders["<job>"]):
                self.folders[path], parent = str(obj), os.path.dirname(obj)
                while parent.startswith(f"{self.folders.get('<own>')}/"):  # `mkdtemp` may have named it
                    self.folders[path := f"{path}/.."], parent = parent, os.path.dirname(parent)
        elif type(obj) in (str, bytes) and len(obj) > SMALL_BYTES:
            return Kind.ATOM
        return None

    def _is_local(self, value: Any, is_no_descriptor: bool = False) -> bool:
        """Whether it seems to name something of this process: a descriptor, the process itself, or memory.

        Any number can be equal to one of those by chance. So its value is saved all the same, and is replaced only if
        the next build's number in that place is local too.
        """
        descriptors = () if is_no_descriptor else self.descriptors
        if type(value) is tuple:
            fields = value[:_MOST_FIELDS]
            return any(type(one) is int and one < _LEAST_UNIQUE_INT and one in descriptors for one in fields)
        return type(value) is int and (value in descriptors or value == os.getpid() or native.is_pointer(value))

    def _is_table_of_data(self, obj: Any, entries: dict[Any, Any]) -> bool:
        """Whether it is a collection of many numbers, so that some of them would equal a descriptor in most builds."""
        if len(entries) <= _MOST_FIELDS or not isinstance(obj, list | deque | set | dict):
            return False
        numbers = [value for value in entries.values() if type(value) in (int, tuple)]
        has_named_fields = isinstance(obj, dict) and len(numbers) < len(entries)
        return len(numbers) > _MOST_FIELDS and not has_named_fields and not all(map(self._is_local, numbers))

    def _look_into(self, item: Item, path: str) -> Iterable[tuple[str, Any]]:
        """Notes the item's first contents, and returns the objects that it holds. It was reached by `path`."""
        obj = item.obj
        if item.kind is Kind.HANDLE and resources.is_private(obj):
            item.first_contents = resources.checksum_in(resources.position_of(obj))
        if item.kind is Kind.ARRAY:
            if path.startswith(CONSTANT) or id(obj) in objects.shared or resources.is_external(obj):
                item.kind = Kind.HANDLE
            else:
                item.checksum, item.layout = checksum_of(obj), layout_of(obj)
        elif item.kind in (Kind.ATOM, Kind.TUPLE):
            item.checksum, item.inner = checksum_of(obj), inner_parts(obj) if item.kind is Kind.TUPLE else []
        elif item.kind is Kind.HANDLE and resources.has_contents(obj, self.own):
            item.first_contents = Fingerprint([resources.contents_of(obj)], self.own).digest
        elif item.kind is Kind.HANDLE and type(obj).__module__ == "tempfile":
            return [(f"{path}.name", getattr(obj, "name", None))]
        elif item.kind is Kind.OTHER or objects.wraps_others(obj):
            if type(obj).__name__ == "_CDataBase":  # a pointer or a number, from cffi
                self.pointers[path] = int(sys.modules["_cffi_backend"].FFI().cast("uintptr_t", obj))
            elif (home := self.own.get(type(obj).__module__)) and objects.is_compiled(home):
                self.pointers |= {f"{path}->{at}": one for at, one in pointers_in(obj).items()}
                item.first_contents = b"" if native.is_scratch(str(home.__file__)) else self._fields_of(obj)
            return self._numbered(path, self.own_things_in(obj))
        elif item.kind is Kind.MUTABLE and is_long(obj):
            note_members(item)
            return self._numbered(path, [] if item.checksum else members_of(obj))
        elif item.kind is Kind.MUTABLE:
            item.first = {}
            if isinstance(obj, ctypes.Structure):
                item.fields = {name: structures.checksum_of(one) for name, one in structures.fields_of(obj).items()}
            others = [*([] if isinstance(obj, type | FunctionType) else [type(obj)]), *objects.code_parts(obj)]
            held = [*self._note_entries(item, path, objects.entries(obj)), *self._numbered(path, others)]
            for _ in pydantic_models.factories_of(obj) if isinstance(obj, type) else ():
                self._last.append(held.pop())
            if path.startswith(CONSTANT):
                item.kind, item.first = Kind.HANDLE, None
            return held
        return ()

    def _fields_of(self, obj: Any) -> bytes:
        """A hash of what a compiled object holds, less the memory that it points to."""
        fields = memory_at(id(obj), type(obj).__basicsize__)[object.__basicsize__ :].tobytes()
        return Fingerprint([fields, gc.get_referents(obj), objects.attributes_of(obj)], self.own, self.name_of).digest

    def travels_as_memory(self, item: Item) -> bool:
        """If so, the next build's object is to be used. A pickled copy would part from its views and references."""
        is_same = (
            bool(item.first_contents and pointers_in(item.obj)) and self._fields_of(item.obj) == item.first_contents
        )
        return is_same and bool(objects.reduce(item.obj)) and self.native_carries(item.path)

    def _note_entries(self, item: Item, holder: str, entries: dict[Any, Any]) -> Iterator[tuple[str, Any]]:
        assert item.first is not None
        item.first |= entries
        item.order = tuple(dict.fromkeys([*item.order, *(label for label in entries if type(label) is tuple)]))
        is_c_data, is_table = objects.is_c_data(item.obj), self._is_table_of_data(item.obj, entries)
        # The user's own objects hold no descriptor unless the user's code can come by one.
        is_users = isinstance(item.obj, ModuleType | type) or type(item.obj).__module__ in (*self.own, "builtins")
        has_only_data = is_users and not self._can_get_descriptors
        for place, (label, value) in enumerate(entries.items()):
            path = path_of(holder, label, place)
            is_code = issubclass(type(value), type | FunctionType | ModuleType)
            is_global = type(value) not in SCALARS and objects.global_name(value, self.own)
            if is_code or is_global or is_c_data or (not is_table and self._is_local(value, has_only_data)):
                item.kept.add(label)
            yield path, value
            if type(label) is tuple and label and type(label[0]) not in SCALARS:
                yield f"{path}.key", label[0]

    def own_things_in(self, obj: Any) -> list[Any]:
        """The user's functions, objects, arrays and files that a library's object holds, up to four references away."""
        found, level, tables = [], [obj], []
        # Python makes an object's `__dict__` only once that is asked for, so it must not count as a step.
        for _ in range(4 + bool(objects.has_only_attributes(obj) and objects.attributes_of(obj))):
            tables += [one for one in level[:LONG] if frames.is_frame(type(one))]
            inner = [one for holder in level[:LONG] for one in gc.get_referents(holder)[:LONG]]
            level = []
            for one in inner:
                named = issubclass(type(one), type | FunctionType)
                if type(one) in _FOLLOWED or (one if named else type(one)).__module__ in self.own:
                    found.append(one)
                elif not named and not issubclass(type(one), ModuleType) and one is not obj:
                    level += [] if type(one) is dict and "__builtins__" in one else [one]
        # Only the first block's value of `once` has the arrays that a library caches and leaves out of its copies.
        found.sort(key=lambda one: type(one) is not np.ndarray or not shared_values.is_made_once(objects.root_of(one)))
        known = set(map(id, found))
        columns = [one for table in tables for one in frames.columns_of(table) if id(one) not in known]
        return found + objects.arrays_viewed_by(obj) + columns

    @staticmethod
    def _numbered(path: str, held: list[Any]) -> list[tuple[str, Any]]:
        return [(f"{path}<{place}>", one) for place, one in enumerate(held)]
