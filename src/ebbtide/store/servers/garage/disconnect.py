"""Closes a connection of this node's Garage, whose API has no such call."""

import contextlib
import errno
import os
import socket
import stat
from collections.abc import Iterator

from ebbtide.base import linux


def disconnect(pid: int, port: int) -> None:
    """Shuts down the process's connections to this port. Raises `OSError` where Linux does not allow that."""
    for descriptor in _descriptors(pid):
        if not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
            os.close(descriptor)
            continue
        with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):  # it may have no peer
            if connection.family != socket.AF_UNIX and connection.getpeername()[1] == port:
                connection.shutdown(socket.SHUT_RDWR)


def _descriptors(pid: int) -> Iterator[int]:
    """Copies of its sockets. Closing a copy of its database would drop this process's own locks on that."""
    process = linux.pidfd_open(pid)
    try:
        for number in os.listdir(f"/proc/{pid}/fd"):
            try:
                if os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket:"):
                    yield linux.pidfd_getfd(process, int(number))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EBADF):  # it has just been closed
                    raise
    finally:
        os.close(process)
