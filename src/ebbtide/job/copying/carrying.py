"""Packs a job in the caller of `ebbtide.run`, and makes it again in each rank."""

import importlib
import os
import pickle
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial, reduce
from pathlib import Path
from typing import Any

from ebbtide.job import construction
from ebbtide.job.api import Job, JobError
from ebbtide.job.copying import libraries, pickling, recording, unreadable
from ebbtide.job.copying.recording import Capture, Change, Variable
from ebbtide.job.copying.settings import Settings
from ebbtide.job.copying.survey import (
    ARGUMENTS,
    JOB,
    SETTINGS,
    Mark,
    Name,
    home_of,
    read,
    shown,
    singletons,
    trace,
    write,
)
from ebbtide.job.fingerprints import is_own
from ebbtide.job.loading.program import new_main, run_as_main
from ebbtide.job.process import fresh

_ABSENT = LookupError, AttributeError, ValueError, TypeError
_OF_ITS_PROCESS = "you have changed it, but each block has its own, as with a rank's number or an unseeded generator"
_OF_A_PACKAGE = "you have changed it within an installed package, and the blocks use it"
_IN_COMMON = "the job uses it, and so does code of yours that they do not repeat, such as a main block"
_is_importing = False


class _ReachedRun(BaseException):
    """Ends the import of a script that calls `ebbtide.run` outside a main block."""


@dataclass(frozen=True)
class _Import:
    """How the caller's process came by the job's modules."""

    path: list[str]
    argv: list[str]
    script: str | None  # the file of `__main__`, if the job needs that
    package: str | None
    modules: list[str]

    def repeat(self) -> None:
        global _is_importing
        sys.path[:], sys.argv[:], _is_importing = self.path, self.argv, True
        try:
            with suppress(_ReachedRun):
                run_as_main(self.script, self.package) if self.script else new_main()
            for name in self.modules:
                importlib.import_module(name)
        except BaseException as error:
            raise JobError.caused_by(error, "a new process could not import the job") from error
        _is_importing = False


@dataclass(frozen=True)
class _Copy:
    """All that a rank needs to make its job object."""

    importing: _Import
    definitions: bytes
    imported: dict[Name, bytes]  # the variables' digests after a fresh import
    unsettled: set[Name]  # those that the import itself changes after it has defined the job
    before: Capture
    arguments: list[int | str] | None
    constructed: dict[Name, bytes]  # their digests in the caller, when its constructor returned
    after: Capture
    removed: list[Name]
    in_packages: list[libraries.Difference]
    is_the_newest: bool  # no other job's constructor has run since this one's
    unchanged: list[str]


class _Variables:
    """Reads and writes this process's variables by name."""

    def __init__(self, definitions: list[Any], job: Job | None = None) -> None:
        self.definitions, self.job, self.arguments = definitions, job, dict[Any, Any]()

    def find(self, name: Name) -> Any:
        root, roots = name[0], {JOB: self.job, ARGUMENTS: self.arguments, SETTINGS: Settings()}
        holders: Any = self.definitions if isinstance(root, int) else roots if root in roots else sys.modules
        return reduce(read, name[1:], holders[root])

    def digest(self, name: Name) -> bytes | None:
        try:
            value = self.find(name)
        except _ABSENT:
            return None
        return trace(value, self.job).digest

    def take(self, capture: Capture, usual: Mapping[Name, bytes], unsettled: set[Name]) -> None:
        """Takes over the caller's changes. `usual` has the digests that its variables had without them."""
        taken: set[Name] = set()
        # A definition is bound before its members are looked up.
        for group, pickled in sorted(capture.groups, key=lambda item: max(len(one.name) for one in item[0])):
            own = {one.name: self.digest(one.name) for one in group}
            due = [one for one in group if _is_due(one, own[one.name], usual.get(one.name), one.name in unsettled)]
            obstacles = [(one.name, _OF_ITS_PROCESS) for one in group if _is_own(one, own[one.name], usual)]
            if isinstance(pickled, str):
                obstacles = [(one.name, pickled) for one in due]
            # A job on a cluster does not see what another job's constructor has done, so that need not be carried.
            if obstacles and any(one.change is not Change.BY_CONSTRUCTORS for one in due):
                raise _refusal(*obstacles[0])
            if due and not obstacles and isinstance(pickled, bytes):
                try:
                    arrived = pickling.loads(pickled, self._resolve)
                except pickling.LossyPickleError as error:
                    raise _refusal(due[0].name, str(error)) from None
                for one, value in zip(group, arrived, strict=True):
                    write(self.find(one.name[:-1]), one.name[-1], value)
                taken.update(own)
        for one, first in capture.aliases:
            if first in taken or _is_due(one, self.digest(one.name), usual.get(one.name), one.name in unsettled):
                write(self.find(one.name[:-1]), one.name[-1], self.find(first))

    def _resolve(self, reference: int | str) -> object:
        return self.definitions[reference] if isinstance(reference, int) else singletons(self.job)[reference]


def _is_due(callers: Variable, own: bytes | None, usual: bytes | None, is_unsettled: bool) -> bool:
    """Whether the caller has changed the variable."""
    if callers.change in (Change.IN_PLACE, Change.REBOUND) and not is_unsettled:
        return True
    if usual is None:
        return callers.is_mutable or own != callers.digest
    return own == usual != callers.digest


def _is_own(callers: Variable, own: bytes | None, usual: Mapping[Name, bytes]) -> bool:
    """Whether the variable differs from one process to the next, so that the caller's cannot stand for this rank's."""
    return callers.change is not Change.REBOUND and own not in (usual.get(callers.name, own), callers.digest)


