"""Takes the standard input of a command that runs an MPI program."""

import contextlib
import os
import select
import shutil
import stat
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from itertools import chain

from ebbtide.base.text import size_text
from ebbtide.cli import output
from ebbtide.client import Client, ClientError
from ebbtide.protocol.data import INPUT_PIECE_BYTES

SLOW_INPUT_S = 2.0
GATHER_S = 0.25  # what a pipe gives within this time is sent as one piece
MOST_STREAMED_BYTES = 1 << 30  # or `yes | ebbtide run` would fill the store


@contextlib.contextmanager
def standard_input() -> Iterator[str | None]:
    """Yields a file with all of it, since a rank that is rolled back reads a part of it again."""
    if sys.stdin is None or sys.stdin.isatty():
        yield None
        return
    waiting = "ebbtide: waiting for the end of standard input. If the program reads none, add `< /dev/null`."
    (remark := threading.Timer(SLOW_INPUT_S, output.remark, [waiting])).start()
    with tempfile.NamedTemporaryFile(prefix="ebbtide-stdin-") as copy:
        try:
            shutil.copyfileobj(sys.stdin.buffer, copy)
        finally:
            remark.cancel()
        copy.flush()
        yield copy.name if os.path.getsize(copy.name) else None


def may_never_end() -> bool:
    """Whether standard input is a pipe or a socket to which somebody can still write."""
    if sys.stdin is None or stat.S_IFMT(os.fstat(0).st_mode) not in (stat.S_IFIFO, stat.S_IFSOCK):
        return False
    (closing := select.poll()).register(0, select.POLLHUP | select.POLLRDHUP)
    return not closing.poll(GATHER_S * 1000)


class Forwarder:
    """Sends standard input to a running job, as it comes."""

    def __init__(self, client: Client, job: str) -> None:
        self.error: Exception | None = None  # after which the job would wait for its input for ever
        self._client, self._job = client, job

    def start(self) -> None:
        threading.Thread(target=self._forward, daemon=True).start()

    def _forward(self) -> None:
        offset = 0
        try:
            for piece in chain(iter(_next_piece, b""), [b""]):
                if offset + len(piece) > MOST_STREAMED_BYTES:
                    raise ClientError(f"a pipe may give {size_text(MOST_STREAMED_BYTES)} at most; use `< FILE`")
                self._client.send_input(self._job, offset, piece)
                offset += len(piece)
        except (ClientError, OSError) as error:
            self.error = error


def _next_piece() -> bytes:
    """Empty at the end of the input."""
    select.select([0], [], [])
    piece, deadline = bytearray(), time.monotonic() + GATHER_S
    while select.select([0], [], [], max(deadline - time.monotonic(), 0) if piece else None)[0]:
        if not (data := os.read(0, INPUT_PIECE_BYTES - len(piece))):
            break
        piece += data
        if len(piece) == INPUT_PIECE_BYTES:
            break
    return bytes(piece)
