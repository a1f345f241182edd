"""Finds what a move would change in a job's answer, before a resize does: above all, state inside a library.

The plain run keeps all blocks where they are, and the first few share no work with the others. In the moved run they
are spread over workers, and run in reverse. They are saved, built again and restored as often as is affordable, and now
and then they go to a fresh process. A short third run moves only half of them.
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
from typing import Any

from msgspec import structs

from ebbtide.job import local, values
from ebbtide.job.advice import advise
from ebbtide.job.api import JobError
from ebbtide.job.check import files, shared_files
from ebbtide.job.differences import (
    DEFAULT_ITERATIONS,
    DEFAULT_S,
    FIRST_ITERATIONS,
    NOT_REPEATABLE,
    Difference,
    Report,
    locate,
    report,
)
from ebbtide.job.engine.core import Engine, HeldBlock, Stage
from ebbtide.job.inputs import FilesBesideOriginal, InputFile, use_source
from ebbtide.job.loading import first_build, project, shipping
from ebbtide.job.loading.program import Program
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.process import fresh
from ebbtide.job.ranks import keys, losses
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.job.ranks.writers import flushing_new_files

WORKERS = 8
MOVING_SHARE = 0.5  # of the moved run's time, after those
MIXED_ITERATIONS = 3  # in which blocks that have moved work with blocks that never have
UNSHARING_BLOCKS = 4  # each compiles its own kernels, so all blocks would take too long

_SHARED = (
    "It differs even if no block moves, so the blocks of one process affect each other: look for state inside an "
    "installed package, in a file that they share, or in a value of `ebbtide.once`."
)
_LEFT_BEHIND = (
    "Something that does not move with the block affects it: look for state inside an installed package or in a file."
)
_LOST = "On a cluster the job would start again after its first move, and then keep one size."

Saved = dict[int, tuple[bytes, bytes, bytes]]  # by block: its constant, state and variables
Produced = list[tuple[int | None, str, bytes]]  # by one round: the block, a name, and the encoded value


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
    moving: slice = field(default_factory=lambda: slice(None))  # the blocks that the moved run moves
    former_folder: Path | None = None  # of the segment before


@dataclass
class _Outcome:
    """What one segment has produced."""

    checksums: list[str] = field(default_factory=list)  # of the rounds that were done, and were as expected
    produced: Produced = field(default_factory=list)  # by the last round
    failure: JobError | None = None  # of the moved run
    stopped: bool = False
    saved: Saved = field(default_factory=dict)
    advice: list[str] = field(default_factory=list)
    is_loss: bool = False  # `failure` comes from a variable that a move has lost
    folder: Path | None = None  # its working directory


class _Run:
    """Runs a segment in this process, from a copy of the shipped files: a file that is not shipped is missed."""

    def __init__(self, segment: _Segment) -> None:
        refuse_mpi()
        chosen, folder = segment.chosen, Path(tempfile.mkdtemp(dir=segment.shipped.parent))
        shipping.copy_for_one_process(segment.shipped, folder)
        program = Program(folder, chosen.entry)
        use_source(FilesBesideOriginal([chosen.file.parent, Path.cwd()], program.file.parent, segment.inputs))
        keys.unsharing_blocks.update(range(UNSHARING_BLOCKS) if segment.expected is None else ())
        ranks = ProgramRanks(program.__enter__(), segment.params, segment.blocks)
        if segment.former_folder:
            files.carry(segment.former_folder, segment.shipped, folder)
        self.folder = folder
        self.advice, blocks = advise(ranks.job), range(segment.blocks)
        if segment.expected is None:
            shared_files.watch(folder, self.advice)
        workers = range(min(WORKERS, segment.blocks))
        shares = [blocks] if segment.expected is None else [blocks[one :: len(workers)][::-1] for one in workers][::-1]
        self._engines = {Engine(ranks, time.perf_counter): share for share in shares}

    def held(self) -> list[tuple[int, HeldBlock]]:
        return sorted(item for engine in self._engines for item in engine.held.items())

    def save_blocks(self, moving: slice = slice(None)) -> Saved:
        saved = {}
        for index, held in self.held()[moving]:
            variables = b"".join(held.save_variables())
            saved[index] = values.dumps(held.constant), values.dumps(held.readable_state), variables
            held.rank.close()
        return saved

    def restore_blocks(self, saved: Saved) -> None:
        for engine, share in self._engines.items():
            for index in filter(saved.__contains__, share):
                constant, state, variables = saved.pop(index)
                held = engine.build(index, values.loads_apart(constant))
                engine.adopt(held, values.loads_apart(state), memoryview(variables))

    def perform(self, stage: Stage, iteration: int) -> tuple[bool, Produced]:
        stop = local.perform(stage, iteration, self._engines) and stage is Stage.STEP
        produced: Produced = [(0, "result", engine.result) for engine in self._engines if engine.result]
        for index, held in self.held():
            if stage is Stage.SETUP:
                produced.append((index, "constant", values.dumps(held.own_constant)))
            if stage is not Stage.RESULT:
                produced.append((index, "state", bytes(local.encode_state(held.readable_state, index, iteration))))
            places = [item.part and structs.astuple(item.part) for item in held.outputs]
            produced.append((index, "output", values.dumps([values.loads(item.value) for item in held.outputs])))
            produced.append((index, "place of output", values.dumps(places)))
            held.outputs.clear()
        return stop, [*produced, (None, "the decision to stop", values.dumps(stop))]


@flushing_new_files()
def _run(segment: _Segment, progress: fresh.Progress) -> _Outcome:
    """A fault of the plain run is the job's own, and is raised."""
    outcome, expected, end, iteration = _Outcome(), segment.expected, segment.end, segment.first
    began, moving_s = time.perf_counter(), 0.0
    try:
        run = _Run(segment)
        outcome.advice, outcome.folder = run.advice, run.folder
        if segment.saved:
            run.restore_blocks(segment.saved)
        while iteration <= min(end, segment.last):
            now = time.perf_counter()
            affordable = iteration < FIRST_ITERATIONS or moving_s < MOVING_SHARE * (now - began)
            if expected is not None and iteration > segment.first and affordable:
                run.restore_blocks(run.save_blocks(segment.moving))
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
        outcome.failure, outcome.is_loss = error, losses.behind(error, ()) is not None
    return outcome


