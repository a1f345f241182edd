"""A rank on a host that cannot trace it. It is a process group, and no more is known of it."""

import fcntl
import os
import signal
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

from ebbtide.base import linux
from ebbtide.base.folders import remove_tree
from ebbtide.snapshot import home, limits
from ebbtide.snapshot.setup import Command, Ending, Setup
from ebbtide.snapshot.tracer import promise


class Untraced:
    def __init__(self, setup: Setup, command: Command, on_process_end: Callable[[int, int], None]) -> None:
        self._setup, self._command, self._on_process_end = setup, command, on_process_end
        self.pid = 0
        self.begun: Future[None] = promise()
        self.ended: Future[Ending] = promise()
        self.gone: Future[None] = promise()
        threading.Thread(target=self._run, name=f"parent-{setup.number}", daemon=True).start()

    def pids(self) -> list[int]:
        return [] if self.ended.done() else list(linux.with_descendants(self.pid))

    def kill(self) -> None:
        self.begun.add_done_callback(lambda _: self.signal(signal.SIGKILL))

    def signal(self, number: int) -> None:
        if self.pid and not self.ended.done():
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def _run(self) -> None:
        setup, command = self._setup, self._command
        try:
            home.make(setup.home)
            if setup.cores:
                os.sched_setaffinity(0, setup.cores)
            env = {**command.env, "TMPDIR": setup.temporary or f"{setup.home}/tmp"}
            process = subprocess.Popen(
                command.argv, env=env, cwd=command.cwd, process_group=0, close_fds=False, preexec_fn=self._in_child
            )
        except (OSError, subprocess.SubprocessError) as error:
            remove_tree(setup.home)
            return self.begun.set_exception(error)
        self.pid = process.pid
        self.begun.set_result(None)
        os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)  # which leaves the group's id reserved
        self.signal(signal.SIGKILL)
        self._on_process_end(self.pid, status := process.wait())
        self.ended.set_result(Ending(status))
        remove_tree(setup.home)
        self.gone.set_result(None)

    def _in_child(self) -> None:
        linux.die_with_parent()
        if self._command.umask is not None:
            os.umask(self._command.umask)
        if self._command.stack_bytes is not None:
            limits.set_stack(0, self._command.stack_bytes)
        given = self._setup.given
        copies = {number: fcntl.fcntl(given[number], fcntl.F_DUPFD, max(given) + 1) for number in given}
        for descriptor in linux.open_descriptors():
            os.set_inheritable(descriptor, False)
        for number, copy in copies.items():
            os.dup2(copy, number)
