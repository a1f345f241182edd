"""Says how a job's process died, and where in the job's code: the block, the iteration and the user's stack.

As a process dies, Python's fault handler writes its stacks to a descriptor, which needs no working interpreter.
A supervised process writes them to a file in memory, which begins with a `Position` and which its owner reads.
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
from ebbtide.job.api import JobError, clipped
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.process.position import RECORD_BYTES, Position, tracker

# Real-time signals from the top of the range, which libraries leave alone. The first makes a worker record the stack of
# the rank that it is showing. The second makes any process write its own.
STACK_THEN_DIE, STACK = signal.SIGRTMAX - 2, signal.SIGRTMAX - 3
SLOW = "after a long time"  # the cause that is given for a death by STACK_THEN_DIE
STACK_CHARS = 3000
_READ_BYTES = 1 << 20
_LINE_BUFFERED = 1  # C's _IOLBF
_FROM_OUTSIDE = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_FRAME = re.compile(r'^  File "(.*)", line (\S+) in (.*)$', re.MULTILINE)
_NOT_THE_USERS = (f"{Path(__file__).parents[2]}/", "<frozen ")
_record = 2


def record_in(file: int) -> None:
    """Called in a supervised process, before any of the job's code."""
    global _record
    _record = file
    tracker.record_in(memoryview(mmap.mmap(file, RECORD_BYTES)))
    write_stacks_to(file)


def write_stacks_to(file: int) -> None:
    """Has this process write its stacks if it crashes or exits abruptly. Its forked children write nothing."""
    pid, exit_at_once = os.getpid(), os._exit
    os.set_inheritable(file, False)
    faulthandler.enable(file)
    signal.signal(STACK, signal.SIG_IGN)  # which holds again once the interpreter has ended in good order
    faulthandler.register(STACK, file)
    # C's `exit`, and so Fortran's STOP, now calls `raise(STACK)` while the caller's frames still stand.
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc["raise"], ctypes.c_void_p(STACK), None)

    def record_and_exit(status: int) -> NoReturn:
        if os.getpid() == pid:
            faulthandler.dump_traceback(file)
        exit_at_once(status)

    def stop_recording() -> None:
        faulthandler.disable()
        faulthandler.unregister(STACK)

    os._exit = record_and_exit
    os.register_at_fork(after_in_child=stop_recording)


def die_with(stacks: bytes) -> None:
    """A worker's answer to STACK_THEN_DIE."""
    os.write(_record, stacks)
    signal.signal(STACK_THEN_DIE, signal.SIG_DFL)
    signal.raise_signal(STACK_THEN_DIE)


def end_forked_child(error: BaseException | None) -> NoReturn:
    """A child that the job has forked must never return into Ebbtide, where it would act as its parent does."""
    cause = error.__cause__ if isinstance(error, JobError) else error
    if isinstance(cause, SystemExit) and isinstance(cause.code, int | None):
        os._exit(cause.code or 0)
    print(error or "a process that the job forked has returned from its hook", file=sys.stderr)
    os._exit(1)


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
        self._code_folder = code_folder
        self.file = linux.memfd_create("crash-record")
        os.write(self.file, bytes(RECORD_BYTES))

    def position(self) -> Position | None:
        return Position.decode(os.pread(self.file, RECORD_BYTES, 0).ljust(RECORD_BYTES, b"\0"))

    def describe(self) -> str:
        """Where the process was, as the end of a sentence and then a stack. Empty outside the job's code."""
        where = f" in {position}" if (position := self.position()) else ""
        return where + users_stacks(os.pread(self.file, _READ_BYTES, RECORD_BYTES), self._code_folder)


def users_stacks(written: bytes, code_folder: str = r"\.") -> str:
    """The stacks of the threads that were in the job's code, as lines to add to a sentence.

    Files are named from `code_folder`, a regular expression, if they lie there.
    """
    lines = []
    for thread in written.decode(errors="replace").split("\n\n"):
        frames = [frame for frame in _FRAME.findall(thread) if not frame[0].startswith(_NOT_THE_USERS)]
        if own := [index for index, frame in enumerate(frames) if is_users_file(frame[0])]:
            lines.append("\nStack (most recent call last):")
            lines += [
                f'\n  File "{re.sub(f"^{code_folder}/", "", path)}", line {line}, in {function}'
                for path, line, function in reversed(frames[: own[-1] + 1])
            ]
    return clipped("".join(lines), STACK_CHARS)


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
