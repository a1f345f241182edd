"""Says how a job's process died, and where in the job's code: the block, the iteration and the user's stack.

The process shares a file in memory with its owner. The file begins with a `Position`, which the engine keeps
current. As the process dies, Python's fault handler appends its threads' stacks, which needs no working interpreter.
"""

import ctypes
import faulthandler
import mmap
import os
import re
import signal
import sys
from pathlib import Path
from typing import NoReturn

from ebbtide.base import linux
from ebbtide.job.api import clipped
from ebbtide.job.process.position import RECORD_BYTES, Position, tracker

# Real-time signals from the top of the range, which libraries leave alone. Each makes the process record its stacks.
STACK_THEN_DIE, _STACK = signal.SIGRTMAX - 2, signal.SIGRTMAX - 3
SLOW = "after a long time"  # the cause that is given for a death by STACK_THEN_DIE
STACK_CHARS = 3000
_READ_BYTES = 1 << 20
_LINE_BUFFERED = 1  # C's _IOLBF
_FROM_OUTSIDE = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_FRAME = re.compile(r'^  File "(.*)", line (\S+) in (.*)$', re.MULTILINE)
_NOT_THE_USERS = (f"{Path(__file__).parents[2]}/", "<frozen ")


def record_in(file: int) -> None:
    """Called in the job's process, before any of the job's code. Its own forked children record nothing."""
    pid, exit_at_once = os.getpid(), os._exit
    tracker.record_in(memoryview(mmap.mmap(file, RECORD_BYTES)))
    faulthandler.enable(file)
    faulthandler.register(STACK_THEN_DIE, file, chain=True)
    faulthandler.register(_STACK, file)
    # C's `exit`, and so Fortran's STOP, now calls `raise(_STACK)` while the caller's frames still stand.
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc["raise"], ctypes.c_void_p(_STACK), None)

    def record_and_exit(status: int) -> NoReturn:
        if os.getpid() == pid:
            faulthandler.dump_traceback(file)
        exit_at_once(status)

    def stop_recording() -> None:
        tracker.record_in(memoryview(bytearray(RECORD_BYTES)))
        faulthandler.disable()
        faulthandler.unregister(_STACK)
        signal.signal(_STACK, signal.SIG_IGN)
        if tracker.in_job:
            tracker.on_leave = end_forked_child

    def end_forked_child() -> NoReturn:
        """A child that the job has forked must never return into Ebbtide, where it would act as a second worker."""
        failure = sys.exception()
        cause = failure and failure.__cause__
        if isinstance(cause, SystemExit) and isinstance(cause.code, int | None):
            exit_at_once(cause.code or 0)
        print(failure or "a process that the job forked has returned from its hook", file=sys.stderr)
        exit_at_once(1)

    os._exit = record_and_exit
    os.register_at_fork(after_in_child=stop_recording)


def print_by_line() -> None:
    """Makes Python and C write line by line, so that what a killed process has printed is not lost in its buffers."""
    for descriptor, name in ((1, "stdout"), (2, "stderr")):
        stream = open(descriptor, "w", 1, "utf-8", "backslashreplace", closefd=False)  # noqa: SIM115
        vars(sys).update({name: stream, f"__{name}__": stream})
    libc = ctypes.CDLL(None)
    libc.setvbuf(ctypes.c_void_p.in_dll(libc, "stdout"), None, _LINE_BUFFERED, ctypes.c_size_t(0))


class CrashRecord:
    """The owner's side of one process's file."""

    def __init__(self, code_folder: str) -> None:
        """`code_folder` is a regular expression for the folder that holds the job's files."""
        self._in_code = re.compile(f"^{code_folder}/")
        self.file = linux.memfd_create("crash-record")
        os.write(self.file, bytes(RECORD_BYTES))

    def position(self) -> Position | None:
        return Position.decode(os.pread(self.file, RECORD_BYTES, 0).ljust(RECORD_BYTES, b"\0"))

    def describe(self) -> str:
        """Where the process was, as the end of a sentence and then a stack. Empty outside the job's code."""
        position, lines = self.position(), []
        for thread in os.pread(self.file, _READ_BYTES, RECORD_BYTES).decode(errors="replace").split("\n\n"):
            frames = [frame for frame in _FRAME.findall(thread) if not frame[0].startswith(_NOT_THE_USERS)]
            own = [index for index, frame in enumerate(frames) if self._in_code.match(frame[0])]
            if own:
                lines.append("Stack (most recent call last):")
                lines += [
                    f'  File "{self._in_code.sub("", path)}", line {line}, in {function}'
                    for path, line, function in reversed(frames[: own[-1] + 1])
                ]
        where = f" in {position}" if position else ""
        return "\n".join([where, clipped("\n".join(lines), STACK_CHARS)]) if lines else where


def describe(status: int) -> str:
    """Puts a wait status into words."""
    code = os.waitstatus_to_exitcode(status)
    if code >= 0:
        return f"exited with status {code}" if code else "exited"
    if -code == STACK_THEN_DIE:
        return SLOW
    return f"killed by {signal.Signals(-code).name if -code in set(signal.Signals) else f'signal {-code}'}"


def was_killed(status: int) -> bool:
    """Whether another process ended it. If not, the job's own code exited or crashed."""
    return -os.waitstatus_to_exitcode(status) in (*_FROM_OUTSIDE, STACK_THEN_DIE)