def _run_quietly(segment: _Segment, progress: fresh.Progress) -> _Outcome:
    with redirect_stdout(StringIO()):  # the plain run has printed it all once
        return _run(segment, progress)


def _first_difference(iteration: int, plain: Produced, moved: Produced) -> Difference:
    for (block, name, left), (_, _, right) in zip(plain, moved, strict=True):
        if left != right:
            return Difference(block, iteration, locate(name, values.loads(left), values.loads(right)))
    return Difference(None, iteration, "two plain runs differ from each other")


class _Comparison:
    """Runs the job in the other ways, and compares each with the plain run. `whole` describes that run."""

    def __init__(self, whole: _Segment, plain: _Outcome, progress: Callable[[int], None] | None) -> None:
        self._whole, self._plain, self._progress, self._end = whole, plain, progress, int(whole.end)
        self._moved = _Outcome()
        self.hint = ""  # what may cause the difference

    def _call(self, progress: Callable[[int], None] | None = None, **changes: Any) -> _Outcome:
        return _in_fresh_process(_run_quietly, replace(self._whole, **changes), progress)

    def first_difference(self) -> Difference | None:
        iteration, end, expected = -1, self._end, self._plain.checksums
        while iteration <= end:
            # Fresh processes begin at iterations 0, 1, 4, 16 and so on, and at the result.
            last = end if iteration == end else min(max(4 * iteration - 1, iteration), end - 1)
            former = {"saved": self._moved.saved, "former_folder": self._moved.folder}
            moved = self._moved = self._call(self._progress, first=iteration, last=last, expected=expected, **former)
            iteration += len(moved.checksums)
            if moved.failure or iteration <= last:
                return self._explain(moved, iteration)
        last = min(MIXED_ITERATIONS, end) - 1
        mixed = self._call(last=last, expected=expected, moving=slice(1, None, 2))
        iteration = len(mixed.checksums) - 1
        return self._explain(mixed, iteration) if mixed.failure or iteration <= last else None

    def _explain(self, moved: _Outcome, iteration: int) -> Difference:
        expected = self._plain.checksums
        again = moved if moved.is_loss else self._call(last=iteration)
        if moved.is_loss:
            self.hint = _LOST
        elif again.checksums != expected[: iteration + 2]:
            self.hint = NOT_REPEATABLE
        elif self._call(last=iteration, expected=expected, moving=slice(0)).checksums != again.checksums:
            self.hint = _SHARED
        else:
            self.hint = _LEFT_BEHIND
        if moved.failure:
            return Difference(moved.failure.block, iteration, f"only the moved run fails: {moved.failure}")
        return _first_difference(iteration, again.produced, moved.produced)

    def warnings_about_files(self) -> list[str]:
        """A file that differs between two plain runs, as one with the time in it does, is left out."""

        def written(outcome: _Outcome) -> dict[str, str]:
            return files.checksums(outcome.folder, self._whole.shipped) if outcome.folder else {}

        changed = written(self._plain).items() - written(self._moved).items()
        steady = changed and changed & written(self._call()).items()
        return [f"the moved run leaves other contents in the file {name}." for name, _ in sorted(steady)]


def _in_fresh_process(
    run: Callable[[_Segment, fresh.Progress], _Outcome], segment: _Segment, progress: Callable[[int], None] | None
) -> _Outcome:
    return fresh.call(partial(run, segment), rf"{re.escape(str(segment.shipped.parent))}/[^/]+", progress)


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

        as_sent = values.loads(values.dumps(dict(params or {})))
        whole = _Segment(shipped, chosen, as_sent, built.inputs, built.blocks, iterations or float("inf"))
        limited = replace(whole, end=DEFAULT_ITERATIONS, for_s=DEFAULT_S) if iterations is None else whole
        plain = _in_fresh_process(_run, limited, progress)
        end = len(plain.checksums) - 2
        comparison = _Comparison(replace(whole, end=end), plain, progress)
        difference = comparison.first_difference()
        advice = plain.advice + ([] if difference else comparison.warnings_about_files())
    return report(built.blocks, end, plain.stopped, difference, comparison.hint, advice)
