"""A file keeps its device and inode number when its rank moves, and no other file gets them.

The loader knows a library by these, SQLite its database, and `rmtree` the folder that it has just looked at. So an
image has those of every file that the rank holds, maps, has listed or has asked about, and the tracer corrects `stat`.

A restore cannot set a file's `ctime`, so that is corrected too, until the file next changes. And a folder on a host's
own disk keeps the order in which the rank has listed it.
"""

import itertools
import os
import time
import zlib
from array import array
from contextlib import suppress

from ebbtide.snapshot import procfs
from ebbtide.snapshot.file_events import Create, FileEvent, Rename, SetAttributes
from ebbtide.snapshot.head import Head
from ebbtide.snapshot.procfs import Inode
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.view import View

_KEPT_ELSEWHERE = 64  # names; a restore does not make those files anew, but a host has its own number for their device
_NUMBER_BITS = 48  # a file that has got a number that is taken is shown with other bits above these


class Identities:
    def __init__(self, view: View) -> None:
        self._view = view
        self._known: dict[Inode, Inode] = {}  # by the kernel's
        self._taken: set[Inode] = set()
        self._retired: set[Inode] = set()  # of mapped files that now share one stored copy with another
        self._devices: dict[int, int] = {}  # a permutation, so that a new file lies on the device of its old folder
        self._seen: set[str] = set()
        self._seen_elsewhere: dict[str, None] = {}  # the latest last
        self._listed: set[str] = set()  # folders
        self._change_times: dict[Inode, tuple[int, int]] = {}  # the `mtime` and `ctime` before the restore
        self._restored_ns = 0
        self._orders: dict[bytes, bytes] = {}  # by folder, a checksum of each name
        self._restored_orders: dict[bytes, bytes] = {}

    def known(self, now: Inode) -> Inode:
        """The identity by which the rank knows a file."""
        if now in self._known:
            return self._known[now]
        device, number = self._devices.get(now[0], now[0]), now[1]
        if (device, number) not in self._taken:
            return device, number
        shown = ((device, number ^ bits << _NUMBER_BITS) for bits in itertools.count(1 << 14))
        return next(each for each in shown if each not in self._taken)

    def of(self, path: str) -> Inode:
        return self.known(procfs.inode(os.lstat(path)))

    def change_time_ns(self, now: Inode, modified_ns: int, changed_ns: int, is_own: bool) -> int:
        """As the rank is to see it. A restored file of its own that was not noted shows its `mtime`."""
        if changed_ns > self._restored_ns:
            return changed_ns
        was_modified_ns, was_changed_ns = self._change_times.get(self.known(now), (None, 0))
        return was_changed_ns if was_modified_ns == modified_ns else modified_ns if is_own else changed_ns

    def note_times(self, head: Head, status: os.stat_result, is_own: bool = True) -> None:
        now, modified_ns = procfs.inode(status), status.st_mtime_ns
        shown_ns = self.change_time_ns(now, modified_ns, status.st_ctime_ns, is_own)
        head.change_times.append((self.known(now), modified_ns, shown_ns))

    def note_order(self, folder: str, link: str) -> None:
        """The rank is about to list a folder of the host's, which another host may have in another order."""
        with suppress(OSError):
            self._orders[os.fsencode(folder)] = array("I", map(zlib.crc32, os.listdir(os.fsencode(link)))).tobytes()

    def restored_order(self, folder: str) -> bytes | None:
        return self._restored_orders.get(os.fsencode(folder))

    def note(self, path: str) -> None:
        """The rank asks about this path of the host's."""
        if self._view.mount_of(path):
            self._seen.add(path)
        elif self._view.is_watched(path):
            self._seen_elsewhere[path] = self._seen_elsewhere.pop(path, None)
            if len(self._seen_elsewhere) > _KEPT_ELSEWHERE:
                del self._seen_elsewhere[next(iter(self._seen_elsewhere))]

    def note_change(self, event: FileEvent) -> None:
        """These changes set a file's `ctime` and not its `mtime`, so the one can no longer stand in for the other."""
        match event:
            case SetAttributes(path):
                paths = [path]
            case Rename(old, new, exchange):
                paths = [old, new] if exchange else [new]
            case Create(path, link_to=str(old)):
                paths = [old, path]
            case _:
                return
        self._seen.update(filter(self._view.mount_of, paths))

    def note_listed(self, entry: str) -> None:
        self._listed.add(folder := entry.rpartition("/")[0])
        self._seen.add(folder)

    def note_new_name(self, old: str, new: str, is_alone: bool) -> None:
        """Before a rename or a link. If no other call is under way, a name that is missing has gone for good."""
        if os.path.dirname(old) in self._listed:
            self.note(new)
        moved = [path for path in self._seen if is_within(path, old)] if os.path.isdir(old) else self._seen & {old}
        for path in moved:
            if is_alone and path != old and not os.path.lexists(path):  # or each rename could double the names
                self._seen.discard(path)
                continue
            self.note(renamed := new + path[len(old) :])
            if path in self._listed:
                self._listed.add(renamed)

    def save(self, head: Head) -> None:
        head.retired_inodes, head.orders = sorted(self._retired), self._orders | self._restored_orders
        self._view.remote.refresh_ways(*self._seen)
        for path in [*sorted(self._seen), *self._seen_elsewhere]:
            try:
                status = os.lstat(path)
            except OSError:
                self._seen.discard(path)
                continue
            head.seen_inodes[os.fsencode(self._view.inside(path))] = self.known(procfs.inode(status))
            self.note_times(head, status, is_own=path in self._seen)
        self._listed &= self._seen
        for path in sorted(self._listed):
            numbers = {entry: self.known(now)[1] for entry, now in _inodes_in(path).items()}
            head.listed_inodes[os.fsencode(self._view.inside(path))] = numbers

    def restore(self, head: Head) -> None:
        """For the files that are found by name. The others are passed to `keep`."""
        self._retired, self._taken = set(head.retired_inodes), set(head.retired_inodes)
        self._change_times = {inode: (modified_ns, changed_ns) for inode, modified_ns, changed_ns in head.change_times}
        self._restored_orders = head.orders
        for name, old in [*head.inodes.items(), *head.seen_inodes.items()]:
            path = self._view.outside(os.fsdecode(name))
            with suppress(OSError):
                now = procfs.inode(os.stat(path, follow_symlinks=name in head.inodes))
                is_own, has_its_number = self._view.mount_of(path), not (now[1] ^ old[1]) % (1 << _NUMBER_BITS)
                if is_own or has_its_number:
                    self.note(path)
                    if old[0] not in self._devices.values():
                        self._devices.setdefault(now[0], old[0])
                if name in head.inodes or ((is_own or has_its_number) and now not in self._known):
                    self.keep(now, old)
        kernels, shown = set(self._devices), set(self._devices.values())
        self._devices.update(zip(sorted(shown - kernels), sorted(kernels - shown), strict=True))
        for name, numbers in head.listed_inodes.items():
            self._listed.add(path := self._view.outside(os.fsdecode(name)))
            for entry, now in _inodes_in(path).items():
                old = head.seen_inodes[name][0], numbers.get(entry, 0)
                if entry in numbers and now not in self._known and old not in self._taken:
                    self.keep(now, old)

    def end_restore(self) -> None:
        """A later `ctime` is the rank's own doing. A file server's clock may be ahead of the host's."""
        self._restored_ns = max(time.time_ns(), os.stat(self._view.job_folder).st_ctime_ns)

    def keep(self, now: Inode, old: Inode) -> None:
        self._taken.add(old)
        if self._known.setdefault(now, old) != old:
            self._retired.add(old)


def _inodes_in(folder: str) -> dict[bytes, Inode]:
    """Without a `stat` for each."""
    with suppress(OSError), os.scandir(os.fsencode(folder)) as entries:
        device = os.stat(folder).st_dev
        return {entry.name: (device, entry.inode()) for entry in entries}
    return {}
