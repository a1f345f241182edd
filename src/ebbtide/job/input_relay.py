"""Lets the processes that a job starts, such as a pool's, read its inputs. They ask the process that runs the job.

They find it among their ancestors. An address in the environment would go stale in a copy that moves with its block.
"""

import os
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Any

from ebbtide.base import linux
from ebbtide.job.api import JobError

_RETRY_S = 0.1
_CREDENTIALS = struct.Struct("iII")  # C's `struct ucred`


_listeners: set[socket.socket] = set()


def _close_listeners() -> None:
    while _listeners:
        _listeners.pop().close()


os.register_at_fork(after_in_child=_close_listeners)  # or a child would keep the address in use


@contextmanager
def serving(answer: Callable[..., Any]) -> Iterator[None]:
    """Meanwhile, `ask` in any process that this one has started calls `answer` here, on a thread of its own."""
    _listeners.add(listener := socket.create_server(_address(os.getpid()), family=socket.AF_UNIX))

    def reply(caller: socket.socket) -> None:
        with caller, suppress(EOFError, OSError), _as_connection(caller) as connection:
            request = connection.recv()
            try:
                connection.send(answer(*request))
            except Exception as error:
                connection.send(JobError(str(error)))

    def accept() -> None:
        while not is_over.is_set():
            try:
                threading.Thread(target=reply, args=(listener.accept()[0],), name="inputs", daemon=True).start()
            except (OSError, RuntimeError):  # the process is out of descriptors or threads for now
                is_over.wait(_RETRY_S)

    is_over, acceptor = threading.Event(), threading.Thread(target=accept, name="inputs", daemon=True)
    acceptor.start()
    with listener:
        yield
        is_over.set()
        _listeners.remove(listener)
        listener.shutdown(socket.SHUT_RDWR)
        acceptor.join()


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
