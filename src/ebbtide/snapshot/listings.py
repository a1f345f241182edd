"""Lists a rank's own folders in an order that depends only on the names, and so is the same after a move.

A file system's order depends on its type, its history and a random seed. So the tracer answers `getdents64`, with the
inode numbers that the rank knows. As on ext4, a position is the hash of a name, and outlasts changes to the folder.

Any other folder has the kernel's order, as under `mpiexec`. If it lies on the host's own disk, the tracer notes that
order, and gives it again after a move.
"""

import bisect
import ctypes
import errno
import os
import struct
import zlib
from array import array
from contextlib import suppress

from ebbtide.base import file_systems
from ebbtide.base.beneath import pinned
from ebbtide.snapshot import missed_files, procfs, restorable, wall_calls, withheld
from ebbtide.snapshot.ptrace import Task, as_int, failed, syscall
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import CALL_NUMBERS, Registers

_ENTRY = struct.Struct("=QqHB")  # its inode number, the position after it, its size and its kind; the name follows
_FILE, _LINK = 8, 10  # kinds
_FIRST = {b".": 1, b"..": 2}
_POSITIONS = (1 << 31) - 4
_KEPT = 16  # listings that are under way


def answer(tree: Tree, task: Task, registers: Registers) -> bool:
    """Turns the call into an `lseek` past the entries that it is given. False if it is left to the kernel."""
    descriptor, address, room = as_int(registers.arguments[0]), registers.arguments[1], as_int(registers.arguments[2])
    link = f"/proc/{task.tid}/fd/{descriptor}"
    path, stand_in = tree.view.from_kernel(os.readlink(link)), tree.setup.stand_in
    is_passage = wall_calls.to_list(tree, path)
    tree.lacks_python &= not path.endswith(("/site-packages", "/dist-packages"))
    is_own = (other := stand_in and stand_in.listed_too(path)) or tree.view.mount_of(path) or is_passage
    if not (is_own or tree.view.is_watched(path)):
        return False
    (position, flags), inode = procfs.position_and_flags(task.tid, descriptor), procfs.inode(os.stat(link))
    if flags & os.O_PATH:
        return False
    if (order := None if is_own else tree.identities.restored_order(path)) is None and not is_own:
        if not position and file_systems.is_local(f"{path}/"):
            tree.identities.note_order(path, link)
        return False
    if not (listing := tree.listings.pop(inode, None)) or not position:
        named, found = _read(tree, path if is_passage else link, path, order), dict[int, bytes]()
        is_an_import = stand_in and missed_files.is_an_import(tree, stand_in, task.pid, path, flags)
        if stand_in and other:
            wall_calls.to_list(tree, real := os.path.realpath(other))
            with suppress(OSError), pinned(real) as folder:  # the machine lacks it
                named = _read(tree, folder, other) | named
            if not is_an_import:
                missed_files.note_listing(tree, stand_in, path, list(map(os.fsdecode, named)))
            named = {name: one for name, one in named.items() if not stand_in.is_removed(f"{path}/{os.fsdecode(name)}")}
        for place, entry in named.values():
            found[place] = found.get(place, b"") + entry
        listing = sorted(found.items())
    at, given = bisect.bisect_left(listing, (position + 1,)), bytearray()
    if has_more := at < len(listing):
        tree.listings = dict([*tree.listings.items(), (inode, listing)][-_KEPT:])
    while at < len(listing) and len(given) + len(listing[at][1]) <= room:
        (position, entries), at = listing[at], at + 1
        given += entries
    task.write(address, bytes(given))

    def give_count(after: Registers) -> None:
        if not failed(after.result):
            after.result = -errno.EINVAL if has_more and not given else len(given)
        after.number = CALL_NUMBERS["getdents64"]

    task.at_return.append(give_count)
    registers.number = CALL_NUMBERS["lseek"]
    task.change_arguments(registers, {1: position, 2: os.SEEK_SET})
    return True


def _read(tree: Tree, link: str, path: str, order: bytes | None = None) -> dict[bytes, tuple[int, bytes]]:
    """Each name, with its position and its entry. The names of a host's folder that are in its `order` come first."""
    places = {checksum: place for place, checksum in enumerate(array("I", order or b""), 3)}
    first_new = max(places.values(), default=2) + 1
    found, device, buffer = {}, os.stat(link).st_dev, ctypes.create_string_buffer(1 << 15)
    folder = restorable.open_as_before(link, os.O_RDONLY | os.O_DIRECTORY)
    try:
        while count := syscall("getdents64", folder, buffer, len(buffer)):
            entries, at = buffer.raw, 0
            while at < count:
                number, _, size, kind = _ENTRY.unpack_from(entries, at)
                name, at = entries[at + _ENTRY.size : at + size].partition(b"\0")[0], at + size
                position = _FIRST.get(name) or places.get(checksum := zlib.crc32(name))
                position = position or first_new + checksum % (_POSITIONS + 3 - first_new)
                if name not in _FIRST and order is None:
                    tree.identities.note_listed(f"{path}/{os.fsdecode(name)}")
                if kind == _LINK and withheld.at(f"{path}/{os.fsdecode(name)}"):
                    kind = _FILE
                entry = _ENTRY.pack(tree.identities.known((device, number))[1], position, size, kind) + name
                found[name] = position, entry.ljust(size, b"\0")
    finally:
        os.close(folder)
    return found
