"""`ebbtide check` for a Python job: whether it can move, and whether moves and rollbacks change its answer.

The plain run is that of `ebbtide.run`, in a copy of the shipped files. The moved run has the workers and coordinator of
a cluster. A job that declares `state_only` is first started again from its states, at iterations 0, 1, 4, 16 and so on.
"""

import hashlib
import math
import os
import re
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from itertools import filterfalse
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from ebbtide.directory.shipped import MIRRORED_AT
from ebbtide.job import tiles, values
from ebbtide.job.api import JobError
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
from ebbtide.job.inputs import InputFile
from ebbtide.job.loading import shipping
from ebbtide.job.loading.program import split_target
from ebbtide.job.outcome import Outcome, decode_outcome
from ebbtide.job.output import Emitted
from ebbtide.job.params import pack, same
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.local import first_build
from ebbtide.local.check import HOSTS, SHOWN
from ebbtide.local.file_options import NO_OPTIONS, FileOptions, advice_on_varying
from ebbtide.local.messages import Disturbance, Request, Summary
from ebbtide.local.run import LocalRun, run_locally, visible_temporary
from ebbtide.rank import checked
from ebbtide.rank.checked import Watch
from ebbtide.rank.local import LocalRanks
from ebbtide.store.published import Published, StoredValue

MOVED_S = 3.0  # the moved run's steps are slowed to take at least this long in all
LONGEST_PAUSE_S = 0.5
SLOWNESS = 1, 4  # factors of those two, for each try until the job has been both moved and rolled back
FEWEST_TO_MOVE = 3  # iterations, since the first two are ordered before a move can be prepared
_READ_BYTES = 1 << 20
_OFTEN = Disturbance(gap_s=0.35, easing=1.5)
_Place = tuple[int, float, str]  # iteration; block, or infinity for an array; and name, which is empty for a state
_Files = set[tuple[str, bytes]]  # paths from the working directory, each with the digest of a version
_NOT_STATE_ONLY = (
    "The job declares `state_only`, but it comes out differently when new processes begin from its states. "
    "Remove the declaration, or keep in `state` all that later steps read."
)
TOO_SHORT = "the job ended before it could be moved. Give it more iterations."
_OUTSIDE = "Something outside its processes affects it: look for the clock, or for a file outside the job's folder."


def outcome_of(ended: LocalRun) -> Outcome:
    """What `ebbtide.run` would have returned. Raises JobError if the job has failed."""
    manifest = ended.manifest
    published = Published(ended.reader, manifest)

    def whole(value: StoredValue) -> bytes:
        return bytes(value.read(0, value.size))

    emitted = [Emitted(one.iteration, one.block, whole(one.value)) for one in published.emitted()]
    states = [whole(published.state(block)) for block in range(len(manifest.states))]
    outcome = decode_outcome(whole(published.result()), manifest.iteration, emitted, states)
    for name, by_iteration in published.arrays().items():
        outcome.arrays[name] = {iteration: one.read(tiles.whole(one.shape)) for iteration, one in by_iteration.items()}
    return outcome


class _Run:
    """Sorts what one run has given into the wrapper's notes and the job's own values."""

    def __init__(self, outcome: Outcome) -> None:
        self.states = outcome.states
        self.notes: dict[str, list[tuple[int, int, Any]]] = {mark: [] for mark in checked.MARKS}
        self.given: dict[_Place, Any] = {(outcome.iterations, 0, "result"): outcome.result}
        for iteration, block, value in outcome.outputs:
            match value:
                case tuple((str(mark), noted)) if mark in self.notes:
                    self.notes[mark].append((iteration, block, noted))
                case _:
                    self.given.setdefault((iteration, block, "output"), []).append(value)
        for name, by_iteration in outcome.arrays.items():
            self.given |= {(iteration, math.inf, name): array for iteration, array in by_iteration.items()}


def _digest(parts: Iterable[values.Buffer]) -> bytes:
    digest = hashlib.sha256()
    for part in parts:
        digest.update(part)
    return digest.digest()


