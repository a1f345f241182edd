"""Tells whether a name has the very file that it had earlier, perhaps on another host.

An inode's number alone will not do: a new file often gets the number of one that has just been removed, and the disks
of machines that were made from one image have the same numbers.
"""

import ctypes
import functools
import os
import struct
from pathlib import Path

from ebbtide.base import file_systems
from ebbtide.base.lookups import Lookups
from ebbtide.snapshot.head import FileIdentity
from ebbtide.snapshot.ptrace import syscall
from ebbtide.snapshot.view import AT_CWD

_STATX_BYTES, _FORCE_SYNC, _BASIC_FIELDS, _BIRTH_FIELD = 256, 0x2000, 0x7FF, 0x800
_STATX = struct.Struct("I28xQ40xqI4xqI")  # which fields are filled in, the inode, and the times of birth and change


def of(path: str, handle: str) -> FileIdentity:
    """`handle` opens the file that has this path. A file server is asked afresh."""
    found = ctypes.create_string_buffer(_STATX_BYTES)
    syscall("statx", AT_CWD, os.fsencode(handle), _FORCE_SYNC, _BASIC_FIELDS | _BIRTH_FIELD, found)
    fields, inode, born_s, born_ns, changed_s, changed_ns = _STATX.unpack_from(found)
    born = born_s * 10**9 + born_ns if fields & _BIRTH_FIELD else 0
    boot, host = _this_computer() if file_systems.is_local(path) else ("", "")
    return FileIdentity(inode, born, changed_s * 10**9 + changed_ns, boot, host)


def is_at(path: str, earlier: FileIdentity) -> bool:
    Lookups(os.path.dirname(path)).refresh(path)
    try:
        now = of(path, path)
    except OSError:
        return False
    is_same_disk = now.boot == earlier.boot or now.host == earlier.host
    has_same_birth = now.born_ns == earlier.born_ns or not (now.born_ns and earlier.born_ns)
    return is_same_disk and now.inode == earlier.inode and has_same_birth and now.changed_ns >= earlier.changed_ns


def _this_computer() -> tuple[str, str]:
    """Containers on one computer share its boot, and a computer that has been restarted keeps its name."""
    return this_boot(), os.uname().nodename


@functools.cache
def this_boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
