"""Finds the variables that a job's code can reach, and gives each a name that means the same in another process.

A *definition* is a class of the user's, or a function at the top of one of the user's modules. It counts only by its
name, and its attributes, code, defaults and cells are variables of their own.
"""

import dis
import functools
import gc
import inspect
import logging
import random
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from types import CellType, CodeType, FunctionType, MethodDescriptorType, ModuleType, WrapperDescriptorType
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job import construction
from ebbtide.job.api import Job
from ebbtide.job.copying.settings import Settings
from ebbtide.job.copying.statics import STATICS, declarations, library_of, read_statics, write_statics
from ebbtide.job.fingerprints import PLAIN, Walk, has_own_code, is_own, walk

# A root, and then keys. The root is a module's name, one of these, or the number of a class that no module holds.
Name = tuple[Any, ...]
JOB, ARGUMENTS, SETTINGS = "self", "<arguments>", "<settings>"
CACHED = "<its cached value>"
CACHED_FUNCTION = type(functools.cache(len))
_LOOK_UPS = {"getattr", "vars", "__dict__", "attrgetter", "getmembers", "globals", "eval", "exec"}
_WAYS_TO_MAIN = "__main__ modules import_module __import__ getmodule globals __globals__ f_globals eval exec"


class Mark(NamedTuple):
    """Shows later whether a variable has been bound to another object, or changed in place."""

    identity: int
    digest: bytes

    @classmethod
    def of(cls, name: Name, value: object, digest: bytes) -> "Mark":
        is_new_at_each_reading = name[0] == SETTINGS or name[-1] == STATICS
        return cls(0 if is_new_at_each_reading else id(value), digest)


def shown(name: Name) -> str:
    if name[-1] == STATICS:
        return f"the static memory of {shown(name[:-1])}"
    if name[0] == ARGUMENTS:
        return f"the constructor's argument {name[1] + 1 if isinstance(name[1], int) else name[1]}"
    return ".".join(map(str, name[isinstance(name[0], int) or name[0] in ("__main__", SETTINGS) :]))


def singletons(job: Job | None) -> dict[str, object]:
    """The objects of which each process has its own, and which a variable may refer to."""
    return {JOB: job, "random": random._inst, "numpy.random": np.random.mtrand._rand}


def is_mutable(one: Any) -> bool:
    """Whether it could matter that two variables hold this very object, and not copies of it."""
    kind: Any = type(one)
    if one is None or issubclass(kind, type | ModuleType | logging.Logger):
        return False
    if callable(one):
        return has_own_code(one) and not home_of(one) if kind is FunctionType else has_own_code(kind)
    return kind.__hash__ in (None, object.__hash__)


def module_of(function: FunctionType) -> ModuleType | None:
    module = sys.modules.get(function.__globals__.get("__name__", ""))
    return module if getattr(module, "__dict__", None) is function.__globals__ else None


def home_of(one: Any) -> Name | None:
    """The global that holds this class or function under its own name, if there is one."""
    is_wrapper = type(one) is FunctionType and one.__code__.co_qualname != one.__qualname__
    is_global = getattr(sys.modules.get(one.__module__), "__dict__", {}).get(one.__qualname__) is one
    return (one.__module__, one.__qualname__) if is_global and not is_wrapper else None


def _is_compiled(kind: type) -> bool:
    """Such a class may name a module that does not exist, as one from `exec` does."""
    slots = WrapperDescriptorType, MethodDescriptorType
    return any(type(member) in slots and member.__objclass__ is kind for member in vars(kind).values())


def is_definition(one: Any) -> bool:
    if issubclass(type(one), type):
        # A job's class that `type()` has made seems to come from the module `abc`.
        return (has_own_code(one) and not _is_compiled(one)) or (Job in one.__mro__ and not home_of(one))
    return type(one) is FunctionType and has_own_code(one) and bool(home_of(one))


def trace(value: object, job: Job | None) -> Walk:
    """Walks one variable, without entering definitions or singletons."""
    names = {id(one): name for name, one in singletons(job).items()}
    library = library_of(value)  # whose static memory is a variable too

    def name_of(one: Any) -> str | None:
        if is_definition(one):
            return f"{one.__module__}.{one.__qualname__}"
        return declarations(library) if library and one is library is value else names.get(id(one))

    return walk(value, name_of)


@functools.lru_cache(4096)
def _named_by(code: CodeType, use: str) -> list[str]:
    """The names in those instructions of the code, and of code within it, whose own names begin with `use`."""
    own = [one.argval for one in dis.get_instructions(code) if one.opcode in dis.hasname and one.opname.startswith(use)]
    return own + [name for inner in code.co_consts if type(inner) is CodeType for name in _named_by(inner, use)]


def _is_a_getter(one: Any) -> bool:
    """Whether this is a cached function of the user's that takes no arguments."""
    if type(one) is not CACHED_FUNCTION or type(function := one.__wrapped__) is not FunctionType:
        return False
    return has_own_code(function) and not inspect.signature(function, follow_wrapped=False).parameters


