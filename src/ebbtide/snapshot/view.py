"""How a rank's names for files relate to this host's."""

import errno
import functools
import os
from collections.abc import Callable, Mapping

from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.setup import HOME, JOB_FOLDER, Mode, Setup, is_within

SHARED_MEMORY = "/dev/shm"
AT_CWD = -100
EMPTY_PROGRAM = "ebbtide-rank"
_MOST_LINKS = 40
_SHORT_PATH = 2  # names; it is walked sooner than it is opened


class View:
    def __init__(self, setup: Setup, host_id: Callable[[int], int], tasks: Mapping[int, Task]) -> None:
        self.home, self.job_folder = os.path.realpath(setup.home), os.path.realpath(setup.job_folder)
        self.mounts = {JOB_FOLDER: self.job_folder, SHARED_MEMORY: f"{self.home}/shm", HOME: self.home}
        # Without namespaces, the kernel tells a rank this host's name for a socket. Such names must outlast a move.
        self.aliases: dict[str, str] = {}
        self.has_own_ids = False  # which the kernel does not know
        self._mounted = setup.mode is Mode.NAMESPACES
        self._host_id, self._tasks, self._stand_in = host_id, tasks, setup.stand_in
        self._rank_name = setup.inside
        # A rank asks about the same few paths at each write and each capture.
        self.is_watched = functools.lru_cache(1024)(self._is_watched)
        self.mount_of = functools.lru_cache(1024)(self._mount_of)

    def outside(self, path: str) -> str:
        """This host's name for a path of the rank's."""
        if path.startswith((HOME, SHARED_MEMORY)):
            for inside, outside in self.mounts.items():
                if is_within(path, inside):
                    return outside + path[len(inside) :]
        return path

    def inside(self, path: str) -> str:
        for inside, outside in self.mounts.items():
            if is_within(path, outside):
                return inside + path[len(outside) :]
        return path

    def unaliased(self, path: str) -> str:
        for alias, inside in self.aliases.items():
            if is_within(path, alias):
                return inside + path[len(alias) :]
        return path

    def redirected(self, path: str) -> str | None:
        """If the path leads into the folder where the job was submitted: the rank's name for the copy."""
        copy = self._stand_in and self._stand_in.in_copy(path)
        return self._rank_name(copy) if copy and not self.mount_of(path) else None

    def from_kernel(self, path: str) -> str:
        """This host's name for a path that /proc shows for the rank."""
        return self.outside(path) if self._mounted else path

    def _is_watched(self, path: str) -> bool:
        """Whether the watcher is told of this path of the host's."""
        if is_within(path, self.job_folder):
            return True
        return path[0] == "/" and not (path.startswith(("/proc/", "/sys/", "/dev/", "/memfd:")) or self.at_home(path))

    def _mount_of(self, path: str) -> str | None:
        """Which of the rank's own folders this path of the host's lies in."""
        return next((inside for inside, outside in self.mounts.items() if is_within(path, outside)), None)

    def at_home(self, path: str) -> bool:
        return is_within(path, self.home)

    def read_proc_link(self, link: str) -> str:
        """The rank's name for the target of a link in /proc."""
        target = os.readlink(link)
        if target.startswith(f"/memfd:{EMPTY_PROGRAM} ") and (task := self._tasks.get(int(link.split("/")[2]))):
            return task.process.program
        return self.inside(self.from_kernel(target))

    def resolve(self, task: Task, folder: int, path: str, follow: bool) -> tuple[str, bool]:
        """Walks a path as the kernel would for the rank. `folder` is the descriptor at which a relative one begins.

        Returns this host's name for it, and whether the kernel needs namespaces to arrive there by itself.
        """
        path = self.unaliased(path)
        absolute, differs, links, at = path.startswith("/"), False, 0, ""
        if not absolute:
            start = "cwd" if folder == AT_CWD else f"fd/{folder}"
            at = self.read_proc_link(f"/proc/{task.tid}/{start}").rstrip("/")
        left = path.split("/")[::-1]
        if len(left) > _SHORT_PATH and is_direct(host := self.outside(path if absolute else f"{at}/{path}"), follow):
            return host, self.mount_of(host) != self.mount_of(self.outside(at))
        while left:
            if (part := left.pop()) in ("", "."):
                continue
            if part == "..":
                differs |= at in self.mounts
                at = at.rpartition("/")[0]
                continue
            if in_proc := is_within(at, "/proc"):
                differs |= self.has_own_ids
                part = self._proc_entry(task, at, part, follow or bool(left))
            step = f"{at}/{part}"
            differs |= step in self.mounts
            try:
                target = self._target(step, in_proc) if follow or any(left) else None
            except OSError:  # the call fails here too, or makes this name
                at = "/".join([step, *filter(None, reversed(left))])
                break
            if target is None or (links := links + 1) > _MOST_LINKS:
                at = step
            else:
                at = "" if target.startswith("/") else at
                left += target.split("/")[::-1]
        return self.outside(at) or "/", differs

    def _proc_entry(self, task: Task, folder: str, name: str, follow: bool) -> str:
        if follow and folder == "/proc" and name in ("self", "thread-self"):
            return str(task.pid if name == "self" else task.tid)
        if name.isdecimal() and (folder == "/proc" or folder.endswith("/task")):
            return str(self._host_id(int(name)))
        return name

    def _target(self, path: str, in_proc: bool) -> str | None:
        """Where a symbolic link leads. None for anything else, and for a link in /proc to what has no name."""
        try:
            if not in_proc:
                return os.readlink(self.outside(path))
            target = self.read_proc_link(path)
        except OSError as error:
            if error.errno == errno.EINVAL:
                return None
            raise
        return target if target.startswith("/") and os.path.lexists(self.outside(target)) else None


def is_direct(path: str, follow: bool) -> bool:
    """Whether the path exists, and is the file's own name: it has no link, dot or double slash in it."""
    try:
        descriptor = os.open(path, os.O_PATH | (0 if follow else os.O_NOFOLLOW))
    except OSError:
        return False
    try:
        return os.readlink(f"/proc/self/fd/{descriptor}") == path and not is_within(path, "/proc")
    finally:
        os.close(descriptor)
