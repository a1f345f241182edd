"""Keeps apart the pools of threads that several blocks have started in one compiled library.

The kernel knows a condition variable by its address, and the blocks' static variables have the same addresses. One
block would wake another's threads. So the library's calls on such a variable are shifted to a *shadow* of the block's
own, which is neither swapped nor saved. And before the variables are swapped, the threads must have come to rest.
"""

import os
import re
import weakref
from collections.abc import Mapping

import numpy as np

from ebbtide.job.api import JobError
from ebbtide.job.ranks import c_threads, fortran, heap, thunks
from ebbtide.job.ranks.context import Context, process

_WAITS = re.compile(
    r"pthread_(cond|barrier)_.*|cnd_.*|sem_(init|destroy|post|getvalue|.*wait)|_ZNSt18condition_variable.*"
)

_shifts: weakref.WeakKeyDictionary[Context, dict["Pools", int]] = weakref.WeakKeyDictionary()
_all: list["Pools"] = []
_gone: weakref.WeakSet[Context] = weakref.WeakSet()
threads = c_threads.Started()


def may_have_any(imports: Mapping[str, list[int]]) -> bool:
    return any(map(c_threads.is_start, imports)) and any(map(_WAITS.fullmatch, imports))


def hand_over(context: Context, heir: Context) -> None:
    """The block is gone, and its finalizers are to run in `heir`."""
    _shifts[heir] = _shifts.get(context, {})
    _gone.add(heir)


def started_outside() -> list["Pools"]:
    """Those with threads that no block has started, and that wait on a static variable."""
    return [one for one in _all if one.unshifted_waits()]


def share(context: Context, pools: list["Pools"]) -> None:
    _shifts[context] = dict.fromkeys(pools, 0)


class Pools:
    """Those of one library, whose static variables are `parts`."""

    def __init__(self, path: str, base: int, imports: Mapping[str, list[int]], parts: list[memoryview]) -> None:
        self._name, self._parts, self._shift = os.path.basename(path), parts, thunks.new_word()
        self._low, self._high = min(map(heap.span_of, parts))[0], max(map(heap.span_of, parts))[1]
        self._shared: list[memoryview] = []  # the condition variables on which no block's own threads wait
        self._found: list[bytes] = []  # as the current block found them
        self._user: weakref.ref[Context] | None = None  # the block that has signalled one
        self._is_shared = bool(self.unshifted_waits())
        library = fortran.open_loaded(path)
        for name in filter(_WAITS.fullmatch, imports):
            if function := getattr(library, name, None):
                heap.divert(base, imports[name], thunks.shifting(function, self._low, self._high, self._shift))
        _all.append(self)
        self.enter()

    def unshifted_waits(self) -> list[c_threads.Wait]:
        return [one for one in threads.waits() if self._low <= one.address < self._high]

    def enter(self) -> None:
        """The current block's variables have just been put in place."""
        context = process.current
        shifts = _shifts.setdefault(context, {})
        if self not in shifts:
            shifts[self] = 0 if self._is_shared or context.index < 0 else self._new_shadow() - self._low
        self._shift.value = shifts[self]
        if not shifts[self] and context.index >= 0 and not self._shared:
            self._shared = [one.condition for one in self.unshifted_waits() if one.condition]
        self._found = [one.tobytes() for one in self._shared] if context.index >= 0 and context not in _gone else []
        if self._found:
            self._refuse_if_used()

    def leave(self) -> None:
        """They are about to be read."""
        threads.settle(only_own=bool(self._shift.value))
        if self._found and self._found != [one.tobytes() for one in self._shared]:
            self._user = self._user or weakref.ref(process.current)

    def _refuse_if_used(self) -> None:
        if self._user and self._user() is not process.current and not self._shift.value:
            raise JobError(
                f"{self._name} has started threads before any block was built, and they wait on its static variables, "
                "so they can serve only one block. Start them in a function that the constructor calls. If no later "
                f'call depends on the library\'s variables, say so with `ebbtide.scratch_library("{self._name}")`'
            )

    def _new_shadow(self) -> int:
        """It is never freed, since threads that nobody ends go on waiting in it."""
        shadow = heap.lasting_memory(self._high - self._low)
        for part in self._parts:
            places = np.flatnonzero(words := heap.words_of(part))
            heap.words_of(heap.view(shadow + heap.span_of(part)[0] - self._low, len(part)))[places] = words[places]
        return shadow
