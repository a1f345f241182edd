"""Builds a job's blocks from one job object, for `ebbtide.run`.

A script or a notebook cannot be imported again, and its job may have been changed after it was constructed. So each
block gets a copy of the job, and of the user's classes, functions and globals that its code names. What would differ
from rank to rank, such as an unseeded generator or an open file, is then made again for each block.
"""

import builtins
import contextvars
import enum
import functools
import gc
import io
import logging
import os
import pickle
import signal
import sys
import weakref
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.api import Job, JobError
from ebbtide.job.construction import random_is_seeded
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import (
    c_callbacks,
    c_copies,
    callable_globals,
    class_copies,
    compiled_modules,
    construction,
    effects,
    finalizers,
    frames,
    global_generator,
    hashed,
    heap,
    holders,
    inventory,
    memory,
    memos,
    module_attributes,
    native,
    objects,
    offered,
    parts,
    pydantic_models,
    resources,
    rewriting,
    sets,
    sharing,
    temporary,
)
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.keys import Key
from ebbtide.job.ranks.objects import Kind
from ebbtide.job.ranks.patches import apply as apply_patch
from ebbtide.job.ranks.rank import Rank, Ranks, adapt_libraries
from ebbtide.job.ranks.reimport import Reimport
from ebbtide.job.ranks.settings import copy_of_context

_print = print
_LRU_CACHE = type(functools.cache(id))


def _new(kind: Any, *args: Any) -> Any:
    return kind(*args)


def _new_function(original: FunctionType, home: Any, cells: Any) -> FunctionType:
    """`home` is the copy of its module or of its globals, or None if it is a library's."""
    space = original.__globals__ if home is None else home if type(home) is dict else vars(home)
    function = FunctionType(original.__code__, space, closure=cells)
    for name in functools.WRAPPER_ASSIGNMENTS:
        setattr(function, name, getattr(original, name))
    return function


def _new_module(original: ModuleType) -> ModuleType:
    module = ModuleType(original.__name__)
    vars(module).update(vars(original))  # what no code names stays shared
    return module


def _new_memo(function: Any, parameters: dict[str, Any]) -> Any:
    if not hasattr(function, "__code__"):
        return functools.lru_cache(**parameters)(function)
    return functools.update_wrapper(memos.memoize(function, **parameters), function)


def _new_array(original: Any) -> Any:
    if inventory.is_scratch(original):
        return inventory.scratch(original.shape, original.dtype, "F" if original.flags.fnc else "C")
    array = np.array(original, order="K")
    array.flags.writeable = original.flags.writeable
    return array


def _new_c_view(original: Any, address: int) -> Any:
    """An array over C memory. `address` is where the block has that memory, if it has its own."""
    statics = (heap.span_of(part) for library in native.libraries() for part in library.parts)
    if address == original.ctypes.data and not any(start <= address < end for start, end in statics):
        return _new_array(original)
    return np.ndarray(
        original.shape, original.dtype, memory.array_at(address, address + original.nbytes), 0, original.strides
    )


class _Original:
    """Stands for an object itself, rather than for its copy."""

    def __init__(self, obj: Any) -> None:
        self.obj = obj


class _PlainCopy(_Original):
    """Stands for a plain array with the memory of one of a subclass."""


class _StateAddress(NamedTuple):
    bits: np.random.BitGenerator


class _Entries(NamedTuple):
    """Those of an object that an earlier pickle has made."""

    obj: Any
    entries: dict[Any, Any]


