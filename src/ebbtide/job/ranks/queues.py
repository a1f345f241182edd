"""Copies a `SimpleQueue` or an event for the blocks of `ebbtide.run`, unless something that they share may use it."""

import gc
import threading
from collections.abc import Container
from queue import SimpleQueue
from types import BuiltinMethodType, MethodType, ModuleType
from typing import Any

from ebbtide.job.ranks import objects, resources

KINDS = (SimpleQueue, threading.Event)
_HOLDERS = (dict, list, tuple, MethodType, BuiltinMethodType)
_PLAIN_PACKAGES = ("builtins", "collections", "ebbtide", "functools", "types")


def entries(obj: Any) -> dict[Any, Any]:
    """As `objects.entries`. A queue is read by emptying it, so there are none while another thread runs."""
    if threading.active_count() > 1:
        return {}
    if type(obj) is not SimpleQueue:
        return {(0,): obj.is_set()}
    fill(obj, found := {(place,): obj.get() for place in range(obj.qsize())})
    return found


def fill(obj: Any, new: dict[Any, Any]) -> None:
    if type(obj) is not SimpleQueue:
        return resources.set_contents(obj, any(new.values()))
    while not obj.empty():
        obj.get()
    for label in sorted(new):
        obj.put(new[label])


def _is_librarys(holder: Any, own: Container[str]) -> bool:
    home = str(holder.__name__ if type(holder) is ModuleType else type(holder).__module__)
    if home in own:
        return objects.kind_of(holder, own) is objects.Kind.HANDLE  # such as a subclass of a log handler
    return home.partition(".")[0] not in _PLAIN_PACKAGES


def is_jobs_alone(obj: Any, own: Container[str]) -> bool:
    """Whether it is one of these, and neither another thread nor a library can reach it."""
    if type(obj) not in KINDS or threading.active_count() > 1:
        return False
    holders = gc.get_referrers(obj)
    holders += gc.get_referrers(*(one for one in holders if type(one) in _HOLDERS))
    return not any(_is_librarys(one, own) for one in holders)
