"""Notes how each job object was constructed, so that `ebbtide.run` can construct it again for each block."""

import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    from ebbtide.job.ranks.effects import Effects


class Record(NamedTuple):
    """How one job object was constructed."""

    arguments: tuple[tuple[Any, ...], dict[str, Any]]
    checksums: dict[str, bytes]  # a hash of each attribute, as the constructor left it
    effects: "Effects"


_records: dict[int, Record] = {}
_recording = ContextVar("recording", default=True)


@contextmanager
def unrecorded() -> Iterator[None]:
    token = _recording.set(False)
    try:
        yield
    finally:
        _recording.reset(token)


def construct(constructor: Callable[..., None], job: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
    """Calls the `__init__` of a job's class, so that `record_of` knows the object."""
    if not _recording.get():
        return constructor(job, *args, **kwargs)
    from ebbtide.job.ranks.effects import Effects  # it imports NumPy, which `ebbtide` itself does without

    effects = Effects(job, (args, kwargs))
    with unrecorded(), effects.c_memory.watching():  # the constructors of its base classes
        constructor(job, *args, **kwargs)
    effects.conclude()
    _records[id(job)] = Record((args, kwargs), checksums_of(job, vars(job)), effects)
    weakref.finalize(job, _records.pop, id(job), None)


def record_of(job: Any) -> Record | None:
    return _records.get(id(job))


def checksums_of(job: Any, values: dict[Any, Any]) -> dict[Any, bytes]:
    from ebbtide.job.ranks.heap import size_at
    from ebbtide.job.ranks.inventory import pointers_in
    from ebbtide.job.ranks.objects import Fingerprint, is_users_compiled_class

    def name_of(obj: Any) -> str | None:
        unchanging = type(obj).__name__ in ("SuperLU", "CPUDispatcher", "Logger")  # blocks need not construct these
        if is_users_compiled_class(type(obj)) and any(map(size_at, pointers_in(obj).values())):
            return str(id(obj))  # a copy would part from the views of its memory
        return "self" if obj is job else type(obj).__name__ if unchanging else None

    checksums = {name: Fingerprint([value], (), name_of) for name, value in values.items()}
    # What cannot be copied counts by its identity, so that each block has to construct its own.
    return {
        name: checksum.digest + b"%d" % (0 if checksum.savable else id(values[name]))
        for name, checksum in checksums.items()
    }
