"""Has the kernel keep a replayed block from changing anything outside its own folder, even through compiled code.

It uses Landlock, which needs no privilege. The limits bind the calling thread and whatever it starts, for good.
"""

import ctypes
import os
import struct
from pathlib import Path

from ebbtide.store.blobs import BlobsSpec, S3Spec

# From <linux/landlock.h>. The system calls have the same numbers on every architecture.
_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_QUERY_VERSION, _RULE_PATH, _RULE_PORT = 1, 1, 2
_WRITE_FILE, _REMOVE_AND_MAKE, _REFER, _TRUNCATE = 1 << 1, 0x1FF0, 1 << 13, 1 << 14
_CONNECT_TCP, _SCOPE_SIGNALS = 1 << 1, 1 << 1
_PR_SET_NO_NEW_PRIVS = 38


def confine(folder: Path, store: BlobsSpec) -> bool:
    """Allows writes only in `folder`, and TCP only to the store. Returns False if the kernel has no Landlock."""
    libc = ctypes.CDLL(None, use_errno=True)

    def call(number: int, *arguments: int | bytes | None) -> int:
        answer: int = libc.syscall(number, *(ctypes.c_long(one) if isinstance(one, int) else one for one in arguments))
        if answer < 0:
            raise OSError(ctypes.get_errno(), f"Landlock: {os.strerror(ctypes.get_errno())}")
        return answer

    try:
        version = call(_CREATE_RULESET, None, 0, _QUERY_VERSION)
    except OSError:
        return False
    on_files = _WRITE_FILE | (_TRUNCATE if version >= 3 else 0)
    on_folders = on_files | _REMOVE_AND_MAKE | (_REFER if version >= 2 else 0)
    handled = struct.pack("QQQ", on_folders, _CONNECT_TCP * (version >= 4), _SCOPE_SIGNALS * (version >= 6))
    ruleset = call(_CREATE_RULESET, handled, len(handled), 0)
    try:
        for path in (folder, Path(os.devnull)):
            handle = os.open(path, os.O_PATH)
            call(
                _ADD_RULE, ruleset, _RULE_PATH, struct.pack("=Qi", on_folders if path.is_dir() else on_files, handle), 0
            )
            os.close(handle)
        for port in store.ports if isinstance(store, S3Spec) and version >= 4 else ():
            call(_ADD_RULE, ruleset, _RULE_PORT, struct.pack("QQ", _CONNECT_TCP, port), 0)
        libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_long, (1, 0, 0, 0)))
        call(_RESTRICT_SELF, ruleset, 0)
    finally:
        os.close(ruleset)
    return True