def _is_a_getter_with_a_value(one: Any) -> bool:
    """A package's object that cannot be read, such as a pool, is left for each rank to make."""
    if not (_is_a_getter(one) and one.cache_info().currsize == 1):
        return False
    return isinstance(value := one(), dict | list) or has_own_code(type(value)) or not trace(value, None).unreadable


def _fill_cache(getter: Any, value: object) -> None:
    """A cache takes only what its function returns."""
    function, code = getter.__wrapped__, getter.__wrapped__.__code__
    function.__code__ = (lambda given: given).__code__.replace(co_freevars=code.co_freevars)
    function.__defaults__ = (value,)
    getter.cache_clear()
    getter()
    function.__code__, function.__defaults__ = code, None


def read(holder: Any, key: Any) -> Any:
    """Raises LookupError, AttributeError or ValueError if the holder has no such variable."""
    if key == CACHED and _is_a_getter(holder):
        return holder()
    if library := library_of(holder):
        return read_statics(library)
    if issubclass(type(holder), type | ModuleType):
        return construction.unwrapped(vars(holder)[key])
    return object.__getattribute__(holder, key) if isinstance(holder, Job | FunctionType | CellType) else holder[key]


def write(holder: Any, key: Any, value: Any) -> None:
    if library := library_of(holder):
        write_statics(library, value)
    elif key == CACHED and _is_a_getter(holder):
        _fill_cache(holder, value)
    elif isinstance(holder, Job):
        object.__setattr__(holder, key, value)  # which a frozen dataclass allows
    elif isinstance(holder, dict | Settings):
        holder[key] = value
    else:
        setattr(holder, key, value)


def _members(definition: Any) -> Iterator[tuple[Name, Any]]:
    if type(definition) is FunctionType:
        for key in "__code__", "__defaults__", "__kwdefaults__", "__dict__":
            yield (key,), getattr(definition, key)
        for index, cell in enumerate(definition.__closure__ or ()):
            with suppress(ValueError):  # it is empty
                yield ("__closure__", index, "cell_contents"), cell.cell_contents
        return
    for key, member in list(vars(definition).items()):
        if type(member) is FunctionType or not key.startswith(("__", "_abc_")):
            yield (key,), construction.unwrapped(member)


def _attributes(job: Job | None) -> dict[str, Any]:
    state: Any = object.__getstate__(job)
    in_dict, in_slots = state if isinstance(state, tuple) else (state, None)
    return {**(in_dict or {}), **(in_slots or {})}


