"""The agent's processes, from the outside: starting them, hearing from them and seeing them end."""

import asyncio
import contextlib
import ctypes
import fcntl
import os
import signal
import socket
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import msgspec

from ebbtide import linux
from ebbtide.agent import channel, templates
from ebbtide.agent.channel import Announce, Brief, Crashed, Fork, News, Preload
from ebbtide.protocol.control import SeatOrder

_PR_SET_CHILD_SUBREAPER = 36
_READ_BYTES = 1 << 20  # the most that a pipe can hold

Base = tuple[int, socket.socket]  # its pid, and our end of its channel


class Watcher(Protocol):
    def on_news(self, number: int, news: News) -> None: ...

    def on_output(self, number: int, data: bytes) -> None: ...

    def on_stopped(self, number: int, stopped: bool) -> None: ...

    def on_gone(self, number: int, why: str) -> None:
        """The last that is said of a process. All its output has come before."""


def found_family() -> Base:
    """Makes this process the guardian of all that it starts, and forks the first base.

    Call it before reading any credentials and before starting a thread or an event loop. Forked this early, the base
    shares the agent's pages and inherits no secret.
    """
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError(ctypes.get_errno(), "cannot adopt orphaned processes")
    # Only the agent holds this pipe's writing end. However it dies, the kernel then sends the reading end's signal,
    # SIGKILL, to the whole group. That reaches stopped processes too, and whatever a job has started itself.
    inherited, lifeline = os.pipe()
    fcntl.fcntl(inherited, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(inherited, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(inherited, fcntl.F_SETFL, os.O_ASYNC)
    os.set_inheritable(inherited, True)
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    ours, theirs = channel.pair()
    pid = os.fork()
    if pid == 0:
        os.close(lifeline)
        ours.close()
        templates.run_base(theirs)
    theirs.close()
    return pid, ours


def _spawn_base() -> Base:
    """A later base must be a fresh interpreter: by now the agent holds credentials."""
    ours, theirs = channel.pair()
    with theirs:
        theirs.set_inheritable(True)
        command = [sys.executable, "-m", templates.__name__, str(theirs.fileno())]
        return os.posix_spawn(sys.executable, command, os.environ), ours


@dataclass
class _Child:
    channel: socket.socket
    output: int | None = None
    pid: int = 0
    doomed: bool = False
    error: str | None = None


class Children:
    def __init__(self, watcher: Watcher, first_base: Base) -> None:
        self._watcher = watcher
        self._first_base: Base | None = first_base
        self._children: dict[int, _Child] = {}
        self._numbers: dict[int, int] = {}  # by pid
        self._loop = asyncio.get_running_loop()
        # uvloop keeps SIGCHLD from add_signal_handler, for the sake of subprocesses that the agent never starts.
        signal.signal(signal.SIGCHLD, lambda *_: self._loop.call_soon_threadsafe(self.reap))

    def start_base(self, number: int, seat_entry: str) -> None:
        (pid, ours), self._first_base = self._first_base or _spawn_base(), None
        self._numbers[pid] = number
        self._watch(number, _Child(ours, pid=pid))
        with contextlib.suppress(OSError):  # it has died, as we shall hear
            channel.tell(ours, Preload(seat_entry))

    def start_template(self, number: int, base: int, brief: Brief) -> None:
        with open(linux.memfd_create("brief"), "w+b") as file:
            file.write(msgspec.msgpack.encode(brief))
            file.seek(0)
            self._fork(number, base, Fork(), [file.fileno()])

    def start_seat(self, number: int, template: int, order: SeatOrder) -> None:
        self._fork(number, template, Fork(order))

    def kill(self, number: int) -> None:
        # The pid cannot have been reused: a child keeps it until we reap it.
        child = self._children[number]
        child.doomed = True
        if child.pid:
            os.kill(child.pid, signal.SIGKILL)

    def close(self) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for number, child in self._children.items():
            self.kill(number)
            self._unwatch(child)
        for pid in self._numbers:
            os.waitpid(pid, 0)
        self._children, self._numbers = {}, {}

    def reap(self) -> None:
        while True:
            try:
                pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
            except ChildProcessError:
                return
            if not pid:
                return
            ended = os.WIFEXITED(status) or os.WIFSIGNALED(status)
            if pid not in self._numbers:  # its announcement may lie unread
                for number in [number for number, child in self._children.items() if not child.pid]:
                    self._hear(number, reaped=pid if ended else 0)
            if pid in self._numbers and ended:
                self._bury(self._numbers[pid], _describe(status))
            elif pid in self._numbers:
                self._watcher.on_stopped(self._numbers[pid], os.WIFSTOPPED(status))

    def _fork(self, number: int, parent: int, request: Fork, files: Sequence[int] = ()) -> None:
        ours, theirs = channel.pair()
        output, their_output = os.pipe()
        self._watch(number, _Child(ours, output))
        # If the request is lost, here or with its reader, the new channel closes unannounced.
        with theirs, contextlib.suppress(OSError):
            message = msgspec.msgpack.encode(request)
            socket.send_fds(self._children[parent].channel, [message], [theirs.fileno(), their_output, *files])
        os.close(their_output)

    def _watch(self, number: int, child: _Child) -> None:
        self._children[number] = child
        child.channel.setblocking(False)
        self._loop.add_reader(child.channel.fileno(), self._hear, number)
        if child.output is not None:
            os.set_blocking(child.output, False)
            self._loop.add_reader(child.output, self._read_output, number)

    def _unwatch(self, child: _Child) -> None:
        self._loop.remove_reader(child.channel.fileno())
        child.channel.close()
        if child.output is not None:
            self._loop.remove_reader(child.output)
            os.close(child.output)

    def _hear(self, number: int, reaped: int = 0) -> None:
        child = self._children[number]
        while True:
            try:
                news = channel.news_decoder.decode(child.channel.recv(channel.MAX_MESSAGE_BYTES))
            except BlockingIOError:
                return
            except (ConnectionError, msgspec.DecodeError):  # closed, which reads as an empty message
                self._loop.remove_reader(child.channel.fileno())
                if not child.pid:
                    self._bury(number, "it never started")
                return
            if isinstance(news, Crashed):
                child.error = news.error
                continue
            if isinstance(news, Announce):
                child.pid, self._numbers[news.pid] = news.pid, number
                if child.doomed and reaped != news.pid:
                    self.kill(number)
            self._watcher.on_news(number, news)

    def _read_output(self, number: int) -> None:
        output = self._children[number].output
        if output is not None:
            with contextlib.suppress(BlockingIOError):
                if data := os.read(output, _READ_BYTES):
                    self._watcher.on_output(number, data)
                else:
                    self._loop.remove_reader(output)

    def _bury(self, number: int, why: str) -> None:
        child = self._children[number]
        if child.pid:
            self._hear(number, reaped=child.pid)
            del self._numbers[child.pid]
        self._read_output(number)
        self._unwatch(self._children.pop(number))
        self._watcher.on_gone(number, f"{why}: {child.error}" if child.error else why)


def _describe(status: int) -> str:
    code = os.waitstatus_to_exitcode(status)
    if code >= 0:
        return f"exited with status {code}" if code else "exited"
    return f"killed by {signal.Signals(-code).name if -code in set(signal.Signals) else f'signal {-code}'}"
