"""`python -m ebbtide.runtime.repeats.process`: loads the job afresh, plays the recordings on its input, and exits."""

import os
import random
import resource
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import msgspec
from msgspec import Struct

from ebbtide import linux
from ebbtide.job import keeper, loader
from ebbtide.job.api import JobError
from ebbtide.job.callers import called_by_job, serves_job
from ebbtide.job.engine import Held, Stage
from ebbtide.protocol.control import Ticket
from ebbtide.runtime import loading
from ebbtide.runtime.repeats import sandbox
from ebbtide.runtime.repeats.clocks import Clock, after_loading, distort
from ebbtide.runtime.repeats.diversion import Diversion
from ebbtide.runtime.repeats.outcome import Outcome, Reading
from ebbtide.runtime.repeats.probes import Numbers
from ebbtide.runtime.repeats.recording import Recording, furnish, play
from ebbtide.runtime.repeats.survey import Survey, generator_states

ANSWER_FILE = "outcomes"
_PROCESS_FACTS = (
    (os, ("getpid", "getppid", "getpgrp", "getcwd", "getloadavg", "sched_getaffinity", "times")),
    (threading, ("get_native_id", "active_count")),
    (resource, ("getrusage",)),
)


class Request(Struct):
    ticket: Ticket
    shipped: str
    folder: str  # the only place where the process may write
    recordings: list[Recording]
    clock: Clock
    keep_caches: bool  # a block keeps its cache from one recording to the next, unless setups are what is compared
    loaded_at: float  # the Unix time at which the worker began to load the job
    recorded_at: float  # and at which the first recording began


class _Influences:
    """Notices when the job asks for what differs from process to process: random bytes, or facts about the process."""

    def __init__(self) -> None:
        self.entropy = False  # drawn by any code, as an unseeded generator does when it is made
        self.identity = False  # the job's own code has asked for a process id, a random name or the like
        urandom, seed = os.urandom, random.Random.seed

        def noting_urandom(size: int) -> bytes:
            self.entropy |= serves_job()
            self.identity |= called_by_job(1) or called_by_job(2)
            return urandom(size)

        def noting_seed(generator: random.Random, a: Any = None, version: int = 2) -> None:
            self.entropy |= a is None and sys._getframe(2).f_globals["__name__"] != "tempfile" and serves_job()
            seed(generator, a, version)

        os.urandom = random._urandom = partial(noting_urandom)  # type: ignore[attr-defined]
        random.Random.seed = noting_seed  # type: ignore[method-assign, assignment]
        for module, names in _PROCESS_FACTS:
            for name in names:
                setattr(module, name, partial(self._ask, getattr(module, name)))

    def _ask(self, function: Callable[..., Any], *args: Any) -> Any:
        self.identity |= called_by_job()
        return function(*args)


class _Repeater:
    """Plays recordings one after another, and notes what else each of them depended on."""

    def __init__(self, request: Request, diversion: Diversion) -> None:
        self._request, self._diversion, self._influences = request, diversion, _Influences()
        diversion.changed_since = request.loaded_at
        self._job = loading.build_job(request.ticket, Path(request.folder, loading.CODE_FOLDER))
        self._loaded_outside, diversion.changed_since = diversion.read_outside, request.recorded_at
        after_loading(request.clock)
        self._readings: Callable[[], list[Reading]] = list
        self._held: dict[int, Held] = {}
        self._generators: dict[tuple[str, ...], int] = {}  # as they were before the hook

    def repeat_all(self) -> list[Outcome]:
        survey = Survey(self._job)
        outcomes = [self._repeat(recording) for recording in self._request.recordings]
        survey.look({})
        outcomes[-1].changed = list(survey.places)
        return outcomes

    def _repeat(self, recording: Recording) -> Outcome:
        if not self._request.keep_caches or self._request.recordings[0].stage is Stage.SETUP:
            self._held.clear()
        self._diversion.read_outside, self._influences.entropy = self._loaded_outside, False
        outcome = play(self._job, recording, partial(self._furnish, recording))
        outcome.readings, self._readings = self._readings(), list
        outcome.read_outside = self._diversion.read_outside or self._influences.identity
        outcome.drew_entropy = self._influences.entropy
        after = self._generator_states(recording)
        outcome.generators = [state for place, state in after.items() if state != self._generators.get(place)]
        return outcome

    def _furnish(self, recording: Recording) -> Held:
        self._generators = self._generator_states(recording)
        if recording.block not in self._held:
            self._held[recording.block] = furnish(self._job, recording)
            self._generators = self._generator_states(recording) | self._generators
        numbers = Numbers(self._job, self._held[recording.block].cache)
        numbers.write(recording.written)
        self._readings = numbers.watch(recording.watched)
        return self._held[recording.block]

    def _generator_states(self, recording: Recording) -> dict[tuple[str, ...], int]:
        if self._request.clock is Clock.SLEEPLESS:  # these runs only look for differences, and must be quick
            return {}
        held = self._held.get(recording.block)
        return generator_states(self._job, held and held.cache)


def main() -> None:
    linux.name_process("ebb-repeat")
    linux.adopt_orphans()
    request = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Request)
    folder = Path(request.folder)
    loader.copy_for_one_process(Path(request.shipped), folder / loading.CODE_FOLDER)
    sandbox.confine(folder, request.ticket.blobs)
    distort(request.clock)
    with Diversion(folder, folder / "diverted") as diversion:
        try:
            repeater = _Repeater(request, diversion)
            outcomes = repeater.repeat_all()
        except JobError as error:
            last_line = str(error).splitlines()[-1]
            outcomes = [Outcome(stopped=f"the job does not load in a repeat ({last_line!a:.300})")] * len(
                request.recordings
            )
    (folder / ANSWER_FILE).write_bytes(msgspec.msgpack.encode((outcomes, sum(os.times()[:4]))))
    _clean_up_and_exit()


def _clean_up_and_exit() -> NoReturn:
    """Exits without running the job's exit handlers or waiting for its threads, and ends whatever the job has started.

    Replacing the program stops those threads and closes their pipes, so resource trackers remove their shared memory.
    """
    with suppress(ChildProcessError):  # it has no children, which is the usual case
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        os.execv(sys.executable, [sys.executable, "-P", "-m", keeper.__name__])
    os._exit(0)


if __name__ == "__main__":
    main()
