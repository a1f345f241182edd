"""Work that the blocks of a process share: the calls of `once`, and of slow memos."""

import ctypes
import os
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple, TypeVar

from ebbtide.base import linux
from ebbtide.job.ranks import allocator_calls, keys, objects, opaque_objects, resources, rewriting
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.kernels import adapt_numba as adapt_numba
from ebbtide.job.ranks.keys import Key, surroundings
from ebbtide.job.ranks.keys import names_in as names_in
from ebbtide.job.ranks.shared_values import SharedValue, users_modules

T = TypeVar("T")

_MOST_UNUSED = 16

results: dict[Any, Any] = {}
_unused: deque[bytes] = deque()  # the keys of the calls of `once` that only a block that has left has made


def keep(key: Key, result: Any) -> None:
    results[key.exact] = result
    if key.is_blocks_own:
        weakref.finalize(process.current, results.pop, key.exact, None).atexit = False


def _key_of(function: Any, args: Any) -> Key | None:
    if process.current.index < 0:  # in the user's own process, libraries may change from one job to the next
        return None
    process.current.capture()  # or the modules that the build has just imported would pass for libraries
    return Key([function, args, surroundings()], process.current.modules, same_classes=True)


class _MallocCounts(ctypes.Structure):
    _fields_ = (("counts", ctypes.c_int * 10),)


_mallinfo = ctypes.CFUNCTYPE(_MallocCounts)(("mallinfo", ctypes.CDLL(None)))


def _bytes_in_use() -> int:
    """`hblkhd` and `uordblks`, which wrap round at 4 GiB."""
    counts = _mallinfo().counts
    return int(counts[4] + counts[7])


def _version_of(path: str) -> tuple[int, ...] | None:
    with suppress(OSError):
        return (file := os.stat(path)).st_ino, file.st_size, file.st_mtime_ns
    return None


class _Call(NamedTuple):
    """A call of `once` that other blocks need not make."""

    made: SharedValue  # if it `fills_memos`, of the value together with the entries that it has added to each table
    fills_memos: bool
    files: dict[str, tuple[int, ...] | None]  # the version of each that it has read

    def is_current(self) -> bool:
        return all(_version_of(path) == version for path, version in self.files.items())

    def repeat(self, key: Key) -> Any:
        if self.made.maker() is not process.current:
            self.made.serves_others = True
            self.made.shared.clear()  # so that they outlast that block
        value = self.made.take(key)
        if self.fills_memos:
            value, added = value
            for table, entries in zip(key.tables, added, strict=True):
                table.memo.update(entries)
        return value


@contextmanager
def _without_new_entries(tables: list[Any], known: list[set[Any]]) -> Iterator[list[dict[Any, Any]]]:
    """Takes out of the memos, for a while, the new entries that a key would count and that can be copied."""
    whole = [table.memo for table in tables]
    added = [
        {call: one for call, one in memo.items() if call not in old and type(one) is tuple and objects.can_change(one)}
        for memo, old in zip(whole, known, strict=True)
    ]
    for table, new in zip(tables, added, strict=True):
        table.memo = {call: one for call, one in table.memo.items() if call not in new}
    try:
        yield added
    finally:
        for table, memo in zip(tables, whole, strict=True):
            table.memo = memo


def once(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`, computed once in each process for all of its blocks."""
    key, context = _key_of(function, args), process.current
    value: T
    if key and (call := results.get(key.exact)) and call.is_current():
        value = call.repeat(key)
        return value
    descriptors, images, draws = linux.open_descriptors(), dict(context.images), process.entropy_draws
    allocated, tables = allocator_calls.allocated(), key.tables if key and key.exact else []
    known, in_use = [set(table.memo) for table in tables], _bytes_in_use()
    with rewriting.going_on_in_once(), resources.noting_reads() as read:
        value = function(*args)
    has_opened, has_drawn = bool(linux.open_descriptors() - descriptors), draws != process.entropy_draws
    size = ctypes.c_int(_bytes_in_use() - in_use).value
    with _without_new_entries(tables, known) as added:
        after = _key_of(function, args)
    # A block that skips the call would miss whatever else it does, such as setting a global or advancing a generator.
    is_pure = key and after and after.exact == key.exact and images == context.images
    inputs = after or Key([function, args], users_modules())
    whole = deque([value, added]) if any(added) else value  # in a tuple, the memos' arrays would be made read-only
    made = SharedValue(whole, inputs, bool(is_pure) and not has_drawn, has_opened, abs(size))
    files = {path: _version_of(path) for path in read}
    reads_own_file = context.temporary and any(files[path] and path.startswith(context.temporary) for path in files)
    if is_kept := bool(key and key.exact and is_pure and not reads_own_file and made.keep(key)):
        assert key
        keep(key, _Call(made, any(added), {} if has_opened else files))  # a file must not be opened twice
        allocator_calls.disown_all_but(allocated)
    elif allocator_calls.is_watching() and context.index >= 0 and not (has_opened or has_drawn):
        opaque_objects.watch(value)
    if key and (key.is_blocks_own or not is_kept):
        keys.release_with(context, made.shared)
    elif key and key.exact:
        weakref.finalize(context, _note_maker_gone, key.exact).atexit = False
    value, made.first = value if any(added) else made.first, None
    return value


def _note_maker_gone(key: bytes) -> None:
    """A call whose inputs differ in each build would otherwise leave a value behind at each move."""
    if key in results and not results[key].made.serves_others:
        _unused.append(key)
    if (
        len(_unused) > _MOST_UNUSED
        and (oldest := _unused.popleft()) in results
        and not results[oldest].made.serves_others
    ):
        keys.release(results.pop(oldest).made.shared)


def harmless_results() -> dict[Any, Any]:
    """Those through which a block can change nothing outside the process."""
    return {key: one for key, one in results.copy().items() if not (type(one) is _Call and one.made.reaches_outside)}
