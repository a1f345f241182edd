"""The agent's processes, from the outside: starting them, hearing from them and seeing them end."""

import asyncio
import contextlib
import fcntl
import os
import re
import shutil
import signal
import socket
import sys
import threading
from collections import deque
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from ebbtide import linux
from ebbtide.agent import channel, templates
from ebbtide.agent.channel import Announce, Brief, Crashed, Fork, News, Preload
from ebbtide.agent.machine import Ending
from ebbtide.job import crashes, keeper
from ebbtide.job.keeper import End, Ended, Stopped
from ebbtide.job.position import Position
from ebbtide.protocol.control import BEAT_S, Blame, SeatOrder
from ebbtide.runtime.loading import CODE_FOLDER

_READ_BYTES = 1 << 20  # the most that a pipe can hold
# The kernel counts a kill for memory at once, but the process is reported only when its gigabytes have been freed.
DYING_BEATS = round(10 / BEAT_S)

Base = tuple[int, socket.socket]  # its pid, and our end of its channel


class Watcher(Protocol):
    def on_news(self, number: int, news: News) -> None: ...

    def on_output(self, number: int, data: bytes) -> None: ...

    def on_stopped(self, number: int, stopped: bool) -> None: ...

    def on_gone(self, number: int, ending: Ending) -> None:
        """The last that is said of a process. All its output has come before."""


def found_family() -> Base:
    """Makes this process the guardian of all that it starts, and forks the first base.

    Call it before reading any credentials and before starting a thread or an event loop. Forked this early, the base
    shares the agent's pages and inherits no secret.
    """
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    linux.adopt_orphans()
    # Only the agent holds this pipe's writing end. However it dies, the kernel then sends the reading end's signal,
    # SIGKILL, to the whole group. That reaches stopped processes too. Keepers, outside the group, end what is left.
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


def remove_in_background(*folders: str | os.PathLike[str]) -> None:
    """Removing a large tree can take longer than the controller waits for a heartbeat."""

    def remove() -> None:
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)

    threading.Thread(target=remove, name="remove", daemon=True).start()


@dataclass
class _Child:
    channel: socket.socket
    output: int | None = None
    record: crashes.CrashRecord | None = None  # only a seat has one
    pid: int = 0
    keeper: int = 0
    folders: list[str] = field(default_factory=list)
    doomed: bool = False
    error: str | None = None


