"""Says how a seat died, and where in the job's code: the block, the iteration and the user's stack.

Each seat shares a file in memory with the agent. The file begins with the seat's `Position`, which the engine keeps up
to date. As the seat dies, Python's fault handler appends the stacks of its threads; that needs no working interpreter.
"""

import ctypes
import faulthandler
import mmap
import os
import re
import signal
from pathlib import Path
from typing import NoReturn

import ebbtide
from ebbtide import linux
from ebbtide.job.causes import clipped
from ebbtide.job.position import RECORD_BYTES, Position, tracker
from ebbtide.protocol.control import Blame
from ebbtide.runtime.loading import CODE_FOLDER

# Real-time signals from the top of the range, which libraries leave alone. Each makes the seat record its stacks.
STACK_THEN_DIE, _STACK = signal.SIGRTMAX - 2, signal.SIGRTMAX - 3
SLOW = "after a long time"  # the cause that is given for a death by STACK_THEN_DIE
STACK_CHARS = 3000
_READ_BYTES = 1 << 20
_FROM_OUTSIDE = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_FRAME = re.compile(r'^  File "(.*)", line (\S+) in (.*)$', re.MULTILINE)
_NOT_THE_USERS = (f"{Path(ebbtide.__file__).parent}/", "<frozen ")


def record_in(file: int) -> None:
    """Called in a seat, before any of the job's code. The seat's own forked children record nothing."""
    seat, exit_at_once = os.getpid(), os._exit
    tracker.record_in(memoryview(mmap.mmap(file, RECORD_BYTES)))
    faulthandler.enable(file)
    faulthandler.register(STACK_THEN_DIE, file, chain=True)
    faulthandler.register(_STACK, file)
    # C's `exit`, and so Fortran's STOP, now calls `raise(_STACK)` while the caller's frames still stand.
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc["raise"], ctypes.c_void_p(_STACK), None)

    def record_and_exit(status: int) -> NoReturn:
        if os.getpid() == seat:
            faulthandler.dump_traceback(file)
        exit_at_once(status)

    def stop_recording() -> None:
        tracker.record_in(memoryview(bytearray(RECORD_BYTES)))
        faulthandler.disable()
        faulthandler.unregister(_STACK)
        signal.signal(_STACK, signal.SIG_IGN)

    os._exit = record_and_exit
    os.register_at_fork(after_in_child=stop_recording)


class CrashRecord:
    """The agent's side of one seat's file."""

    def __init__(self, seat_folder: str) -> None:
        self._code_folder = f"{seat_folder}/{CODE_FOLDER}/"
        self.file = linux.memfd_create("crash-record")
        os.write(self.file, bytes(RECORD_BYTES))

    def position(self) -> Position | None:
        return Position.decode(os.pread(self.file, RECORD_BYTES, 0).ljust(RECORD_BYTES, b"\0"))

    def describe(self) -> str:
        """Where the seat was, as the end of a sentence and then a traceback. Empty outside the job's code."""
        position, lines = self.position(), []
        for thread in os.pread(self.file, _READ_BYTES, RECORD_BYTES).decode(errors="replace").split("\n\n"):
            frames = [frame for frame in _FRAME.findall(thread) if not frame[0].startswith(_NOT_THE_USERS)]
            own = [index for index, frame in enumerate(frames) if frame[0].startswith(self._code_folder)]
            if own:
                lines.append("Stack (most recent call last):")
                lines += [
                    f'  File "{path.removeprefix(self._code_folder)}", line {line}, in {function}'
                    for path, line, function in reversed(frames[: own[-1] + 1])
                ]
        where = f" in {position}" if position else ""
        return "\n".join([where, clipped("\n".join(lines), STACK_CHARS)]) if lines else where


def describe(status: int, out_of_memory: bool) -> tuple[str, Blame]:
    """Puts a wait status into words. `out_of_memory` says that the kernel has just killed some process for memory."""
    code = os.waitstatus_to_exitcode(status)
    if code >= 0:
        return f"exited with status {code}" if code else "exited", "job"
    if -code == STACK_THEN_DIE:
        return SLOW, "kill"
    if -code == signal.SIGKILL and out_of_memory:
        return "killed by SIGKILL, out of memory", "job"
    name = signal.Signals(-code).name if -code in set(signal.Signals) else f"signal {-code}"
    return f"killed by {name}", "kill" if -code in _FROM_OUTSIDE else "job"
