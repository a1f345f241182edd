"""What a rank is about to do to a file, for whoever keeps the job's directory.

Each path is this host's own absolute name for the file, with symbolic links resolved as far as the call resolves them.
Only `AtHome` tells of the rank's home, which travels in its image.
Nothing tells of /proc, /sys, devices or sockets.
An event comes before its change is made, and the call may then fail. See `raced_paths` for how the two are kept alike.
"""

from collections.abc import Callable
from typing import Protocol

from msgspec import Struct

END = 1 << 62  # beyond the end of any file


class Reopen(Struct, frozen=True):
    """A restore is about to open or map a named file again."""

    path: str
    flags: int


class Create(Struct, frozen=True):
    """A name is about to be made, unless it is there already."""

    path: str
    folder: bool = False
    link_to: str | None = None  # for a hard link, the file's present name
    empties: bool = False  # by O_TRUNC, if another rank makes the file before the call runs


class Remove(Struct, frozen=True):
    """A name is about to be removed, if it is there."""

    path: str


class Rename(Struct, frozen=True):
    """`old` is about to replace `new`, or the two are about to be exchanged."""

    old: str
    new: str
    exchange: bool = False


class Write(Struct, frozen=True):
    """The bytes from `start` to `end` of a regular file that exists are about to change.

    An open for writing has `start == end == 0`. A truncation runs to END. So does a shared map, which is told again
    at each thaw, since a store into it makes no system call. So does a write that gets a lease; see `appends`.
    """

    path: str
    handle: str  # opens the file during the event, even if it has lost its name
    start: int
    end: int
    append: bool = False  # by O_APPEND, so that `start` is the file's size
    unlinked: bool = False  # `path` was the file's name, and has been removed
    reserves: bool = False  # by `fallocate`, which asks for room and changes no byte
    is_copy: bool = False  # by `copy_file_range` or `sendfile`, as `cp` fills a new file


class SetAttributes(Struct, frozen=True):
    """The mode, owner or times of a file, folder or link are about to change."""

    path: str
    handle: str = ""  # opens the file during the event, if `path` was its name and has been removed


class AtHome(Struct, frozen=True):
    """A call is about to change the rank's home, which holds a Python job's TMPDIR, /dev/shm and the caches."""

    path: str  # of the home
    size_bytes: int = 0
    names: tuple[str, ...] = ()  # that it may make or remove in the first two; "d/" stands for all that is in "d"
    is_done: bool = False  # the tracer has changed those itself
    is_caller_gone: Callable[[], bool] = bool  # a call in which it is killed never returns
    reserves: bool = False  # as in `Write`


FileEvent = AtHome | Reopen | Create | Remove | Rename | Write | SetAttributes


class FileWatcher(Protocol):
    def before_capture(self) -> None:
        """Runs as `before` does."""

    def before(self, event: FileEvent) -> Callable[[int], None] | None:
        """Runs in the rank's tracer thread, while the call waits. In one process, no two of these run at once.

        If it raises, the call never runs: the rank is killed, and its `Ending` has the exception.
        What it returns is called once the call has run, with its result or minus its error number.
        """
