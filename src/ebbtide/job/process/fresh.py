"""Calls a function that runs a job's code in a fresh interpreter, on the user's own machine.

The interpreter is set up as a worker is, with the same environment and a supervisor. So the job sees nothing of the
calling program, and the job's threads, signal handlers, child processes and crashes cannot reach that program.
"""

import contextlib
import os
import pickle
import signal
import socket
import subprocess
import sys
import traceback
from collections.abc import Callable, Mapping
from os import _exit as exit_at_once  # `crashes.record_in` wraps `os._exit`
from typing import NoReturn, TypeVar

import msgspec

from ebbtide.base import linux
from ebbtide.job.api import JobError
from ebbtide.job.process import crashes, supervisor
from ebbtide.job.process.environment import ENVIRONMENT

T = TypeVar("T")
Progress = Callable[[int], None]

_NESTED = "EBBTIDE_IN_FRESH_PROCESS"


def call(
    function: Callable[[Progress], T],
    code_folder: str,
    progress: Progress | None = None,
    variables: Mapping[str, str] = {},
) -> T:
    """Returns what `function`, which must be picklable, returns. A JobError or a crash there is a JobError here.

    `code_folder` is a regular expression for the folder of the job's files. `function` is given a callable, and
    each number that it passes to that callable reaches `progress`. `variables` are added to its environment.
    """
    if _NESTED in os.environ:
        raise JobError('importing the job\'s file submits a job; put that under `if __name__ == "__main__":`')
    record = crashes.CrashRecord(code_folder)
    with open(record.file, "rb"), open(linux.memfd_create("call"), "w+b", buffering=0) as exchange:
        # The request and the answer follow each other in one file, whose position the two processes share.
        answer_start = exchange.write(pickle.dumps(function))
        exchange.seek(0)
        status = _run(exchange.fileno(), record.file, progress, variables)
        exchange.seek(answer_start)
        if not (answer := exchange.read()):
            raise JobError(f"the job's process ended, {crashes.describe(status)}{record.describe()}")
    result: T
    result, failure = pickle.loads(answer)
    if failure:
        raise failure
    return result


def _run(exchange: int, record: int, progress: Progress | None, variables: Mapping[str, str]) -> int:
    """Returns the wait status of the job's process, once all that it started has ended too."""
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    files = (theirs.fileno(), exchange, record)
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *map(str, files)],
            stdin=subprocess.DEVNULL,
            stdout=2,  # what the job prints must not mix with what scripts read
            env=os.environ | variables | ENVIRONMENT | {_NESTED: "1"},
            pass_fds=files,
        )
    with process, ours:
        while message := ours.recv(supervisor.MESSAGE_BYTES):
            event = msgspec.msgpack.decode(message, type=supervisor.Ended | supervisor.Stopped | int)
            if isinstance(event, supervisor.Ended):
                return event.status
            if isinstance(event, int) and progress:
                progress(event)
    raise JobError(f"the process that was to run the job ended with status {process.returncode}")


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
        try:
            result = pickle.loads(request)(lambda done: caller.send(msgspec.msgpack.encode(done)))
            stream.write(pickle.dumps((result, None)))
        except JobError as error:
            stream.write(pickle.dumps((None, error)))
        except BaseException:
            stream.write(pickle.dumps((None, RuntimeError(traceback.format_exc()))))
    with contextlib.suppress(OSError, ValueError):
        sys.stdout.flush()
        sys.stderr.flush()
    exit_at_once(0)  # without waiting for the job's threads


if __name__ == "__main__":
    _serve(*map(int, sys.argv[1:]))
