"""The record of what a rank prints, in which it is shown live, moved and stored."""

from collections.abc import Iterable
from typing import Self

from msgspec import Struct, structs

STDOUT, STDERR = 1, 2
SPOOLED = 0  # in place of a stream: the data is a reference to a stored list of the rank's records


class Printout(Struct, frozen=True, array_like=True, gc=False):
    """Some bytes of one rank's standard output or error.

    `offset` counts the earlier bytes of that stream, and is rolled back with the rank. So a reader can tell a repeat
    and a gap, whichever way the bytes have reached it.
    """

    rank: int
    stream: int
    offset: int
    data: bytes
    at: float  # a Unix time
    attempt: int
    task: int  # the worker that held the rank

    @property
    def end(self) -> int:
        return self.offset + len(self.data)

    def between(self, start: int, end: int) -> Self:
        """The part that lies between two offsets."""
        start = max(start, self.offset)
        return structs.replace(self, offset=start, data=self.data[start - self.offset : end - self.offset])


def in_order(printouts: Iterable[Printout]) -> list[Printout]:
    return sorted(printouts, key=lambda one: (one.at, one.offset))
