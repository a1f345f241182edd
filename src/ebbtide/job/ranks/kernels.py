"""Compiles each Numba kernel once in a process, and notices when a block that has moved would compile another.

Numba freezes the globals that a kernel reads. What it froze for each signature travels with the block, which compiles
its kernels again wherever it is built.
"""

import re
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.context import add_numba_generators, process
from ebbtide.job.ranks.keys import FROZEN, Key
from ebbtide.job.ranks.losses import raise_in_job
from ebbtide.job.ranks.objects import Fingerprint

_MOST_FROZEN_BYTES = 10**6  # Numba's limit

_kernels: dict[Any, Any] = {}
_compiled_here: weakref.WeakKeyDictionary[Any, set[str]] = weakref.WeakKeyDictionary()  # signatures, by function


def _frozen_by(key: Key) -> dict[str, bytes]:
    """A hash of each global that Numba copies into a kernel. It reads a large or strided array where it lies."""
    checksums = {
        name: Fingerprint([one], process.current.modules)
        for name, one in key.globals.items()
        if not isinstance(one, np.ndarray) or (one.flags.forc and one.nbytes <= _MOST_FROZEN_BYTES)
    }
    return {name: checksum.digest for name, checksum in checksums.items() if checksum.savable}


def _note_frozen(holder: Any, attribute: str, signature: Any, key: Key) -> None:
    """Raises LostError if the block has compiled this signature elsewhere, with other globals."""
    types, frozen = re.sub(r"[0-9a-f]{8,}", "", str(signature)), _frozen_by(key)  # less classes' addresses
    if process.current.index < 0 or types in _compiled_here.setdefault(holder, set()):
        return
    _compiled_here[holder].add(types)
    for name, _ in vars(holder).setdefault(attribute, {}).setdefault(types, frozen).items() - frozen.items():
        raise_in_job(
            f"{name} has changed since Numba compiled {holder.__name__}, which went on using the old value. "
            "A move or a restore loses that value. Pass it as an argument, or set it only in the constructor"
        )


def _key_of(function: Any) -> Key | None:
    with suppress(Exception):
        if "objmode" not in (key := Key(function, process.current.modules)).names:
            return key
    return None


def adapt_numba(numba: Any) -> None:
    add_numba_generators()
    dispatcher, ufunc = numba.core.dispatcher.Dispatcher, numba.np.ufunc.ufuncbuilder.UFuncDispatcher
    compile_afresh, recompile = dispatcher.compile, dispatcher.recompile

    def compile_once(self: Any, signature: Any) -> Any:
        arguments, returned = numba.core.sigutils.normalize_signature(signature)
        if (key := _key_of(self)) is None or tuple(arguments) in self.overloads:
            return compile_afresh(self, signature)
        if any(isinstance(one, numba.types.ClassInstanceType) for one in arguments[:1]):
            _note_frozen(self.py_func, FROZEN, signature, key)  # no variable leads to the kernel of a method
        if not self.targetoptions.get("forceobj"):
            _note_frozen(self, "frozen", signature, key)
        if done := _kernels.get(known_as := (key.exact, tuple(arguments), returned)):
            self.add_overload(done)
            return done.entry_point
        entry = compile_afresh(self, signature)
        is_shared = key.exact and not sources.extends_numba(process.current.modules.values())
        for done in self.overloads.values() if is_shared else ():
            if done.entry_point is entry and not done.objectmode and not done.library.has_dynamic_globals:
                _kernels[known_as] = done
        return entry

    def freeze_again(self: Any) -> None:
        self.frozen = {}
        _compiled_here.pop(self, None)
        recompile(self)

    dispatcher.compile, dispatcher.recompile, ufunc.compile = compile_once, freeze_again, _noting(ufunc.compile)


def _noting(compile_ufunc: Callable[..., Any]) -> Callable[..., Any]:
    def note_and_compile(self: Any, signature: Any, *args: Any, **options: Any) -> Any:
        if key := _key_of(self.py_func):
            _note_frozen(self.py_func, FROZEN, signature, key)
        return compile_ufunc(self, signature, *args, **options)

    return note_and_compile