class Runs:
    """The runs of one check. `iterations` and `stopped` describe the plain run."""

    def __init__(
        self, spec: JobSpec, watch: Watch, shipped: Path, options: FileOptions, progress: Callable[[int], None]
    ) -> None:
        self._spec, self._watch, self._shipped, self._progress = spec, watch, shipped, progress
        self.blocks, self.iterations, self.stopped = spec.blocks, 0, False
        self._options, self._reported = options, 0

    def _spec_with(self, watch: Watch) -> JobSpec:
        return replace(self._spec, params=self._spec.params | {checked.PARAMETER: msgspec.to_builtins(watch)})

    def _new_copy(self) -> Path:
        first_build.copy_for_untraced(self._shipped, tree := Path(tempfile.mkdtemp(dir=self._shipped.parent), "job"))
        return tree / MIRRORED_AT

    def _new_copies(self) -> list[Path]:
        """The top of the shipped files, for each block."""
        if self._spec.folders == "each":
            return [self._new_copy() for _ in range(self.blocks)]
        return [self._new_copy()] * self.blocks

    @contextmanager
    def _ranks(self, copies: list[Path], output: int = DEVNULL) -> Iterator[LocalRanks]:
        spec = self._spec_with(self._watch)
        with LocalRanks(spec.blocks, output) as ranks:
            for end, copy in zip(ranks.ends, copies, strict=True):
                end.start(spec, f"{copy}{spec.directory[0]}", ranks.shared_folder)
            ranks.wait()
            yield ranks

    def run_plainly(self, limit: int | None) -> list[str]:
        """Returns the advice about the job's source."""
        most, for_s = (DEFAULT_ITERATIONS, DEFAULT_S) if limit is None else (limit or np.inf, np.inf)
        self._plain_copies = self._new_copies()
        with self._ranks(self._plain_copies, output=2) as ranks:
            deadline = time.monotonic() + for_s
            ranks.setup()
            while not self.stopped and self.iterations < most:
                self.stopped, self.iterations = ranks.step(self.iterations), self.iterations + 1
                if self.iterations >= FIRST_ITERATIONS and time.monotonic() > deadline:
                    break
            self._plain = _Run(ranks.finish(self.iterations))
        checksums = np.array([checksum for *_, checksum in self._plain.notes[checked.CHECKSUM]])
        np.save(expected := self._shipped.with_name("expected.npy"), checksums.reshape(-1, self._spec.blocks).T)
        self._watch = replace(self._watch, iterations=self.iterations, expected=str(expected))
        return [line for *_, advice in self._plain.notes[checked.ADVICE] for line in advice]

    def _repeat(self, iterations: int, copies: list[Path]) -> _Run:
        with self._ranks(copies) as ranks:
            ranks.setup()
            for iteration in range(iterations):
                ranks.step(iteration)
            return _Run(ranks.finish(iterations))

    def restart_from_states(self) -> tuple[_Run, _Files]:
        copies, emitted, states, first = self._new_copies(), list[Emitted](), list[bytes](), -1
        while True:
            with self._ranks(copies) as ranks:
                ranks.emitted = emitted
                for end, state in zip(ranks.ends, states, strict=False):
                    end.adopt(state, None, "new")
                ranks.wait()
                if first == self.iterations:
                    run = _Run(ranks.finish(first))
                    break
                following = min(max(4 * first, first + 1), self.iterations)
                for iteration in range(first, following):
                    ranks.setup() if iteration < 0 else ranks.step(iteration)
                states, first = ranks.states(), following
        return run, self._files_in(copies)

    def move(self, slowness: float) -> tuple[_Run, _Files, Summary]:
        def on_progress(summary: Summary) -> None:
            if summary.saved and summary.saved.iteration > self._reported:
                self._reported = summary.saved.iteration
                self._progress(self._reported)
            if summary.is_well_tried:
                brake.unlink(missing_ok=True)

        (brake := self._shipped.with_name("brake")).touch()
        pause_s = slowness * min(MOVED_S / self.iterations, LONGEST_PAUSE_S)
        watch = replace(self._watch, pause_s=pause_s, brake=str(brake))
        request = Request(self._spec_with(watch), str(self._shipped), HOSTS, _OFTEN)
        with run_locally(request, on_progress, DEVNULL) as ended:
            return _Run(outcome_of(ended)), self._files_of(ended), ended.summary

    def compare(self, other: _Run, hint: str) -> tuple[Difference | None, str]:
        """The first difference from the plain run. `hint` is returned with it, unless a plain run differs too."""
        plain, given = self._plain.given, other.given
        wrong = {place: given.get(place) for place in plain | given if not same(plain.get(place), given.get(place))}
        wrong |= {(iteration, block, ""): state for iteration, block, state in other.notes[checked.OTHER_STATE]}
        if not wrong:
            return None, hint
        iteration, block, name = first = min(wrong)
        again = self._repeat(min(iteration + 1, self.iterations), self._new_copies())
        if again.notes[checked.OTHER_STATE] or not same(again.given.get(first), plain.get(first)):
            hint = NOT_REPEATABLE
        right = plain.get(first) if name else again.states[int(block)]
        detail = (
            "it votes otherwise to stop" if same(right, wrong[first]) else locate(name or "state", right, wrong[first])
        )
        return Difference(None if block == math.inf else int(block), iteration, detail), hint

    def _compared_name(self, name: str) -> str:
        """Where each block has a folder, only the versions of a name count, and not which block has which."""
        return re.sub(r"\.rank-\d+", "", name) if self._spec.folders == "each" else name

    def _files_of(self, ended: LocalRun) -> _Files:
        return {(self._compared_name(name), _digest(parts)) for name, parts in ended.files().items()}

    def _files_in(self, copies: list[Path]) -> _Files:
        found = _Files()
        for copy in set(copies):
            home = Path(f"{copy}{self._spec.directory[0]}", split_target(self._spec.entry)[0]).parent
            for path in (path for path in copy.rglob("*") if path.is_file() and not path.is_symlink()):
                with open(path, "rb") as file:
                    parts = iter(partial(file.read, _READ_BYTES), b"")
                    found.add((self._compared_name(os.path.relpath(path, home)), _digest(parts)))
        return found

    def compare_files(self, written: _Files, hint: str) -> tuple[Difference | None, str]:
        """As `compare`, for the files that another run has written."""
        plain, shipped = self._files_in(self._plain_copies), self._files_in([self._new_copy()])
        names = {name for name, _ in (plain ^ written) - shipped if "__pycache__" not in name.split("/")}
        if not (differing := sorted(filterfalse(self._options.may_vary, names))):
            return None, hint
        self._repeat(self.iterations, copies := self._new_copies())
        if (first := differing[0]) in dict(plain ^ self._files_in(copies)):
            hint = NOT_REPEATABLE
        detail = f"the file {first} has other contents" if first in dict(plain) else f"the plain run leaves no {first}"
        return Difference(None, self.iterations, detail), f"{hint}\n{advice_on_varying(differing[:SHOWN])}"


