"""Builds a job's blocks from one job object, for `ebbtide.run`.

A script or a notebook cannot be imported again, and its job may have been changed after it was constructed. So each
block gets a copy of the job, and of the user's classes, functions and globals that its code names. What would differ
from rank to rank, such as an unseeded generator or an open file, is then made again for each block.
"""

import functools
import io
import os
import pickle
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stdout
from pathlib import Path
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job import construction
from ebbtide.job.api import Job, JobError
from ebbtide.job.callers import is_own_installation, is_users_file
from ebbtide.job.ranks import inventory, memos, native, objects, resources, sets, sharing
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.objects import Kind
from ebbtide.job.ranks.rank import Rank, Ranks, adapt_libraries
from ebbtide.job.ranks.reimport import Reimport

_LRU_CACHE = type(functools.cache(id))
_WRAPPERS = {staticmethod: ("__func__",), classmethod: ("__func__",), property: ("fget", "fset", "fdel")}


def _is_users(module: Any) -> bool:
    file = getattr(module, "__dict__", {}).get("__file__")
    return isinstance(file, str) and is_users_file(file) and not objects.is_compiled(module)


def _new(kind: Any, *args: Any) -> Any:
    return kind(*args)


def _new_class(original: type, bases: tuple[type, ...]) -> type:
    fixed = {name: value for name, value in vars(original).items() if name[:2] == "__" == name[-2:]}
    fixed = {
        name: value for name, value in fixed.items() if name not in ("__dict__", "__weakref__", "__init_subclass__")
    }
    cls: type = type.__new__(type(original), original.__name__, bases, fixed | {"__qualname__": original.__qualname__})
    if "_abc_impl" in vars(original):
        type.__setattr__(cls, "_abc_impl", vars(original)["_abc_impl"])
    return cls


def _new_function(original: FunctionType, module: ModuleType | None, cells: Any) -> FunctionType:
    function = FunctionType(original.__code__, vars(module) if module else original.__globals__, closure=cells)
    for name in functools.WRAPPER_ASSIGNMENTS:
        setattr(function, name, getattr(original, name))
    return function


def _new_module(original: ModuleType) -> ModuleType:
    module = ModuleType(original.__name__)
    vars(module).update(vars(original))  # what no code names stays shared
    return module


