"""Finds what a job remembers outside its blocks' state, before a resize turns that into a wrong answer.

Two runs go in lockstep. The plain one keeps all blocks on one worker. In the moved one, every block goes before every
iteration to a new worker with freshly loaded code, where it has other company and runs in the opposite order.
"""

import re
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing, redirect_stdout
from functools import partial
from io import StringIO
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec import Struct, structs

from ebbtide.job import fresh, loader, local, trial, values
from ebbtide.job.advice import advise
from ebbtide.job.api import JobError
from ebbtide.job.collectives import when
from ebbtide.job.engine import SLICE_S, Engine, Held, Stage
from ebbtide.job.inputs import LocalFiles, use_source
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.program import Program

WORKERS = 8
FOLDER_COPIES = 64  # a process never unloads a compiled library, so copies of the job's files are reused after a while


class Difference(Struct, frozen=True):
    block: int | None  # None if no one block is to blame
    iteration: int  # -1 is setup; one past the last is the result
    detail: str


class Report(Struct, frozen=True):
    ok: bool
    blocks: int
    iterations: int  # how many were the same in both runs
    ended: bool  # the job came to its own end, so nothing was left unchecked
    difference: Difference | None
    advice: list[str]  # likely slips that both runs share
    summary: str  # all of the above, for a person


class _Worker(Engine):
    """An engine with its own copy of the job's modules, as if it were a process of its own."""

    def __init__(self, folder: Path, entry: str, params: Mapping[str, Any]) -> None:
        self._program = Program(folder, entry)
        with self._program:
            super().__init__(self._program.build(values.loads(values.dumps(dict(params)))), time.perf_counter)

    def run(self, for_s: float = SLICE_S) -> None:
        with self._program:
            super().run(for_s)

    def stock(self, index: int, constant: Any) -> None:
        with self._program:
            super().stock(index, constant)


class _Lockstep:
    def __init__(self, hire: Callable[[], _Worker]) -> None:
        self._hire = hire
        self._plain = hire()
        self._moved: dict[Engine, list[int]] = {}
        self.blocks = self._plain.blocks
        self.advice = advise(self._plain.job)
        self.stop = False
        self._constants: dict[int, bytes] = {}  # as a checkpoint keeps them: saved once, after setup
        self._states: dict[int, bytearray] = {}

    def close(self) -> None:
        for engine in (self._plain, *self._moved):
            engine.close()

    def advance(self, stage: Stage, iteration: int) -> Difference | None:
        """Take both runs through one stage. A fault of the plain run is the job's own, and is raised."""
        self.stop = local.perform(stage, iteration, {self._plain: range(self.blocks)})
        held = self._plain.held if stage is not Stage.RESULT else {}
        states = {index: local.encode_state(block.state, index, iteration) for index, block in held.items()}
        try:
            with redirect_stdout(StringIO()):  # the plain run has printed it all once
                self._move(iteration)
                stop = local.perform(stage, iteration, self._moved)
                if stage is Stage.RESULT:
                    result = next(engine.result for engine in self._moved if 0 in engine.held)
                    difference = _compare(0, iteration, "result", self._plain.result, result)
                    for index, moved in self._moved_blocks():
                        difference = difference or _compare_outputs(index, iteration, self._plain.held[index], moved)
                    return difference
                difference = self._compare_blocks(iteration, states)
        except JobError as error:
            return Difference(error.block, iteration, f"only the moved run fails: {error}")
        if difference is None and stop != self.stop:
            return Difference(None, iteration, f"only the {'moved' if stop else 'plain'} run ends here")
        return difference

    def _move(self, iteration: int) -> None:
        for engine in self._moved:
            engine.close()
        self._moved = {}
        workers = min(WORKERS, self.blocks)
        for number in reversed(range(workers)):
            worker = self._hire()
            if worker.blocks != self.blocks:
                raise JobError(f"the job has {self.blocks} blocks when loaded once, and {worker.blocks} the next time")
            owned = self._moved[worker] = list(range(number, self.blocks, workers))[::-1]
            for index in owned if iteration >= 0 else ():
                worker.stock(index, values.loads(self._constants[index]))
                worker.adopt(index, values.loads(self._states.pop(index)), [])

    def _moved_blocks(self) -> list[tuple[int, Held]]:
        return sorted(item for engine in self._moved for item in engine.held.items())

    def _compare_blocks(self, iteration: int, states: Mapping[int, bytearray]) -> Difference | None:
        for index, moved in self._moved_blocks():
            plain = self._plain.held[index]
            self._states[index] = local.encode_state(moved.state, index, iteration)
            pairs: list[tuple[Any, ...]] = [("state", states[index], self._states[index])]
            if iteration < 0:
                self._constants[index] = values.dumps(moved.constant)
                pairs.insert(0, ("constant", values.dumps(plain.constant), self._constants[index]))
            for name, left, right in pairs:
                if difference := _compare(index, iteration, name, left, right):
                    return difference
            if difference := _compare_outputs(index, iteration, plain, moved):
                return difference
        return None


