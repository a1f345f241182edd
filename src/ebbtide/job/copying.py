"""Takes a job object from the process that calls `ebbtide.run` to the new processes that run its blocks.

A rank does what it would do on a cluster: it imports the job's module and calls the constructor. Two sets of changes
are carried to it by `pickle`. Before the constructor, it gets the globals in which the caller differed from a fresh
import. Afterwards it gets the attributes and globals that the caller has changed since. What cannot be carried is
refused. See journal/starting-from-a-state.md.
"""

import importlib
import io
import marshal
import os
import pickle
import random
import sys
import weakref
from collections.abc import Callable, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial, reduce
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle  # type: ignore[import-untyped]
import numpy as np

from ebbtide.job.api import Job, JobError
from ebbtide.job.construction import random_is_seeded
from ebbtide.job.fingerprints import fingerprint, has_own_code, is_own, public_globals
from ebbtide.job.loading.program import run_as_main
from ebbtide.job.process import fresh
from ebbtide.job.process.position import tracker

Name = tuple[str, ...]  # a module's name or `_JOB`, and then one or two attributes
_JOB = "self"
_FUNCTION_MEMBERS = "__name__", "__qualname__", "__module__", "__defaults__", "__kwdefaults__"
_records: dict[int, "_Record"] = {}
_is_constructing = ContextVar("is_constructing", default=False)


def _globals_of(roots: list[Any]) -> dict[Name, Any]:
    """The globals and class attributes of the user's modules that these objects lead to."""
    found: dict[Name, Any] = {}
    seen: set[str] = set()
    while new := sorted(fingerprint(roots, most_objects=None).modules & sys.modules.keys() - seen):
        seen.update(new)
        own = [name for name in new if is_own(sys.modules[name]) and "__file__" in vars(sys.modules[name])]
        added = {(home, name): value for home in own for name, value in public_globals(sys.modules[home]).items()}
        for place, value in added.items():
            found[place] = value
            if issubclass(type(value), type) and (value.__module__, value.__qualname__) == place:
                found |= {(*place, key): one for key, one in vars(value).items() if not key.startswith(("__", "_abc_"))}
        roots = list(added.values())
    return found


def _digests(variables: Mapping[Name, Any]) -> dict[Name, bytes]:
    """A class counts only by its name, since its attributes are variables of their own."""
    shown = {name: value.__qualname__ if issubclass(type(value), type) else value for name, value in variables.items()}
    return {name: fingerprint(value, most_objects=None).digest for name, value in shown.items()}


def _seeded_generators() -> dict[str, Any]:
    """A generator that the caller has not seeded is left unseeded in each block, as it is on a cluster."""
    states: dict[str, Any] = {"random": random.getstate()} if random_is_seeded() else {}
    if np.random.get_bit_generator().seed_seq is None:  # type: ignore[attr-defined]
        states["numpy.random"] = np.random.get_state(legacy=False)
    return states


def _set_generators(states: Mapping[str, Any]) -> None:
    for name, state in states.items():
        random.setstate(state) if name == "random" else np.random.set_state(state)


class _Pickler(pickle.Pickler):
    """Refers to `named` objects by name, and to code by its place in `code`, to which it adds."""

    def __init__(self, file: io.BytesIO, named: Mapping[int, Name], code: list[Any]) -> None:
        super().__init__(file)
        self._named, self._code = named, code

    def persistent_id(self, obj: Any) -> Name | int | None:
        if issubclass(type(obj), ModuleType) or (issubclass(type(obj), type | FunctionType) and has_own_code(obj)):
            self._code.append(obj)
            return len(self._code) - 1
        return None if type(obj) in (type(None), bool, int, float, str, bytes, tuple) else self._named.get(id(obj))

    def reducer_override(self, obj: Any) -> Any:
        """A view of an array stays one."""
        if type(obj) is np.ndarray and type(base := obj.base) is np.ndarray and base.flags.forc and obj.size:
            return np.ndarray, (obj.shape, obj.dtype, base, obj.ctypes.data - base.ctypes.data, obj.strides)
        return NotImplemented


