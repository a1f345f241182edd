"""What the tracer knows of one rank's processes."""

import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from ebbtide.base import linux
from ebbtide.snapshot import limits, procfs
from ebbtide.snapshot.clocks import Offsets
from ebbtide.snapshot.errors import RankGone
from ebbtide.snapshot.file_events import FileEvent
from ebbtide.snapshot.procfs import Inode
from ebbtide.snapshot.ptrace import Stops, Task
from ebbtide.snapshot.setup import Mode, Setup
from ebbtide.snapshot.table import DEVICES, Refusal
from ebbtide.snapshot.view import View

_A = TypeVar("_A")
_T = TypeVar("_T")
_watchers = threading.Lock()


class Tree:
    """A rank is a tree of processes under a process 1 of ours, which adopts orphans and holds the namespaces.

    Only `pids`, `wake` and `kill` may be called from another thread than the tracer's.
    """

    init: Task

    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.plain = setup.mode is Mode.PLAIN
        self.rewrites_paths = self.plain or setup.stand_in is not None
        self.watches_reads = bool(setup.watcher and setup.watcher.watches_reads)
        self.view = View(setup, self.host_id)
        self.stops = Stops()
        self.tasks: dict[int, Task] = {}  # by the host's ids, and without process 1
        self.main = 0
        self.given: dict[Inode, list[int]] = {}
        for number, descriptor in setup.given.items():
            if os.readlink(f"/proc/self/fd/{descriptor}") not in DEVICES:
                self.given.setdefault(procfs.inode(os.fstat(descriptor)), []).append(number)

        # What the rank has done, and /proc does not show.
        self.started_ns = time.time_ns()
        self.inherited_limits = [soft for soft, _ in limits.of(0)]
        self.refusal: tuple[str, Refusal] | None = None  # for good
        self.repeated_calls: set[tuple[str, int, int]] = set()
        self.linked: dict[Inode, set[str]] = {}  # the names that each file may have to which it made a hard link
        self.last_id = 0  # of the newest process or thread, as the rank knows it
        self.deleted_and_own: dict[str, Inode] = {}  # files that it writes, and no other rank was found to hold
        self.maps_files_to_write = False
        self.may_hold_flock = False
        self.prints_freely = False  # see `printing`
        self.redirected: set[int] = set()  # the processes that no longer do
        self.may_have_rare_flags = False  # on a mapping; see the table

        # What a restore could not keep, so that the tracer makes up for it.
        self.restored = False
        self.offsets = Offsets()
        self.old_ids: dict[int, int] = {}  # by the host's id; only without namespaces
        self.old_inodes: dict[Inode, Inode] = {}
        self.earlier_cpu_ns: dict[int, int] = {}  # by process
        self.cpu_clock_stops = Counter[int]()  # by process, since the last freeze
        self.stand_ins: dict[str, bytes] = {}  # the first path of each file that is mapped from a stored copy

        self.error: Exception | None = None  # why the tracer killed the rank
        self.settled = False  # process 1 only pauses from now on
        self._bell: int | None = None
        self._bell_lock = threading.Lock()

    @property
    def killed(self) -> bool:
        return self.stops.killed

    def host_id(self, inner: int) -> int:
        """The host's id for a process or thread that the rank knows by this one."""
        if self.plain:
            return next((tid for tid, old in self.old_ids.items() if old == inner), inner)
        return next((tid for tid, task in self.tasks.items() if task.status()["NSpid"].split()[-1] == str(inner)), 0)

    def old_inode(self, now: Inode) -> Inode:
        """The inode by which the rank knows a file. Another file that has got an old number must not pass for it."""
        return self.old_inodes.get(now) or ((now[0], now[1] | 1 << 62) if now in self.old_inodes.values() else now)

    def note_link(self, existing: str, *names: str) -> None:
        """The file at `existing` has these names, or is about to get them."""
        with suppress(FileNotFoundError, NotADirectoryError):
            status = os.stat(existing, follow_symlinks=existing.startswith("/proc/"))
            self.linked.setdefault(procfs.inode(status), set()).update(names)

    def links_to(self, inode: Inode) -> list[str]:
        names = sorted(self.linked.get(inode, ()))
        return [name for name in names if os.path.lexists(name) and procfs.inode(os.lstat(name)) == inode]

    def add(self, task: Task) -> Task:
        self.tasks[task.tid] = task
        return task

    def pids(self) -> list[int]:
        return sorted({task.pid for task in list(self.tasks.values())})

    def path_for_stub(self, path: str | bytes) -> bytes:
        """A path of the rank's, for a call that the tracer makes in it. Such a call is not translated."""
        return os.fsencode(self.view.outside(os.fsdecode(path)) if self.plain else path)

    def tell(self, event: FileEvent, task: Task | None = None) -> None:
        """Tells the watcher what is about to happen, in the task's present call if there is one."""
        if self.setup.watcher and (after := self._consult(self.setup.watcher.before, event)) and task:
            task.at_return.append(lambda registers: self._consult(after, registers.result))

    def _consult(self, watcher: Callable[[_A], _T], argument: _A) -> _T:
        try:
            with _watchers:
                return watcher(argument)
        except Exception as error:
            self.fail(error)
            raise RankGone(str(error)) from error

    def fail(self, error: Exception) -> None:
        self.error = self.error or error
        self.kill()

    def set_init(self, task: Task | None) -> None:
        with self._bell_lock:
            if self._bell is not None:
                os.close(self._bell)
            self._bell = None
            if task:
                self.init, self.stops.vital, self._bell = task, task.tid, linux.pidfd_open(task.tid)
        if self.killed:
            self.kill()

    def wake(self, number: int = signal.SIGUSR1) -> None:
        """Ends the tracer's wait, since a signal makes process 1 stop."""
        with self._bell_lock, suppress(ProcessLookupError):
            if self._bell is not None:
                linux.pidfd_send_signal(self._bell, number)

    def kill(self) -> None:
        """Ends whatever the tracer waits for. It then ends the processes."""
        self.stops.killed = True
        self.wake(signal.SIGUSR1 if self.settled else signal.SIGKILL)
