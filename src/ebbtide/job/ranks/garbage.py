"""Keeps a live block's cyclic garbage from being finalized while another block's static variables are in place.

For the length of a collection, the objects with finalizers that belong to other blocks are held. So they are collected
only while their own block runs, as they would be in a process of its own.
"""

import gc
import operator
import sys
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from itertools import chain, compress
from types import FunctionType
from typing import Any

from ebbtide.job.ranks import compiled_modules, native
from ebbtide.job.ranks.context import Context, contexts, process

_OLDEST = 2
_MOST_SPARED = 200  # being held ages an object, so after this many a block makes a full collection of its own
_SWITCHES = (Context.enter.__code__, Context.capture.__code__, Context.install.__code__)

_held: dict[Context, list[Any]] = {}  # during a collection
# An old object goes with a young cycle that has its last reference, so those that have been met are held too.
_met: weakref.WeakKeyDictionary[Context, weakref.WeakValueDictionary[int, Any]] = weakref.WeakKeyDictionary()
_spared: weakref.WeakKeyDictionary[Context, int] = weakref.WeakKeyDictionary()
_is_deliberate = [False]


def collect(context: Context, lasting: Container[int] = ()) -> set[int]:
    """Finalizes the current context's garbage, which would not travel. Returns the ids of what has finalizers still.

    `lasting` has the ids of objects that are known to be no garbage.
    """
    context.unreferenced.clear()
    if native.libraries() and any(key not in lasting for key in _ids_with_finalizers(context)):
        _collect_all()
        return _ids_with_finalizers(context)
    return set()


def has_met_any(context: Context) -> bool:
    return context in _met


def forget(context: Context) -> None:
    """The block is gone, and its objects are about to be collected with its variables in place."""
    _met.pop(context, None)


def instances(is_wanted: Callable[[type], object], generation: int = _OLDEST) -> list[Any]:
    """The objects of the wanted classes, in the collector's generations up to this one.

    No Python code runs while all objects are listed, since a thread that is filling a tuple must be its only holder.
    """

    def everything() -> Iterator[Any]:
        return chain.from_iterable(map(gc.get_objects, range(generation + 1)))

    if not (classes := set(filter(is_wanted, set(map(type, everything()))))):
        return []
    # It is emptied in the same call, since it holds itself, and may hold a greenlet that is only half made.
    objects: list[Any] = []
    fill: Iterator[Any] = filter(None, map(objects.extend, [everything()]))
    empty: Iterator[Any] = filter(None, map(list.clear, [objects]))
    return list(chain(fill, compress(objects, map(classes.__contains__, map(type, objects))), empty))


def _collect_all() -> None:
    context, _is_deliberate[0] = process.current, True
    context.before_leaving, _spared[context] = None, 0
    try:
        gc.collect()
    finally:
        _is_deliberate[0] = False


def _ids_with_finalizers(context: Context) -> set[int]:
    """No collection may run meanwhile, since this might be left with the last reference to another block's object."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return set(map(id, _with_finalizers(_OLDEST)[context]))
    finally:
        if was_enabled:
            gc.enable()


def _with_finalizers(generation: int) -> defaultdict[Context, list[Any]]:
    """Those that are of a block's own classes, by block."""
    living = [context for reference in contexts.valuerefs() if (context := reference())]
    spaces = {id(vars(module)): one for one in living for module in list(one.modules.values())}
    names = set[str]().union(*(one.modules for one in living))
    may_hold_compiled = compiled_modules.has_compiled_modules()
    registered = [one.weakref() for one in list(weakref.finalize._registry.values())]  # type: ignore[attr-defined]
    registered_ids, registered_classes = set(map(id, registered)), set(map(type, registered))

    def owner_of(cls: type) -> Context | None:
        """Each block has its own import of a class, whose methods have that block's globals."""
        if str(vars(cls).get("__module__")) not in names:
            return None
        if not (may_hold_compiled or hasattr(cls, "__del__") or cls in registered_classes):
            return None
        methods = (one for base in cls.__mro__ for one in list(vars(base).values()) if type(one) is FunctionType)
        return next(filter(None, (spaces.get(id(one.__globals__)) for one in methods)), None)

    found, owners = defaultdict[Context, list[Any]](list), dict[type, Context | None]()
    for one in instances(lambda cls: owners.setdefault(cls, owner_of(cls)), generation):
        has_any = hasattr(type(one), "__del__") or id(one) in registered_ids
        if (has_any or (may_hold_compiled and _holds_compiled(one))) and (owner := owners[type(one)]):
            found[owner].append(one)
            with suppress(TypeError):  # it has slots
                _met.setdefault(owner, weakref.WeakValueDictionary())[id(one)] = one
    return found


def _holds_compiled(obj: Any) -> bool:
    """Whether an attribute is of a compiled module's class, or from `ffi.gc`."""
    parts = gc.get_referents(obj)
    parts += gc.get_referents(*(one for one in parts if type(one) is dict))
    return any(compiled_modules.is_compiled_class(type(one)) or type(one).__name__ == "__CDataGCP" for one in parts)


def _context_in_place() -> Context | None:
    if threading.get_ident() != process.thread:
        return None
    frame: Any = None if _is_deliberate[0] else sys._getframe()
    while frame and not any(frame.f_code is code for code in _SWITCHES):
        frame = frame.f_back
    return None if frame else process.current


def _hold(generation: int) -> None:
    if own := _context_in_place():
        own.unreferenced.clear()
    found = _with_finalizers(generation)
    for context in (one for one in {*found, *_met} if one is not own):
        _spared[context] = _spared.get(context, 0) + len(found[context]) * (generation == 1)
        if _spared[context] > _MOST_SPARED:
            context.before_leaving = _collect_all
        objects = [*found[context], *map(operator.call, _met[context].valuerefs() if context in _met else ())]
        _held[context] = list(dict(zip(map(id, objects), objects, strict=True)).values())


def _let_go() -> None:
    while _held:
        context, objects = _held.popitem()
        counts = list(map(sys.getrefcount, objects))  # which counts the list's reference, and its own
        context.unreferenced += compress(objects, map((2).__eq__, counts))


def _on_collection(phase: str, facts: dict[str, int]) -> None:
    if phase == "stop":
        _let_go()
    elif len(contexts) > 1 and native.libraries():
        _hold(facts["generation"])


gc.callbacks.append(_on_collection)