class _Record:
    """What the caller's process was like just before and just after it constructed a job."""

    def __init__(self, job: Job, arguments: tuple[tuple[Any, ...], dict[str, Any]]) -> None:
        self.code: list[Any] = [type(job)]
        self.generators = _seeded_generators()
        self._roots = [*type(job).__mro__, *arguments[0], *arguments[1].values()]
        before = self.variables(job)
        named = {id(value): name for name, value in reversed(before.items())}
        self.digests_before = _digests(before)
        self.arguments = self.dump(arguments, named)
        self.before: dict[Name, bytes | str] = {}
        for name, value in before.items():
            is_first_name = named[id(value)] == name and named.pop(id(value))
            self.before[name] = self.dump(value, named)
            if is_first_name:
                named[id(value)] = name

    def conclude(self, job: Job) -> None:
        after = self.variables(job)
        self.after = {name: (id(after[name]), digest) for name, digest in _digests(after).items()}
        self.generators_after = fingerprint(_seeded_generators())

    def variables(self, job: Job) -> dict[Name, Any]:
        """The job's attributes, and the globals that some code names. The others belong to the script's main block."""
        found = _globals_of(self._roots)
        used = fingerprint([job, self._roots, *found.values()], most_objects=None).names
        return {name: found[name] for name in found if name[-1] in used or len(name) > 2} | {
            (_JOB, name): value for name, value in vars(job).items()
        }

    def dump(self, value: Any, named: Mapping[int, Name]) -> bytes | str:
        """The pickle, or else why there can be none."""
        try:
            _Pickler(file := io.BytesIO(), named, self.code).dump(value)
        except Exception as error:  # a library may refuse `pickle` with any error
            return repr(error)
        return file.getvalue()


