"""The agent's processes, from the inside: the base forks a template for each job, and a template forks its seats.

A process that forks has one thread and no event loop. It holds no socket but its own channel, and no credentials but
those of its own job, so that is all that its children can inherit.
"""

import contextlib
import gc
import importlib
import os
import pkgutil
import selectors
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from ebbtide import history
from ebbtide.agent import code
from ebbtide.agent.channel import (
    MAX_MESSAGE_BYTES,
    Announce,
    Brief,
    Crashed,
    Fork,
    Loading,
    Preload,
    Ready,
    Serving,
    tell,
)
from ebbtide.job import loader
from ebbtide.job.api import Job, JobError
from ebbtide.net import identity, sockets
from ebbtide.protocol.control import BEAT_S, SeatOrder
from ebbtide.runtime.seat import Seat
from ebbtide.store.blobs import DirectorySpec

OOM_SCORE = 500  # when memory runs out, the kernel should take a job's process before the agent

Entry = Callable[[Seat], None]
_Request = tuple[bytes, list[int]]  # an encoded Fork, and its files


def run_base(channel: socket.socket) -> NoReturn:
    with _process(channel, "ebb-base"):
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        tell(channel, Announce(os.getpid()))
        entry = pkgutil.resolve_name(msgspec.msgpack.decode(channel.recv(MAX_MESSAGE_BYTES), type=Preload).seat_entry)
        _, channel, (brief,) = _fork_on_request(channel)
        _run_template(channel, brief, entry)


def _run_template(channel: socket.socket, brief_file: int, entry: Entry) -> NoReturn:
    with _process(channel, "ebb-template"):
        tell(channel, Announce(os.getpid()))
        with contextlib.suppress(OSError):  # a container may forbid it
            Path("/proc/self/oom_score_adj").write_text(str(OOM_SCORE))
        with open(brief_file, "rb") as file:
            brief = msgspec.msgpack.decode(file.read(), type=Brief)
        if brief.history:
            os.environ[history.DIRECTORY_VARIABLE] = brief.history
        _warm_up(brief)
        job = brief.failure or _load(brief, channel)
        request, channel, _ = _fork_on_request(channel)
        assert request.order is not None
        _run_seat(channel, request.order, brief, job, entry)


def _run_seat(channel: socket.socket, order: SeatOrder, brief: Brief, job: Job | str, entry: Entry) -> NoReturn:
    told_at = -BEAT_S

    def serving() -> None:
        nonlocal told_at
        if (now := time.monotonic()) - told_at >= BEAT_S:
            told_at = now
            with contextlib.suppress(OSError):
                tell(channel, Serving(), socket.MSG_DONTWAIT)

    with _process(channel, f"ebb-{order.role}"):
        for number in (signal.SIGINT, signal.SIGTERM):  # whatever the job's code has set up on import
            signal.signal(number, signal.SIG_DFL)
        listener = sockets.listen(brief.host)
        tell(channel, Announce(os.getpid(), listener.getsockname()[1]))
        entry(Seat(order, brief.ticket, brief.machine, listener, brief.controllers, job, serving))
        _exit(0)


def _warm_up(brief: Brief) -> None:
    """Does once, in shared pages, what each seat would otherwise do for itself. None of it starts a thread."""
    ticket = brief.ticket
    importlib.import_module(
        "ebbtide.store.directory" if isinstance(ticket.blobs, DirectorySpec) else "ebbtide.store.s3"
    )
    identity.server_context(ticket.identity)
    identity.client_context(ticket.identity.ca_pem)


def _load(brief: Brief, channel: socket.socket) -> Job | str:
    folder, spec = Path(brief.folder), brief.ticket.spec
    if not folder.is_dir() and (failure := _fetch_apart(brief)):
        return failure
    os.chdir(folder)
    tell(channel, Loading())
    try:
        return loader.load(folder, spec.entry, spec.params)
    except JobError as error:
        return str(error)


def _fetch_apart(brief: Brief) -> str:
    """Fetches in a process of its own, since an S3 client starts threads. Returns what is wrong with the bundle."""
    ours, theirs = os.pipe()
    pid = os.fork()
    if pid == 0:
        with _process(None, "ebb-fetch"):
            try:
                code.fetch(brief.ticket, Path(brief.folder))
            except JobError as error:
                os.write(theirs, str(error).encode())
            _exit(0)
    os.close(theirs)
    with open(ours) as pipe:
        failure = pipe.read()
    if os.waitpid(pid, 0)[1]:
        raise ChildProcessError("the process that fetches the job's code died")  # not the job's fault: it is retried
    return failure


def _fork_on_request(channel: socket.socket) -> tuple[Fork, socket.socket, list[int]]:
    """Returns only in each new process, with its request, its own channel and any further files."""
    gc.freeze()  # or each collection in a child writes to, and so copies, the pages that it shares
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    _flush()
    tell(channel, Ready())
    while True:
        requests = _receive_requests(channel)
        if os.fork() == 0:
            break
        _close_files(requests)
    # This go-between forks the new processes and exits. The agent adopts the orphans, and so hears of their ends from
    # the kernel itself.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    channel.close()
    while True:
        if not requests:
            os._exit(0)
        request = requests.pop(0)
        if os.fork() == 0:
            break
        _close_files([request])
    _close_files(requests)
    message, files = request
    own_channel, output, *others = files
    os.set_inheritable(own_channel, False)
    os.dup2(output, 1)
    os.dup2(output, 2)
    os.close(output)
    # Line by line, so that what a killed process has printed is not lost in its buffers.
    sys.stdout, sys.stderr = (open(fd, "w", 1, "utf-8", "backslashreplace", closefd=False) for fd in (1, 2))  # noqa: SIM115
    return msgspec.msgpack.decode(message, type=Fork), socket.socket(fileno=own_channel), others


def _receive_requests(channel: socket.socket) -> list[_Request]:
    """Waits for one, and takes with it all that are queued: a go-between costs more than the process that it forks."""
    requests: list[_Request] = []
    with selectors.PollSelector() as selector:
        selector.register(channel, selectors.EVENT_READ)
        while not requests or selector.select(0):
            message, files, _, _ = socket.recv_fds(channel, MAX_MESSAGE_BYTES, 3)
            if not message:
                _exit(0)
            requests.append((message, files))
    return requests


def _close_files(requests: list[_Request]) -> None:
    for _, files in requests:
        for file in files:
            os.close(file)


@contextlib.contextmanager
def _process(channel: socket.socket | None, name: str) -> Iterator[None]:
    """No exception may unwind further, into the stack that this process has inherited."""
    try:
        with contextlib.suppress(OSError):
            Path("/proc/self/comm").write_text(name)
        yield
    except BaseException as error:
        try:
            traceback.print_exc()
            if channel is not None:
                tell(channel, Crashed(ascii(error)[:1000]), socket.MSG_DONTWAIT)
        finally:
            _exit(1)


def _flush() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError, ValueError):
            stream.flush()


def _exit(status: int) -> NoReturn:
    try:
        _flush()
    finally:
        os._exit(status)


if __name__ == "__main__":
    run_base(socket.socket(fileno=int(sys.argv[1])))
