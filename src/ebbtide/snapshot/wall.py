"""What a rank may reach of its host, if its job is not an operator's. See docs/security.md.

Such a rank reads what any user of the host may, Ebbtide's own install, and what the operator has listed. Nothing that
a job says opens more. Landlock can only allow whole folders, and a mount brings a whole folder. So the wall walks down
from / towards each place that must stay closed, and lists what lies beside the way. `fence.py` and `enclosure.py` hand
that one list to the kernel.
"""

import os
import site
import stat
import sys
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from ebbtide.base.isolation import Isolation

# Through these a job could act as the cluster's user, by its keys, its terminals or the sockets of its services.
_CLOSED = "~", "/run", "/dev/shm", "/dev/pts", "/dev/ptmx", "/dev/mqueue"
_OF_THE_SYSTEM = "/run/systemd", "/run/udev", "/run/nscd", "/etc/resolv.conf"  # for names of users, hosts and devices
_TEMPORARY = "/tmp", "/var/tmp"  # private folders keep appearing there, so these are never allowed whole
# Ordinary scripts read these unasked. They are no input of a job, so each rank has its own in their place.
PERSONAL_FOLDERS = ".cache", ".config/matplotlib"
_PERSONAL_FILES = ".profile", ".bash_profile", ".bash_login", ".bashrc", ".bash_logout", ".gitconfig", ".condarc"
_PACKAGE = str(Path(__file__).parents[1])


class Wall:
    """One rank's, as the host is when the rank starts or is restored there. All paths are real ones."""

    def __init__(self, isolation: Isolation, programs: Iterable[str] = (), unsaved: Sequence[str] = ()) -> None:
        """The job chooses the `programs`, so they open nothing. The rank may only follow the links on their way."""
        self.places: dict[str, bool] = {}  # the rank may read each, and all below it. True for a folder
        self.passages: dict[str, bool] = {}  # the folders above those. True if the rank may list it
        self.links: dict[str, str] = {}  # the text of each symbolic link in a passage that the rank may follow
        personal = *PERSONAL_FOLDERS, *_PERSONAL_FILES
        self.personal = {os.path.realpath(os.path.expanduser(f"~/{name}")): name for name in personal}
        self._hidden = _real(isolation.hidden)
        self._closed = self._hidden | _real(_CLOSED) - {"/"}
        programs = list(filter(os.path.isabs, programs))
        named = [*_OF_THE_SYSTEM, *_own_install(), *isolation.readable, *isolation.writable]
        self._opened = {path for path in _real(named) - self._closed if not self.hides(path)}
        self._closed |= {str(up) for path in self._opened for up in Path(path).parents if _is_private(str(up))}
        self._closed -= self._opened
        self._walk("/", is_open=True)
        for path in *named, *programs:
            self._add_links(path)
        offered = _real(isolation.writable)
        self._offered = {*filter(self.place_of, offered), *(one for one in self.places if _is_in_any(one, offered))}
        self.writable = sorted(one for one in self._offered if any(_is_in_any(path, [one]) for path in unsaved))
        self.unsaved = [path for path in unsaved if _is_in_any(path, self.writable)]

    def hides(self, path: str) -> bool:
        """Whether the path is the cluster's own, or another job's."""
        return _is_in_any(path, self._hidden)

    def offers(self, path: str) -> bool:
        """Whether the job may have this unsaved path."""
        return _is_in_any(path, self._offered)

    def place_of(self, path: str) -> str | None:
        while path and path not in self.places:
            path = path.rpartition("/")[0]
        return path or None

    def _walk(self, path: str, is_open: bool) -> None:
        is_open = path in self._opened or (is_open and path not in self._closed and not _is_private(path))
        kind, prefix = stat.S_IFMT(os.lstat(path).st_mode), path.rstrip("/") + "/"
        ahead = [*self._closed, "/proc", *(f"{one}/" for one in _TEMPORARY)] if is_open else self._opened
        steps = {one[len(prefix) :].partition("/")[0] for one in ahead if one.startswith(prefix)}
        if kind == stat.S_IFDIR and steps:
            self.passages[path] = is_open
            with suppress(PermissionError):  # the way to an opened folder is known without a listing
                steps |= set(os.listdir(path)) if is_open else set()
            steps |= {one[len(prefix) :].partition("/")[0] for one in self._opened if one.startswith(prefix)}
            for name in sorted(steps - {""}):
                with suppress(OSError):  # it has gone, or this user cannot reach it either
                    self._walk(prefix + name, is_open)
        elif is_open and kind == stat.S_IFLNK:
            self.links[path] = os.readlink(path)
        elif is_open and kind not in (stat.S_IFSOCK, stat.S_IFIFO) and path != "/proc":
            self.places[path] = kind == stat.S_IFDIR

    def _add_links(self, path: str, most: int = 8) -> None:
        """A link on the way to something that is opened may itself lie in a closed folder."""
        for step in filter(os.path.islink, (Path(path), *Path(path).parents) if most else ()):
            link, text = Path(os.path.realpath(step.parent), step.name), os.readlink(step)
            if not (self.place_of(str(link)) or _is_in_any(str(link), {"/proc", *self._hidden})):
                self.links[str(link)] = text
                self.passages = dict.fromkeys(map(str, link.parents), False) | self.passages
            self._add_links(str(link.parent / text), most - 1)


def _own_install() -> list[str]:
    """`python -m` has put the folder that it was started in on the import path, and that may be the cluster's."""
    imported = [folder for folder in sys.path[not sys.flags.safe_path :] if os.path.isabs(folder)]
    return [sys.prefix, sys.base_prefix, sys.executable, site.getusersitepackages(), *imported, _PACKAGE]


def _is_private(path: str) -> bool:
    """Whether the worker may use it only as root or as its owner. The kernel would not tell the rank from the owner."""
    with suppress(OSError):
        status = os.lstat(path)
        needed = stat.S_IXOTH if stat.S_ISDIR(status.st_mode) else stat.S_IROTH
        return not status.st_mode & needed and os.geteuid() in (0, status.st_uid)
    return False


def _is_in_any(path: str, folders: Iterable[str]) -> bool:
    return any(f"{path}/".startswith(f"{folder}/") for folder in folders)


def _real(paths: Iterable[str]) -> set[str]:
    return {os.path.realpath(os.path.expanduser(path)) for path in paths}
