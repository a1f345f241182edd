"""Finds what a move would change in a job's answer, before a resize does: above all, state inside a library.

The plain run keeps all blocks where they are. In the moved run they are spread over workers, and run in reverse.
They are saved, built again and restored as often as is affordable, and now and then they go to a fresh process.
"""

import re
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import redirect_stdout
from dataclasses import dataclass, field, replace
from functools import partial
from io import StringIO
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec import Struct, structs

from ebbtide.job import local, values
from ebbtide.job.api import JobError
from ebbtide.job.check.advice import advise
from ebbtide.job.engine.collectives import when
from ebbtide.job.engine.core import Engine, HeldBlock, Stage
from ebbtide.job.inputs import FilesBesideOriginal, InputFile, use_source
from ebbtide.job.loading import first_build, project, shipping
from ebbtide.job.loading.program import Program
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.process import fresh
from ebbtide.job.ranks.rank import ProgramRanks

WORKERS = 8
DEFAULT_ITERATIONS, DEFAULT_S = 10_000, 20.0  # whichever the plain run reaches first
FIRST_ITERATIONS = 20  # so many are checked however long they take, each after a move
MOVING_SHARE = 0.5  # of the moved run's time, after those

Saved = dict[int, tuple[bytes, bytes, bytes]]  # by block: its constant, state and variables
Produced = list[tuple[int | None, str, bytes]]  # by one round: the block, a name, and the encoded value


class Difference(Struct, frozen=True):
    """The first place at which the moved run differs from the plain one."""

    block: int | None  # None if no one block is to blame
    iteration: int  # -1 is setup; one past the last is the result
    detail: str


class Report(Struct, frozen=True):
    """What a check has found."""

    ok: bool
    blocks: int
    iterations: int  # how many were the same in both runs
    ended: bool  # the job came to its own end, so nothing was left unchecked
    difference: Difference | None
    advice: list[str]  # likely mistakes that both runs share
    summary: str  # all of the above, for a person


@dataclass(frozen=True)
class _Segment:
    """A part of a run, for one process. Round -1 is the setup, and round `end` is the result."""

    shipped: Path
    chosen: project.Plan
    params: dict[str, Any]
    inputs: list[InputFile]
    blocks: int
    end: float  # sooner, if the job stops
    for_s: float = float("inf")  # or if this time has passed
    first: int = -1
    last: float = float("inf")
    saved: Saved = field(default_factory=dict)  # as they were before round `first`
    expected: list[str] | None = None  # for the moved run: the plain run's checksum of each round


@dataclass
class _Outcome:
    """What one segment has produced."""

    checksums: list[str] = field(default_factory=list)  # of the rounds that were done, and were as expected
    produced: Produced = field(default_factory=list)  # by the last round
    failure: JobError | None = None  # of the moved run
    stopped: bool = False
    saved: Saved = field(default_factory=dict)
    advice: list[str] = field(default_factory=list)


class _Run:
    """Runs a segment in this process, from a copy of the shipped files: a file that is not shipped is missed."""

    def __init__(self, segment: _Segment) -> None:
        refuse_mpi()
        chosen, folder = segment.chosen, Path(tempfile.mkdtemp(dir=segment.shipped.parent))
        shipping.copy_for_one_process(segment.shipped, folder)
        program = Program(folder, chosen.entry)
        use_source(FilesBesideOriginal([chosen.file.parent, Path.cwd()], program.file.parent, segment.inputs))
        ranks = ProgramRanks(program.__enter__(), segment.params, segment.blocks)
        self.advice, blocks = advise(ranks.job), range(segment.blocks)
        workers = range(min(WORKERS, segment.blocks))
        shares = [blocks] if segment.expected is None else [blocks[one :: len(workers)][::-1] for one in workers][::-1]
        self._engines = {Engine(ranks, time.perf_counter): share for share in shares}

    def held(self) -> list[tuple[int, HeldBlock]]:
        return sorted(item for engine in self._engines for item in engine.held.items())

    def save_blocks(self) -> Saved:
        saved = {}
        for index, held in self.held():
            saved[index] = values.dumps(held.constant), values.dumps(held.state), b"".join(held.save_variables())
            held.rank.close()
        return saved

    def restore_blocks(self, saved: Saved) -> None:
        for engine, share in self._engines.items():
            for index in share:
                constant, state, variables = saved.pop(index)
                held = engine.build(index, values.loads_apart(constant))
                engine.adopt(held, values.loads_apart(state), memoryview(variables))

    def perform(self, stage: Stage, iteration: int) -> tuple[bool, Produced]:
        stop = local.perform(stage, iteration, self._engines) and stage is Stage.STEP
        produced: Produced = [(0, "result", engine.result) for engine in self._engines if engine.result]
        for index, held in self.held():
            if stage is Stage.SETUP:
                produced.append((index, "constant", values.dumps(held.constant)))
            if stage is not Stage.RESULT:
                produced.append((index, "state", bytes(local.encode_state(held.state, index, iteration))))
            places = [item.part and structs.astuple(item.part) for item in held.outputs]
            produced.append((index, "output", values.dumps([values.loads(item.value) for item in held.outputs])))
            produced.append((index, "place of output", values.dumps(places)))
            held.outputs.clear()
        return stop, [*produced, (None, "the decision to stop", values.dumps(stop))]


