"""The agent's side of its child processes: it starts them, reads their messages and output, and reaps them."""

import asyncio
import contextlib
import os
import re
import signal
import socket
import sys
import threading
from collections import deque
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from ebbtide.agent import channel, lifeline, templates
from ebbtide.agent.channel import Announce, ChildMessage, Crashed, Fork, JobSettings, Preload
from ebbtide.agent.machine import Ending
from ebbtide.base import linux
from ebbtide.base.folders import remove_tree
from ebbtide.job.process import crashes, supervisor
from ebbtide.job.process.position import Position
from ebbtide.job.process.supervisor import End, Ended, Stopped
from ebbtide.protocol.control import HEARTBEAT_S, Blame, TaskOrder

_READ_BYTES = 1 << 20  # the most that a pipe can hold
# The kernel counts a kill for memory at once, but the process is reported only when its gigabytes have been freed.
DYING_HEARTBEATS = round(10 / HEARTBEAT_S)

_MEMORY = ", out of memory"

_FILES_A_PROCESS = 3  # its channel, its output and its crash record
_FILES_OF_A_RANK = 1024  # the least limit with which a rank can start, since its channels have numbers from 900 up
_SPARE_FILES = 14  # for the links to controllers, a fork under way, reading /proc and removing folders

Base = tuple[int, socket.socket]  # its pid, and the agent's end of its channel


class Watcher(Protocol):
    """Is told what happens to each process, by the number under which it was started."""

    def on_message(self, number: int, message: ChildMessage) -> None: ...

    def on_output(self, number: int, data: bytes) -> None: ...

    def on_stopped(self, number: int, stopped: bool) -> None: ...

    def on_gone(self, number: int, ending: Ending) -> None:
        """The last call for a process. All its output has been passed on before."""


def fork_first_base() -> tuple[Base, int]:
    """Forks the first base, and arranges that the agent adopts its orphaned descendants and that none outlives it.

    Call it before reading any credentials and before starting a thread or an event loop. Forked this early, the base
    shares the agent's pages and inherits no secret. Also returns the lifeline that descendants inherit.
    """
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    linux.adopt_orphans()
    inherited, held = lifeline.create()
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    ours, theirs = channel.pair()
    pid = os.fork()
    if pid == 0:
        os.close(held)
        ours.close()
        templates.run_base(theirs)
    theirs.close()
    return (pid, ours), inherited


def _spawn_base() -> Base:
    """Starts a later base as a fresh interpreter, since a fork would inherit the agent's credentials."""
    ours, theirs = channel.pair()
    with theirs:
        theirs.set_inheritable(True)
        command = [sys.executable, "-m", templates.__name__, str(theirs.fileno())]
        return os.posix_spawn(sys.executable, command, os.environ), ours


def room_for_processes() -> int:
    """How many processes the agent can watch within its limit on open files. Call it before starting any."""
    if linux.file_limit() < _FILES_OF_A_RANK:
        return 0
    return (linux.file_limit() - len(os.listdir("/proc/self/fd")) - _SPARE_FILES) // _FILES_A_PROCESS


def remove_in_background(*folders: str | os.PathLike[str]) -> None:
    """Uses a thread, since removing a large tree can take longer than the controller waits for a heartbeat."""

    def remove() -> None:
        for folder in folders:
            remove_tree(folder)

    threading.Thread(target=remove, name="remove", daemon=True).start()


@dataclass
class _Child:
    channel: socket.socket
    output: int | None = None
    record: crashes.CrashRecord | None = None  # only a task has one
    pid: int = 0
    supervisor: int = 0
    folders: list[str] = field(default_factory=list)
    kill_requested: bool = False
    error: str | None = None
    peak_bytes: int = 0


