"""`functools.lru_cache` and `functools.cache`, for the user's functions in a process that runs blocks.

Python's own keep their tables out of sight. These are ordinary variables, so a value that the job changes later travels
with its block. A value that cannot be saved is computed again instead. A slow call of a function that depends on
nothing of the block's is made once in each process, and each block gets a copy of its value.
"""

import copy
import functools
import gc
import inspect
import re
import time
from collections.abc import Callable, Container, Mapping
from types import ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_128

from ebbtide.job.loading.small_packages import is_blocks_file
from ebbtide.job.ranks import objects, sharing
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.keys import Key, surroundings
from ebbtide.job.ranks.losses import raise_in_job
from ebbtide.job.ranks.objects import Fingerprint, Kind

SLOW_S = 0.05
# A function that names only these packages, and none of these names, gives the same value in every block.
_PURE_PACKAGES = frozenset({"builtins", "cmath", "functools", "itertools", "math", "numba", "numpy", "scipy", "time"})
_IMPURE_NAMES = re.compile(
    r"__import__|default_rng|eval|exec|globals|load.*|memmap|open|rand.*|rvs|save.*|.*file|.*txt|.*read.*|fromregex|io|DataSource"
)

_library_wrapper = functools._lru_cache_wrapper
_quick: set[Any] = set()  # the code of functions whose calls are not worth sharing


class Recomputable:
    """A memoised value that cannot be saved. Unless it has changed, it is saved as its `probe`, which is a miss."""

    __slots__ = ("checksum", "probe", "value")

    def __init__(self, value: Any, checksum: bytes) -> None:
        self.value, self.checksum, self.probe = value, checksum, probe_of(value) + _data_in(value) if checksum else b""

    def __reduce__(self) -> tuple[Any, ...]:
        return Recomputable, (self.value, b"")

    def is_unchanged(self, own: Container[str]) -> bool:
        return Fingerprint(self.value, own).digest == self.checksum


def probe_of(value: Any) -> bytes:
    """A hash of what each sparse factorisation in the value gives for one right-hand side."""
    solutions = xxh3_128()

    def solve(obj: Any) -> str | None:
        if type(obj).__name__ != "SuperLU":
            return None
        solutions.update(obj.solve(np.linspace(1, 2, obj.shape[0], dtype=np.float32)).tobytes())
        return "factors"

    Fingerprint([value], (), solve)
    return solutions.digest()


def _data_in(value: Any) -> bytes:
    """A hash of the parts of the value that could be saved, which is the same in any process."""

    def stand_in(obj: Any) -> str | None:
        if type(obj) is str:  # a new string each time, since a pickle tells equal strings from identical ones
            return f"<{'' if '/' in obj else obj}>"
        kind = objects.kind_of(obj, process.current.modules)
        return "unsaved" if kind is Kind.HANDLE or (kind is Kind.OTHER and not objects.reduce(obj)) else None

    return Fingerprint([value], process.current.modules, stand_in).digest


class Memo:
    """A table whose entries are a tuple of the value, a Recomputable, or its probe. Its oldest entry comes first."""

    def __init__(self) -> None:
        self.memo: dict[Any, Any] = {}
        self.memo_hits = self.memo_misses = 0

    def upgrade_keys(self) -> None:
        """For a table that was saved in format 2 or earlier."""
        self.memo = {_key(key[0], {}, False) if len(key) == 1 else key: entry for key, entry in self.memo.items()}


def _key(args: tuple[Any, ...], kwargs: dict[str, Any], typed: bool) -> tuple[Any, ...]:
    """As in Python's own tables, a lone int or string is kept apart from equal values of other types."""
    typed = typed or (len(args) == 1 and not kwargs and type(args[0]) in (int, str))
    return (args, *kwargs.items(), *(map(type, (*args, *kwargs.values())) if typed else ()))


def _wrap(function: Any, maxsize: int | None, typed: bool, info: Any) -> Any:
    code = getattr(function, "__code__", None)
    if code is None or process.current.index < 0 or not is_blocks_file(code.co_filename):
        return _library_wrapper(function, maxsize, typed, info)  # type: ignore[call-arg]
    return memoize(function, maxsize, typed)


