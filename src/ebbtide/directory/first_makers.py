"""In private mode, settles whose `mkdir` or `symlink` of a name came first, so that it fails for the other ranks.

Programs use that to choose one rank for a task, and the call does not show whether they do. So the worker asks the
coordinator. It also asks before a rank looks for a name that it lacks, or writes into such a folder. Safety does not
rest on the answers, since they are checked with the rest of the ranks' notes.

A program's ranks also *announce* every name before they make or change it, so that an earlier look is known to need
nothing. Names are announced by a short hash, which bounds the table: a collision only makes a look count as a need.
The coordinator numbers the announcements, so that a listing needs only the names that were announced before it.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import NamedTuple

import xxhash

from ebbtide.directory.errors import DirectoryError
from ebbtide.directory.noting import CONSTRUCTING
from ebbtide.directory.sharing import FOR_EVER, Use, decode_uses
from ebbtide.job.spec import MAX_RANKS

# In place of a maker: only to ask, to take the name out of the table, and to give it the next number.
NOBODY, FORGET, _NEXT = -1, -2, -3
_COUNT = b"\0count"  # of the announcements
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
        self._announced: dict[bytes, int] = {}
        self._repeated: set[bytes] = set()  # a late answer to these questions could pass for that to a later one

    def announce(self, name: bytes) -> int:
        """Blocks. Returns the number of the name's first announcement."""
        if (key := _announcement(name)) not in self._announced:
            self._announced[key] = self._settled(key, _NEXT)
        return self._announced[key]

    def count_announced(self) -> int:
        """Blocks. It is never too few."""
        return FOR_EVER if _COUNT in self._repeated else max(self._settled(_COUNT, NOBODY), 0)

    def is_unannounced(self, name: bytes) -> bool:
        """Blocks."""
        return (key := _announcement(name)) not in self._repeated and key not in self._announced and not self.of(key)

    def of(self, name: bytes, maker: Maker | None = None) -> Maker | None:
        """Blocks. The first rank to make the folder, which `maker` is about to do."""
        number = self._settled(name, maker.number if maker else NOBODY)
        return None if number == NOBODY else Maker(number % MAX_RANKS, number // MAX_RANKS + CONSTRUCTING)

    def _settled(self, name: bytes, offer: int) -> int:
        for _ in range(_MOST_ASKS):
            answer = self._awaited.setdefault(name, Future())
            self.ask(offer, name)
            try:
                number = answer.result(_ASK_EVERY_S)
            except TimeoutError:
                self._repeated.add(name)
                continue
            if offer == NOBODY or number != NOBODY:  # or else it is the second answer to a lookup that was asked twice
                return number
        raise DirectoryError("the coordinator has not said whether another rank has made a folder")

    def answer(self, name: bytes, first: int) -> None:
        if awaited := self._awaited.pop(name, None):
            awaited.set_result(first)


def settle(table: dict[bytes, int], name: bytes, offer: int) -> int | None:
    """The coordinator's side. Returns its answer, if one is due."""
    if offer == FORGET:
        table.pop(name, None)
        return None
    if offer == _NEXT and name not in table:
        table[name] = table[_COUNT] = table.get(_COUNT, 0) + 1
    return table.get(name, NOBODY) if offer < 0 else table.setdefault(name, offer)


def first_makers_in(encoded: Iterable[bytes]) -> dict[bytes, int]:
    """The coordinator's table, from the ranks' notes in a checkpoint."""
    ranks = [uses for data in encoded for uses in decode_uses(data)]
    makers = {name: uses.rank for uses in ranks for name in uses.of("made")}
    # A symbolic link's name is followed by its contents.
    firsts = {name + uses.set_up.get(name, b""): uses.rank for uses in ranks for name in uses.of("made first")}
    changes: tuple[Use, ...] = "wrote", "made", "removed", "discarded"
    announced = {_announcement(name): 0 for uses in ranks for use in changes for name in uses.of(use)}
    counts = {count for uses in ranks for count in (*uses.listed_at.values(), *uses.announced_at.values())}
    return makers | firsts | announced | {_COUNT: max(counts - {FOR_EVER}, default=0)}


def _announcement(name: bytes) -> bytes:
    return b"\0" + xxhash.xxh3_64_digest(name)[:2]
