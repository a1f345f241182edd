"""Takes the standard input of a command that runs an MPI program."""

import atexit
import contextlib
import fcntl
import os
import select
import stat
import subprocess
import sys
import tempfile
import termios
import threading
import time
from collections.abc import Iterator

import msgspec

from ebbtide.base.text import size_text
from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli import output
from ebbtide.client import Client, ClientError
from ebbtide.client.access import Access
from ebbtide.protocol.data import INPUT_PIECE_BYTES

SLOW_INPUT_S = 2.0
GATHER_S = 0.25  # what a pipe gives within this time is sent as one piece
SIGNAL_S = 0.5  # a signal that has ended the pipe's writer reaches this command within this time
MOST_STREAMED_BYTES = 1 << 30  # or `yes | ebbtide run` would fill the store
_ACCESS = "EBBTIDE_ACCESS_OF_RUN"


@contextlib.contextmanager
def standard_input() -> Iterator[str | None]:
    """Yields a file with all of it, since a rank that is rolled back reads a part of it again."""
    if not _is_readable() or sys.stdin.isatty():
        yield None
        return
    waiting = "ebbtide: waiting for the end of standard input. If the program reads none, add `< /dev/null`."
    (remark := threading.Timer(SLOW_INPUT_S, output.remark, [waiting])).start()
    with tempfile.NamedTemporaryFile(prefix="ebbtide-stdin-") as copy:
        try:
            for piece in iter(_next_piece, b""):
                if copy.tell() >= MOST_STREAMED_BYTES and stat.S_ISCHR(os.fstat(0).st_mode):
                    raise ClientError(
                        "standard input is a device that may never end; pipe a part of it, with `head -c`"
                    )
                copy.write(piece)
        finally:
            remark.cancel()
        copy.flush()
        yield copy.name if os.path.getsize(copy.name) else None


@contextlib.contextmanager
def input_for_an_array() -> Iterator[str | None]:
    """Yields a copy of a file that is standard input. It takes nothing from it, since a loop may be reading it too."""
    kind = stat.S_IFMT(os.fstat(0).st_mode) if _is_readable() else None
    if kind in (stat.S_IFIFO, stat.S_IFSOCK):
        is_open = may_never_end()
        if fcntl.ioctl(0, termios.FIONREAD, bytes(4)) != bytes(4):
            raise ConfigError("an array cannot read a pipe; give its input with `< FILE`, or add `< /dev/null`")
        if is_open:
            output.remark("ebbtide: an array cannot read a pipe, so its jobs get no standard input")
    if kind != stat.S_IFREG:
        yield None
        return
    with tempfile.NamedTemporaryFile(prefix="ebbtide-stdin-") as copy:
        start = os.lseek(0, 0, os.SEEK_CUR)
        while piece := os.pread(0, INPUT_PIECE_BYTES, start + copy.tell()):
            copy.write(piece)
        copy.flush()
        yield copy.name if copy.tell() else None


def _is_readable() -> bool:
    """`nohup` puts a descriptor that is open only for writing in the place of a terminal."""
    if sys.stdin is None or stat.S_ISDIR(os.fstat(0).st_mode):
        return False
    return fcntl.fcntl(0, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_PATH) in (os.O_RDONLY, os.O_RDWR)


def may_never_end() -> bool:
    """Whether standard input is a pipe or a socket to which somebody can still write."""
    if not _is_readable() or stat.S_IFMT(os.fstat(0).st_mode) not in (stat.S_IFIFO, stat.S_IFSOCK):
        return False
    (closing := select.poll()).register(0, select.POLLHUP | select.POLLRDHUP)
    return not closing.poll(GATHER_S * 1000)


class Forwarder:
    """Sends standard input to a running job, as it comes.

    Ctrl-C ends a pipe's writer too, so the pipe's end counts as the input's only if the command is not `signalled`.
    """

    def __init__(self, client: Client, job: str, signalled: threading.Event) -> None:
        self.error: Exception | None = None  # after which the job would wait for its input for ever
        self._client, self._job, self._signalled = client, job, signalled
        self._offset, self._is_open = 0, False
        self._heir: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        """A shell outlives this process, to mark the cut if it is killed. Once the input has ended, no mark counts."""
        self._is_open = True
        self._heir = subprocess.Popen(
            ["/bin/sh", "-c", 'read _; exec "$@" >/dev/null 2>&1', "sh", sys.executable, "-Pm", __name__, self._job],
            stdin=subprocess.PIPE,
            env=os.environ | {_ACCESS: msgspec.json.encode(self._client.access).decode()},
            start_new_session=True,
        )
        atexit.register(self._dismiss_heir)
        threading.Thread(target=self._forward, daemon=True).start()

    def cut(self) -> list[str]:
        """Tells the job, which may be resumed, that no more will come. Returns what the user must know of that."""
        self._dismiss_heir()
        if not self._is_open:
            return []
        with contextlib.suppress(ClientError):  # the job's log then names its wait
            self._client.with_patience(0).send_input(self._job, self._offset, b"", cut=True)
        return ["its standard input had not ended, so if it goes on, it cannot read beyond what was sent"]

    def _dismiss_heir(self) -> None:
        if self._heir:
            with self._heir:
                self._heir.kill()

    def _forward(self) -> None:
        try:
            for piece in iter(_next_piece, b""):
                if self._offset + len(piece) > MOST_STREAMED_BYTES:
                    raise ClientError(f"a pipe may give {size_text(MOST_STREAMED_BYTES)} at most; use `< FILE`")
                self._client.send_input(self._job, self._offset, piece)
                self._offset += len(piece)
            if not self._signalled.wait(SIGNAL_S):
                self._client.send_input(self._job, self._offset, b"")
                self._is_open = False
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


if __name__ == "__main__":
    Client(msgspec.json.decode(os.environ[_ACCESS], type=Access), patience_s=10).send_input(
        sys.argv[1], 0, b"", cut=True
    )
