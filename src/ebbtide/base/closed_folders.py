"""Reaches a name below a folder of this user's whose mode forbids that, as `chmod 644 *` leaves one.

In a user namespace an owner needs no mode. A helper process in one opens the name, and hands the descriptor over. It is
started when it is first needed, and ends with this process.
"""

import functools
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

_LONGEST_MESSAGE_BYTES = 1 << 16
_HELPER = f"""
import os, socket
link = socket.socket(fileno=0)
while path := link.recv({_LONGEST_MESSAGE_BYTES}):
    try:
        descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
    except OSError as error:
        link.send(b"%d" % error.errno)
    else:
        socket.send_fds(link, [b"0"], [descriptor])
        os.close(descriptor)
"""


def locate(path: str) -> int:
    """Opens the name with O_PATH. Raises `PermissionError` where the host has no user namespaces."""
    try:
        return os.open(path, os.O_PATH | os.O_NOFOLLOW)
    except PermissionError as refusal:
        return _helper_of(os.getpid()).open(path, refusal)


class _Helper:
    """It has a thread of its own, since a tracer's thread waits until all of that thread's children have ended."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "closed-folders")
        self._link: socket.socket | None = None
        self._process: subprocess.Popen[bytes] | None = None

    def open(self, path: str, refusal: PermissionError) -> int:
        try:
            answer, descriptors = self._thread.submit(self._ask, os.fsencode(path)).result()
        except OSError:  # it could not be started
            raise refusal from None
        if descriptors:
            return descriptors[0]
        raise OSError(int(answer), os.strerror(int(answer)), path) if answer else refusal

    def _ask(self, path: bytes) -> tuple[bytes, list[int]]:
        if not (self._link and self._process) or self._process.poll() is not None:
            self._link, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            words, nowhere = ["unshare", "--map-root-user", sys.executable, "-ISc", _HELPER], subprocess.DEVNULL
            with theirs:
                self._process = subprocess.Popen(words, stdin=theirs.fileno(), stdout=nowhere, stderr=nowhere, cwd="/")
        self._link.send(path)
        answer, descriptors, _, _ = socket.recv_fds(self._link, _LONGEST_MESSAGE_BYTES, 1)
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        return answer, descriptors


@functools.cache
def _helper_of(_pid: int) -> _Helper:
    """A fork needs one of its own."""
    return _Helper()
