"""Builds a block from its constant, and stores with that constant whatever else a later build must see.

`constant` runs once, but `cache` runs in every build, and may read what `constant` set or what the constructor drew.
"""

from typing import Any, NamedTuple

from ebbtide.job import values
from ebbtide.job.api import Job
from ebbtide.job.frozen import freeze
from ebbtide.job.ranks import native
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.rank import Rank

_MARK = "<ebbtide: the variables before the cache hook>"


class Built(NamedTuple):
    stored: Any  # what travels: the constant itself, or a dict that has `_MARK` and the constant
    constant: Any
    cache: Any


def build_first(rank: Rank) -> Built:
    """Calls `constant`. Its value is encoded and decoded, so that it is the same before and after a move."""
    made, variables = rank.make_constant_and_save()
    with rank.entered():  # it may view a library's static variables, which the cache hook may then change
        parts = values.dump_parts(made, "constant")
        parts = [part if not native.libraries() or values.stays_put(part) else bytes(part) for part in parts]
    constant = unchanged = freeze(values.reloaded(parts))
    cache, is_overwritten = _make_cache(rank, constant)
    if is_overwritten:
        unchanged = freeze(values.reloaded(parts))
    if not variables and unchanged is constant:
        return Built(constant, constant, cache)
    return Built({_MARK: variables, "constant": unchanged, "overwritten": unchanged is not constant}, constant, cache)


def build_again(rank: Rank, stored: Any) -> Built:
    if type(stored) is not dict or _MARK not in stored:
        cache, is_overwritten = _make_cache(rank, stored := freeze(stored))
        if is_overwritten:  # an older release stored it as the first build's hook had left it
            raise LostError("the cache hook overwrites block.constant, which was not saved as it was before that")
        return Built(stored, stored, cache)
    constant = stored["constant"]
    constant = freeze(values.reloaded(values.dump_parts(constant)) if stored["overwritten"] else constant)
    if stored[_MARK]:
        rank.restore_before_cache(memoryview(stored[_MARK]))
    return Built(stored, constant, rank.make_cache(constant))


def _make_cache(rank: Rank, constant: Any) -> tuple[Any, bool]:
    """Also returns whether that has changed the constant. LAPACK and C ignore a read-only flag."""
    has_cache = getattr(rank.job.cache, "__func__", None) is not Job.cache
    before = values.checksum(values.dump_parts(constant)) if has_cache else ""
    cache = rank.make_cache(constant)
    return cache, has_cache and values.checksum(values.dump_parts(constant)) != before