class Children:
    """Starts, kills and watches the agent's processes.

    Bases and templates are the agent's own children. A task is the child of its supervisor, which reports on it.
    """

    def __init__(self, watcher: Watcher, first_base: Base) -> None:
        self._watcher = watcher
        self._first_base: Base | None = first_base
        self._children: dict[int, _Child] = {}
        self._numbers: dict[int, int] = {}  # of bases and templates, by pid
        self._loop = asyncio.get_running_loop()
        self._out_of_memory_kills = deque(
            [linux.out_of_memory_kills()], DYING_HEARTBEATS
        )  # as of each recent heartbeat
        self._strays: set[int] = set()  # killed, and not yet reaped
        self._stray_search: asyncio.Task[None] | None = None
        self._search_again = False
        # uvloop keeps SIGCHLD from add_signal_handler, for the sake of subprocesses that the agent never starts.
        signal.signal(signal.SIGCHLD, lambda *_: self._loop.call_soon_threadsafe(self.reap))

    def start_base(self, number: int, task_entry: str) -> None:
        (pid, ours), self._first_base = self._first_base or _spawn_base(), None
        self._numbers[pid] = number
        self._watch(number, _Child(ours, pid=pid))
        with contextlib.suppress(OSError):  # it has died, and will be reaped
            channel.tell(ours, Preload(task_entry))

    def start_template(self, number: int, base: int, settings: JobSettings) -> None:
        with open(linux.memfd_create("settings"), "w+b") as file:
            file.write(msgspec.msgpack.encode(settings))
            file.seek(0)
            self._fork(number, base, Fork(), file.fileno())

    def start_task(self, number: int, template: int, order: TaskOrder, folder: str) -> None:
        record = crashes.CrashRecord(re.escape(folder))
        self._fork(number, template, Fork(order, folder), record.file)
        self._children[number].record = record

    def kill(self, number: int, with_stack: bool = False) -> None:
        child = self._children[number]
        child.kill_requested = True
        if child.record:
            with contextlib.suppress(OSError):  # the supervisor has died, and its channel will close
                channel.tell(child.channel, End(with_stack))
                if child.supervisor:
                    os.kill(child.supervisor, signal.SIGCONT)  # in case someone has stopped it
        elif child.pid:
            os.kill(child.pid, signal.SIGKILL)  # the pid cannot have been reused: a child keeps it until it is reaped

    def positions(self) -> dict[int, Position]:
        """Where in the job's code each task is, for those that are in it at this moment."""
        records = {number: child.record for number, child in self._children.items() if child.record}
        return {number: position for number, record in records.items() if (position := record.position())}

    def heartbeat(self) -> None:
        self.reap()  # a process that was stopped before the agent adopted it raised no signal here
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
                    self._read_channel(number, reaped=pid if ended else 0)
            if pid in self._numbers and ended:
                number = self._numbers[pid]
                self._read_channel(number, reaped=pid)
                del self._numbers[pid]
                self._report_end(number, status)
            elif pid in self._numbers:
                self._watcher.on_stopped(self._numbers[pid], os.WIFSTOPPED(status))
            elif ended and (status or pid in self._strays):
                self._strays.discard(pid)
                self._search_again = True
                self._stray_search = self._stray_search or self._loop.create_task(self._kill_strays())

    async def _kill_strays(self) -> None:
        """Kills what the agent has adopted from a killed supervisor: its task, and whatever that started."""
        while self._search_again:
            self._search_again = False
            for pid, name in await asyncio.to_thread(list, linux.children()):
                if pid not in self._numbers and name not in (
                    templates.BASE_NAME,
                    templates.TEMPLATE_NAME,
                    supervisor.NAME,
                ):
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
        self._loop.add_reader(child.channel.fileno(), self._read_channel, number)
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

    def _read_channel(self, number: int, reaped: int = 0) -> None:
        child = self._children[number]
        while True:
            try:
                message = channel.child_decoder.decode(child.channel.recv(channel.MAX_MESSAGE_BYTES))
            except BlockingIOError:
                return
            except ConnectionResetError:  # it closed with the agent's message unread; its own can still be read
                continue
            except msgspec.DecodeError:  # closed, which reads as an empty message
                self._loop.remove_reader(child.channel.fileno())
                if child.record or not child.pid:
                    self._report_end(number, signal.SIGKILL)  # a task dies of that when its supervisor does
                    remove_in_background(*child.folders)
                return
            match message:
                case Crashed(error):
                    child.error = error
                case Stopped(stopped):
                    self._watcher.on_stopped(number, stopped)
                case Ended(status, peak_bytes):
                    child.peak_bytes = peak_bytes
                    self._report_end(number, status)
                    return
                case Announce(pid, supervisor_pid, folders):
                    child.pid, child.supervisor, child.folders = pid, supervisor_pid, folders
                    if not child.record:
                        self._numbers[pid] = number
                        if child.kill_requested and reaped != pid:
                            self.kill(number)
                    self._watcher.on_message(number, message)
                case _:
                    self._watcher.on_message(number, message)

    def _read_output(self, number: int) -> None:
        output = self._children[number].output
        if output is not None:
            with contextlib.suppress(BlockingIOError):
                if data := os.read(output, _READ_BYTES):
                    self._watcher.on_output(number, data)
                else:
                    self._loop.remove_reader(output)

    def _report_end(self, number: int, status: int) -> None:
        child = self._children[number]
        why, blame = self._explain(child, status)
        place = child.record.describe() if child.record else ""
        self._read_output(number)
        self._unwatch(self._children.pop(number))
        if child.error:  # Ebbtide's own code has raised it, though the job's may have given cause
            why, blame = f"{why}: {child.error}", "kill"
        self._watcher.on_gone(number, Ending(why, blame, place, child.peak_bytes if why.endswith(_MEMORY) else None))

    def _explain(self, child: _Child, status: int) -> tuple[str, Blame]:
        if not child.pid:
            return "it never started", "machine"
        why = crashes.describe(status)
        killed = status == signal.SIGKILL and not child.kill_requested
        if killed and linux.out_of_memory_kills() > self._out_of_memory_kills[0]:
            return f"{why}{_MEMORY}", "job"
        return why, "kill" if crashes.was_killed(status) else "job"
