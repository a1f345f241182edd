"""Decides whether a save or a move would part a file that ranks share.

A deleted file or a named pipe goes into the image of each rank that holds it, so each would come back with its own.
No worker can see what ranks on other hosts or in other containers hold. So each lists its own, for the coordinator.
"""

from collections import defaultdict
from collections.abc import Iterable

from msgspec import Struct


class HeldFile(Struct, frozen=True, array_like=True):
    """One rank's hold on a file that another rank could hold too."""

    rank: int
    key: str  # the same on every host that sees the file
    name: str  # as the rank knows it
    may_write: bool
    is_copied: bool  # into the rank's image


def why_parted(held: Iterable[HeldFile]) -> str | None:
    """A sentence about the first file that is copied, that two ranks hold, and that one of them can write."""
    by_file = defaultdict[str, list[HeldFile]](list)
    for one in held:
        by_file[one.key].append(one)
    for holds in by_file.values():
        copied = min((one for one in holds if one.is_copied), key=lambda one: one.rank, default=None)
        others = {one.rank for one in holds if copied and one.rank != copied.rank}
        if copied and others and any(one.may_write for one in holds):
            return f"rank {copied.rank} shares a deleted file or a named pipe with rank {min(others)}: {copied.name}"
    return None