class Children:
    """Bases and templates are the agent's own children. A seat is its keeper's child, and the keeper reports on it."""

    def __init__(self, watcher: Watcher, first_base: Base) -> None:
        self._watcher = watcher
        self._first_base: Base | None = first_base
        self._children: dict[int, _Child] = {}
        self._numbers: dict[int, int] = {}  # of bases and templates, by pid
        self._loop = asyncio.get_running_loop()
        self._out_of_memory_kills = deque([linux.out_of_memory_kills()], DYING_BEATS)  # as of each recent beat
        self._strays: set[int] = set()  # killed, and not yet reaped
        self._stray_search: asyncio.Task[None] | None = None
        self._search_again = False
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
            self._fork(number, base, Fork(), file.fileno())

    def start_seat(self, number: int, template: int, order: SeatOrder, folder: str) -> None:
        record = crashes.CrashRecord(re.escape(f"{folder}/{CODE_FOLDER}"))
        self._fork(number, template, Fork(order, folder), record.file)
        self._children[number].record = record

    def kill(self, number: int, with_stack: bool = False) -> None:
        child = self._children[number]
        child.doomed = True
        if child.record:
            with contextlib.suppress(OSError):  # the keeper has died, as we shall hear
                channel.tell(child.channel, End(with_stack))
                if child.keeper:
                    os.kill(child.keeper, signal.SIGCONT)  # in case someone has stopped it
        elif child.pid:
            os.kill(child.pid, signal.SIGKILL)  # the pid cannot have been reused: a child keeps it until we reap it

    def positions(self) -> dict[int, Position]:
        """Where in the job's code each seat is, for those that are in it at this moment."""
        records = {number: child.record for number, child in self._children.items() if child.record}
        return {number: position for number, record in records.items() if (position := record.position())}

    def beat(self) -> None:
        self.reap()  # a process that was stopped before we adopted it raised no signal here
        self._out_of_memory_kills.append(linux.out_of_memory_kills())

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
                number = self._numbers[pid]
                self._hear(number, reaped=pid)
                del self._numbers[pid]
                self._bury(number, status)
            elif pid in self._numbers:
                self._watcher.on_stopped(self._numbers[pid], os.WIFSTOPPED(status))
            elif ended and (status or pid in self._strays):
                self._strays.discard(pid)
                self._search_again = True
                self._stray_search = self._stray_search or self._loop.create_task(self._kill_strays())

    async def _kill_strays(self) -> None:
        """When a keeper is killed, the agent adopts its seat and whatever that seat has started."""
        while self._search_again:
            self._search_again = False
            for pid, name in await asyncio.to_thread(list, linux.children()):
                if pid not in self._numbers and name not in (templates.BASE_NAME, templates.TEMPLATE_NAME, keeper.NAME):
                    with contextlib.suppress(ChildProcessError, PermissionError):
                        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)  # raises if it has been reaped
                        os.kill(pid, signal.SIGKILL)
                        self._strays.add(pid)
        self._stray_search = None

    def _fork(self, number: int, parent: int, request: Fork, file: int) -> None:
        ours, theirs = channel.pair()
        output, their_output = os.pipe()
        self._watch(number, _Child(ours, output))
        # If the request is lost, here or with its reader, the new channel closes unannounced.
        with theirs, contextlib.suppress(OSError):
            message = msgspec.msgpack.encode(request)
            socket.send_fds(self._children[parent].channel, [message], [theirs.fileno(), their_output, file])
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
        if child.record:
            os.close(child.record.file)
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
            except ConnectionResetError:  # it has closed with a message of ours unread; its own are still to be read
                continue
            except msgspec.DecodeError:  # closed, which reads as an empty message
                self._loop.remove_reader(child.channel.fileno())
                if child.record or not child.pid:
                    self._bury(number, signal.SIGKILL)  # a seat dies of that when its keeper does
                    remove_in_background(*child.folders)
                return
            match news:
                case Crashed(error):
                    child.error = error
                case Stopped(stopped):
                    self._watcher.on_stopped(number, stopped)
                case Ended(status):
                    self._bury(number, status)
                    return
                case Announce(pid, keeper_pid, folders):
                    child.pid, child.keeper, child.folders = pid, keeper_pid, folders
                    if not child.record:
                        self._numbers[pid] = number
                        if child.doomed and reaped != pid:
                            self.kill(number)
                    self._watcher.on_news(number, news)
                case _:
                    self._watcher.on_news(number, news)

    def _read_output(self, number: int) -> None:
        output = self._children[number].output
        if output is not None:
            with contextlib.suppress(BlockingIOError):
                if data := os.read(output, _READ_BYTES):
                    self._watcher.on_output(number, data)
                else:
                    self._loop.remove_reader(output)

    def _bury(self, number: int, status: int) -> None:
        child = self._children[number]
        why, blame = self._explain(child, status)
        place = child.record.describe() if child.record else ""
        self._read_output(number)
        self._unwatch(self._children.pop(number))
        self._watcher.on_gone(number, Ending(f"{why}: {child.error}" if child.error else why, blame, place))

    def _explain(self, child: _Child, status: int) -> tuple[str, Blame]:
        if not child.pid:
            return "it never started", "machine"
        why = crashes.describe(status)
        killed = status == signal.SIGKILL and not child.doomed
        if killed and linux.out_of_memory_kills() > self._out_of_memory_kills[0]:
            return f"{why}, out of memory", "job"
        return why, "kill" if crashes.was_killed(status) else "job"
