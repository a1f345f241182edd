"""Work that the blocks of a process share: the calls of `once`, and of slow memos."""

import weakref
from collections.abc import Callable
from typing import Any, TypeVar

from ebbtide.base import linux
from ebbtide.job.ranks import allocator_calls, keys, rewriting
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.kernels import adapt_numba as adapt_numba
from ebbtide.job.ranks.keys import Key, surroundings
from ebbtide.job.ranks.keys import names_in as names_in
from ebbtide.job.ranks.shared_values import SharedValue, users_modules

T = TypeVar("T")

results: dict[Any, Any] = {}


def keep(key: Key, result: Any) -> None:
    results[key.exact] = result
    if key.is_blocks_own:
        weakref.finalize(process.current, results.pop, key.exact, None).atexit = False


def _key_of(function: Any, args: Any) -> Key | None:
    if process.current.index < 0:  # in the user's own process, libraries may change from one job to the next
        return None
    process.current.capture()  # or the modules that the build has just imported would pass for libraries
    return Key([function, args, surroundings()], process.current.modules, same_classes=True)


def once(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`, computed once in each process for all of its blocks."""
    key, context = _key_of(function, args), process.current
    value: T
    if key and (made := results.get(key.exact)):
        if made.maker() is not context:
            made.shared.clear()  # so that they outlast that block
        value = made.take(key)
        return value
    descriptors, images, draws = linux.open_descriptors(), dict(context.images), process.entropy_draws
    allocated = allocator_calls.allocated()
    with rewriting.going_on_in_once():
        value = function(*args)
    has_opened, has_drawn = bool(linux.open_descriptors() - descriptors), draws != process.entropy_draws
    after = _key_of(function, args)
    # A block that skips the call would miss whatever else it does, such as setting a global or advancing a generator.
    is_pure = key and after and after.exact == key.exact and images == context.images
    made = SharedValue(
        value, after or Key([function, args], users_modules()), bool(is_pure) and not has_drawn, has_opened
    )
    if is_kept := bool(key and key.exact and is_pure and made.keep(key)):
        assert key
        keep(key, made)
        allocator_calls.disown_all_but(allocated)
    if key and (key.is_blocks_own or not is_kept):
        keys.release_with(context, made.shared)
    value, made.first = made.first, None
    return value


def harmless_results() -> dict[Any, Any]:
    """Those through which a block can change nothing outside the process."""
    return {key: one for key, one in results.copy().items() if not (type(one) is SharedValue and one.reaches_outside)}