def _refusal(name: Name, why: str, lifted_by: Collection[str] = ()) -> JobError:
    way_out = f". If you have set nothing there that the job needs, pass unchanged={lifted_by}" if lifted_by else ""
    return JobError(
        f"ebbtide.run cannot carry {shown(name)} to the processes that run the blocks ({why}). "
        f"Set it at import or in the job's constructor{way_out}"
    )


def _variables(*captures: Capture) -> Iterator[Variable]:
    for capture in captures:
        yield from (one for group, _ in capture.groups for one in group)
        yield from (one for one, _ in capture.aliases)


def _import_afresh(
    importing: _Import, names: set[Name], installed: list[str]
) -> tuple[dict[Name, bytes], set[Name], libraries.Values, set[str]]:
    """Returns `_Copy.imported`, `_Copy.unsettled`, the values in installed packages, and the modules that have run."""
    importing.repeat()
    repeated = {name for name in sys.modules.copy() if name != "__main__" or importing.script}
    variables = _Variables([])
    digests = {name: digest for name in names if (digest := variables.digest(name))}
    now = {name: Mark.of(name, variables.find(name), digest) for name, digest in digests.items()}
    unsettled = {name for name in now if recording.marks.get(name, now[name]) != now[name]}
    return digests, unsettled, libraries.fresh_values(installed), repeated


def _import_of(modules: set[str]) -> _Import:
    main = vars(sys.modules["__main__"]) if "__main__" in modules else {}
    script = main["__file__"] if os.path.isfile(main.get("__file__", "")) else None
    importable = [name for name in sorted(modules - {"__main__"}) if getattr(sys.modules.get(name), "__spec__", None)]
    return _Import(list(map(os.path.abspath, sys.path)), sys.argv, script, main.get("__package__"), importable)


def pack(job: Job, unchanged: Collection[str] = ()) -> bytes:
    """Raises JobError if the job cannot be carried. The caller vouches for what it names as `unchanged`."""
    if _is_importing:
        raise _ReachedRun('importing the job calls ebbtide.run; put that under `if __name__ == "__main__":`')
    record = recording.record_of(job)
    after, survey = record.capture_now(job)
    importing, variables = _import_of(record.modules), list(_variables(record.before, after))
    imported, unsettled, in_packages = dict[Name, bytes](), set[Name](), libraries.Values()
    installed, repeated = libraries.installed(survey.named_modules()), set[str]()
    if importing.script or installed or any(is_own(sys.modules[name]) for name in importing.modules):
        imported, unsettled, in_packages, repeated = fresh.call(
            partial(_import_afresh, importing, {one.name for one in variables}, installed), Path.cwd()
        )
    unused = survey.namesakes() - imported.keys()  # a rank has no such variable, so it cannot read a stale one
    if common := sorted({*unreadable.find_common(survey, repeated, unused)} - {*unchanged}):
        raise _refusal((", ".join(common),), _IN_COMMON, [*unchanged, *common])

    as_imported = {one.name for one in variables if imported.get(one.name) == one.digest}
    as_imported -= {one.name for one in variables if one.change is Change.REBOUND} - unsettled
    homes = {id(one): home for one in record.definitions if (home := home_of(one)) in as_imported}
    if isinstance(definitions := pickling.dumps(list(record.definitions), lambda one: homes.get(id(one))), str):
        raise _refusal(("what the job's class uses",), definitions)
    here, reached = _Variables(list(record.definitions), job), {one.name for one in _variables(after)}
    removed = [name for name in record.marks.keys() - reached if not here.digest(name)]
    constructed = {name: mark.digest for name, mark in record.marks.items()}
    differences = [one for one in libraries.differences(in_packages) if one.name.partition(".")[0] not in unchanged]
    changes = record.before.without(unused), record.arguments, constructed, after.without(unused), removed, differences
    copy = _Copy(importing, definitions, imported, unsettled, *changes, record.is_the_newest, [*unchanged])
    return pickle.dumps(copy)


def unpack(packed: bytearray) -> tuple[Job, Callable[[], JobError | None]]:
    """Raises JobError. Also returns a call that tells, after each hook, whether the run must be refused."""
    copy: _Copy = pickle.loads(packed)
    with construction.unrecorded():
        copy.importing.repeat()
        watch = libraries.Watch(copy.in_packages)
        try:
            job = _construct(copy)
        except BaseException as error:
            raise JobError.caused_by(error, "the job could not be constructed again") from error

    def find_refusal(keeps_changed: bool = False) -> JobError | None:
        if name := watch.missed(keeps_changed):
            return _refusal((name,), _OF_A_PACKAGE, [*copy.unchanged, name.partition(".")[0]])
        return None

    if refusal := find_refusal(copy.is_the_newest):
        raise refusal
    return job, find_refusal


def _construct(copy: _Copy) -> Job:
    variables = _Variables(pickling.loads(copy.definitions, _Variables([]).find))
    variables.take(copy.before, copy.imported, copy.unsettled)
    kind: type[Job] = variables.definitions[0]
    args = [variables.arguments[key] for key in copy.arguments or () if isinstance(key, int)]
    kwargs = {key: variables.arguments[key] for key in copy.arguments or () if isinstance(key, str)}
    job = variables.job = object.__new__(kind) if copy.arguments is None else kind(*args, **kwargs)
    variables.take(copy.after, copy.imported | copy.constructed, copy.unsettled - copy.constructed.keys())
    for name in copy.removed:
        with suppress(*_ABSENT):
            delattr(variables.find(name[:-1]), name[-1])
    return job
