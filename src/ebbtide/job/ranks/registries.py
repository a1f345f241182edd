"""Takes a block that leaves out of the tables of `atexit` and ctypes, which would keep its globals for good."""

import atexit
import ctypes
import sys
import weakref
from collections.abc import Callable
from functools import cache
from types import FunctionType
from typing import Any

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import finalizers, objects
from ebbtide.job.ranks.context import Context, process

_CODE = (FunctionType, property, classmethod, staticmethod)

_handlers: weakref.WeakKeyDictionary[Context, list[Callable[..., Any]]] = weakref.WeakKeyDictionary()


@cache
def watch() -> None:
    real = atexit.register

    def register(function: Any, /, *args: Any, **options: Any) -> Any:
        if process.current.index >= 0 and is_users_file(sys._getframe(1).f_code.co_filename):
            _handlers.setdefault(process.current, []).append(function)
        return real(function, *args, **options)

    vars(atexit)["register"] = register


def forget(context: Context) -> None:
    for function in _handlers.pop(context, ()):
        atexit.unregister(function)
    values = [value for module in context.modules.values() for value in vars(module).values()]
    own = {id(one) for one in values if issubclass(type(one), type) and one.__module__ in context.modules}

    def is_own(key: Any) -> bool:
        return is_own(key._type_) if isinstance(getattr(key, "_type_", None), type) else id(key) in own

    if sys.version_info < (3, 14):  # since then a class holds its own pointer type
        for key in list(filter(is_own, pointers := vars(ctypes)["_pointer_type_cache"])):
            del pointers[key]
    if finalizers.may_have_any(context):  # which may still call the block's code
        return
    # The collector cannot see the arguments of a callback's type. So their classes are made to lead nowhere.
    signatures = list(vars(ctypes)["_c_functype_cache"])
    if any(is_own(one) for returned, arguments, _ in signatures for one in (returned, *arguments)):
        for cls in (one for one in values if id(one) in own and issubclass(one, objects.CTYPES)):
            for name in [name for name, one in vars(cls).items() if type(one) in _CODE]:
                setattr(cls, name, None)
