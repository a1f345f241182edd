"""Does for a worker's block, once the job has its result, what Python does as a process ends.

That is to call its `atexit` handlers and its objects' `__del__`, which may write the last of its output.
"""

import atexit
import ctypes
import gc
import sys
import traceback
import weakref
from collections import deque
from collections.abc import Callable
from functools import cache, partial
from types import SimpleNamespace
from typing import Any

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks.background import is_building
from ebbtide.job.ranks.context import Context, process

# A global of the module whose hook has registered them, so that they move. A build registers its own again.
_HOOKS_HANDLERS = "_atexit_handlers"
_HOLDERS = (list, tuple, dict, set, deque, SimpleNamespace)

_unregister = atexit.unregister
_builds_handlers: weakref.WeakKeyDictionary[Context, list[partial[Any]]] = weakref.WeakKeyDictionary()


@cache
def watch() -> None:
    real_register = atexit.register

    def register(function: Any, /, *args: Any, **options: Any) -> Any:
        caller, context = sys._getframe(1), process.current
        if context.index < 0 or not is_users_file(caller.f_code.co_filename):
            return real_register(function, *args, **options)
        real_register(handler := partial(function, *args, **options))
        if is_building():
            _builds_handlers.setdefault(context, []).append(handler)
        else:
            caller.f_globals.setdefault(_HOOKS_HANDLERS, []).append(handler)
        return function

    def unregister(function: Callable[..., Any], /) -> None:
        for handlers in _handlers_of(process.current):
            for at, one in reversed(list(enumerate(handlers))):
                if type(one) is partial and type(one.func) is type(function) and one.func == function:
                    _unregister(handlers.pop(at))
        _unregister(function)

    vars(atexit).update(register=register, unregister=unregister)


def _handlers_of(context: Context) -> list[list[partial[Any]]]:
    of_hooks = (vars(module).get(_HOOKS_HANDLERS, []) for module in context.modules.values())
    return list({id(one): one for one in (_builds_handlers.get(context, []), *of_hooks)}.values())


def take_handlers(context: Context) -> list[partial[Any]]:
    """Takes the block's handlers out of `atexit`. One that a move has lost may be among them."""
    found = [one for handlers in _handlers_of(context) for one in handlers]
    for one in found:
        if type(one) is partial:
            _unregister(one)
    _builds_handlers.pop(context, None)
    return found


def end(context: Context, roots: list[Any]) -> None:
    """The context must be the current one. `roots` hold the block's objects, besides its globals."""
    for handler in reversed(take_handlers(context)):
        try:
            handler()
        except BaseException:
            print(f"Exception ignored in atexit callback:\n{traceback.format_exc()}", end="", file=sys.stderr)
    values = [value for module in context.modules.values() for value in vars(module).values()]
    classes = {id(one): one for one in values if issubclass(type(one), type) and one.__module__ in context.modules}
    if any(hasattr(cls, "__del__") for cls in classes.values()):
        for one in _holders_first([*roots, *values], classes):
            if id(type(one)) in classes:
                ctypes.pythonapi.PyObject_CallFinalizer(ctypes.py_object(one))  # so Python will not call it again


def _holders_first(roots: list[Any], classes: dict[int, type]) -> list[Any]:
    """The containers and the instances of these classes that the roots lead to, each before those that it holds."""
    found, seen, stack = list[Any](), set[int](), [(root, False) for root in roots]
    while stack:
        one, is_done = stack.pop()
        if is_done:
            found.append(one)
        elif id(one) not in seen and (id(type(one)) in classes or issubclass(type(one), _HOLDERS)):
            seen.add(id(one))
            stack += [(one, True), *((part, False) for part in gc.get_referents(one))]
    return found[::-1]
