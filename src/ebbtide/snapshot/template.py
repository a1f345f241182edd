"""A process that has loaded common libraries, and forks ranks. They start sooner, and share its memory."""

import ctypes
import json
import os
import select
import socket
import subprocess
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress

from ebbtide.base import linux
from ebbtide.snapshot.errors import RankGone
from ebbtide.snapshot.setup import Command

_LOOK_EVERY_MS = 50
_ADDR_NO_RANDOMIZE = 0x40000


class Template:
    """Runs `argv`, which loads its libraries and then calls `ebbtide.snapshot.forking.serve_forks()`.

    That call returns only in each rank, with the `sys.argv`, `os.environ` and directory of its `Command`.
    """

    def __init__(self, argv: Sequence[str], env: Mapping[str, str]) -> None:
        self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._output, printing = os.pipe()
        os.set_blocking(self._output, False)
        self._printed = b""
        with theirs, os.fdopen(printing, "wb") as output, _same_addresses():
            self._process = subprocess.Popen(
                argv, env=env, cwd="/", stdin=theirs.fileno(), stdout=output, stderr=output
            )

    def close(self) -> None:
        """Ends the template. Its ranks run on."""
        self._process.kill()
        self._process.wait()
        if self._requests.fileno() >= 0:
            self._requests.close()
            os.close(self._output)

    def retire(self) -> None:
        """Frees the template's memory. It lives on, so that its ranks remain descendants of their worker."""
        with suppress(ConnectionError):
            self._requests.send(b"\0")

    def fork(self, command: Command, channel: socket.socket) -> None:
        """Asks for a child that has the channel as its descriptor 0."""
        with os.fdopen(linux.memfd_create("command"), "w+") as file, suppress(ConnectionError):
            json.dump([command.argv, command.env], file)
            file.seek(0)
            socket.send_fds(self._requests, [b"\0"], [channel.fileno(), file.fileno()])

    def await_fork(self, channel: socket.socket, called_off: Callable[[], bool]) -> int:
        """The child's id, from the other end of its channel."""
        (poll := select.poll()).register(channel, select.POLLIN)
        while not poll.poll(_LOOK_EVERY_MS):
            self._read_output()
            if called_off():
                raise RankGone("the rank was killed before it had started")
        if not (pid := channel.recv(32)):
            raise OSError(f"the template for ranks has ended: {self._read_output()}")
        return int(pid)

    def _read_output(self) -> str:
        if self._requests.fileno() >= 0:
            with suppress(BlockingIOError):
                self._printed = (self._printed + os.read(self._output, 1 << 16))[-2000:]
        return self._printed.decode(errors="replace").strip()


@contextmanager
def _same_addresses() -> Iterator[None]:
    """What this thread starts is laid out alike on every worker, so that equal pages are stored once.

    Docker refuses this, which costs only room in the store.
    """
    personality = ctypes.CDLL(None).personality
    before = personality(ctypes.c_ulong(0xFFFFFFFF))
    personality(before | _ADDR_NO_RANDOMIZE)
    try:
        yield
    finally:
        personality(before)
