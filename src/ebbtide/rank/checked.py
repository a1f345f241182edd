"""Wraps a job for `ebbtide check`, so that each block compares its own states with those of the plain run."""

import os
import time
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from ebbtide.job import values
from ebbtide.job.advice import advise
from ebbtide.job.api import Block, Job, JobError
from ebbtide.job.inputs import InputFile
from ebbtide.rank.hook import unsavable, vote

PARAMETER = "<check>"  # holds the `Watch` among the job's parameters. No constructor can take such a name.
# What the wrapper emits is a tuple of one of these marks and a value.
MARKS = ADVICE, CHECKSUM, OTHER_STATE = "<check: advice>", "<check: checksum>", "<check: other state>"


class Watch(Struct, frozen=True):
    """What one run of a check is to do."""

    input_folders: list[str]  # on the user's computer
    inputs: list[InputFile]
    iterations: int | None = None  # those of the plain run, after which every later run stops
    expected: str | None = None  # a NumPy file of the plain run's checksums, by block and by iteration from -1
    pause_s: float = 0.0  # after each step, so that a quick job lasts long enough to be moved
    brake: str = ""  # the pauses end when this file is gone


def take_watch(params: dict[str, Any]) -> Watch | None:
    return msgspec.convert(params.pop(PARAMETER), Watch) if PARAMETER in params else None


class CheckedJob(Job):
    """The plain run emits a checksum of each state and vote. A later run emits the first that differ from those."""

    def __init__(self, job: Job, watch: Watch) -> None:
        self.blocks, self.state_only, self._job, self._watch = job.blocks, job.state_only, job, watch
        self._expected: Any = None
        self._has_differed = False

    def constant(self, block: Block) -> Any:
        if self._watch.expected:
            self._expected = np.load(self._watch.expected, mmap_mode="r")[block.index].copy()
        return self._job.constant(block)

    def cache(self, block: Block) -> Any:
        return self._job.cache(block)

    def setup(self, block: Block) -> Any:
        if block.index == 0 and self._expected is None:
            block.emit((ADVICE, advise(self._job)))
        state = self._job.setup(block)
        self._compare(block, state, False)
        return state

    def step(self, block: Block, state: Any) -> object:
        stop = vote(self._job.step(block, state))
        self._compare(block, state, stop)
        if self._watch.pause_s and os.path.exists(self._watch.brake):
            time.sleep(self._watch.pause_s)
        return stop or block.iteration + 1 == self._watch.iterations

    def result(self, block: Block, state: Any) -> Any:
        return self._job.result(block, state)

    def _compare(self, block: Block, state: Any, stop: bool) -> None:
        try:
            parts = values.dump_state(state)
        except JobError as error:
            raise JobError(unsavable(block.index, block.iteration, error)) from None
        checksum = int(values.checksum([*parts, bytes([stop])])[:15], 16)
        if self._expected is None:
            block.emit((CHECKSUM, checksum))
        elif not self._has_differed and checksum != self._expected[block.iteration + 1]:
            self._has_differed = True
            block.emit((OTHER_STATE, state))
