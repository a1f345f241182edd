"""Finds this process's connections to a store, whose client hides them, and tells whether they are sending."""

import contextlib
import fcntl
import os
import socket
import termios
from collections.abc import Collection

from ebbtide.transport.sockets import moved_bytes


def find_connections(ports: Collection[int], seen: set[str]) -> list[socket.socket]:
    """Duplicates of the TCP sockets that are connected to these ports. It skips those in `seen`, and adds to it."""
    found = []
    for entry in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):  # closed meanwhile, or not connected yet
            name = os.readlink(f"/proc/self/fd/{entry}")
            if name.startswith("socket:") and name not in seen:
                found += _examine(os.dup(int(entry)), name, ports)
                seen.add(name)
    return found


def cut_connections(host: str, port: int) -> None:
    """Each request that waits on a connection to that server then fails, as if the server had closed it."""
    with contextlib.suppress(OSError):
        addresses = {found[4][0] for found in socket.getaddrinfo(host, port)}
        for connection in find_connections([port], set()):
            with connection, contextlib.suppress(OSError):
                if connection.getpeername()[0] in addresses:
                    connection.shutdown(socket.SHUT_RDWR)


def _examine(descriptor: int, name: str, ports: Collection[int]) -> list[socket.socket]:
    """Works on a duplicate, since the owner may close its own at any moment and the number be used again."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor)
        if os.readlink(f"/proc/self/fd/{descriptor}") != name:
            raise FileNotFoundError(name)
        # Said to be non-blocking, so that Python leaves the owner's flags alone whatever its default timeout is.
        found = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=descriptor)
        stack.pop_all()
        stack.enter_context(found)
        if found.proto != socket.IPPROTO_TCP or found.getpeername()[1] not in ports:
            return []
        stack.pop_all()
        return [found]


class UploadWatch:
    """Looks at the connections to some ports, from time to time."""

    def __init__(self, ports: Collection[int]) -> None:
        self._ports = ports
        self._backlogged: dict[int, int] = {}  # by inode, the bytes that each had moved, if it had more to send

    def has_moved(self) -> bool:
        """Whether any that had something to send at the last look has since sent some of it."""
        before, self._backlogged, moved = self._backlogged, {}, False
        for connection in find_connections(self._ports, set()):
            with connection, contextlib.suppress(OSError):
                inode, count = os.fstat(connection.fileno()).st_ino, moved_bytes(connection)
                moved |= count > before.get(inode, count)
                if any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))):
                    self._backlogged[inode] = count
        return moved
