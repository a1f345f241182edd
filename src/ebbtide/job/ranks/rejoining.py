"""For `--from`: a variable that is taken gets the build's own object back, in place of its saved copy.

A library's object is saved by value. If it had not changed, the variable that the build gave it to is left as built, so
the two would part. That matters to a library that tells its objects apart by identity, as `uncertainties` does.
"""

from collections import deque
from collections.abc import Iterable
from operator import is_
from typing import Any

import numpy as np

from ebbtide.job.ranks import objects
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.objects import Fingerprint, Kind


def _counts_by_identity(cls: Any) -> bool:
    code = getattr(cls.__hash__, "__code__", None)
    return bool(cls.__hash__ is object.__hash__ or (code and "id" in code.co_names))


def _originals(pairs: list[tuple[Any, Any]], built: Inventory) -> dict[int, Any]:
    """By id: each copy, which is kept so that its id stays its own, and the build's object."""
    found: dict[int, Any] = {}
    for saved, own in pairs:  # which grows meanwhile
        if saved is own or type(saved) is not type(own):
            continue
        if issubclass(type(own), tuple):
            pairs += zip(saved, own, strict=False)
        elif id(saved) not in built.items and (_is_librarys(own, built) or objects.is_table_of_objects(own)):
            found |= _originals_within(saved, own, built)
    return found


def _is_librarys(obj: Any, built: Inventory) -> bool:
    return objects.kind_of(obj, built.own) is Kind.OTHER


def _originals_within(saved: Any, own: Any, built: Inventory) -> dict[int, Any]:
    """Equal fingerprints number their objects alike."""
    of_saved, of_own = (Fingerprint(one, built.own, built.name_of) for one in (saved, own))
    if of_saved.digest != of_own.digest or of_own.opaque:
        return {}
    copies = dict(of_saved.memo.copy().values())
    return {
        id(copies[number]): (copies[number], one)
        for number, one in of_own.memo.copy().values()
        if one is not copies[number] and _counts_by_identity(type(one)) and _is_librarys(one, built)
    }


def rejoin(pairs: list[tuple[Any, Any]], holders: Iterable[Any], built: Inventory) -> None:
    """`pairs` has the saved and the built value of each unchanged variable. `holders` have taken the changed ones."""
    originals = _originals(pairs, built)
    queue = list(holders) if originals else []
    seen = set(built.items)

    def replace(value: Any) -> Any:
        if (cls := type(value)) is tuple or (issubclass(cls, tuple) and hasattr(cls, "_make")):
            new = tuple(map(replace, value))
            return value if all(map(is_, new, value)) else tuple.__new__(cls, new)
        if cls is np.ndarray and value.dtype == object and value.flags.writeable and id(value) not in seen:
            seen.add(id(value))
            for at, item in np.ndenumerate(value):
                value[at] = replace(item)
        value = originals[id(value)][1] if id(value) in originals else value
        has_entries = issubclass(type(value), dict | list | set | deque) or objects.has_only_attributes(value)
        if has_entries and id(value) not in seen:
            seen.add(id(value))
            queue.extend([value] * (objects.kind_of(value, built.own) in (Kind.MUTABLE, Kind.OTHER)))
        return value

    for holder in queue:  # which grows meanwhile
        old = tuple(objects.entries(holder).items())
        if (new := replace(old)) is not old:
            objects.assign(holder, dict(old), dict(new))
