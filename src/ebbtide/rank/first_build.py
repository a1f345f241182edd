"""The rank in which a job is built once at submission, and which runs no hook.

`local/confined_build.py` starts it, sends it a `Request`, and opens the job's inputs for it.
"""

import os
import sys
import threading
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from os import _exit as exit_at_once  # `crashes.record_in` wraps `os._exit`
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from ebbtide.job.api import JobError
from ebbtide.job.inputs import Opened, use_source
from ebbtide.job.loading.program import MAIN_NAMES, Program, lies_in
from ebbtide.job.process import crashes
from ebbtide.job.process.position import Position, tracker
from ebbtide.job.tiles import Box


class Request(NamedTuple):
    """The paths are as the rank sees them. See `Program` for the rest."""

    copy: str  # the top of the shipped files
    folder: str
    entry: str
    import_folders: dict[str, str]
    params: dict[str, Any]
    optional: set[str]


class InputWanted(NamedTuple):
    """The answer is the shape and dtype, the elements of the box if there is one, or a JobError."""

    path: str
    dataset: str | None
    cwd: str
    box: Box | None


class Built(NamedTuple):
    blocks: int
    params: list[str]  # the names of those that the class was called with
    state_only: bool
    installed: list[str]  # the top-level modules that the job has imported from outside its own files


class _InputsFromSubmitter:
    def __init__(self, channel: "Connection[Any, Any]") -> None:
        self._channel, self.lock = channel, threading.Lock()

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        shape, dtype = self._ask(path, dataset, cwd, None)
        return Opened(shape, dtype, partial(self._ask, path, dataset, cwd))

    def _ask(self, path: str, dataset: str | None, cwd: str, box: Box | None) -> Any:
        with self.lock:
            self._channel.send(InputWanted(path, dataset, cwd, box))
            if isinstance(answer := self._channel.recv(), JobError):
                raise answer
        return answer


def _build(request: Request) -> Built:
    program = Program(request.folder, request.entry, request.import_folders, is_whole=True).enter()
    before = {*sys.modules, *MAIN_NAMES}
    job = program.build(request.params, request.optional)
    loaded = {name: module for name, module in sys.modules.copy().items() if name not in before}
    installed = {name.partition(".")[0] for name, module in loaded.items() if not lies_in(module, Path(request.copy))}
    return Built(job.blocks, list(program.params), job.state_only is True, sorted(installed))


def arguments(channel_fd: int, crash_record_fd: int) -> list[str]:
    """Python's. Under `-m`, the classes above would belong to `__main__`, which the job's own file replaces."""
    return ["-P", "-c", f"from {__name__} import main; main({channel_fd}, {crash_record_fd})"]


def main(channel_fd: int, crash_record_fd: int) -> NoReturn:
    os.set_inheritable(channel_fd, False)
    channel: Connection[Any, Any] = Connection(channel_fd)
    crashes.record_in(crash_record_fd)
    crashes.print_by_line()
    tracker.show(Position(-1, -1, "load"))
    request, pid = channel.recv(), os.getpid()
    use_source(inputs := _InputsFromSubmitter(channel))
    outcome: Built | JobError
    try:
        outcome = _build(request)
    except JobError as error:
        outcome = error
    if os.getpid() != pid:
        crashes.end_forked_child(outcome if isinstance(outcome, JobError) else None)
    with suppress(Exception):  # the job may have put anything there
        sys.stdout.flush()
        sys.stderr.flush()
    with inputs.lock:
        channel.send(outcome)
        exit_at_once(0)  # without waiting for the job's threads
