"""A rank that only builds a job for its submission, on a host that cannot trace it.

All its processes stay below a parent that only waits for them, so even a daemon is killed with its rank.
"""

import fcntl
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import BinaryIO, NoReturn

from ebbtide.base import linux
from ebbtide.base.folders import remove_tree
from ebbtide.snapshot import home, limits
from ebbtide.snapshot.setup import Command, Ending, Setup
from ebbtide.snapshot.tracer import promise

_NUMBER = struct.Struct("i")
_KILL_EVERY_S, _KILLS = 0.02, 50  # what outlasts these, such as another user's process, is left to the supervisor


class Untraced:
    def __init__(self, setup: Setup, command: Command, on_process_end: Callable[[int, int], None]) -> None:
        self.setup, self._command, self._on_process_end = setup, command, on_process_end
        self.pid = self._parent = 0
        self._stopped: set[int] = set()
        self._is_killed = False
        self.begun: Future[None] = promise()
        self.ended: Future[Ending] = promise()
        self.gone: Future[None] = promise()
        threading.Thread(target=self._run, name=f"parent-{setup.number}", daemon=True).start()

    def pids(self) -> list[int]:
        if not self._parent:
            return []
        _, *below = linux.with_descendants(self._parent)
        return below or ([] if self.ended.done() else [self.pid])  # some kernels list no children

    def kill(self) -> None:
        self._is_killed = True
        self.begun.add_done_callback(lambda _: self._signal(signal.SIGKILL, self.pids()))

    def freeze(self) -> None:
        self._stopped.update(self.pids())
        self._signal(signal.SIGSTOP, self._stopped)

    def thaw(self) -> None:
        """It makes no new search, which could miss a process whose parent is just ending."""
        self._signal(signal.SIGCONT, self._stopped)
        self._stopped.clear()

    def _signal(self, number: int, pids: Iterable[int]) -> None:
        """The signal to the first process's group also reaches a child that is being forked."""
        for target in [-self.pid, *pids] if self.pid and not self.ended.done() else pids:
            with suppress(ProcessLookupError, PermissionError):
                os.kill(target, number)

    def _run(self) -> None:
        setup = self.setup
        try:
            parent, reports = self._start()
        except (OSError, subprocess.SubprocessError) as error:
            remove_tree(setup.home)
            return self.begun.set_exception(error)
        with reports:
            self.pid, self._parent = _read_number(reports, parent.pid), parent.pid
            self.begun.set_result(None)
            status = _read_number(reports, -signal.SIGKILL)  # the rank dies with its parent
        self._signal(signal.SIGKILL, ())
        self._on_process_end(self.pid, status)
        self.ended.set_result(Ending(status))
        kills = 0
        while kills < _KILLS and parent.poll() is None:
            if self._is_killed:
                self._signal(signal.SIGKILL, self.pids())
                kills += 1
            time.sleep(_KILL_EVERY_S)
        self._parent = 0
        parent.kill()
        parent.wait()
        remove_tree(setup.home)
        self.gone.set_result(None)

    def _start(self) -> tuple[subprocess.Popen[bytes], BinaryIO]:
        setup, command = self.setup, self._command
        home.make(setup.home)
        if setup.cores:
            os.sched_setaffinity(0, setup.cores)
        env = {**command.env, "TMPDIR": setup.temporary or f"{setup.home}/tmp"}
        reading, writing = os.pipe()
        try:
            prepare = partial(self._in_child, writing)
            parent = subprocess.Popen(
                command.argv, env=env, cwd=command.cwd, process_group=0, close_fds=False, preexec_fn=prepare
            )
        except BaseException:
            os.close(reading)
            raise
        finally:
            os.close(writing)
        return parent, os.fdopen(reading, "rb")

    def _in_child(self, reports: int) -> None:
        linux.die_with_parent()
        linux.adopt_orphans()
        if first := os.fork():
            _stay_as_parent(first, reports)
        linux.die_with_parent()
        os.setpgid(0, 0)
        if self._command.umask is not None:
            os.umask(self._command.umask)
        if self._command.stack_bytes is not None:
            limits.set_stack(0, self._command.stack_bytes)
        given = self.setup.given
        copies = {number: fcntl.fcntl(given[number], fcntl.F_DUPFD, max(given) + 1) for number in given}
        for descriptor in linux.open_descriptors():
            os.set_inheritable(descriptor, False)
        for number, copy in copies.items():
            os.dup2(copy, number)


def _stay_as_parent(first: int, reports: int) -> NoReturn:
    """Reports the first process's id and then its status, and reaps orphans until no process is left."""
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # the handlers are the worker's
        linux.name_process("ebb-parent")
        for descriptor in linux.open_descriptors() - {reports}:
            os.close(descriptor)
        os.write(reports, _NUMBER.pack(first))
        while True:
            pid, status = os.wait()
            if pid == first:
                os.write(reports, _NUMBER.pack(os.waitstatus_to_exitcode(status)))
    finally:
        os._exit(0)


def _read_number(reports: BinaryIO, otherwise: int) -> int:
    return _NUMBER.unpack(data)[0] if (data := reports.read(_NUMBER.size)) else otherwise