class _Copier(pickle.Pickler):
    """Pickles a job once, with the user's code by value. Each load gives a copy.

    If `needs_second_pass`, some objects are tied in ways that only a copier which is given this one as `first` keeps.
    `changed` has the ids of the objects that the constructor has changed.
    """

    def __init__(
        self, job: Job, extras: Any, changed: set[int], has_long_chains: bool, first: "_Copier | None"
    ) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file, 5)
        self.own = effects.own_modules(job)
        self.bare: set[type] = set()  # the user's classes that are shared
        self.modules: dict[str, ModuleType] = {}  # those that are copied
        self.libraries: set[str] = set()  # the paths of those that the job has loaded itself
        self.has_dropped_draws = False  # from a memo, which only the constructor can fill as it was
        self._originals: list[Any] = []
        self._has_long_chains = has_long_chains  # too long to pickle by recursion
        self._unfilled: list[Any] = []  # objects whose attributes follow in a pickle of their own
        self._weakly_held: list[Any] = []  # what keeps these alive may not be copied, so each block keeps them
        self._weak_dicts: list[Any] = []  # that are still to be filled
        self._models: list[type] = []  # pydantic's, whose tables follow once their classes are whole
        self._names: set[str] = set()
        self._sets: dict[int, Any] = {}
        self._frames: dict[int, Any] = {}
        self._dicts: set[int] = set()
        self._holders: dict[int, Any] = {}  # see `objects.by_shared_attributes`
        self._plain_roots: dict[int, _PlainCopy] = {}
        self._owners: dict[int, Any] = first._owners if first else {}
        self._hosts: list[memory.Span] = first._hosts if first else []
        self._made_classes: set[int] = first._made_classes if first else set()
        self._by_attributes: dict[int, Any] = first._by_attributes if first else {}
        self._memories = memory.Memories(inventory.Inventory({}, "", ""), self._hosts)
        self._texts: set[str] = set()  # that could be names
        self.addresses: set[int] = set()  # that the job holds, as ints or in ctypes pointers
        self.reimport = Reimport(self.own)
        self._registrations = class_copies.registrations(self.own)
        self._lists_subclasses = False  # the code may find classes that it does not name, and see their order
        self._dump_whole((self._named_classes() if first and first._lists_subclasses else [], job, extras))
        copied: set[tuple[ModuleType, str]] = set()
        while (wanted := [key for key in self._named_globals() if key not in copied]) or self._weak_dicts:
            copied.update(wanted)
            self._dump_whole([(module, name, vars(module)[name]) for module, name in wanted])
            if not wanted:
                self._fill_weak_dicts()
        modules = {name: module for name, module in self.own.items() if module.__name__ in self.modules}
        orders = [(one, *sets.order_of(one)) for one in self._sets.values()]
        self.dump((modules, orders, frames.links_of(list(self._frames.values())), self._weakly_held))
        met = [one for _, one in self.memo.copy().values()]
        self._owners, self._hosts = memory.owners_of(self._dicts, met, self.own), self._memories.overlaps(met)
        self._made_classes = offered.classes_made_for(met)
        roots = [job, type(job), extras, *(vars(module)[name] for module, name in copied)]
        self._by_attributes = parts.owners_of_held_parts(met, roots, self.own, changed)
        ties = self._owners, self._hosts, self._lists_subclasses, self._made_classes, self._by_attributes
        self.needs_second_pass = any(ties)

    def _named_classes(self) -> list[type]:
        """Those that the user's modules define, less the copies that an earlier run has left."""
        own = (cls for cls in class_copies.all_classes() if str(vars(cls).get("__module__")) in self.own)
        return [cls for cls in own if vars(self.own[cls.__module__]).get(cls.__qualname__) is cls]

    def _fill_weak_dicts(self) -> None:
        """They come last, when it is known which of their members the copy holds in another way."""
        tables, self._weak_dicts, met = self._weak_dicts, [], self.memo.copy()
        for table in tables:
            self._weakly_held += [one for one in holders.weakly_held_by(table) if id(one) not in met]
            self._dump_whole(_Entries(table, dict(table.items())))

    def _named_globals(self) -> list[tuple[ModuleType, str]]:
        for name, module in self.own.items():  # a function may import it
            if not self._names.isdisjoint((name, name.rpartition(".")[2])) and name != "__main__":
                self.modules.setdefault(module.__name__, module)
        for module in list(self.modules.values()):
            self.reimport.add(module)
        for name, code in self.reimport.code.items():
            self.modules.setdefault(name, sys.modules[name])
            self._names |= _names_in(code)
        if not self._names.isdisjoint(("getattr", "globals", "vars")):  # it may pick anything by name
            spaces = [vars(one) for one in self.modules.values()]
            self._names |= self._texts | {
                name for space in spaces for name, one in space.items() if self._is_own_code(one) and name[:2] != "__"
            }
        return [
            (one, name) for one in (*self.modules.values(), builtins) for name in sorted(self._names & vars(one).keys())
        ]

    def _is_own_code(self, obj: Any) -> bool:
        function = getattr(obj, "py_func", obj) if resources.is_kernel(obj) else obj
        return type(function) is FunctionType and function.__module__ in self.own and function.__module__ != "__main__"

    def buffers(self) -> dict[int, Any]:
        """The objects with memory of their own that each copy has anew, by their places in the pickle's memo."""
        return {at: one for at, one in self.memo.copy().values() if c_copies.owns_memory(one)}

    def shared_buffers(self) -> list[Any]:
        roots = [objects.root_of(one) if isinstance(one, np.ndarray) else one for one in self._originals]
        return [one for one in roots if c_copies.owns_memory(one)]

    def views(self) -> list[Any]:
        """The arrays over memory that is not NumPy's."""
        met = (one.obj if type(one) is _Original else one for _, one in self.memo.copy().values())
        return [one for one in (*met, *self._originals) if type(one) is np.ndarray and not one.flags.owndata]

    def copy(self, context: Context, addresses: Mapping[int, int]) -> tuple[Job, Any, dict[int, Any]]:
        """The job, the extras followed by what is weakly held, and the memo. The context gets modules and builtins."""
        originals = self._originals

        class Loader(pickle.Unpickler):
            def persistent_load(self, place: Any) -> Any:
                if type(place) is _StateAddress:
                    return place.bits.ctypes.state_address
                if type(place) is tuple:
                    return vars(*place)
                return originals[place] if place >= 0 else addresses.get(-place, -place)

        loader = Loader(io.BytesIO(self._file.getvalue()))
        classes, job, extras = loader.load()
        while type(loaded := loader.load()) is not tuple:
            if type(loaded) is _Entries:
                (resources.set_contents if type(loaded.obj) in holders.WEAK_DICTS else hashed.refill)(*loaded)
                continue
            for module, name, value in loaded:
                if value is not vars(module).get(name):
                    (context.builtins if module is builtins else vars(module))[name] = value
        for order in loaded[1]:
            sets.reorder(*order)
        frames.link(loaded[2])
        context.modules = loaded[0]
        return job, (*extras, classes + loaded[3]), loader.memo.copy()

    @functools.cached_property
    def _bit_generators(self) -> dict[int, np.random.BitGenerator]:
        """By the address of its state, which a kernel may be given. The global one's is swapped in place."""
        found = (one for one in gc.get_objects() if issubclass(type(one), np.random.BitGenerator))
        return {one.ctypes.state_address: one for one in found if one is not process.twister}

    def persistent_id(self, obj: Any) -> Any:
        """A place among the originals, a negated address, a `_StateAddress`, or a tuple of a `__dict__`'s owner."""
        cls = type(obj)
        if cls is dict and (owner := builtins if obj is vars(builtins) else self._owners.get(id(obj))) is not None:
            return (_Original(owner) if owner is builtins else owner,)
        if cls is dict:
            self._dicts.add(id(obj))
        if issubclass(cls, set | frozenset):
            self._sets[id(obj)] = obj
        elif frames.is_frame(cls):
            self._frames[id(obj)] = obj
        if cls is str and obj.isidentifier() and obj[:2] != "__":
            self._texts.add(obj)
        if cls is int and obj >= heap.LEAST_HIGH and heap.is_address(obj):
            if bits := self._bit_generators.get(obj):
                self._weakly_held.append(bits)
                return _StateAddress(bits)
            self.addresses.add(obj)
            return -obj
        if c_copies.is_pointer(obj) or resources.typed_address(obj) or c_callbacks.function_of(obj) is not None:
            return None
        is_data = (cls in inventory.SCALARS and obj is not np.nan) or cls in (tuple, list, dict)
        if is_data or cls in (MethodType, _PlainCopy):
            return None
        if cls is not _Original and not self._is_shared(obj):
            return None
        self._originals.append(obj.obj if cls is _Original else obj)
        return len(self._originals) - 1

    def _is_shared(self, obj: Any) -> bool:
        cls, kind = type(obj), objects.kind_of(obj, self.own)
        if isinstance(path := getattr(obj, "__dict__", {}).get("_name" if kind is Kind.HANDLE else "__file__"), str):
            self.libraries.add(str(Path(path).resolve()))
        if kind is Kind.ARRAY or (kind is Kind.ATOM and objects.has_memory(obj)):
            root = objects.root_of(obj)
            return id(root) in objects.shared or resources.is_external(root)
        if obj is builtins.open or ((obj is sys.stdout or obj is sys.stderr) and cls.__module__ not in self.own):
            return True
        if offered.name_of(obj) or id(obj) in self._made_classes:
            return id(obj) not in self._made_classes
        if cls in (logging.Logger, logging.PlaceHolder):
            return (package := getattr(obj, "name", "").partition(".")[0]) in sys.modules and package not in self.own
        if issubclass(cls, enum.Enum):
            return self._is_shared(cls)
        cells = objects.parts(obj) if cls is FunctionType else []
        held = (one for cell in cells for one in objects.entries(cell).values())
        if any(type(one) is FunctionType and one.__module__ in self.own for one in held):
            return False  # even if the job has also put it on a library's module
        if cls is _LRU_CACHE or holders.reduce(obj):
            return kind is Kind.GLOBAL
        if kind is Kind.HANDLE and cls.__name__ == "CPUDispatcher":
            # A kernel that is not compiled yet is copied, so that Numba reads the block's own globals.
            return bool(obj.overloads) or not Key(obj, self.own).exact
        if kind is Kind.MUTABLE and issubclass(cls, type):
            self.bare |= {obj} if class_copies.is_bare(obj) else set()
            return obj in self.bare or not class_copies.can_be_copied(obj)
        if kind is Kind.MUTABLE and cls in (FunctionType, CellType, ModuleType):
            return (
                cls is FunctionType
                and obj.__globals__.get("__name__") not in self.own
                and bool(objects.exported_name(obj))
            )
        if kind is Kind.ATOM and cls.__module__ in self.own and class_copies.can_be_copied(cls):
            kind = Kind.OTHER
        return kind in (Kind.ATOM, Kind.GLOBAL, Kind.HANDLE) or not isinstance(self._reduce(obj), tuple)

    def _reduce(self, obj: Any) -> Any:
        cls: Any = type(obj)
        if issubclass(cls, enum.Enum):
            return class_copies.new_member, (cls, _Original(obj)), vars(obj), None, None, objects.fill
        if id(obj) in self._by_attributes:
            return objects.by_attributes(obj)
        is_own = cls is logging.Logger or cls.__module__ in self.own or id(cls) in self._made_classes
        return objects.reduce_own(obj) if is_own or offered.cannot_be_unpickled(obj) else objects.reduce_library(obj)

    def _reduce_in_turn(self, obj: Any) -> Any:
        reduced = hashed.mend(obj, self._reduce(obj))
        if self._has_long_chains and hashed.can_be_filled_later(obj, reduced):
            self._unfilled.append(obj)
            return reduced[:2]
        return reduced

    def _dump_whole(self, value: Any) -> None:
        self.dump(value)
        while self._unfilled or self._models:
            if self._unfilled:
                self.dump(_Entries(obj := self._unfilled.pop(), objects.entries(obj)))
            else:
                self.dump(_Entries(model := self._models.pop(0), pydantic_models.tables_of(model)))

    def reducer_override(self, obj: Any) -> Any:
        cls = type(obj)
        if cls is _PlainCopy:
            return _new_array, (_Original(obj.obj),)
        if cls is MethodType:
            return _new, (MethodType, obj.__func__, obj.__self__)
        if reduced := holders.reduce(obj):
            if cls in holders.WEAK_DICTS:
                self._weak_dicts.append(obj)
            else:
                self._weakly_held += holders.weakly_held_by(obj)
            return reduced
        if cls is _LRU_CACHE:
            is_kept = hasattr(obj.__wrapped__, "__code__") and memos.is_repeatable(obj.__wrapped__, self.own)
            calls = memos.calls_in(obj) if is_kept else []
            if not is_kept and obj.cache_info().currsize:
                key = Key(getattr(obj.__wrapped__, "__func__", obj.__wrapped__), self.own)
                names = key.names | key.packages | Key(obj.__wrapped__, self.own).packages
                self.has_dropped_draws |= any("rand" in str(name) for name in names)
            calls = [one for one in calls if objects.Fingerprint(one, self.own).savable]
            return _new_memo, (obj.__wrapped__, obj.cache_parameters()), calls or None, None, None, memos.fill
        if cls.__name__ == "CPUDispatcher" or resources.typed_address(obj):
            return resources.recipe(obj)
        if c_copies.is_pointer(obj):
            return c_copies.new_pointer, (cls, int.from_bytes(bytes(obj), sys.byteorder))
        if (function := c_callbacks.function_of(obj)) is not None:
            return c_callbacks.like, (_Original(obj), function)
        if (borrowed := memory.borrowed_by(obj)) is not None:
            return memory.data_over, (cls, borrowed)
        if cls is ModuleType and objects.is_loose(obj):
            return _new_module, (_Original(obj),), objects.entries(obj), None, None, objects.fill
        if cls is ModuleType:
            self.modules[obj.__name__] = obj
            return _new_module, (_Original(obj),)
        if issubclass(cls, np.ndarray):
            return self._array(obj)
        if cls is FunctionType:
            module = self.own.get(obj.__globals__.get("__name__", ""))
            module = module if module and vars(module) is obj.__globals__ else None
            self._names |= _names_in(obj.__code__) if module else set()
            self._lists_subclasses |= bool(module) and "__subclasses__" in sharing.names_in(obj.__code__)
            module_attributes.watch_named(obj.__code__, vars(module) if module else {})
            home = obj.__globals__ if objects.has_loose_globals(obj) else module
            made: Any = _new_function, (_Original(obj), home, obj.__closure__)
        elif issubclass(cls, type):
            abstracts = _Original(self._registrations.get(id(obj), []))
            made = class_copies.new_class, (_Original(obj), cls, obj.__bases__, abstracts)
            self._models += [obj] * bool(pydantic_models.tables_of(obj))
        elif cls is CellType:
            made = _new, (CellType,)
        else:
            return objects.by_shared_attributes(obj, self._holders) or self._reduce_in_turn(obj)
        slots = type(FunctionType.__globals__)
        return *made, {k: v for k, v in objects.entries(obj).items() if type(v) is not slots}, None, None, objects.fill

    def _array(self, array: Any) -> Any:
        root = self._memories.root_of(array)
        if not array.size or array.dtype.hasobject or not objects.is_flat(root) or isinstance(root, np.memmap):
            return objects.reduce_with_objects(array)
        attributes, layout = getattr(array, "__dict__", None) or None, objects.describe_view(array, root)
        if type(root) is not np.ndarray:
            plain = self._plain_roots.setdefault(id(root), _PlainCopy(root))
            return objects.view_of, (plain, *layout), attributes, None, None, objects.fill
        if array is root and (owner := objects.owner_of(root)):
            return objects.view_into, owner
        if (
            array is root
            and not root.flags.owndata
            and (root.base is None or objects.is_c_data(getattr(root.base, "obj", root.base)))
        ):
            return _new_c_view, (_Original(root), root.ctypes.data)
        if array is root:
            return _new_array, (_Original(root),)
        return objects.view_of, (root, *layout), attributes, None, None, objects.fill


