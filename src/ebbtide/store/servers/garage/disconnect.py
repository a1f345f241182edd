"""Closes a connection of this node's Garage, whose API has no such call."""

import contextlib
import errno
import os
import socket
import stat
import struct
import time
from collections.abc import Iterator

from ebbtide.base import linux

_SENT_AND_RECEIVED_AGO_MS = struct.Struct("44xI4xI")  # `tcpi_last_data_sent` and `tcpi_last_data_recv` of `tcp_info`
_ANSWER_S = 0.3  # for a request that had only just been sent on an idle connection


def disconnect(pid: int, port: int, silent_s: float) -> bool:
    """Shuts down the process's connections to this port that have been silent for so long, if it has any.

    It blocks, and raises `OSError` where Linux does not allow this.
    """
    found = False
    for descriptor in _descriptors(pid):
        if not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
            os.close(descriptor)
            continue
        with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):  # it may have no peer
            if connection.family != socket.AF_UNIX and connection.getpeername()[1] == port:
                was_silent = _is_unanswered(connection, silent_s)
                time.sleep(_ANSWER_S)
                if was_silent and _is_unanswered(connection, silent_s):
                    connection.shutdown(socket.SHUT_RDWR)
                    found = True
    return found


def _is_unanswered(connection: socket.socket, silent_s: float) -> bool:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SENT_AND_RECEIVED_AGO_MS.size)
    sent_ms, received_ms = _SENT_AND_RECEIVED_AGO_MS.unpack(info)
    return bool(received_ms > max(sent_ms, 1000 * silent_s))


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
