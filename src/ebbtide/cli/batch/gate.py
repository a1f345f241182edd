"""The socket on which a batch's launchers ask its supervisor whether they may submit a job, and return to the script.

A launcher is two processes, each with a link of its own. The *front* is the command that the script waits for. Its
child, the *runner*, is an `ebbtide run`, and cancels its job once the supervisor has shut its link.

A front must be able to say that its runner could not start, so this module imports nothing heavy.
"""

import json
import os
import secrets
import selectors
import socket
import struct
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from functools import partial
from typing import NamedTuple

_MOST_BYTES = 1 << 16  # of a message


@dataclass(frozen=True)
class Settings:
    """A batch's own. They are in no variable, so its script cannot overwrite them, nor a further batch inherit them."""

    time_s: float = 0.0
    workers: int | None = None
    unchosen_name: str = ""  # the batch's name if its user gave none. Its jobs are then named for their programs
    script: str = ""  # what the script's `$0` names
    step: int = 0  # how many times it has called `srun` before


class Admission(NamedTuple):
    settings: Settings
    errors: int  # a descriptor of the batch's error file


class Job(NamedTuple):
    """Names a launcher's job, even before it is submitted."""

    cluster: str
    submission_id: str


class Front(NamedTuple):
    pid: int
    submission_id: str


class _Peer(NamedTuple):
    pid: int
    user: int
    group: int


def _peer(link: socket.socket) -> _Peer:
    return _Peer(*struct.unpack("iII", link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("iII"))))


def _socket_name(address: str) -> str:
    """It is in no folder, so nothing that cleans up temporary files can take it."""
    return f"\0ebbtide-batch-{address:.60}"


class Link:
    """A launcher's end. Each call raises OSError if the supervisor has gone."""

    def __init__(self, address: str) -> None:
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.socket.connect(_socket_name(address))
        if _peer(self.socket).user != os.geteuid():
            raise ConnectionRefusedError("another user has taken the name of its socket")

    def announce_front(self, submission_id: str) -> None:
        self._send(kind="front", submission_id=submission_id)

    def ask_to_submit(self, job: Job, pipes: Sequence[str], is_step: bool) -> Admission | None:
        """`pipes` are those through which the job's output will go. Returns None if the batch is being stopped."""
        self._send(kind="submit", job=job, pipes=pipes, is_step=is_step)
        answer, files, _, _ = socket.recv_fds(self.socket, _MOST_BYTES, 1)
        if not answer:
            return None
        os.set_inheritable(files[0], False)
        return Admission(Settings(**json.loads(answer)), files[0])

    def ask_to_return(self, failure: str | None) -> None:
        """A `failure` stops the batch, and in a batch that is stopped this never returns."""
        self._send(kind="return", failure=failure)
        if not self.socket.recv(1):
            raise ConnectionResetError("it has closed the link")

    def _send(self, **message: object) -> None:
        self.socket.send(json.dumps(message).encode(), socket.MSG_NOSIGNAL)


class Gate:
    """The supervisor's end. Once it is closed, no launcher submits or returns."""

    def __init__(
        self, settings: Settings, selector: selectors.BaseSelector, hold: Callable[[int, list[str]], list[int]]
    ) -> None:
        """Its owner must call the `data` of each key that is ready in the `selector`.

        `hold` takes a runner's process id and pipes, and opens descriptors that last until its launcher is let go.
        """
        self.address = f"{os.getpid()}:{secrets.token_hex(12)}"
        self.is_open = True
        self.failure: str | None = None  # the reason, if it is a launcher that has closed the gate
        self.fronts: dict[socket.socket, Front] = {}  # that have not been let go
        self.runners: set[socket.socket] = set()
        self.jobs: dict[str, Job] = {}  # by submission id, until the launcher is let go
        self.pipes: set[str] = set()  # that have taken a job's output, as /proc names them
        self._settings, self._selector, self._hold = settings, selector, hold
        self._held: dict[str, list[int]] = {}  # by submission id
        self._server = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._server.bind(_socket_name(self.address))
        self._server.listen(socket.SOMAXCONN)
        selector.register(self._server, selectors.EVENT_READ, self._accept)

    def close(self, failure: str | None = None) -> None:
        """Has every runner cancel its job. Each leaves `runners` once its files and output are here."""
        if self.is_open:
            self.is_open, self.failure = False, failure
            for link in self.runners:
                link.shutdown(socket.SHUT_WR)

    def release_pipes(self) -> None:
        while self._held:
            self._release(next(iter(self._held)))

    def _release(self, submission_id: str) -> None:
        for descriptor in self._held.pop(submission_id, ()):
            os.close(descriptor)

    def _accept(self) -> None:
        link, _ = self._server.accept()
        if _peer(link).user == os.geteuid():
            self._selector.register(link, selectors.EVENT_READ, partial(self._hear, link))
        else:
            link.close()

    def _hear(self, link: socket.socket) -> None:
        message = None
        with suppress(ConnectionError, ValueError):
            message = json.loads(link.recv(_MOST_BYTES))
        match message:
            case {"kind": "front", "submission_id": submission_id}:
                self.fronts[link] = Front(_peer(link).pid, submission_id)
            case {"kind": "submit", "job": [cluster, submission_id], "pipes": pipes, "is_step": is_step} if (
                self.is_open
            ):
                self.runners.add(link)
                self.jobs[submission_id] = Job(cluster, submission_id)
                self.pipes.update(pipes)
                self._held[submission_id] = self._hold(_peer(link).pid, pipes)
                with suppress(ConnectionError):
                    socket.send_fds(link, [json.dumps(asdict(self._settings)).encode()], [sys.stderr.fileno()])
                if is_step:
                    self._settings = replace(self._settings, step=self._settings.step + 1)
            case {"kind": "return", "failure": failure} if failure or not self.is_open:
                self.close(failure)
            case {"kind": "return"}:
                submission_id = self.fronts.pop(link).submission_id
                self.jobs.pop(submission_id, None)
                self._release(submission_id)
                with suppress(ConnectionError):
                    link.send(b".")
            case _:  # the link's end, or a runner that has come too late
                self._selector.unregister(link)
                self.runners.discard(link)
                link.close()
                if self.fronts.pop(link, None):
                    self.close("A launcher was killed")