def _copier_of(job: Job, extras: Any, changed: set[int]) -> _Copier:
    def make(first: _Copier | None) -> _Copier:
        try:
            return _Copier(job, extras, changed, False, first)
        except RecursionError:
            return _Copier(job, extras, changed, True, first)

    copier = make(first) if (first := make(None)).needs_second_pass else first
    c_copies.find_libraries(copier.modules.values(), copier.libraries)
    return copier


def _names_in(code: CodeType) -> set[str]:
    """Strings count too, for `getattr` and `globals()`."""
    names = sharing.names_in(code) | {one for one in code.co_consts if isinstance(one, str)}
    return {name for name in names if name[:2] != "__"}


class ClonedRanks(Ranks):
    """Builds each block as a copy of one job object, which it never changes. Use it through `cloned_ranks`."""

    def __init__(self, job: Job, caller: Context, folders: list[str]) -> None:
        super().__init__(job)
        self.folders = folders  # the blocks' temporary ones
        self._caller, self._record = caller, construction.record_of(job)
        self._contextvars, self._bit_generator = contextvars.copy_context(), global_generator.chosen
        checksums = construction.checksums_of(job, vars(job))  # before copying gives its C objects a `__dict__`
        for number in signal.valid_signals():
            handler: Any = signal.getsignal(number)
            if hasattr(handler, "__code__") and is_users_file(handler.__code__.co_filename):
                caller.signals[number] = handler
        # A generator that the caller has not seeded is left unseeded in each block, as it is on a cluster.
        unseeded = [] if random_is_seeded() else ["random"]
        unseeded += [] if np.random.get_bit_generator().seed_seq is None else ["numpy.random"]  # type: ignore[attr-defined]
        changes = self._record.effects.patches() if self._record else []
        named = [obj for obj, _, _ in changes if offered.name_of(obj)]
        in_place = {id(one) for obj in named for one in (obj, *objects.entries(obj).values())}  # though they are shared
        patches = [
            (_Original(obj), None, undo, later) if id(obj) in in_place else (obj, _Original(obj), undo, later)
            for obj, undo, later in changes
            if not any(obj is effects.GENERATORS[name] for name in unseeded)
        ]
        fields = {name: vars(caller)[name] for name in ("signals", "loggers", "handlers", "stdout", "stderr")}
        extras = fields, self._record and self._record.arguments, patches
        copier = _copier_of(job, (*extras, []), changed := {id(obj) for obj, _, _ in changes})
        if callbacks := c_copies.held_callbacks(copier.addresses, copier.buffers().values()):
            copier = _copier_of(job, (*extras, callbacks), changed)
        self.copier = copier
        caller.modules |= {name: module for name, module in copier.own.items() if module.__name__ in copier.modules}
        for module in sys.modules.copy().values():
            if objects.is_compiled(module) and native.could_be_own(str(module.__file__)):
                compiled_modules.watch_module(module, afresh=True)
        caller.capture()
        left_out = {*unseeded, *(library.name for library in native.libraries())}
        self._images = {name: image for name, image in caller.images.items() if name not in left_out}
        self._later_in_c = self._record.effects.c_memory.later_changes() if self._record else None
        self._c_memory = c_copies.CallersMemory(
            copier.addresses, copier.buffers(), copier.shared_buffers(), copier.views()
        )
        self._per_rank: set[str] | None = self._attributes_that_vary(checksums)

    def build(self, index: int, again: bool) -> Rank:
        return self._copy(index)[0]

    def _copy(self, index: int, quiet: bool = False) -> tuple[Rank, dict[Any, Any]]:
        """Also returns what the constructor has changed outside the job, if it has been run again."""
        context = Context(self._caller, effects.is_users, index, self.blocks)
        temporary.give_folder(context)
        self.folders.append(context.temporary)
        undoes_c = self._record and self._per_rank is not None and self._later_in_c is not None
        addresses, images_for = self._c_memory.copy(
            context, self._record.effects.c_memory if self._record and undoes_c else None
        )
        job, (fields, arguments, patches, callbacks, weakly_held), memo = self.copier.copy(context, addresses)
        if self.copier.reimport.code or self._per_rank is not None:  # which fill the memos again, for this block
            for one in (one for one in memo.values() if type(one) is FunctionType and hasattr(one, "memoized")):
                vars(one)["cache_clear"]()
        vars(context).update(fields, images=self._images | images_for(memo))
        global_generator.give_copy(context, self._bit_generator)
        rank = Rank(job, index, self.blocks, context)
        rank.contextvars = copy_of_context(self._contextvars)
        vars(rank)["callbacks"] = callbacks  # which only C may point to
        vars(rank)["weakly_held"] = weakly_held
        swapped = list(map(id, effects.SWAPPED))
        patches = [
            one for one in patches if self._per_rank is not None and (one[0] is not one[1] or id(one[0]) in swapped)
        ]
        with rank.entered(), closing(rewriting.Rewrites()) as rewrites, rewrites.in_force():
            callable_globals.give_copies()
            for obj, _, undo, _ in patches:
                effects.write(obj, undo)
            for name, code in self.copier.reimport.code.items():
                try:
                    rank.contextvars.run(exec, code, vars(context.modules[name]))
                except Exception as error:
                    raise JobError.caused_by(error, f"block {index} failed in the import of {name}") from error
            context.asked_rank = False
            if quiet:
                context.builtins["print"] = lambda *args, **how: _print(*args, **how) if how.get("file") else None
                context.install_builtins()
            if self._per_rank is not None:
                rank.contextvars.run(self._construct, rank, arguments)
            for library, patch in (self._later_in_c or {}).items() if undoes_c else ():
                library.write(library.split(apply_patch(patch, library.image()) or b""))
            for obj, _, _, later in patches:
                effects.write(obj, {} if context.asked_rank and id(obj) in swapped else later)
            return rank, {at: [*map(effects.read(one[0]).get, one[2])] for at, one in enumerate(patches) if quiet}

    def _construct(self, rank: Rank, arguments: Any) -> None:
        """Runs the constructor on the copy again, and keeps from that the attributes in `_per_rank`."""
        attributes = vars(rank.job)
        copied, pid = dict(attributes), os.getpid()
        attributes.clear()
        with construction.unrecorded():
            try:
                type(rank.job).__init__(rank.job, *arguments[0], **arguments[1])
            except BaseException as error:
                if os.getpid() != pid:  # a child that the constructor has forked must not go on with the run
                    os._exit(error.code if isinstance(error, SystemExit) and isinstance(error.code, int) else 1)
                raise JobError.caused_by(error, f"block {rank.block.index} failed in the constructor") from error
        unused = {name: attributes.pop(name) for name in attributes.keys() - (self._per_rank or set())}
        finalizers.never_finalize([copied[name] for name in copied.keys() & attributes.keys()])
        vars(rank)["unused"] = unused  # their finalizers might undo what the constructor has set up
        attributes |= copied | attributes

    def _attributes_that_vary(self, now: dict[str, bytes]) -> set[str] | None:
        """The attributes that each block must construct for itself, or None if copies of the job will do.

        Copies will not do if two more runs of the constructor disagree. An attribute that the caller has changed since
        the first run is still copied.
        """
        if not self._record or self.blocks == 1:
            return None
        checksums = self._record.checksums
        self._per_rank = {name for name in checksums if now.get(name) == checksums[name]}
        try:
            samples = [self._copy(index, quiet=True) for index in (0, 1)]
        except JobError:  # it can run only once, as when it uses up an iterator that it is given
            return None
        if self.copier.has_dropped_draws or any(rank.context and rank.context.asked_rank for rank, _ in samples):
            return self._per_rank
        if self._later_in_c is not None and self._c_memory.misses_memory_of(self._record.effects.c_memory):
            return self._per_rank
        first, second = (construction.checksums_of(rank.job, vars(rank.job) | outside) for rank, outside in samples)
        varying = {name for name in (*self._per_rank, *samples[0][1]) if first.get(name) != second.get(name)}
        return (
            {name for name in self._per_rank if name in varying or first.get(name) == checksums[name]}
            if varying
            else None
        )


@contextmanager
def cloned_ranks(job: Job) -> Iterator[ClonedRanks]:
    """Gives the caller back its own modules, generators and settings at the end."""
    caller = process.start(swap_all=True)
    adapt_libraries()
    resources.wrap_open()
    folders: list[str] = []
    # Made first, so that at the process's exit it runs after the finalizers of the blocks' temporary files.
    at_exit = weakref.finalize(process, temporary.remove_empty, folders)
    try:
        yield (ranks := ClonedRanks(job, caller, folders))
        compiled_modules.refuse_changed_modules()
        for name in [cls.__name__ for cls in ranks.copier.bare if not class_copies.is_bare(cls)]:
            raise JobError(f"a block has set an attribute on {name} or its members: give it a first value in the class")
    finally:
        caller.enter()
        if temporary.remove_empty(folders):
            at_exit.detach()
        if caller.index < 0:
            sharing.results.clear()
