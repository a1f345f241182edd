"""The files of the working directory that go with a block, when it moves or is restored."""

import stat
from collections.abc import Iterable
from typing import Protocol, TypeVar

from msgspec import Struct

# What one block takes along: first the files that it is using, and then its newest others.
IN_USE_BYTES, OTHER_BYTES = 1 << 30, 16 << 20
MOST_FILES = 10_000
MOST_UNOWNED = 1000  # a block is told of this many files, the newest, that are not known to be one block's


class CarriedFile(Struct, frozen=True, array_like=True):
    """A file, folder or symbolic link on its way into a working directory."""

    path: bytes  # relative to the working directory
    mode: int
    modified_ns: int
    in_use: bool
    blocks: list[int]  # those that use it
    data: memoryview
    by_build: bool = False  # as in `StoredFile`


class LeftBehind(Struct, frozen=True, array_like=True):
    """The paths of files that a block could see before it moved or was restored, and that have not come with it."""

    own: list[bytes] = []
    unowned: list[bytes] = []  # those that it has shared with other blocks, or whose user is not known
    # The checksum of each file that it must find as it was, whether or not that has come along. Empty if none will do.
    vital: dict[bytes, str] = {}


class BlockFiles(Struct, frozen=True, array_like=True):
    """What some arriving blocks bring."""

    carried: list[CarriedFile] = []
    behind: dict[int, LeftBehind] = {}  # by block


class _Candidate(Protocol):
    @property
    def mode(self) -> int: ...
    @property
    def size(self) -> int: ...
    @property
    def modified_ns(self) -> int: ...
    @property
    def in_use(self) -> bool: ...


F = TypeVar("F", bound=_Candidate)


def choose_carried(files: Iterable[F]) -> tuple[list[F], list[F]]:
    """Splits one block's files into those that it takes along and the rest, so that old output never slows a move."""
    room, carried, rest = {True: IN_USE_BYTES, False: OTHER_BYTES}, list[F](), []
    for file in sorted(files, key=lambda file: (stat.S_ISDIR(file.mode), file.in_use, file.modified_ns), reverse=True):
        if file.size <= room[file.in_use] and len(carried) < MOST_FILES:
            room[file.in_use] -= file.size
            carried.append(file)
        else:
            rest.append(file)
    return carried, rest


def newest_unowned(files: Iterable[F]) -> list[F]:
    return sorted(files, key=lambda file: file.modified_ns)[-MOST_UNOWNED:]
