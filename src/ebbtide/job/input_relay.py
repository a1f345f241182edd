"""Lets the processes that a job starts, such as a pool's, read its inputs. They ask the process that runs the job.

They find it among their ancestors. An address in the environment would go stale in a copy that moves with its block.
"""

import errno
import os
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Any

from ebbtide.base import linux
from ebbtide.job.api import JobError

SERVED_AT_TIMES = "EBBTIDE_INPUTS_IN_HOOKS"  # the process id of a rank, whose children wait for its next hook
_RETRY_S, _POLL_S, _FORKED_S = 0.1, 0.002, 30.0
_CREDENTIALS = struct.Struct("iII")  # C's `struct ucred`


_listeners: set[socket.socket] = set()


def _close_listeners() -> None:
    while _listeners:
        _listeners.pop().close()


os.register_at_fork(after_in_child=_close_listeners)  # or a child would keep the address in use


def _listen() -> socket.socket:
    """A child that was just forked holds the last hook's listener, and so its address, until it first gets a core."""
    deadline = time.monotonic() + _FORKED_S
    while True:
        try:
            return socket.create_server(_address(os.getpid()), family=socket.AF_UNIX)
        except OSError as error:
            if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                raise
        time.sleep(_POLL_S)


@contextmanager
def serving(answer: Callable[..., Any]) -> Iterator[None]:
    """Meanwhile, `ask` in any process that this one has started calls `answer` here, on a thread of its own."""
    _listeners.add(listener := _listen())

    replying: set[threading.Thread] = set()

    def reply(caller: socket.socket) -> None:
        with caller, suppress(EOFError, OSError), _as_connection(caller) as connection:
            request = connection.recv()
            try:
                connection.send(answer(*request))
            except Exception as error:
                connection.send(JobError(str(error)))
        replying.discard(threading.current_thread())

    def accept() -> None:
        while not is_over.is_set():
            try:
                thread = threading.Thread(target=reply, args=(listener.accept()[0],), name="inputs", daemon=True)
                replying.add(thread)
                thread.start()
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
    for thread in filter(threading.Thread.is_alive, list(replying)):
        thread.join()


def ask(*request: Any) -> Any:
    """Raises JobError if the answer is one, or if no ancestor of this process serves."""
    pause_s = _POLL_S
    while (reply := _ask_ancestors(request)) is None:
        if int(os.environ.get(SERVED_AT_TIMES, 0)) not in _ancestors():
            raise JobError("an input can be read only by the job's own process, and by those that it has started")
        time.sleep(pause_s)
        pause_s = min(2 * pause_s, _RETRY_S)  # each try holds a socket, which puts a save or a move off
    if isinstance(reply, JobError):
        raise reply
    return reply


def _ancestors() -> Iterator[int]:
    pid = os.getppid()
    with suppress(OSError):
        while pid:
            yield pid
            pid = int(linux.status_fields(pid)[1])


def _ask_ancestors(request: tuple[Any, ...]) -> Any:
    for pid in _ancestors():
        with socket.socket(socket.AF_UNIX) as caller, suppress(ConnectionError, EOFError, PermissionError):
            caller.connect(_address(pid))
            with _as_connection(caller) as connection:
                connection.send(request)
                return connection.recv()
    return None


def _address(pid: int) -> str:
    return f"\0ebbtide-inputs-{os.stat('/proc/self/ns/pid').st_ino}-{pid}"


def _as_connection(link: socket.socket) -> "Connection[Any, Any]":
    """Both ends unpickle what they get, so they must belong to one user."""
    _, user, _ = _CREDENTIALS.unpack(link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))
    if user != os.geteuid():
        raise PermissionError("the other end belongs to another user")
    link.setblocking(True)  # whatever default the job has set
    return Connection(link.detach())
