"""In private mode, settles whose `mkdir` or `symlink` of a name came first, so that it fails for the other ranks.

Programs use that to choose one rank for a task, and the call does not show whether they do. So the worker asks the
coordinator. It also asks before a rank looks for a name that it lacks, or writes into such a folder. Safety does not
rest on the answers, since they are checked with the rest of the ranks' notes.

A program's ranks also *announce* every name before they make it, so that a look which comes earlier is known to need
nothing. Names are announced by a short hash, which bounds the table: a collision only makes a look count as a need.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import NamedTuple

import xxhash

from ebbtide.directory.errors import DirectoryError
from ebbtide.directory.noting import CONSTRUCTING
from ebbtide.directory.sharing import Use, decode_uses
from ebbtide.job.spec import MAX_RANKS

NOBODY = -1
_ASK_EVERY_S, _MOST_ASKS = 2.0, 30


class Maker(NamedTuple):
    """A rank, and the iteration in which it makes a name. The coordinator keeps the two as one number."""

    rank: int
    iteration: int

    @property
    def number(self) -> int:
        return (self.iteration - CONSTRUCTING) * MAX_RANKS + self.rank


class FirstMakers:
    """A worker's side. `ask` sends a maker's number and a folder's name to the coordinator, from any thread."""

    def __init__(self) -> None:
        self.ask: Callable[[int, bytes], object] = lambda rank, name: self.answer(name, rank)
        self._awaited: dict[bytes, Future[int]] = {}
        self._announced: set[bytes] = set()
        self._repeated: set[bytes] = set()  # a late answer to these questions could pass for that to a later one

    def announce(self, name: bytes, rank: int) -> None:
        """Blocks."""
        if (key := _announcement(name)) not in self._announced:
            self.of(key, Maker(rank, CONSTRUCTING))
            self._announced.add(key)

    def is_unannounced(self, name: bytes) -> bool:
        """Blocks."""
        return (key := _announcement(name)) not in self._repeated and key not in self._announced and not self.of(key)

    def of(self, name: bytes, maker: Maker | None = None) -> Maker | None:
        """Blocks. The first rank to make the folder, which `maker` is about to do."""
        for _ in range(_MOST_ASKS):
            answer = self._awaited.setdefault(name, Future())
            self.ask(maker.number if maker else NOBODY, name)
            try:
                number = answer.result(_ASK_EVERY_S)
            except TimeoutError:
                self._repeated.add(name)
                continue
            if maker and number == NOBODY:  # the second answer to a lookup that was asked twice
                continue
            return None if number == NOBODY else Maker(number % MAX_RANKS, number // MAX_RANKS + CONSTRUCTING)
        raise DirectoryError("the coordinator has not said whether another rank has made a folder")

    def answer(self, name: bytes, first: int) -> None:
        if awaited := self._awaited.pop(name, None):
            awaited.set_result(first)


def first_makers_in(encoded: Iterable[bytes]) -> dict[bytes, int]:
    """The coordinator's table, from the ranks' notes in a checkpoint."""
    ranks = [uses for data in encoded for uses in decode_uses(data)]
    makers = {name: uses.rank for uses in ranks for name in uses.of("made")}
    # A symbolic link's name is followed by its contents.
    firsts = {name + uses.set_up.get(name, b""): uses.rank for uses in ranks for name in uses.of("made first")}
    changes: tuple[Use, ...] = "wrote", "made", "removed", "discarded"
    announced = {_announcement(name): uses.rank for uses in ranks for use in changes for name in uses.of(use)}
    return makers | firsts | announced


def _announcement(name: bytes) -> bytes:
    return b"\0" + xxhash.xxh3_64_digest(name)[:2]