def _new_memo(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.update_wrapper(memos.memoize(function, **parameters), function)


def _new_array(original: Any) -> Any:
    if inventory.is_scratch(original):
        return inventory.scratch(original.shape, original.dtype, "F" if original.flags.fnc else "C")
    array = np.array(original, order="K")
    array.flags.writeable = original.flags.writeable
    return array


class _Original:
    """Stands for an object itself, rather than for its copy."""

    def __init__(self, obj: Any) -> None:
        self.obj = obj


class _Copier(pickle.Pickler):
    """Pickles a job once, with the user's code by value. Each load gives a copy."""

    def __init__(self, job: Job, arguments: Any, handlers: dict[int, Any]) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file, 5)
        self.own = {name: module for name, module in sys.modules.copy().items() if _is_users(module)}
        self.own |= {name: sys.modules[name] for name in ("__main__", type(job).__module__) if name in sys.modules}
        self.modules: dict[str, ModuleType] = {}  # those that are copied
        self.libraries: set[str] = set()  # the paths of those that the job has loaded itself
        self._originals: list[Any] = []
        self._names: set[str] = set()
        self._sets: dict[int, Any] = {}
        self.reimport = Reimport(self.own)
        self.dump((job, arguments, handlers))
        copied: set[tuple[str, str]] = set()
        while wanted := [key for key in self._named_globals() if key not in copied]:
            copied.update(wanted)
            self.dump([(self.modules[module], name, vars(self.modules[module])[name]) for module, name in wanted])
        modules = {name: module for name, module in self.own.items() if module.__name__ in self.modules}
        self.dump((modules, [(one, *sets.order_of(one)) for one in self._sets.values()]))

    def _named_globals(self) -> list[tuple[str, str]]:
        for name, module in self.own.items():  # a function may import it
            if not self._names.isdisjoint((name, name.rpartition(".")[2])) and name != "__main__":
                self.modules.setdefault(module.__name__, module)
        for module in list(self.modules.values()):
            self.reimport.add(module)
        for name, code in self.reimport.code.items():
            self.modules.setdefault(name, sys.modules[name])
            self._names |= _names_in(code)
        return [
            (name, one) for name, module in self.modules.items() for one in sorted(self._names & vars(module).keys())
        ]

    def copy(self) -> tuple[Job, Any, dict[int, Any], dict[str, ModuleType]]:
        """The job, its constructor's arguments, the signal handlers, and its modules."""
        originals = self._originals

        class Loader(pickle.Unpickler):
            def persistent_load(self, place: int) -> Any:
                return originals[place]

        loader = Loader(io.BytesIO(self._file.getvalue()))
        job, arguments, handlers = loader.load()
        while type(loaded := loader.load()) is list:
            for module, name, value in loaded:
                vars(module)[name] = value
        for order in loaded[1]:
            sets.reorder(*order)
        return job, arguments, handlers, loaded[0]

    def persistent_id(self, obj: Any) -> int | None:
        cls = type(obj)
        if cls in (set, frozenset):
            self._sets[id(obj)] = obj
        if cls in inventory.SCALARS or cls in (tuple, list, dict) or cls in _WRAPPERS or cls is MethodType:
            return None
        if cls is not _Original and not self._is_shared(obj):
            return None
        self._originals.append(obj.obj if cls is _Original else obj)
        return len(self._originals) - 1

    def _is_shared(self, obj: Any) -> bool:
        cls, kind = type(obj), objects.kind_of(obj, self.own)
        if isinstance(path := getattr(obj, "__dict__", {}).get("_name" if kind is Kind.HANDLE else "__file__"), str):
            self.libraries.add(str(Path(path).resolve()))
        if kind is Kind.ARRAY:
            root = objects.root_of(obj)
            return id(root) in objects.shared or resources.is_external(root)
        if obj is sys.stdout or obj is sys.stderr:
            return True
        if cls is _LRU_CACHE:
            return kind is Kind.GLOBAL
        if (
            kind is Kind.HANDLE and cls.__name__ == "CPUDispatcher"
        ):  # Numba must read the block's globals as it compiles
            return bool(obj.overloads) or not sharing.Inputs(obj, self.own).digest
        if kind is Kind.MUTABLE and issubclass(cls, type):
            return not objects.is_plain(obj) and not issubclass(obj, dict | list)
        if kind is Kind.MUTABLE and cls in (FunctionType, CellType, ModuleType):
            return False
        return kind in (Kind.ATOM, Kind.GLOBAL, Kind.HANDLE) or not isinstance(self._reduce(obj), tuple)

    def _reduce(self, obj: Any) -> Any:
        cls: Any = type(obj)
        if cls.__module__ in self.own and objects.is_plain(cls):  # whatever its own `__getstate__` drops
            return object.__new__, (type(obj),), objects.entries(obj), None, None, objects.fill
        return objects.reduce(obj)

    def reducer_override(self, obj: Any) -> Any:
        cls = type(obj)
        if cls is MethodType:
            return _new, (MethodType, obj.__func__, obj.__self__)
        if cls in _WRAPPERS:
            return _new, (cls, *(getattr(obj, name) for name in _WRAPPERS[cls]))
        if cls is _LRU_CACHE:
            return _new_memo, (obj.__wrapped__, obj.cache_parameters())
        if cls.__name__ == "CPUDispatcher":
            return resources.recipe(obj)
        if cls is ModuleType:
            self.modules[obj.__name__] = obj
            return _new_module, (_Original(obj),)
        if issubclass(cls, np.ndarray):
            return self._array(obj)
        if cls is FunctionType:
            module = self.own.get(obj.__globals__.get("__name__", ""))
            module = module if module and vars(module) is obj.__globals__ else None
            self._names |= _names_in(obj.__code__) if module else set()
            made: Any = _new_function, (_Original(obj), module, obj.__closure__)
        elif issubclass(cls, type):
            made = _new_class, (_Original(obj), obj.__bases__)
        elif cls is CellType:
            made = _new, (CellType,)
        else:
            return self._reduce(obj)
        slots = type(FunctionType.__globals__)
        return *made, {k: v for k, v in objects.entries(obj).items() if type(v) is not slots}, None, None, objects.fill

    def _array(self, array: Any) -> Any:
        root = objects.root_of(array)
        if not array.size or array.dtype.hasobject or not objects.is_flat(root) or type(root) is not np.ndarray:
            return NotImplemented
        if array is root and (owner := objects.owner_of(root)):
            return objects.view_into, owner
        if array is root:
            return _new_array, (_Original(root),)
        attributes = getattr(array, "__dict__", None) or None
        return objects.view_of, (root, *objects.describe_view(array, root)), attributes, None, None, objects.fill


def _names_in(code: CodeType) -> set[str]:
    """Strings count too, for `getattr` and `globals()`."""
    names = sharing.names_in(code) | {one for one in code.co_consts if isinstance(one, str)}
    return {name for name in names if name[:2] != "__"}