def _run(segment: _Segment, progress: fresh.Progress) -> _Outcome:
    """A fault of the plain run is the job's own, and is raised."""
    outcome, expected, end, iteration = _Outcome(), segment.expected, segment.end, segment.first
    began, moving_s = time.perf_counter(), 0.0
    try:
        run = _Run(segment)
        outcome.advice = run.advice
        if segment.saved:
            run.restore_blocks(segment.saved)
        while iteration <= min(end, segment.last):
            now = time.perf_counter()
            affordable = iteration < FIRST_ITERATIONS or moving_s < MOVING_SHARE * (now - began)
            if expected is not None and iteration > segment.first and affordable:
                run.restore_blocks(run.save_blocks())
                moving_s += time.perf_counter() - now
            stage = Stage.SETUP if iteration < 0 else Stage.RESULT if iteration == end else Stage.STEP
            stop, outcome.produced = run.perform(stage, iteration)
            checksum = values.checksum(value for _, _, value in outcome.produced)
            if expected is not None and checksum != expected[iteration + 1]:
                return outcome
            outcome.checksums.append(checksum)
            outcome.stopped, iteration = outcome.stopped or stop, iteration + 1
            if stop or (iteration >= FIRST_ITERATIONS and now - began > segment.for_s):
                end = min(end, iteration)
            if expected is not None and 0 < iteration <= end:
                progress(iteration)
        if expected is not None and iteration <= end:
            outcome.saved, outcome.produced = run.save_blocks(), []
    except JobError as error:
        if expected is None:
            raise
        outcome.failure = error
    return outcome


def _run_quietly(segment: _Segment, progress: fresh.Progress) -> _Outcome:
    with redirect_stdout(StringIO()):  # the plain run has printed it all once
        return _run(segment, progress)


def _first_difference(iteration: int, plain: Produced, moved: Produced) -> Difference:
    for (block, name, left), (_, _, right) in zip(plain, moved, strict=True):
        if left != right:
            return Difference(block, iteration, _locate(name, values.loads(left), values.loads(right)))
    return Difference(None, iteration, "two plain runs differ from each other")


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


def check(
    target: str,
    params: Mapping[str, Any] | None = None,
    include: Iterable[str] = (),
    iterations: int | None = None,
    progress: Callable[[int], None] | None = None,
) -> Report:
    """Check FILE.py:Class for at most `iterations` (0: to its end). `progress` hears how many are done.

    The runs take place in fresh processes. Raises JobError if the job crashes, or fails even in the plain run.
    """
    chosen, built = first_build.build(target, include, params or {})
    with tempfile.TemporaryDirectory(prefix="ebbtide-check-") as scratch:
        shipped = Path(scratch, "shipped")
        with tempfile.TemporaryFile(dir=scratch) as archive:
            shipping.write(chosen, archive)
            shipping.unpack(archive, shipped)

        def in_fresh_process(run: Callable[[_Segment, fresh.Progress], _Outcome], segment: _Segment) -> _Outcome:
            return fresh.call(partial(run, segment), rf"{re.escape(scratch)}/[^/]+", progress)

        as_sent = values.loads(values.dumps(dict(params or {})))
        whole = _Segment(shipped, chosen, as_sent, built.inputs, built.blocks, iterations or float("inf"))
        plain = in_fresh_process(
            _run, replace(whole, end=DEFAULT_ITERATIONS, for_s=DEFAULT_S) if iterations is None else whole
        )
        end = len(plain.checksums) - 2
        whole, iteration, moved, difference = replace(whole, end=end), -1, _Outcome(), None
        while iteration <= end and not difference:
            # Fresh processes begin at iterations 0, 1, 4, 16 and so on, and at the result.
            last = end if iteration == end else min(max(4 * iteration - 1, iteration), end - 1)
            segment = replace(whole, first=iteration, last=last, saved=moved.saved, expected=plain.checksums)
            moved = in_fresh_process(_run_quietly, segment)
            iteration += len(moved.checksums)
            if moved.failure:
                difference = Difference(moved.failure.block, iteration, f"only the moved run fails: {moved.failure}")
            elif iteration <= last:
                again = in_fresh_process(_run_quietly, replace(whole, last=iteration))
                difference = _first_difference(iteration, again.produced, moved.produced)
    done = max(0, min(iteration, end))
    if difference is None:
        extent = f"all {done}" if plain.stopped else f"the first {done}"
        summary = f"Same bits, plain and moved, for {built.blocks} blocks through {extent} iterations."
    else:
        summary = (
            f"{'The job' if difference.block is None else f'Block {difference.block}'} differs in "
            f"{'the result' if iteration == end else when(iteration)}: {difference.detail}\nSomething that does not "
            "move with the block affects it: look for state inside an installed package, in a file or in a scratch "
            "array, for the clock, or for random numbers that are not seeded."
        )
    summary = "\n".join([summary, *(f"Warning: {line}" for line in plain.advice)])
    return Report(
        difference is None, built.blocks, done, plain.stopped and done == end, difference, plain.advice, summary
    )
