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


def _calls(key: Any) -> list[tuple[tuple[Any, ...], dict[str, Any]]]:
    """Those that a key may stand for. After the arguments may come a mark, keywords, and the types of all."""
    whole = tuple(key) if isinstance(key, tuple) else (key,)
    end = max((at + 1 for at, one in enumerate(whole) if not isinstance(one, type)), default=0)
    mark = max((at for at, one in enumerate(whole[:end]) if type(one) in (object, type)), default=end)
    args, pairs = whole[:mark], whole[mark + 1 : end]
    if all(type(one) is tuple and len(one) == 2 and type(one[0]) is str for one in pairs):
        types = Counter(map(type, (*args, *dict(pairs).values())))
        if mark < len(whole) and (end == len(whole) or types == Counter(whole[end:])):
            return [(whole, {}), (args, dict(pairs))]
    return [(whole, {})]


def _probe(value: Any) -> bytes:
    return memos.Recomputable(value, b"?").probe


def entries_with(lost: Set[int], wrapper: Any) -> Iterator[tuple[Entry, Set[int]]]:
    """Each entry that holds objects with these ids, and their ids."""
    function = objects.attributes_of(wrapper).get("__wrapped__")
    for table in _tables_of(wrapper) if function else ():
        for key, value in table.items():
            held = lost & Fingerprint([value], process.current.modules).memo.copy().keys()
            if held and any(memos.key_if_pure(function, call) for call in _calls(key)):
                yield Entry(function, table, key, _probe(value)), held


def compute_again(function: Any, table: dict[Any, Any], key: Any, probe: bytes) -> None:
    """Leaves the entry lost if the function now gives something else."""
    lost = table.get(key)
    for call in _calls(key):
        if table.get(key) is lost and (before := memos.key_if_pure(function, call)):
            with suppress(Exception):
                if _probe(value := function(*call[0], **call[1])) == probe:
                    table[key] = value
            if not (after := memos.key_if_pure(function, call)) or after.exact != before.exact:
                name = function.__qualname__
                raise LostError(f"{name} is memoised, and changes a variable when it is computed again")
