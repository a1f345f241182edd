"""Computes again the factorisations that a library's memo, such as one of `cachetools`, holds for the user's function.

Nothing says how a library keeps its table. So a key is taken for the call's arguments, and the new value counts only if
it equals the old one. The table keeps its order and its counts.
"""

from collections import Counter
from collections.abc import Iterator, Set
from contextlib import suppress
from typing import Any, NamedTuple

from ebbtide.job.ranks import memos, objects
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.objects import Fingerprint


class Entry(NamedTuple):
    """A memo's entry that holds a factorisation. These are the arguments of `compute_again`."""

    function: Any
    table: dict[Any, Any]
    key: Any
    probe: bytes


def _tables_of(wrapper: Any) -> list[dict[Any, Any]]:
    held = list(objects.attributes_of(wrapper).values())
    held += [one for holder in held if objects.has_only_attributes(holder) for one in objects.entries(holder).values()]
    return [one for one in held if type(one) is dict]


def _arguments(key: Any) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A key may go on with a mark and the pairs of keywords, and end with the type of each value."""
    whole = tuple(key) if isinstance(key, tuple) else (key,)
    end = max((at + 1 for at, one in enumerate(whole) if not isinstance(one, type)), default=0)
    mark = max((at for at, one in enumerate(whole[:end]) if type(one) in (object, type)), default=end)
    args, pairs = whole[:mark], whole[mark + 1 : end]
    if all(type(one) is tuple and len(one) == 2 and type(one[0]) is str for one in pairs):
        types = Counter(map(type, (*args, *dict(pairs).values())))
        if end == len(whole) or types == Counter(whole[end:]):
            return args, dict(pairs)
    return whole, {}


def _probe(value: Any) -> bytes:
    return memos.Recomputable(value, b"?").probe


def entries_with(lost: Set[int], wrapper: Any) -> Iterator[tuple[Entry, Set[int]]]:
    """Each entry that holds objects with these ids, and their ids."""
    function = objects.attributes_of(wrapper).get("__wrapped__")
    for table in _tables_of(wrapper) if function else ():
        for key, value in table.items():
            held = lost & Fingerprint([value], process.current.modules).memo.copy().keys()
            if held and memos.key_if_pure(function, _arguments(key)):
                yield Entry(function, table, key, _probe(value)), held


def compute_again(function: Any, table: dict[Any, Any], key: Any, probe: bytes) -> None:
    """Leaves the entry lost if the function now gives something else."""
    if before := memos.key_if_pure(function, arguments := _arguments(key)):
        with suppress(Exception):
            if _probe(value := function(*arguments[0], **arguments[1])) == probe:
                table[key] = value
        if not (after := memos.key_if_pure(function, arguments)) or after.exact != before.exact:
            raise LostError(f"{function.__qualname__} is memoised, and changes a variable when it is computed again")
