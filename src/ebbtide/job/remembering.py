"""`ebbtide.once` in a rank."""

import fcntl
import gc
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

import numpy as np

from ebbtide.job import sharing
from ebbtide.job.api import JobError
from ebbtide.job.fingerprints import MOST_OBJECTS, PLAIN, Walk, walk
from ebbtide.job.introspection import is_own
from ebbtide.job.piecewise import owner

T = TypeVar("T")
_TOOLS = ("SuperLU", "lock", "RLock", "Connection")  # `once` keeps these, though it cannot see into them
_IDLE_BYTES = 16 << 20  # of values that the last step has not used
_TOOL_BYTES = 4 << 20  # what a value counts for if its size is unknown
_CALL_BYTES = 1 << 10

_Key = tuple[object, str]  # the function's code, and its arguments' checksum


class _Call(NamedTuple):
    """A call of `once` in a hook, with what shows whether it still holds."""

    value: Any
    of_function: bytes  # a fingerprint of all that the function can see: its object, its closure and its globals
    of_value: bytes
    ties: list[tuple[int, int]]
    size: int
    has_outlet: bool  # to repeat the call would empty a file


_calls: dict[_Key, _Call] = {}  # in the order of their last use
_used: set[_Key] = set()  # since the last boundary


def once(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`. A hook's call is not repeated while its function, arguments and value stay the same."""
    if not sharing.is_constructed():
        return function(*args)
    key = getattr(function, "__code__", function), sharing.checksum_of_arguments(args, "in a hook, ebbtide.once")
    sees = _all_seen_by(function)
    value: T
    _used.add(key)
    if (last := _calls.get(key)) and last.of_function == sees.digest:
        if not sees.is_whole:
            raise JobError(
                "ebbtide.once cannot tell whether its function would do the same again, since that uses something "
                "that cannot be read, such as an open file. Call it in the constructor, or keep its value on `self`"
            )
        holds = _all_in(last.value)
        if holds.digest == last.of_value and (last.has_outlet or _ties(sees, args, holds) == last.ties):
            _calls[key] = _calls.pop(key, last)
            value = last.value
            return value
    outlets, modules = _outlets(), set(sys.modules)
    value = function(*args)
    if any(is_own(sys.modules.get(name)) for name in set(sys.modules) - modules):
        sees = _all_seen_by(function)  # the function's first import of a module is no change to what it sees
    holds, has_outlet = _all_in(value), bool(_outlets() - outlets)
    _calls.pop(key, None)
    # A hook could use up an iterator or a queue unseen, so those are made anew.
    if has_outlet or all(type(part).__name__ in _TOOLS for part in holds.unreadable):
        _calls[key] = _Call(value, sees.digest, holds.digest, _ties(sees, args, holds), _size(value, holds), has_outlet)
    return value


def forget_idle_calls() -> None:
    """Ends a step. The calls that it has used are kept, and so is the newest of each function."""
    room, functions = _IDLE_BYTES, set()
    for key, call in reversed(list(_calls.items())):
        function = getattr(key[0], "func", key[0])  # a step may make a new `partial` each time
        if function in functions and key not in _used and not call.has_outlet and (room := room - call.size) < 0:
            _calls.pop(key, None)
        functions.add(function)
    _used.clear()


def _all_seen_by(function: object) -> Walk:
    return walk(function, with_globals=True, most_objects=MOST_OBJECTS)


def _all_in(value: object) -> Walk:
    return walk(value)


def _ties(sees: Walk, args: tuple[Any, ...], holds: Walk) -> list[tuple[int, int]]:
    """The place and address of each input that the value holds or views. An equal copy cannot stand in for those."""
    held = {id(owner(one)) for one in holds.objects}
    return [
        (place, one.ctypes.data if issubclass(type(one), np.ndarray) else id(one))
        for place, one in enumerate(sees.objects + _all_in(args).objects)
        if _can_change(one) and id(owner(one)) in held
    ]


def _can_change(one: object) -> bool:
    kind: Any = type(one)
    return one is not None and not callable(one) and kind.__hash__ in (None, object.__hash__)


def _size(value: object, holds: Walk) -> int:
    plain = [one for one in (value, *gc.get_referents(value, *holds.objects)) if type(one) in PLAIN]
    parts = {id(one): one for one in map(owner, holds.objects + plain)}
    return _CALL_BYTES + sum(map(sys.getsizeof, parts.values())) + _TOOL_BYTES * len(holds.unreadable)


def _outlets() -> set[int]:
    """The descriptors that are open for writing."""
    found = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):  # that of the listing is closed by now
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                found.add(descriptor)
    return found
