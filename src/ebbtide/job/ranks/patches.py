"""The words of some C memory that have changed since a block was built, and how they are written over another build."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import JobError
from ebbtide.job.ranks.heap import Words, words_of

# Which words have changed, as bits, and their values. From format 3 there follow the places, among those, of the words
# that have changed in one half only, and which of their bytes have.
Patch = tuple[Any, ...]

CHOICE = "Say which is wanted, with `submit --from JOB --variables saved` or `--variables new`"
ADVICE = (
    "Allocate in the constructor or the cache hook. If no later call depends on the library's variables, say so with "
    "`ebbtide.scratch_library(path)`"
)
_MOST_HALVES = 4096  # more than this are the items of an array, and not fields that share words


def holds_address(what: str) -> str:
    return (
        f"{what} holds an address that was set after the block was built, and that means nothing in another "
        f"process. {ADVICE}"
    )


def between(first: Words, now: Words) -> Patch:
    changed = first != now
    differences = first[changed] ^ now[changed]
    halves = np.flatnonzero((differences < 1 << 32) | (differences % (1 << 32) == 0))
    halves = halves[: 0 if len(halves) > _MOST_HALVES else None]
    return (
        np.packbits(changed),
        now[changed],
        halves.astype(np.uint32),
        np.packbits(differences[halves].view("u1") != 0),
    )


def places_of(patch: Patch) -> NDArray[np.intp]:
    return np.flatnonzero(np.unpackbits(patch[0]))


class Changes:
    """A patch byte by byte, of which any range can be written anywhere."""

    def __init__(self, patch: Patch) -> None:
        places, count = places_of(patch), 8 * len(patch[0])
        values, is_saved = np.zeros(count, np.uint64), np.zeros((count, 8), bool)
        values[places], is_saved[places] = patch[1], True
        is_changed = is_saved.copy()
        if len(patch) > 2:
            is_changed[places[patch[2]]] = np.unpackbits(patch[3]).reshape(-1, 8)
        self._values, self._is_saved, self._is_changed = (
            values.view("u1"),
            is_saved.ravel(),
            is_changed.ravel(),
        )

    def touch(self, start: int, end: int) -> bool:
        return bool(self._is_changed[start:end].any())

    def fill(self, start: int, end: int) -> bool:
        """Whether they put anything but zeros there."""
        return bool(self._values[start:end].any())

    def write(self, start: int, end: int, memory: memoryview, careful_of: str = "") -> None:
        """With `careful_of`, it refuses to replace a field that had not changed, but starts with another value here."""
        values, is_saved, target = self._values[start:end], self._is_saved[start:end], np.frombuffer(memory, np.uint8)
        length = min(len(values), len(target))
        values, is_saved, target = values[:length], is_saved[:length], target[:length]
        if careful_of and (is_saved & ~self._is_changed[start : start + length] & (values != target)).any():
            raise JobError(f"{careful_of} had changed in the saved job, but starts differently in this one. {CHOICE}")
        np.copyto(target, values, where=is_saved)


def apply(patch: Patch, image: bytes) -> bytes | None:
    """None if the image is too short for it."""
    words, places = words_of(image).copy(), places_of(patch)
    if len(places) and places[-1] >= len(words):
        return None
    words[places] = patch[1]
    return words.tobytes()
