"""Decides, for each file that a rank has open or mapped, where a restore is to find its bytes.

- A file in the job's folder or the rank's home is found by name. So is one elsewhere that the job may be writing.
- A program, a library or another small mapped file is stored by its hash.
- Any other file is an input. It is found by name, and must be unchanged.
- A file with no name goes into the image.
"""

import glob
import os
import re
import stat
import threading
from contextlib import suppress

from ebbtide.snapshot import known_files, pages, procfs
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.file_calls import present_name
from ebbtide.snapshot.head import Given, Head, KnownFile, Named, Nameless, NamelessFile, Source, Stored
from ebbtide.snapshot.image import MappedFile
from ebbtide.snapshot.procfs import Area, Inode
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree

LARGEST_LIBRARY_BYTES = 2 << 30
LARGEST_HASHED_INPUT_BYTES = 64 << 20
_DELETED = re.compile(r"( \(deleted\)|/\.nfs[0-9a-f]{24})$")  # NFS renames a deleted file that is still open
_NEVER_NAMED = re.compile(r"/#\d+ \(deleted\)$")  # made with O_TMPFILE


class Sources:
    def __init__(self, tree: Tree, head: Head, plan: pages.Plan, home_paths: dict[int, str]) -> None:
        self._tree, self._head, self._plan, self._home_paths = tree, head, plan, home_paths
        self.files: list[MappedFile] = []
        self._mapped: dict[tuple[str, Inode, bool, bool], Named | Stored | None] = {}
        self._nameless: dict[Inode, Nameless] = {}

    def of_descriptor(self, link: str, name: str, status: os.stat_result, flags: int) -> Named | Nameless:
        inode, writes = procfs.inode(status), bool(flags & (os.O_WRONLY | os.O_RDWR))
        if name.endswith(procfs.DELETED) and stat.S_ISREG(status.st_mode) and status.st_nlink:
            self._find_other_name(name, inode, writes)
        if path := self._path(name, inode):
            if not flags & os.O_PATH and not os.access(path, os.W_OK if writes else os.R_OK):
                raise Unsavable(f"{self._tree.view.inside(path)} could not be opened again", Refusal.UNREADABLE)
            named = self._named(path, writes)
            self._head.inodes[named.path] = self._tree.old_inode(inode)
            return named
        if stat.S_ISDIR(status.st_mode):
            raise Unsavable(name, Refusal.DELETED_FOLDER)
        source = self._without_name(name, inode, writes)
        if not (file := self._head.nameless[source.index]).inode:
            file.size, file.parts = status.st_size, {0: self._plan.add_file(link, status.st_size)}
            file.inode, file.on_disk = self._tree.old_inode(inode), not name.startswith("/memfd:")
            file.attributes = stat.S_IMODE(status.st_mode), status.st_mtime_ns
        return source

    def of_area(self, pid: int, area: Area) -> Source | None:
        """None if the mapping is private and has no file to go back to. Descriptors must be asked about first."""
        if area.inode in self._tree.given:
            return Given(self._tree.given[area.inode][0])
        if area.name.startswith(("anon_inode:", "socket:", "/SYSV")):
            raise Unsavable(area.name, Refusal.MAPPING)
        if source := self.of_mapped_name(area):
            return source
        if area.permissions[3] == "p":
            known = self._nameless.get(area.inode)
            return known if known and self._head.nameless[known.index].inode else None
        nameless = self._without_name(area.name, area.inode, "mw" in area.flags)
        file = self._head.nameless[nameless.index]
        size = 0 if file.inode else pages.backed_bytes(pid, area.start, area.end)  # an open file is saved whole
        if size and (area.offset not in file.parts or file.parts[area.offset].size < size):
            file.parts[area.offset] = self._plan.add_memory(pid, pages.whole_runs(area.start, area.start + size))
            file.size = max(file.size, area.offset + size)
        return nameless

    def of_mapped_name(self, area: Area) -> Named | Stored | None:
        shared = area.permissions[3] == "s"
        key = area.name, area.inode, shared, shared and "mw" in area.flags
        if key not in self._mapped:
            self._mapped[key] = self._classify_mapped(*key)
        return self._mapped[key]

    def _classify_mapped(self, name: str, inode: Inode, shared: bool, writes: bool) -> Named | Stored | None:
        if not name.startswith("/") or name == "/dev/zero":
            return None
        if not (path := name if name in self._tree.stand_ins else self._path(name, inode)):
            return None
        if writes or self._tree.view.mount_of(path):
            return self._named(path, writes)
        version = known_files.version(os.stat(path))
        if name not in self._tree.stand_ins:
            if version.size > (LARGEST_HASHED_INPUT_BYTES if shared else LARGEST_LIBRARY_BYTES):
                return self._named(path, writes)
            if version.modified_ns >= self._tree.started_ns and (shared or not _is_code(path)):
                return self._named(path, writes)
        self.files.append(file := known_files.keep(path, version))
        self._head.stored.append(KnownFile(self._tree.stand_ins.get(name, os.fsencode(path)), version, file.sha256))
        return Stored(len(self._head.stored) - 1)

    def _find_other_name(self, name: str, inode: Inode, writes: bool) -> None:
        """The file has lost the name that it was opened by, and has a link that the rank may not have made."""
        tree, path = self._tree, self._tree.view.from_kernel(name)
        if tree.links_to(inode) or not tree.view.is_watched(path):
            return
        if is_within(path, tree.setup.job_folder):  # if no name is found, the link is the undo journal's
            for parent, _, files in os.walk(tree.setup.job_folder):
                for other in (f"{parent}/{file}" for file in files):
                    with suppress(OSError):  # another rank has just removed it
                        if procfs.inode(os.lstat(other)) == inode:
                            tree.note_link(other, other)
        elif writes:
            raise Unsavable(f"{path} is open for writing, and has another name that is unknown", Refusal.DESCRIPTOR)

    def _path(self, name: str, inode: Inode) -> str | None:
        """The host's path for a file that /proc shows under this name."""
        view = self._tree.view
        path = present_name(self._tree, view.from_kernel(name), inode)
        if _DELETED.search(path):
            return self._home_paths.get(inode[1]) if view.at_home(path) else None
        if not view.is_watched(path) and not view.at_home(path):
            raise Unsavable(name, Refusal.KERNEL_FILE)
        return path

    def _named(self, path: str, writes: bool) -> Named:
        if not writes and not self._tree.view.mount_of(path):
            version = known_files.version(status := os.stat(path))
            if stat.S_ISREG(status.st_mode) and version.modified_ns < self._tree.started_ns:
                sha256 = known_files.sha256(path, version) if version.size <= LARGEST_HASHED_INPUT_BYTES else ""
                self._head.inputs.append(KnownFile(os.fsencode(path), version, sha256))
        return Named(os.fsencode(self._tree.view.inside(path)))

    def _without_name(self, name: str, inode: Inode, writes: bool) -> Nameless:
        if inode not in self._nameless:
            tree, path = self._tree, self._tree.view.from_kernel(name)
            was_public = name[0] == "/" and tree.view.is_watched(path)
            is_own = _NEVER_NAMED.search(name) or (writes and tree.deleted_and_own.get(path) == inode)
            if was_public and not is_own:
                if _held_by_another_rank(inode):
                    raise Unsavable(tree.view.inside(path), Refusal.SHARED_DELETED_FILE)
                if writes:  # nobody can open it now, and the rank cannot open a namesake to write it unseen
                    tree.deleted_and_own[path] = inode
            self._nameless[inode] = Nameless(len(self._head.nameless))
            self._head.nameless.append(NamelessFile())
        return self._nameless[inode]


def _is_code(path: str) -> bool:
    """A library that the job has built is finished once it is mapped. Other files that it wrote may yet change."""
    with open(path, "rb") as file:
        return file.read(4) == b"\x7fELF"


def _held_by_another_rank(inode: Inode) -> bool:
    """Whether a process of another tracer holds the file, and any holder can write it. Each would get a copy."""
    by_another = writable = False
    for process in glob.glob("/proc/[0-9]*"):
        with suppress(OSError):  # it is another user's, or has ended
            if not (tracer := int(procfs.fields(f"{process}/status")["TracerPid"])):
                continue
            pid = int(os.path.basename(process))
            areas = (area for area in procfs.areas(pid) if area.inode == inode and area.permissions[3] == "s")
            writes = ["mw" in area.flags for area in areas]
            for number in os.listdir(f"{process}/fd"):
                with suppress(FileNotFoundError):
                    if procfs.inode(os.stat(f"{process}/fd/{number}")) == inode:
                        writes.append(bool(procfs.position_and_flags(pid, int(number))[1] & os.O_ACCMODE))
            by_another |= bool(writes) and tracer != threading.get_native_id()
            writable |= any(writes)
    return by_another and writable
