"""Lets `ebbtide.run` see each definition of a job's class and each call of its constructor, which it must repeat."""

import os
import random
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from types import FunctionType
from typing import Any

# Returns `job.copying.recording`. The package sets it, since that module needs `Job`, and NumPy too.
load_recorder: Any = None

unseeded_states = [random.getstate()]  # the last is this process's
os.register_at_fork(after_in_child=lambda: unseeded_states.append(random.getstate()))

_is_recording = ContextVar("is_recording", default=True)


@contextmanager
def unrecorded() -> Iterator[None]:
    """Surrounds Ebbtide's own construction of a job."""
    token = _is_recording.set(False)
    try:
        yield
    finally:
        _is_recording.reset(token)


def on_definition(kind: type) -> None:
    if _is_recording.get() and not kind.__module__.startswith("ebbtide."):
        load_recorder().on_definition(kind)


def before_construction(kind: Any) -> None:
    """The constructor is wrapped only now, since `dataclass` adds one after the class's definition."""
    constructor = kind.__init__
    if not _is_recording.get() or constructor is object.__init__ or unwrapped(constructor) is not constructor:
        return

    @wraps(constructor)
    def construct(job: Any, /, *args: Any, **kwargs: Any) -> None:
        if _is_recording.get():
            load_recorder().construct(constructor, job, args, kwargs)
        else:
            constructor(job, *args, **kwargs)

    kind.__init__ = construct


def unwrapped(member: Any) -> Any:
    """A member of a class as the user has written it."""
    is_wrapper = type(member) is FunctionType and member.__globals__ is globals()
    return member.__wrapped__ if is_wrapper else member
