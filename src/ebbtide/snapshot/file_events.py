"""What a rank is about to do to a file, for whoever keeps the job's directory.

Each path is this host's own absolute name for the file, with symbolic links resolved as far as the call resolves them.
Only `OnNode` and `AtHome` tell of the rank's home, which travels in its image.
Nothing tells of /proc, /sys, devices or sockets.
An event comes before its call runs, and the call may then fail.
"""

from collections.abc import Callable, Iterable
from typing import Literal, Protocol

from msgspec import Struct

END = 1 << 62  # beyond the end of any file


class Open(Struct, frozen=True):
    """A file is about to be opened for writing, whether or not it is there. Its `Create` or `Write` follows.

    A restore tells of every named file that it opens or maps again, even to read, except those that it checks by hash.
    """

    path: str
    flags: int
    restored: bool = False


class Create(Struct, frozen=True):
    """A name is about to be made, unless it is there already."""

    path: str
    folder: bool = False
    link_to: str | None = None  # for a hard link, the file's present name
    by_open: bool = False
    target: str | None = None  # of a symbolic link


class Remove(Struct, frozen=True):
    """A name is about to be removed, if it is there."""

    path: str


class Rename(Struct, frozen=True):
    """`old` is about to replace `new`, or the two are about to be exchanged."""

    old: str
    new: str
    replaces: bool = True  # false for an exchange, and for a call that fails if `new` is there


class Write(Struct, frozen=True):
    """The bytes from `start` to `end` of a regular file that exists are about to change.

    An open for writing has `start == end == 0`. A truncation runs to END. So does a shared map, which is told again
    at each thaw, since a store into it makes no system call.
    """

    path: str
    handle: str  # opens the file during the event, even if it has lost its name
    start: int
    end: int
    append: bool = False  # by O_APPEND, so that `start` is the file's size
    unlinked: bool = False  # `path` was the file's name, and has been removed
    mapped: bool = False  # by stores into a shared map, from now on
    cuts: bool = False  # the file ends at `start` afterwards, or has only zeros from there on
    data: Callable[[], Iterable[bytes]] | None = None  # reads the new bytes during the event, where they can be known


class SetAttributes(Struct, frozen=True):
    """The mode, owner or times of a file, folder or link are about to change."""

    path: str
    keeps_mode: bool = False


class Read(Struct, frozen=True):
    """A name is about to be looked up, whether or not it is there."""

    path: str
    opened: bool  # the file is opened to be read or run; otherwise the rank only asks about it, or enters it
    watched: bool = False  # by `inotify`, so the rank will hear of later changes to it, or in it
    passed: bool = False  # it is a symbolic link on the way to the name that the call is about


class Close(Struct, frozen=True):
    """A descriptor of a regular file is about to be closed. This is told where `Read` is, at least of a program."""

    path: str


class List(Struct, frozen=True):
    """A folder's entries are about to be read."""

    path: str
    flags: int  # of the folder's descriptor


class Lock(Struct, frozen=True):
    """A file or folder is about to be locked. This is told only where `Read` is."""

    path: str
    exclusive: bool


class AtHome(Struct, frozen=True):
    """A call is about to change the rank's home, which holds a Python job's TMPDIR, /dev/shm and the caches."""

    path: str  # of the home
    size_bytes: int = 0
    names: tuple[str, ...] = ()  # that it may make or remove in the first two; "d/" stands for all that is in "d"
    is_done: bool = False  # the tracer has changed those itself
    is_caller_gone: Callable[[], bool] = bool  # a call in which it is killed never returns


FileEvent = AtHome | Open | Create | Remove | Rename | Write | SetAttributes | Read | Close | List | Lock
# "makes" fails if the name is taken. "updates" and "appends" make a missing file, and only the first can read it.
NodeAct = Literal["writes anew", "makes", "updates", "appends", "looks", "lists", "removes"]


class OnNode(Struct, frozen=True):
    """A name in /dev/shm, or in a program's own TMPDIR, is about to be used. This comes beside any `FileEvent`."""

    path: str
    name: str  # the same in every rank, such as "$TMPDIR/table"
    act: NodeAct


class NotYet(Exception):
    """The call must wait for another rank's. The watcher hears of other ranks' calls, and then of this one again."""


class FileWatcher(Protocol):
    @property
    def watches_reads(self) -> bool:
        """Whether `Read` and `List` are told, at the cost of a stop each. It is asked once, at a start or restore."""

    def before_on_node(self, event: OnNode) -> None:
        """Runs as `before` does."""

    def holds(self, paths: list[str]) -> None:
        """A capture has found these files open or mapped, and its image will not check them. Runs as `before` does."""

    def before(self, event: FileEvent) -> Callable[[int], int | None] | None:
        """Runs in the rank's tracer thread, while the call waits. In one process, no two of these run at once.

        If it raises anything but `NotYet`, the call never runs: the rank is killed, and its `Ending` has the exception.
        What it returns is called once the call has run, with its result or minus its error number. That may return
        another result for the rank.
        """
