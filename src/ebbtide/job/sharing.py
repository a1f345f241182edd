"""`ebbtide.shared` and `ebbtide.scratch` in a rank. See journal/blocks-on-mpi.md for why only `shared` shares."""

import fcntl
import mmap
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Any, TypeVar

import numpy as np

from ebbtide.job import values
from ebbtide.job.api import Array, JobError
from ebbtide.job.effects import Effects
from ebbtide.job.fingerprints import fingerprint

T = TypeVar("T")
_VALUE = "the value of ebbtide.shared"


class _Process:
    is_constructed = False  # never, outside a rank
    folder: Path | None = None  # which all of the job's ranks on this machine see
    shared_calls = 0


_locks: set[IO[str]] = set()
os.register_at_fork(after_in_child=lambda: [lock.close() for lock in _locks])  # or a lasting pool would hold them


@contextmanager
def constructing(shared_folder: str | None) -> Iterator[None]:
    """A rank imports the job and calls its constructor within this."""
    _Process.folder = Path(shared_folder) if shared_folder else None
    yield
    _Process.is_constructed = True


def is_constructed() -> bool:
    return _Process.is_constructed


def scratch(shape: Any, dtype: Any = float, order: Any = "C") -> Array:
    """An array of zeros for work space. Pages that are still all zeros are never saved."""
    return np.zeros(shape, dtype, order)


def scratch_library(path: str | os.PathLike[str]) -> None:
    """Does nothing, since each rank has its own copy of every library's variables."""


def checksum_of_arguments(arguments: tuple[Any, ...], caller: str) -> str:
    try:
        return values.checksum([values.dumps(arguments, "the arguments")])
    except JobError as error:
        raise JobError(f"{caller} takes only arrays and plain values as arguments, and {error}") from None


def shared(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`. The blocks on one machine share its arrays' memory until they write to it.

    Only the first of them makes the call, unless the call may have other effects, such as advancing a generator.
    Call it at import or in the constructor. Its value must be the same in every block, and of a kind that can be sent.
    """
    if _Process.is_constructed:
        raise JobError("call ebbtide.shared at import or in the constructor, where all blocks make the same calls")
    number = _Process.shared_calls = _Process.shared_calls + 1
    arguments = checksum_of_arguments(args, "ebbtide.shared")
    value: T
    if _Process.folder is None:
        value = values.reloaded(values.dump_parts(function(*args), _VALUE))
        return value
    path = _Process.folder / f"{number}-{arguments}-{fingerprint(function, True).digest.hex()}"
    with open(path.with_suffix(".lock"), "w") as lock:
        _locks.add(lock)
        fcntl.flock(lock, fcntl.LOCK_EX)  # the blocks take turns, since the machine may have no room for a copy in each
        if not path.exists():
            path = _call_and_store(function, args, path)
    _Process.shared_calls = number  # the function may have called `shared` too, in this block alone
    with open(path.resolve(), "rb") as file:
        value = values.loads(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)))
    return value


def _call_and_store(function: Callable[..., Any], args: tuple[Any, ...], offer: Path) -> Path:
    """Returns a file that is named after its contents. `offer` leads there if other blocks may skip the call."""
    effects = Effects((function, args))
    parts = values.dump_parts(function(*args), _VALUE)
    stored, draft = offer.with_name(values.checksum(parts)), offer.with_suffix(".draft")
    if not stored.exists():
        with open(draft, "wb") as file:
            file.writelines(parts)
        with suppress(FileExistsError):  # another call has given the same value, and a block may have mapped that
            stored.hardlink_to(draft)
        draft.unlink()
    if effects.are_ruled_out():
        offer.symlink_to(stored.name)
    return stored