class Survey:
    """The settings, the job's attributes, the given arguments, and all that the code within those names.

    It adds the definitions that it meets to `definitions`. Without a job, `kind` is still being defined.
    """

    def __init__(
        self, kind: type[Job], job: Job | None, definitions: dict[Any, int], arguments: Mapping[Any, Any] = {}
    ) -> None:
        self.values: dict[Name, Any] = {}
        self.marks: dict[Name, Mark] = {}
        self.modules: dict[str, ModuleType] = {}
        self.unreadable: dict[int, Name] = {}  # by identity, the objects that `pickle` refuses, and what holds each
        self._objects: dict[Name, list[Any]] = {}
        self._job, self._definitions, self._unbound = job, definitions, kind if job is None else None
        self.used: set[str] = set()
        self._held: set[str] = set()
        self._libraries: dict[int, Name] = {}  # by handle, the first variable that holds each
        self._found: dict[Name, Any] = {(SETTINGS, name): Settings()[name] for name in Settings.NAMES}
        self._found |= {(JOB, name): value for name, value in _attributes(job).items()}
        self._found |= {(ARGUMENTS, key): value for key, value in arguments.items()}
        self._meet(kind)
        while new := [name for name in self._found if name not in self.values]:
            for name in new:
                self._add(name, self._found[name])
            self._find_globals()
            for one in list(self.objects()) if "__subclasses__" in self.used else ():
                for subclass in type.__subclasses__(one) if issubclass(type(one), type) and is_definition(one) else ():
                    self._meet(subclass)

    def _add(self, name: Name, value: Any) -> None:
        digest, _, self._objects[name], unreadable = trace(value, self._job)
        self.unreadable |= dict.fromkeys(map(id, unreadable), name)
        self.values[name], self.marks[name] = value, Mark.of(name, value, digest)
        if (library := library_of(value)) and self._libraries.setdefault(library._handle, name) == name:
            self._found[*name, STATICS] = read_statics(library)
        if _is_a_getter_with_a_value(value):
            self._found[*name, CACHED] = value()
        for one in self._objects[name]:
            self._meet(one)
            if issubclass(type(one), ModuleType):
                self._held.add(vars(one).get("__name__", ""))

    def _meet(self, one: Any) -> None:
        if type(one) is CodeType:
            self.used.update(one.co_names, texts := [text for text in one.co_consts if type(text) is str])
            self._hold(_named_by(one, "IMPORT_"))
            self._hold(texts if {"import_module", "__import__", "modules"}.intersection(one.co_names) else ())
        elif issubclass(type(one), ModuleType):
            if (name := vars(one).get("__name__")) in sys.modules:
                self.modules[name] = sys.modules[name]
        elif type(one) is FunctionType and has_own_code(one):
            self.used.add(one.__name__)
            self._meet(module_of(one))
            if {"globals", "eval", "exec"}.intersection(_named_by(one.__code__, "LOAD_GLOBAL")):
                self._held.add(one.__globals__.get("__name__", ""))
        elif type(one) is np.ufunc:  # one from `frompyfunc` holds the user's function
            for inner in gc.get_referents(one):
                for part in trace(inner, self._job).objects if type(inner) is FunctionType else ():
                    self._meet(part)
        if is_definition(one):
            self._meet_definition(one)

    def _meet_definition(self, one: Any) -> None:
        number = self._definitions.setdefault(one, len(self._definitions))
        future_home = one.__module__, one.__qualname__
        if home := future_home if one is self._unbound else home_of(one):
            self._found[home] = one
            self._meet(sys.modules.get(home[0]))
        self._found |= {(home or (number,)) + keys: member for keys, member in _members(one)}
        for base in getattr(one, "__bases__", ()):
            self._meet(base)

    def _find_globals(self) -> None:
        """A submodule counts too, since a rank must import it."""
        searched: set[str] = set()
        while new := sorted(self.modules.keys() - searched):
            searched.update(new)
            for home in new:
                members = vars(self.modules[home])
                for name in sorted(self.used & members.keys() | self._unnamed_globals(home)):
                    self._meet(sys.modules.get(f"{home}.{name}"))
                    if is_own(self.modules[home]) and not name.startswith("__"):
                        self._found[home, name] = members[name]

    def _unnamed_globals(self, home: str) -> set[str]:
        """Code that holds one of the user's modules, or its namespace, can read a global without naming it."""
        module = self.modules[home]
        if not is_own(module) or home not in self._held:
            return set()
        members = {name: one for name, one in vars(module).copy().items() if not name.startswith("__")}
        if self.used.isdisjoint(_LOOK_UPS):  # so only a package can read them, as `format` and `json` do
            return {name for name, one in members.items() if type(one) in PLAIN}
        return {
            name
            for name, one in members.items()
            if not issubclass(type(one), ModuleType) and not (callable(one) and getattr(one, "__name__", "") == name)
        }

    def _hold(self, names: Iterable[str]) -> None:
        """Adds the user's modules that an import of these names, perhaps a relative one, may give."""
        last_parts = {part for name in names for part in name.split(".")}
        for name, module in sys.modules.copy().items() if last_parts else ():
            if name.rpartition(".")[2] in last_parts and is_own(module):
                self._held.add(name)
                self._meet(module)

    def objects(self) -> Iterator[Any]:
        return (one for objects in self._objects.values() for one in objects)

    def namesakes(self) -> set[Name]:
        """The script's unreadable globals that were found only because some attribute has the same name."""
        found = {name for name in self.unreadable.values() if name[:-1] == ("__main__",)}
        holders = Counter(map(id, self.objects() if found else ()))
        if not found or self.used.intersection(_WAYS_TO_MAIN.split()) or id(sys.modules["__main__"]) in holders:
            return set()
        for code in (one for one in self.objects() if type(one) is CodeType):
            named = (one for one in dis.get_instructions(code) if one.opcode in dis.hasname)
            words = [one.argval for one in named if not one.opname.endswith(("_ATTR", "_METHOD"))]
            found -= {("__main__", word) for word in (*words, *code.co_consts) if type(word) is str}
        return found - {name for identity, name in self.unreadable.items() if holders[identity] > 1}

    def carried_libraries(self) -> list[str]:
        """The paths of those whose static memory is a variable."""
        return [library._name for name in self._libraries.values() if (library := library_of(self.values[name]))]

    def named_modules(self) -> set[str]:
        """All that the code may use, also by an import within a hook."""
        named = self.used & sys.modules.keys() | self.modules.keys()
        for one in self.objects():
            named.add(str((one if issubclass(type(one), type | FunctionType) else type(one)).__module__))
        return named | {f"{home}.{name}" for home in named for name in self.used} & sys.modules.keys()

    def groups(self, names: list[Name]) -> list[list[Name]]:
        """Sorts variables so that any two which share a mutable object are in one group."""
        unshared = set(map(id, singletons(self._job).values()))
        group_of, first_holders = {name: [name] for name in names}, dict[int, Name]()
        for name in names:
            for one in self._objects[name]:
                if id(one) in unshared or not is_mutable(one):
                    continue
                if (other := group_of[first_holders.setdefault(id(one), name)]) is not (own := group_of[name]):
                    other += own
                    group_of |= dict.fromkeys(own, other)
        return list({id(group): group for group in group_of.values()}.values())
