"""Lets the processes that a job starts, such as a pool's, read its inputs. They ask the process that runs the job.

They find it among their ancestors. An address in the environment would go stale in a copy that moves with its block.
"""

import os
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Any

from ebbtide.base import linux
from ebbtide.job.api import JobError

_RETRY_S = 0.1
_CREDENTIALS = struct.Struct("iII")  # C's `struct ucred`


def serve(answer: Callable[..., Any]) -> None:
    """From now on, `ask` in any process that this one starts calls `answer` here, on a thread of its own."""
    listener = socket.create_server(_address(os.getpid()), family=socket.AF_UNIX)

    def reply(caller: socket.socket) -> None:
        with caller, suppress(EOFError, OSError), _as_connection(caller) as connection:
            request = connection.recv()
            try:
                connection.send(answer(*request))
            except Exception as error:
                connection.send(JobError(str(error)))

    def accept() -> None:
        while True:
            try:
                threading.Thread(target=reply, args=(listener.accept()[0],), name="inputs", daemon=True).start()
            except (OSError, RuntimeError):  # the process is out of descriptors or threads for now
                time.sleep(_RETRY_S)

    threading.Thread(target=accept, name="inputs", daemon=True).start()


def ask(*request: Any) -> Any:
    """Raises JobError if the answer is one, or if no ancestor of this process serves."""
    pid = os.getppid()
    while pid:
        with socket.socket(socket.AF_UNIX) as caller, suppress(ConnectionRefusedError, PermissionError):
            caller.connect(_address(pid))
            with _as_connection(caller) as connection:
                connection.send(request)
                if isinstance(reply := connection.recv(), JobError):
                    raise reply
                return reply
        try:
            pid = int(linux.status_fields(pid)[1])
        except OSError:
            break
    raise JobError("an input can be read only by the job's own process, and by those that it has started")


def _address(pid: int) -> str:
    return f"\0ebbtide-inputs-{os.stat('/proc/self/ns/pid').st_ino}-{pid}"


def _as_connection(link: socket.socket) -> "Connection[Any, Any]":
    """Both ends unpickle what they get, so they must belong to one user."""
    _, user, _ = _CREDENTIALS.unpack(link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))
    if user != os.geteuid():
        raise PermissionError("the other end belongs to another user")
    link.setblocking(True)  # whatever default the job has set
    return Connection(link.detach())
