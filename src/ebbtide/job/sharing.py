"""`ebbtide.once` and `ebbtide.shared` in a rank. See journal/blocks-on-mpi.md for why only `shared` shares."""

import fcntl
import mmap
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np

from ebbtide.job import values
from ebbtide.job.api import Array, JobError
from ebbtide.job.fingerprints import MOST_OBJECTS, Fingerprint, fingerprint, walk
from ebbtide.job.process.crashes import describe

T = TypeVar("T")
_TOOLS = ("SuperLU", "lock", "RLock", "Connection")  # `once` keeps these, though it cannot see into them


class _Call(NamedTuple):
    """A call of `once` in a hook, with fingerprints to show whether it still holds."""

    value: Any
    of_function: Fingerprint  # with all that it can see: its object, its closure and its globals
    of_value: Fingerprint


class _Process:
    """Outside a rank, both functions make a plain call."""

    is_constructed = False
    folder: Path | None = None  # which all of the job's ranks on this machine see
    shared_calls = 0
    once_calls: dict[tuple[object, bytes], _Call] = {}  # noqa: RUF012


@contextmanager
def constructing(shared_folder: str | None) -> Iterator[None]:
    """A rank imports the job and calls its constructor within this."""
    _Process.folder = Path(shared_folder) if shared_folder else None
    yield
    _Process.is_constructed = True


def scratch(shape: Any, dtype: Any = float, order: Any = "C") -> Array:
    """An array of zeros for work space. Pages that are still all zeros are never saved."""
    return np.zeros(shape, dtype, order)


def scratch_library(path: str | os.PathLike[str]) -> None:
    """Does nothing, since each rank has its own copy of every library's variables."""


def _encoded(arguments: tuple[Any, ...], caller: str) -> bytes:
    try:
        return values.dumps(arguments, "the arguments")
    except JobError as error:
        raise JobError(f"{caller} takes only arrays and plain values as arguments, and {error}") from None


def once(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`. A hook's call is not repeated while its function, arguments and value stay the same."""
    if not _Process.is_constructed:
        return function(*args)
    key = getattr(function, "__code__", function), _encoded(args, "in a hook, ebbtide.once")
    of_function = fingerprint(function, with_globals=True)
    if (last := _Process.once_calls.get(key)) and last.of_function == of_function:
        if not of_function.is_whole:
            raise JobError(
                "ebbtide.once cannot tell whether its function would do the same again, since that uses something "
                "that cannot be read, such as an open file. Call it in the constructor, or keep its value on `self`"
            )
        if fingerprint(last.value) == last.of_value:
            remembered: T = last.value
            return remembered
    outlets, value = _outlets(), function(*args)
    seen = walk(value, lambda _: None, most_objects=MOST_OBJECTS)
    # A hook could use up an iterator or a queue unseen, so those are made anew. But that would empty an output file.
    if all(type(part).__name__ in _TOOLS for part in seen.unreadable) or _outlets() - outlets:
        _Process.once_calls[key] = _Call(value, of_function, Fingerprint(seen.digest, seen.is_whole))
    return value


def _outlets() -> set[int]:
    """The descriptors that are open for writing."""
    found = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):  # that of the listing is closed by now
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                found.add(descriptor)
    return found


def shared(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`, computed once on each machine. The blocks share its arrays' memory until they write to it.

    Call it at import or in the constructor. Its value must be the same in every block, and of a kind that can be sent.
    """
    if _Process.is_constructed:
        raise JobError("call ebbtide.shared at import or in the constructor, where all blocks make the same calls")
    _Process.shared_calls += 1
    identity = [b"%d" % _Process.shared_calls, _encoded(args, "ebbtide.shared"), fingerprint(function, True)[0]]
    value: T
    if _Process.folder is None:
        value = values.reloaded(values.dump_parts(function(*args), "the value of ebbtide.shared"))
        return value
    path = _Process.folder / values.checksum(identity)
    with open(path.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            _compute_in_child(function, args, path)
    with open(path, "rb") as file:
        value = values.loads(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)))
    return value


def _compute_in_child(function: Callable[..., Any], args: tuple[Any, ...], path: Path) -> None:
    """A child makes the call, so that whatever else it changes does not set one block apart from the others."""
    draft = path.with_suffix(".draft")
    if not (child := os.fork()):
        try:
            parts = values.dump_parts(function(*args), "its value")
            with open(draft, "wb") as file:
                file.writelines(parts)
            draft.rename(path)
        except BaseException as error:
            draft.write_text(str(JobError.caused_by(error, "it raised")))
        finally:
            os._exit(0)
    _, status = os.waitpid(child, 0)
    if not path.exists():
        raise JobError(f"the function of ebbtide.shared failed: {describe(status) if status else draft.read_text()}")
