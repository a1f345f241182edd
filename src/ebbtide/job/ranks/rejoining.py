"""For `--from`: a variable that is taken gets the build's own object back, in place of its saved copy.

A library's object is saved by value. If it had not changed, the variable that the build gave it to is left as built, so
the two would part. That matters to a library that tells its objects apart by identity, as `uncertainties` does.
"""

from collections import deque
from collections.abc import Iterable
from operator import is_
from typing import Any

from ebbtide.job.ranks import objects
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.objects import Fingerprint, Kind


def _counts_by_identity(cls: Any) -> bool:
    code = getattr(cls.__hash__, "__code__", None)
    return bool(cls.__hash__ is object.__hash__ or (code and "id" in code.co_names))


def _originals(pairs: list[tuple[Any, Any]], built: Inventory) -> dict[int, Any]:
    found = {}
    for saved, own in pairs:  # which grows meanwhile
        if saved is own or type(saved) is not type(own):
            continue
        if issubclass(type(own), tuple):
            pairs += zip(saved, own, strict=False)
        elif objects.kind_of(own, built.own) is Kind.OTHER and _counts_by_identity(type(own)):
            is_copy = id(saved) not in built.items
            if is_copy and len({Fingerprint(one, built.own, built.name_of).digest for one in (saved, own)}) == 1:
                found[id(saved)] = own
    return found


def rejoin(pairs: list[tuple[Any, Any]], holders: Iterable[Any], built: Inventory) -> None:
    """`pairs` has the saved and the built value of each unchanged variable. `holders` have taken the changed ones."""
    originals = _originals(pairs, built)
    queue = list(holders) if originals else []
    seen = set(built.items)

    def replace(value: Any) -> Any:
        if type(value) is tuple:
            new = tuple(map(replace, value))
            return value if all(map(is_, new, value)) else new
        value = originals.get(id(value), value)
        has_entries = issubclass(type(value), dict | list | set | deque) or objects.has_only_attributes(value)
        if has_entries and id(value) not in seen:
            seen.add(id(value))
            queue.extend([value] * (objects.kind_of(value, built.own) in (Kind.MUTABLE, Kind.OTHER)))
        return value

    for holder in queue:  # which grows meanwhile
        old = tuple(objects.entries(holder).items())
        if (new := replace(old)) is not old:
            objects.assign(holder, dict(old), dict(new))