class ClonedRanks(Ranks):
    """Is made by `cloned_ranks`. The job object that it is given is never changed."""

    def __init__(self, job: Job, caller: Context) -> None:
        super().__init__(job)
        self._caller, self._record = caller, construction.record_of(job)
        marks = construction.marks_of(job)  # before copying gives its C objects a `__dict__`
        for number in signal.valid_signals():
            handler: Any = signal.getsignal(number)
            if hasattr(handler, "__code__") and is_users_file(handler.__code__.co_filename):
                caller.signals[number] = handler
        self._copier = copier = _Copier(job, self._record and self._record.arguments, caller.signals)
        caller.modules |= {name: module for name, module in copier.own.items() if module.__name__ in copier.modules}
        folders = {
            Path(file).resolve().parent for one in copier.modules.values() if (file := vars(one).get("__file__"))
        }
        native.find_libraries(
            lambda path: (
                is_own_installation(path)
                or (native.could_be_own(path) and (path in copier.libraries or Path(path).parent in folders))
            )
        )
        for module in sys.modules.copy().values():
            if objects.is_compiled(module) and native.could_be_own(str(module.__file__)):
                native.watch_module(module, afresh=True)
        caller.capture()
        # A generator that the caller has not seeded is left unseeded in each block, as it is on a cluster.
        seeded = {
            "random": construction.random_is_seeded(),
            "numpy.random": np.random.get_bit_generator().seed_seq is None,  # type: ignore[attr-defined]
        }
        self._images = {name: image for name, image in caller.images.items() if seeded.get(name, True)}
        self._per_rank: set[str] | None = self._attributes_that_vary(marks)

    def build(self, index: int, again: bool) -> Rank:
        rank, arguments = self._copy(index)
        if self._per_rank is not None:
            self._construct(rank, arguments)
        return rank

    def _copy(self, index: int) -> tuple[Rank, Any]:
        context = Context(self._caller, _is_users, index, self.blocks)
        job, arguments, context.signals, context.modules = self._copier.copy()
        context.images = dict(self._images)
        rank = Rank(job, index, self.blocks, context)
        with rank.entered(), resources.keeping_files([]):
            for name, code in self._copier.reimport.code.items():
                try:
                    exec(code, vars(context.modules[name]))
                except Exception as error:
                    raise JobError.caused_by(error, f"block {index} failed in the import of {name}") from error
        context.asked_rank = False
        return rank, arguments

    def _construct(self, rank: Rank, arguments: Any) -> None:
        """Runs the constructor on the copy again, and keeps from that the attributes in `_per_rank`."""
        attributes = vars(rank.job)
        copied, pid = dict(attributes), os.getpid()
        attributes.clear()
        with rank.entered(), resources.keeping_files([]), construction.unrecorded():
            try:
                type(rank.job).__init__(rank.job, *arguments[0], **arguments[1])
            except BaseException as error:
                if os.getpid() != pid:  # a child that the constructor has forked must not go on with the run
                    os._exit(error.code if isinstance(error, SystemExit) and isinstance(error.code, int) else 1)
                raise JobError.caused_by(error, f"block {rank.block.index} failed in the constructor") from error
        for name in attributes.keys() - (self._per_rank or set()):
            del attributes[name]
        attributes |= copied | attributes

    def _attributes_that_vary(self, now: dict[str, bytes]) -> set[str] | None:
        """If two more runs of the constructor disagree: what it has set, unless the caller has had a say in it."""
        if not self._record or self.blocks == 1:
            return None
        marks = self._record.marks
        self._per_rank = {name for name in marks if now.get(name) == marks[name]}
        trials = [self._copy(0), self._copy(1)]
        try:
            for rank, arguments in trials:
                with rank.entered(), redirect_stdout(io.StringIO()):
                    self._construct(rank, arguments)
        except JobError:  # it can run only once, as when it uses up an iterator that it is given
            return None
        if any(rank.context and rank.context.asked_rank for rank, _ in trials):
            return self._per_rank
        first, second = (construction.marks_of(rank.job) for rank, _ in trials)
        varying = {name for name in self._per_rank if first.get(name) != second.get(name)}
        return varying | {name for name in self._per_rank if first.get(name) == marks[name]} if varying else None


@contextmanager
def cloned_ranks(job: Job) -> Iterator[ClonedRanks]:
    """Gives the caller back its own modules, generators and settings at the end."""
    caller = process.start(swap_all=True)
    adapt_libraries()
    resources.wrap_open()
    try:
        yield ClonedRanks(job, caller)
        native.refuse_changed_modules()
    finally:
        caller.enter()
        if caller.index < 0:
            sharing.results.clear()