def calls_in(wrapper: Any) -> list[tuple[Any, ...]]:
    """The arguments, keywords and value of each entry in one of Python's own tables, oldest first.

    The collector is shown the key, the value and the class of each link of a bounded table, and then the table's dict
    and the mark that comes before the keywords in a key.
    """
    held, parameters = gc.get_referents(wrapper)[1:], wrapper.cache_parameters()
    links = 0 if parameters["maxsize"] is None else 3 * wrapper.cache_info().currsize
    table, mark = held[links], next(one for one in held[links:] if type(one) is object)
    calls = []
    for key, value in zip(held[:links:3], held[1:links:3], strict=True) if links else table.items():
        flat = key if type(key) is tuple else (key,)
        at = next((at for at, one in enumerate(flat) if one is mark), None)
        if parameters["typed"]:  # then the type of each argument follows
            flat = flat[: len(flat) // 2 if at is None else at + 1 + 2 * ((len(flat) - 2 * at - 1) // 3)]
        named = () if at is None else flat[at + 1 :]
        calls.append((flat[:at], dict(zip(named[::2], named[1::2], strict=True)), value))
    return calls


def fill(wrapper: Any, calls: list[tuple[Any, ...]]) -> None:
    """Puts what `calls_in` has found into the table of a function from `memoize`."""
    cells = inspect.getclosurevars(wrapper).nonlocals
    cells["table"].memo.update({_key(args, named, cells["typed"]): (value,) for args, named, value in calls})


def memoize(function: Callable[..., Any], maxsize: int | None, typed: bool) -> Any:
    table = Memo()

    def wrapper(*args: Any, **kwargs: Any) -> Any:
        key = _key(args, kwargs, typed)
        entry = table.memo.get(key)
        if entry is None or type(entry) is bytes:
            table.memo_misses += 1
            probe, entry = entry, _compute(function, args, kwargs)
            if probe and type(entry) is Recomputable and not entry.probe.startswith(probe):
                raise_in_job(
                    f"{function.__qualname__} is memoised, and gave another factorisation or value when it was "
                    "computed again after a move or a restore. Keep a copy of its inputs, and let it read that"
                )
            table.memo[key] = entry
            if maxsize is not None and len(table.memo) > maxsize:
                del table.memo[next(iter(table.memo))]
        else:
            table.memo_hits += 1
            if maxsize is not None:
                table.memo[key] = table.memo.pop(key)
        return entry[0] if type(entry) is tuple else entry.value

    def cache_info() -> Any:
        return functools._CacheInfo(table.memo_hits, table.memo_misses, maxsize, len(table.memo))

    vars(wrapper).update(memoized=function, cache_info=cache_info, cache_clear=lambda: Memo.__init__(table))
    return wrapper


def _compute(function: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    own = process.current.modules
    key = None if function.__code__ in _quick else key_if_pure(function, (args, kwargs))
    if key and key.exact in sharing.results:
        return (copy.deepcopy(sharing.results[key.exact]),)
    began, drawn = time.perf_counter(), (dict(process.current.images), process.entropy_draws)
    value = function(*args, **kwargs)
    slow = time.perf_counter() - began > SLOW_S
    if objects.kind_of(value, own) not in (Kind.ATOM, Kind.ARRAY) and not (checksum := Fingerprint(value, own)).savable:
        _quick.add(function.__code__)
        return Recomputable(value, checksum.digest)
    after = key and slow and key_if_pure(function, (args, kwargs))  # it may have changed a global
    is_unchanged = after and drawn == (process.current.images, process.entropy_draws)  # SciPy may draw unasked
    if key and after and is_unchanged and after.exact == key.exact and _copies_alike(value, after.ids()):
        sharing.keep(key, copy.deepcopy(value))
    else:
        _quick.add(function.__code__)
    return (value,)


def _copies_alike(value: Any, taken: set[int]) -> bool:
    """Whether a copy would have the same layout, and share as little memory. `taken` has the ids of other objects."""
    cls = type(value)
    if cls is tuple:
        return all(_copies_alike(one, taken) for one in value)
    if cls not in (list, dict, np.ndarray):
        return cls.__module__ in ("builtins", "numpy") and cls is not np.void and not objects.can_change(value)
    if (owner := id(objects.root_of(value) if cls is np.ndarray else value)) in taken:
        return False
    taken.add(owner)
    if cls is np.ndarray:
        return bool(value.flags.forc and value.flags.writeable and not value.dtype.hasobject)
    return all(_copies_alike(one, taken) for one in (value.items() if cls is dict else value))


def key_if_pure(function: Any, arguments: Any) -> Key | None:
    process.current.capture()  # or the modules that the build has just imported would pass for libraries
    key = Key([function, arguments, surroundings()], process.current.modules)
    return key if is_pure(key) else None


def is_pure(key: Key) -> bool:
    pure = all(str(name).partition(".")[0] in _PURE_PACKAGES and "random" not in name for name in key.packages)
    return bool(pure and key.exact) and not any(map(_IMPURE_NAMES.fullmatch, key.names))


def is_repeatable(function: Any, own: Mapping[str, ModuleType]) -> bool:
    """Whether every build would fill the memo alike: it is pure, but for draws from a generator that the job holds."""
    key = Key(function, own)
    if not any(objects.is_generator(one) and not objects.global_name(one, own) for one in key.described().values()):
        return is_pure(key)
    packages = {str(name).partition(".")[0] for name in key.packages} - {"random", *own}
    names = (name for name in key.names if not name.startswith("rand"))
    return bool(key.exact) and packages <= _PURE_PACKAGES and not any(map(_IMPURE_NAMES.fullmatch, names))


def replace_lru_cache() -> None:
    vars(functools)["_lru_cache_wrapper"] = _wrap