def _compare_outputs(block: int, iteration: int, plain: Held, moved: Held) -> Difference | None:
    """Compares, and then forgets, what a block has emitted or written in both runs."""
    runs = plain.outputs, moved.outputs
    emitted = [values.dumps([values.loads(item.value) for item in run]) for run in runs]
    places = [values.dumps([item.part and structs.astuple(item.part) for item in run]) for run in runs]
    plain.outputs.clear()
    return _compare(block, iteration, "output", *emitted) or _compare(block, iteration, "place of output", *places)


def _compare(block: int, iteration: int, name: str, plain: Any, moved: Any) -> Difference | None:
    if plain == moved:
        return None
    return Difference(block, iteration, _locate(name, values.loads(plain), values.loads(moved)))


def _locate(where: str, plain: Any, moved: Any) -> str:
    """Describe the first place at which two unequal values differ."""
    keys: Iterable[Any] = ()
    if type(plain) is type(moved):
        if isinstance(plain, SimpleNamespace):
            return _locate(where, vars(plain), vars(moved))
        if isinstance(plain, dict) and list(plain) == list(moved):
            keys = plain
        elif isinstance(plain, list | tuple) and len(plain) == len(moved):
            keys = range(len(plain))
        elif isinstance(plain, np.ndarray) and (plain.shape, plain.dtype) == (moved.shape, moved.dtype):
            unequal = np.frombuffer(plain.tobytes(), np.uint8) != np.frombuffer(moved.tobytes(), np.uint8)
            if unequal.any():
                place = tuple(map(int, np.unravel_index(unequal.argmax() // plain.itemsize, plain.shape)))
                return _locate(f"{where}{list(place)}", plain[place].item(), moved[place].item())
    for key in keys:
        if values.dumps(plain[key]) != values.dumps(moved[key]):
            return _locate(f"{where}[{key!r}]", plain[key], moved[key])
    return f"{where} is {plain!r:.200} in the plain run, but {moved!r:.200} in the moved one"


def _hiring(copies: list[Path], shipped: Path, entry: str, params: Mapping[str, Any]) -> Callable[[], _Worker]:
    """Make workers from the shipped files, so that a file which would not be shipped is missed here too."""
    numbers = count()

    def hire() -> _Worker:
        # Each has its own files, as on a cluster, and so its own static variables in a shipped library.
        number = next(numbers)
        folder = copies[1 + number % FOLDER_COPIES if number else 0]  # the first is the plain run's
        if not folder.exists():
            loader.copy_for_one_process(shipped, folder, copies_libraries=True)
        return _Worker(folder, entry, params)

    return hire


def check(
    target: str,
    params: Mapping[str, Any] | None = None,
    include: Iterable[str] = (),
    iterations: int | None = 20,
    progress: Callable[[int], None] | None = None,
) -> Report:
    """Check FILE.py:Class for at most `iterations` (None: to its end). `progress` hears how many are done.

    The runs take place in a fresh process. Raises JobError if the job crashes, or fails even in the plain run.
    """
    chosen, _ = trial.build(target, include, params or {})
    with tempfile.TemporaryDirectory(prefix="ebbtide-check-") as scratch:
        shipped = Path(scratch, "shipped")
        with tempfile.TemporaryFile(dir=scratch) as archive:
            loader.write(chosen, archive)
            loader.unpack(archive, shipped)
        compare = partial(_compare_runs, shipped, chosen, dict(params or {}), iterations)
        return fresh.call(compare, rf"{re.escape(scratch)}/\d+", progress)


def _compare_runs(
    shipped: Path, chosen: loader.Plan, params: dict[str, Any], iterations: int | None, progress: fresh.Progress
) -> Report:
    refuse_mpi()
    copies = [shipped.with_name(str(number)) for number in range(FOLDER_COPIES + 1)]
    use_source(LocalFiles([chosen.file.parent, Path.cwd()], [chosen.root, *copies]))
    with closing(_Lockstep(_hiring(copies, shipped, chosen.entry, params))) as runs:
        difference = runs.advance(Stage.SETUP, -1)
        done, ended, place = 0, False, "setup"
        while difference is None and not ended and (iterations is None or done < iterations):
            difference, place = runs.advance(Stage.STEP, done), when(done)
            if difference is None:
                done, ended = done + 1, runs.stop
                progress(done)
        if difference is None:
            difference, place = runs.advance(Stage.RESULT, done), "the result"
    if difference is None:
        extent = f"all {done}" if ended else f"the first {done}"
        summary = f"Same bits, plain and moved, for {runs.blocks} blocks through {extent} iterations."
    else:
        summary = (
            f"{'The job' if difference.block is None else f'Block {difference.block}'} differs in {place}: "
            f"{difference.detail}\nSomething outside the block's state affects it: look for a global, an attribute "
            "set on self, a cache that changes, the clock, or random numbers that do not come from the state."
        )
    summary = "\n".join([summary, *(f"Warning: {line}" for line in runs.advice)])
    return Report(difference is None, runs.blocks, done, ended, difference, runs.advice, summary)
