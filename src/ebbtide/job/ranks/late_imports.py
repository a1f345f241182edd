"""Tells a block when one of its hooks has imported a module, before that hook can change the module's globals."""

import threading
import weakref
from collections.abc import Callable
from importlib.machinery import SourceFileLoader
from types import ModuleType
from typing import Any

from ebbtide.job.ranks.context import Context, process

_listeners: weakref.WeakKeyDictionary[Context, Any] = weakref.WeakKeyDictionary()
_importing: weakref.WeakSet[Context] = weakref.WeakSet()


def listen(context: Context, method: Callable[[], object] | None) -> None:
    """The method is called after each outermost import of the user's modules, while the context is current."""
    _listeners.pop(context, None)
    if method:
        _listeners[context] = weakref.WeakMethod(method)


def install() -> None:
    execute = SourceFileLoader.exec_module

    def exec_module(loader: SourceFileLoader, module: ModuleType) -> None:
        context = process.current
        is_watched = context in _listeners and context not in _importing and threading.get_ident() == process.thread
        if not is_watched or not context.owns(module):
            return execute(loader, module)
        _importing.add(context)
        try:
            execute(loader, module)
        finally:
            _importing.discard(context)
        if listener := _listeners[context]():
            listener()

    SourceFileLoader.exec_module = exec_module  # type: ignore[method-assign, assignment]