def check(
    target: str,
    params: Mapping[str, Any] | None = None,
    include: Iterable[str] = (),
    iterations: int | None = None,
    progress: Callable[[int], None] | None = None,
    options: FileOptions = NO_OPTIONS,
) -> Report:
    """Check FILE.py:Class for at most `iterations` (0: to its end). `progress` hears how many are done.

    Raises JobError if the job fails even in the plain run.
    """
    chosen, built = first_build.build(target, list(include), params or {}, unsaved=options.unsaved, own=options.own)
    workers = min(built.blocks, max(len(os.sched_getaffinity(0)), HOSTS))
    shown, exact = pack(params or {})
    limits = Limits(workers, 1, workers)
    spec = JobSpec(
        "check",
        built.project.entry,
        shown,
        built.blocks,
        limits,
        "fixed",
        exact_params=exact,
        import_folders=built.import_folders,
        directory=built.project.names,
    )
    with tempfile.TemporaryDirectory(prefix="ebbtide-check-", dir=visible_temporary()) as scratch:
        shipping.copy_to(chosen, shipped := Path(scratch, "shipped"))
        inputs = [_outside_the_project(one, Path(scratch, f"input-{at}")) for at, one in enumerate(built.inputs)]
        watch = Watch([str(built.project.file.parent), os.getcwd()], inputs)
        runs = Runs(options.added_to(spec), watch, shipped, options, progress or (lambda done: None))
        advice = runs.run_plainly(iterations)
        if built.state_only:
            try:
                restarted, files = runs.restart_from_states()
                difference, hint = runs.compare(restarted, _NOT_STATE_ONLY)
                if not difference:
                    difference, hint = runs.compare_files(files, _NOT_STATE_ONLY)
            except JobError as error:
                return _failure(runs, f"Only the run that starts again from states fails: {error}\n{_NOT_STATE_ONLY}")
            if difference:
                return report(built.blocks, runs.iterations, runs.stopped, difference, hint, advice)
        return _check_moves(runs, advice)


def _outside_the_project(source: InputFile, place: Path) -> InputFile:
    """For a traced rank, the input's own path would mean its placeholder in the copy."""
    place = place.with_suffix(Path(source.path).suffix)
    try:
        place.hardlink_to(os.path.realpath(source.path))
    except OSError:  # it lies on another file system
        shutil.copyfile(source.path, place)
    return replace(source, path=str(place))


def _check_moves(runs: Runs, advice: list[str]) -> Report:
    for slowness in SLOWNESS:
        try:
            moved, files, acts = runs.move(slowness)
        except JobError as error:
            return _failure(runs, f"Only the moved run fails: {error}")
        difference, hint = runs.compare(moved, _OUTSIDE)
        if difference or acts.refusals or (acts.moves and acts.rollbacks) or runs.iterations < FEWEST_TO_MOVE:
            break
    if not difference:
        if acts.refusals and not acts.moves:
            return _failure(runs, f"The job cannot be moved, so it would keep its first size: {acts.refusals[0]}")
        difference, hint = runs.compare_files(files, _OUTSIDE)
        advice += [f"a move or a checkpoint was put off: {cause}" for cause in acts.refusals]
        advice += [] if acts.moves else [TOO_SHORT]
    return report(runs.blocks, runs.iterations, runs.stopped, difference, hint, advice)


def _failure(runs: Runs, summary: str) -> Report:
    return Report(False, runs.blocks, 0, False, None, [], summary)