def construct(constructor: Callable[..., None], job: Job, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
    """Calls the `__init__` of a job's class, so that `pack` can take the object."""
    if tracker.in_job or _is_constructing.get():  # Ebbtide constructs it, or this is a base class's constructor
        return constructor(job, *args, **kwargs)
    record, token = _Record(job, (args, kwargs)), _is_constructing.set(True)
    try:
        constructor(job, *args, **kwargs)
    finally:
        _is_constructing.reset(token)
    record.conclude(job)
    _records[id(job)] = record
    weakref.finalize(job, _records.pop, id(job), None)


class _ReachedRun(BaseException):
    """Ends the import of a script that calls `ebbtide.run` outside a main block."""


@dataclass(frozen=True)
class _Import:
    """How the caller's process came by the user's modules."""

    path: list[str]
    argv: list[str]
    script: str | None  # the file of `__main__`, if the job needs that
    package: str | None
    modules: list[str]

    def repeat(self) -> dict[Name, Any]:
        sys.path[:], sys.argv[:] = self.path, self.argv
        tracker.enter("load")
        try:
            if self.script:
                with suppress(_ReachedRun):
                    run_as_main(self.script, self.package)
            return _globals_of(list(map(importlib.import_module, self.modules)))
        except BaseException as error:
            raise JobError.caused_by(error, "a new process could not import the job") from error
        finally:
            tracker.leave()


class _CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Sends by value the classes and functions that a fresh import of `modules` does not define."""

    def __init__(self, file: io.BytesIO, modules: list[str], in_script: set[str]) -> None:
        super().__init__(file)
        self._homes, self._in_script = {id(vars(sys.modules[name])): name for name in modules}, in_script

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is CodeType:  # cloudpickle would drop its file's name, which tracebacks need
            return marshal.loads, (marshal.dumps(obj),)
        if type(obj) is CellType:  # it is filled afterwards, since it may hold its own function
            with suppress(ValueError):
                return _empty_cell, (), (None, {"cell_contents": obj.cell_contents})
        if issubclass(type(obj), type | FunctionType):
            is_global = getattr(sys.modules.get(obj.__module__), obj.__qualname__, None) is obj
            if is_global and (obj.__module__ != "__main__" or obj.__qualname__ in self._in_script):
                return NotImplemented
        # Such a function must use its module's globals, where cloudpickle would give it a copy of them.
        if type(obj) is FunctionType and (home := self._homes.get(id(obj.__globals__))):
            members = {name: getattr(obj, name) for name in _FUNCTION_MEMBERS}
            return _function, (obj.__code__, home, obj.__closure__), (vars(obj), members)
        return super().reducer_override(obj)


def _empty_cell() -> CellType:
    return CellType()


def _function(code: CodeType, module: str, closure: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(code, vars(sys.modules[module]), closure=closure)


def _probe(importing: _Import, _: fresh.Progress) -> tuple[dict[Name, bytes], set[str]]:
    return _digests(importing.repeat()), set(vars(sys.modules["__main__"])) if importing.script else set()


@dataclass(frozen=True)
class _Copy:
    """All that a rank needs to make its job object."""

    importing: _Import
    code: bytes
    before: dict[Name, tuple[bytes | None, bytes | str]]  # each with its digest after a fresh import, if it had one
    generators: dict[str, Any]
    arguments: bytes | str
    after: bytes
    removed: list[Name]
    generators_after: dict[str, Any]


def pack(job: Job) -> bytes:
    """Raises JobError if a change cannot be carried."""
    if tracker.in_job:
        raise _ReachedRun('importing the job calls ebbtide.run; put that under `if __name__ == "__main__":`')
    if not (record := _records.get(id(job))):  # its class has no constructor, or the object is a copy
        record = _Record(bare := object.__new__(type(job)), ((), {}))
        record.conclude(bare)
        record.arguments = pickle.dumps(None)
    now = record.variables(job)
    digests = _digests(now)
    changed = {name: now[name] for name in now if record.after.get(name) != (id(now[name]), digests[name])}
    named = {id(now[name]): name for name in now if name not in changed} | {id(job): (_JOB,)}
    if isinstance(after := record.dump(changed, named), str):
        raise _refusal(next(name for name in changed if isinstance(record.dump(now[name], named), str)), after)

    modules = sorted({name[0] for name in _globals_of(record.code)})
    main = vars(sys.modules["__main__"]) if "__main__" in modules else {}
    path = list(map(os.path.abspath, sys.path))
    importing = _Import(path, sys.argv, main.get("__file__"), main.get("__package__"), modules)
    imported, in_script = fresh.call(partial(_probe, importing), "") if modules else ({}, set())
    try:
        _CodePickler(code := io.BytesIO(), modules, in_script).dump(record.code)
    except Exception as error:
        raise _refusal(("what the job's class uses",), repr(error)) from None
    differing = [name for name, digest in record.digests_before.items() if imported.get(name) != digest]
    generators = _seeded_generators()
    copy = _Copy(
        importing,
        code.getvalue(),
        {name: (imported.get(name), record.before[name]) for name in differing},
        record.generators,
        record.arguments,
        after,
        [name for name in record.after if name not in now],
        generators if fingerprint(generators) != record.generators_after else {},
    )
    return pickle.dumps(copy)


def _refusal(name: Name, why: str) -> JobError:
    return JobError(
        f"ebbtide.run cannot carry {'.'.join(name).removeprefix('__main__.')} to the processes that run the blocks "
        f"({why}). Make it at import or in the job's constructor"
    )


class _Unpacker:
    """Makes the job object in a rank."""

    def __init__(self, copy: _Copy) -> None:
        self._copy, self._job = copy, None
        own = _digests(copy.importing.repeat())
        # A global that differs from one fresh import to the next, as an unseeded generator does, stays this rank's own.
        self._due = {name: value for name, (imported, value) in copy.before.items() if own.get(name) == imported}
        self._code = pickle.loads(copy.code)

    def build(self) -> Job:
        copy = self._copy
        for name in list(self._due):
            self._find(name)
        _set_generators(copy.generators)
        arguments, kind = self._load(("the constructor's arguments",), copy.arguments), self._code[0]
        self._job = kind(*arguments[0], **arguments[1]) if arguments else object.__new__(kind)
        for name, value in self._load((), copy.after).items():
            setattr(self._find(name[:-1]), name[-1], value)
        for name in copy.removed:
            with suppress(AttributeError):
                delattr(self._find(name[:-1]), name[-1])
        _set_generators(copy.generators_after)
        assert isinstance(self._job, Job)
        return self._job

    def _find(self, name: Name | int) -> Any:
        if isinstance(name, int):
            return self._code[name]
        if name in self._due:
            setattr(self._find(name[:-1]), name[-1], self._load(name, self._due.pop(name)))
        return reduce(getattr, name[1:], self._job if name[0] == _JOB else sys.modules[name[0]])

    def _load(self, name: Name, pickled: bytes | str) -> Any:
        if isinstance(pickled, str):
            raise _refusal(name, pickled)
        return type("Unpickler", (pickle.Unpickler,), {"persistent_load": self._find})(io.BytesIO(pickled)).load()


def unpack(packed: bytearray) -> Job:
    """Raises JobError."""
    unpacker = _Unpacker(pickle.loads(packed))
    tracker.enter("load")
    try:
        return unpacker.build()
    except BaseException as error:
        raise JobError.caused_by(error, "the job could not be constructed again") from error
    finally:
        tracker.leave()
