"""A rank's home holds its temporary folder and its /dev/shm. It travels in the image."""

import os
import stat

from ebbtide.snapshot import pages
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.head import HomeEntry
from ebbtide.snapshot.table import Refusal


def make(home: str) -> None:
    for name in "tmp", "shm", "job":  # the last is only a place to mount the job's folder at
        os.makedirs(f"{home}/{name}", exist_ok=True)


def save(home: str, plan: pages.Plan) -> tuple[list[HomeEntry], dict[int, str]]:
    """Also returns a path for each inode."""
    entries: list[HomeEntry] = []
    paths: dict[int, str] = {}
    folders = [home]
    while folders:
        folder = folders.pop()
        for path in (f"{folder}/{name}" for name in sorted(os.listdir(folder))):
            status = os.lstat(path)
            entries.append(entry := HomeEntry(os.fsencode(path[len(home) :]), status.st_mode, status.st_mtime_ns))
            first = paths.setdefault(status.st_ino, path)
            match stat.S_IFMT(status.st_mode):
                case stat.S_IFDIR:
                    folders.append(path)
                case stat.S_IFREG | stat.S_IFLNK | stat.S_IFIFO | stat.S_IFSOCK if first != path:
                    entry.mode, entry.target = stat.S_IFREG, os.fsencode(first[len(home) :])
                case stat.S_IFLNK:
                    entry.target = os.fsencode(os.readlink(path))
                case stat.S_IFREG:
                    entry.size, entry.other_parts = status.st_size, plan.add_file(path, status)
                    entry.contents = entry.other_parts.pop(0)
                case stat.S_IFCHR | stat.S_IFBLK:
                    raise Unsavable(path, Refusal.KERNEL_FILE)
    return entries, paths


def names(home: str, entries: list[HomeEntry], first: str) -> list[str]:
    """This host's paths for a file, given the one that `save` returned."""
    target = os.fsencode(first[len(home) :])
    links = (entry for entry in entries if stat.S_ISREG(entry.mode) and entry.target == target)
    return [first, *(home + os.fsdecode(entry.path) for entry in links)]


def restore(home: str, entries: list[HomeEntry], contents: memoryview) -> None:
    """Modes and times are left to `set_attributes`, since listeners have yet to be bound."""
    top = os.fsencode(home)
    os.makedirs(top)
    for entry in entries:
        path = top + entry.path
        if entry.contents:
            with open(path, "wb") as file:
                pages.write_file(
                    file, {0: entry.contents} | entry.other_parts, entry.size or entry.contents.size, contents
                )
        elif stat.S_ISREG(entry.mode):
            os.link(top + entry.target, path, follow_symlinks=False)
        elif stat.S_ISLNK(entry.mode):
            os.symlink(entry.target, path)
        elif stat.S_ISDIR(entry.mode):
            os.mkdir(path)
        else:
            os.mknod(path, stat.S_IFMT(entry.mode) | 0o600)


def set_attributes(home: str, entries: list[HomeEntry]) -> None:
    top = os.fsencode(home)
    for entry in reversed(entries):
        os.utime(top + entry.path, ns=(entry.modified_ns, entry.modified_ns), follow_symlinks=False)
        if not entry.target:
            os.chmod(top + entry.path, stat.S_IMODE(entry.mode))
