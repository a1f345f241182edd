"""Calls a function that imports a job's code in a fresh interpreter, on the user's own machine.

The interpreter is set up as a worker is, with the same environment and a supervisor. So the job sees nothing of the
calling program, and the job's threads, signal handlers, child processes and crashes cannot reach that program.
"""

import contextlib
import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from contextvars import ContextVar
from os import _exit as exit_at_once  # `crashes.record_in` wraps `os._exit`
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec

from ebbtide.base import linux
from ebbtide.job.api import JobError
from ebbtide.job.process import crashes, supervisor
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.job.process.position import Position, tracker

T = TypeVar("T")

_NESTED = "EBBTIDE_IN_FRESH_PROCESS"
# Set by `ebbtide submit`. Any other caller may have loaded libraries, such as MPI, that do not survive a fork.
IN_COMMAND = ContextVar("in_command", default=False)


def call(function: Callable[[], T], code_folder: Path, may_fork: bool = False) -> T:
    """Returns what `function`, which must be picklable, returns. A JobError or a crash there is a JobError here.

    A stack names files from `code_folder`. `may_fork` says that the function runs the job's code only in a further
    interpreter. A fork then spares a command the third of a second in which a new one would import Ebbtide again.
    """
    if _NESTED in os.environ:
        raise JobError('importing the job\'s file submits or runs a job; put that under `if __name__ == "__main__":`')
    record = crashes.CrashRecord(re.escape(str(code_folder)))
    with open(record.file, "rb"), open(linux.memfd_create("call"), "w+b", buffering=0) as exchange:
        # The request and the answer follow each other in one file, whose position the two processes share.
        answer_start = exchange.write(pickle.dumps(function))
        exchange.seek(0)
        start = _forked if may_fork and IN_COMMAND.get() and threading.active_count() == 1 else _spawned
        status = _run(exchange.fileno(), record.file, start)
        exchange.seek(answer_start)
        if not (answer := exchange.read()):
            raise JobError(f"the job's process ended, {crashes.describe(status)}{record.describe()}")
    result: T
    result, failure = pickle.loads(answer)
    if failure:
        raise failure
    return result


def _run(exchange: int, record: int, start: Callable[[socket.socket, list[int]], Callable[[], int]]) -> int:
    """Returns the wait status of the job's process, once all that it started has ended too."""
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with theirs:
        wait = start(ours, [theirs.fileno(), exchange, record])
    try:
        with ours:
            while message := ours.recv(supervisor.MESSAGE_BYTES):
                event = msgspec.msgpack.decode(message, type=supervisor.Ended | supervisor.Stopped)
                if isinstance(event, supervisor.Ended):
                    return event.status
    finally:
        status = wait()
    raise JobError(f"the process that was to run the job ended with status {status}")


def _spawned(_: socket.socket, files: list[int]) -> Callable[[], int]:
    """Starts a process that calls `_serve`. Returns a call that waits for its exit status."""
    return subprocess.Popen(
        [sys.executable, "-P", "-m", __name__, *map(str, files)],
        stdin=subprocess.DEVNULL,
        stdout=2,  # what the job prints must not mix with what scripts read
        env=os.environ | ENVIRONMENT | {_NESTED: "1"},
        pass_fds=files,
    ).wait


def _forked(callers_end: socket.socket, files: list[int]) -> Callable[[], int]:
    """As `_spawned`."""
    for stream in filter(None, (sys.__stdout__, sys.__stderr__)):
        stream.flush()
    if pid := os.fork():
        return lambda: os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    try:
        callers_end.close()
        for number in signal.valid_signals():
            if callable(signal.getsignal(number)):
                signal.signal(number, signal.SIG_DFL)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        os.environ |= ENVIRONMENT | {_NESTED: "1"}
        _serve(*files)
    finally:
        exit_at_once(1)


def _serve(channel: int, exchange: int, record: int) -> NoReturn:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # the caller gets the same Ctrl-C, and reports it
    for file in (channel, exchange, record):
        os.set_inheritable(file, False)
    with open(exchange, "r+b", buffering=0) as stream:
        request = stream.read()
        # Copied to a low number, since the supervisor's `select` takes none above 1,023.
        caller = socket.socket(fileno=os.dup(channel))
        os.close(channel)
        supervisor.fork_supervised(caller)
        crashes.record_in(record)
        crashes.print_by_line()
        tracker.show(Position(-1, -1, "load"))
        pid, result, failure = os.getpid(), None, None
        try:
            result = pickle.loads(request)()
        except BaseException as error:
            failure = error if isinstance(error, JobError) else RuntimeError(traceback.format_exc())
        if os.getpid() != pid:
            crashes.end_forked_child(failure)
        stream.write(pickle.dumps((result, failure)))
    # MPICH removes this file only in `MPI_Finalize`, which this process never reaches.
    Path(f"/dev/shm/mpich_shm_{pid:x}_0").unlink(missing_ok=True)
    with contextlib.suppress(OSError, ValueError):
        sys.stdout.flush()
        sys.stderr.flush()
    exit_at_once(0)  # without waiting for the job's threads


if __name__ == "__main__":
    _serve(*map(int, sys.argv[1:]))
