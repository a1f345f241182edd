"""For `--from`: a variable that is taken gets the build's own object back, in place of its saved copy.

A library's object is saved by value. If it had not changed, the variable that the build gave it to is left as built, so
the two would part. That matters to a library that tells its objects apart by identity, as `uncertainties` does.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from operator import is_
from typing import Any

import numpy as np

from ebbtide.job.ranks import objects
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.objects import Fingerprint, Kind


def _counts_by_identity(cls: Any) -> bool:
    return cls.__hash__ is object.__hash__ or _insists_on_identity(cls)


def _insists_on_identity(cls: Any) -> bool:
    """Its author has chosen that hash. Most classes that merely inherit it work as well with copies."""
    code = getattr(cls.__hash__, "__code__", None)
    return bool(code and "id" in code.co_names)


def _objects_in(fingerprint: Fingerprint) -> dict[int, Any]:
    """Equal fingerprints number their objects alike."""
    return dict(fingerprint.memo.copy().values())


def _originals_within(pairs: list[tuple[Any, Any]], built: Inventory) -> Iterator[tuple[Any, Any]]:
    """Each copy with its original, at any depth, if its class insists on identity."""
    for saved, own in pairs:
        if objects.is_table_of_objects(own) or objects.kind_of(own, built.own) is Kind.OTHER:
            originals = _objects_in(of_own := Fingerprint(own, built.own))
            if not any(map(_insists_on_identity, set(map(type, originals.values())))):
                continue
            if (of_saved := Fingerprint(saved, built.own)).digest == of_own.digest:
                for number, copy in _objects_in(of_saved).items():
                    if _insists_on_identity(type(copy)) and copy is not originals[number]:
                        yield copy, originals[number]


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


def rejoin(pairs: list[tuple[Any, Any]], holders: Iterable[Any], built: Inventory) -> list[Any]:
    """`pairs` has the saved and the built value of each unchanged variable. `holders` have taken the changed ones.

    Returns the copies that it could not reach, of objects that insist on their identity.
    """
    within = list(_originals_within(pairs, built))  # kept, so that no other object gets the id of a copy
    vital = {id(copy): own for copy, own in within}
    originals = _originals(pairs, built) | vital
    queue = list(holders) if originals else []
    roots = queue[:]
    seen = set(built.items)

    def replace(value: Any) -> Any:
        if type(value) is tuple:
            new = tuple(map(replace, value))
            return value if all(map(is_, new, value)) else new
        value = originals.get(id(value), value)
        if vital and type(value) is np.ndarray and id(value) not in seen:
            seen.add(id(value))
            queue.append(value)
        has_entries = issubclass(type(value), dict | list | set | deque) or objects.has_only_attributes(value)
        if has_entries and id(value) not in seen:
            seen.add(id(value))
            queue.extend([value] * (objects.kind_of(value, built.own) in (Kind.MUTABLE, Kind.OTHER)))
        return value

    for holder in queue:  # which grows meanwhile
        if issubclass(type(holder), np.ndarray):
            for at, one in (
                np.ndenumerate(holder) if vital and holder.dtype == object and holder.flags.writeable else ()
            ):
                holder[at] = replace(one)
            continue
        old = tuple(objects.entries(holder).items())
        if (new := replace(old)) is not old:
            objects.assign(holder, dict(old), dict(new))
    held = (one for root in (roots if vital else ()) for one in _held_by(root, built))
    return [one for one in held if id(one) in vital]


def _held_by(holder: Any, built: Inventory) -> Iterable[Any]:
    contents = holder if issubclass(type(holder), np.ndarray) else [*objects.entries(holder).items()]
    return _objects_in(Fingerprint(contents, built.own, built.name_of)).values()
