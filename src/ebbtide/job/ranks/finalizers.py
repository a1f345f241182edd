"""Frees a block that is no longer needed while its own static variables are in place.

Its finalizers may call a compiled library. Left to the collector, they would act on whichever block ran just then.
"""

import gc
import sys
import threading
import weakref
from types import FunctionType, ModuleType
from typing import Any

from ebbtide.job.ranks import c_pools, compiled_modules, garbage, native
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.objects import is_plain

_dropped: list[tuple[Context, dict[str, Any]]] = []
_kept: list[Any] = []
_DEPTH = 5
_collecting = [False]
gc.callbacks.insert(0, lambda phase, _: _collecting.__setitem__(0, phase == "start"))


def may_have_any(context: Context) -> bool:
    values = [value for module in context.modules.values() for value in vars(module).values()]
    return compiled_modules.has_compiled_modules() or any(
        value is weakref or value is weakref.finalize or (issubclass(type(value), type) and hasattr(value, "__del__"))
        for value in values
    )


def never_finalize(copies: list[Any]) -> None:
    """For copies that no constructor has made, so that a finalizer would undo what another object has set up."""
    level = copies if native.libraries() else []
    for _ in range(_DEPTH):
        _kept.extend(one for one in level if hasattr(type(one), "__del__") and is_plain(one.__class__))
        level = gc.get_referents(*(one for one in level if not issubclass(type(one), type | ModuleType | FunctionType)))


def drop(context: Context, holder: dict[str, Any]) -> None:
    """`holder` has the last references to the block's objects. It is emptied now, or at the next `free_dropped`."""
    if not sys.is_finalizing() and native.libraries() and (garbage.has_met_any(context) or may_have_any(context)):
        _dropped.append((context, dict(holder)))
        holder.clear()
        free_dropped()


def free_dropped() -> None:
    while _dropped and not _collecting[0] and threading.get_ident() == process.thread:
        context, holder = _dropped.pop()
        former = process.current
        c_pools.hand_over(context, context)
        context.enter()
        context.capture()
        bare = context.bare_copy()
        c_pools.hand_over(context, bare)
        bare.enter()
        context.forget_objects()
        holder.clear()
        garbage.forget(context)
        gc.collect()
        former.enter()
