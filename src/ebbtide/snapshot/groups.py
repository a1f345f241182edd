"""An ordinary user's namespace can have only that user's primary group. The tracer answers for the others."""

import errno
import os
import struct
from contextlib import suppress

from ebbtide.snapshot.path_calls import NamedPath
from ebbtide.snapshot.ptrace import Task, as_int, syscall
from ebbtide.snapshot.view import AT_CWD
from ebbtide.snapshot.x86_64 import Registers

_GROUP_ARGUMENT = {"chown": 2, "lchown": 2, "fchown": 2, "fchownat": 3}  # the owner's comes before it
_RESULTS = {"stat": (1, 32), "lstat": (1, 32), "fstat": (1, 32), "newfstatat": (2, 32), "statx": (4, 24)}


def on_call(task: Task, name: str, arguments: tuple[int, ...], paths: list[NamedPath], hidden: set[int]) -> None:
    is_named, descriptor = bool(paths and paths[0].text), as_int(arguments[0])
    path = paths[0].host if is_named else f"/proc/{task.tid}/{'cwd' if descriptor == AT_CWD else f'fd/{descriptor}'}"

    def change_group(after: Registers) -> None:
        owner, group = arguments[_GROUP_ARGUMENT[name] - 1 :][:2]
        try:
            if after.result == -errno.EINVAL and group & 0xFFFFFFFF in hidden:
                after.result = syscall("lchown" if is_named else "chown", os.fsencode(path), owner, group)
        except OSError as error:
            after.result = -(error.errno or errno.EINVAL)

    if name == "getgroups" and descriptor:
        task.if_it_succeeds(lambda count: task.write(arguments[1], struct.pack(f"{count}I", *os.getgroups())))
    elif name in _GROUP_ARGUMENT:
        task.at_return.append(change_group)
    elif name in _RESULTS:
        with suppress(OSError):  # the call will fail too
            index, offset = _RESULTS[name]
            if (group := os.stat(path, follow_symlinks=not is_named).st_gid) in hidden:
                task.if_it_succeeds(lambda _: task.write(arguments[index] + offset, struct.pack("I", group)))
