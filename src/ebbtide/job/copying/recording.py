"""Records, in the caller, what a job's variables were when its class was defined and around its constructor."""

import weakref
from collections.abc import Callable, Mapping
from contextvars import ContextVar
from enum import Enum, auto
from typing import Any, NamedTuple

from ebbtide.job.api import Job
from ebbtide.job.copying import pickling
from ebbtide.job.copying.survey import (
    ARGUMENTS,
    JOB,
    Mark,
    Name,
    Survey,
    is_definition,
    is_mutable,
    singletons,
)


class Change(Enum):
    """What has become of a variable since it was last marked."""

    UNKNOWN = auto()  # it had no mark
    NONE = auto()
    BY_CONSTRUCTORS = auto()  # of earlier jobs
    IN_PLACE = auto()
    REBOUND = auto()


class Variable(NamedTuple):
    name: Name
    digest: bytes
    change: Change
    is_mutable: bool


class Capture(NamedTuple):
    """All variables at one moment."""

    groups: list[tuple[list[Variable], bytes | str]]  # each with the pickle of its values, or why there is none
    aliases: list[tuple[Variable, Name]]  # each is bound to the very object of a variable in a group

    def without(self, unused: set[Name]) -> "Capture":
        """Leaves out those of these variables that could only be refused, unless another shares their objects."""
        unused = unused - {first for _, first in self.aliases}
        kept = [item for item in self.groups if isinstance(item[1], bytes) or {one.name for one in item[0]} - unused]
        return Capture(kept, self.aliases)


marks: dict[Name, Mark] = {}  # as of the first definition of a job that reached each, but for what constructors did
_changed_by_constructors: set[Name] = set()
_records: dict[int, "Record"] = {}
_is_constructing = ContextVar("is_constructing", default=False)


def _change(name: Name, value: object, now: Mark, then: Mark | None) -> Change:
    if then is None:
        return Change.UNKNOWN
    if now.identity != then.identity and (now.digest != then.digest or is_mutable(value) or is_definition(value)):
        return Change.REBOUND
    if now.digest != then.digest:
        return Change.IN_PLACE
    return Change.BY_CONSTRUCTORS if name in _changed_by_constructors else Change.NONE


class Record:
    """One job's construction. `arguments` has the positions and keywords of the call, or is None if there was none."""

    def __init__(self, job: Job, arguments: Mapping[int | str, Any] | None) -> None:
        self.definitions: dict[Any, int] = {type(job): 0}
        self.modules: set[str] = set()
        self.arguments = None if arguments is None else list(arguments)
        survey = Survey(type(job), job, self.definitions, arguments or {})
        self.before, self.marks = self._capture(job, survey, marks), survey.marks

    def conclude(self, job: Job) -> None:
        """The constructor has returned."""
        before, self.marks = self.marks, Survey(type(job), job, self.definitions).marks
        for name, mark in before.items():
            if marks.get(name) == mark != self.marks.get(name, mark):
                marks[name] = self.marks[name]
                _changed_by_constructors.add(name)

    def capture_now(self, job: Job) -> tuple[Capture, Survey]:
        survey = Survey(type(job), job, self.definitions)
        return self._capture(job, survey, marks | self.marks), survey

    @property
    def is_the_newest(self) -> bool:
        return next(reversed(_records.values()), self) is self

    def _capture(self, job: Job, survey: Survey, earlier: Mapping[Name, Mark]) -> Capture:
        self.modules.update(survey.modules)
        variables = {
            name: Variable(name, mark.digest, _change(name, value, mark, earlier.get(name)), is_mutable(value))
            for (name, value), mark in zip(survey.values.items(), survey.marks.values(), strict=True)
        }
        # Of several names for one object, the first should be one under which a rank has that object already.
        likely_new = (Change.UNKNOWN, Change.REBOUND)
        first_names, aliases = dict[int, Name](), dict[Name, Name]()
        ordered = sorted(variables.values(), key=lambda v: (v.change in likely_new, v.name[0] in (JOB, ARGUMENTS)))
        for one in ordered:
            if one.is_mutable and (first := first_names.setdefault(id(survey.values[one.name]), one.name)) != one.name:
                aliases[one.name] = first
        own = {id(one): name for name, one in singletons(job).items()}

        def reference(one: Any) -> object:
            return self.definitions.setdefault(one, len(self.definitions)) if is_definition(one) else own.get(id(one))

        groups = [
            ([variables[name] for name in group], pickling.dumps([survey.values[name] for name in group], reference))
            for group in survey.groups([name for name in variables if name not in aliases])
        ]
        return Capture(groups, [(variables[name], first) for name, first in aliases.items()])


def on_definition(kind: type[Job]) -> None:
    if "<locals>" not in kind.__qualname__:
        for name, mark in Survey(kind, None, {}).marks.items():
            if isinstance(name[0], str):
                marks.setdefault(name, mark)


def construct(constructor: Callable[..., None], job: Job, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
    """Calls the `__init__` of a job's class, and keeps a record for as long as the job lives."""
    if _is_constructing.get():  # this is a base class's constructor
        return constructor(job, *args, **kwargs)
    record, token = Record(job, dict([*enumerate(args), *kwargs.items()])), _is_constructing.set(True)
    try:
        constructor(job, *args, **kwargs)
    finally:
        _is_constructing.reset(token)
    record.conclude(job)
    _records[id(job)] = record
    weakref.finalize(job, _records.pop, id(job), None)


def record_of(job: Job) -> Record:
    """If the job's class has no constructor, or the job is a copy, all its attributes count as set afterwards."""
    return _records.get(id(job)) or Record(object.__new__(type(job)), None)
