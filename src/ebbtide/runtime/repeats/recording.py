"""Records one hook of one block as it runs, and plays the recording back with no other block present."""

import io
import os
import tempfile
import time
import weakref
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct, structs

from ebbtide.job import arrays, values
from ebbtide.job.api import Block, Job, JobError
from ebbtide.job.engine import Held, Stage
from ebbtide.job.fiber import Alone
from ebbtide.job.frozen import freeze
from ebbtide.job.output import ArrayPart
from ebbtide.job.tape import Call, TapedBlock
from ebbtide.runtime.repeats.outcome import SENT, SEPARATOR, Leaf, Number, Outcome

INLINE_BYTES = 16 << 10  # a larger value goes to the spool's file
MOST_MEMORY_BYTES = 16 << 20  # for one spool's small values and leaves
MOST_PORTABLE_BYTES = 128 << 20  # of replies, in a recording that is sent to a newcomer
LEAF_BYTES = 250  # about what Python needs for one
MOST_ECHO_BYTES, MOST_ECHOES = 1 << 20, 200

Stored = bytes | tuple[str, int, int]  # an encoded value; or the file, offset and length at which it lies


class Recording(Struct):
    """All that is needed to run one hook again."""

    stage: Stage
    iteration: int
    block: int
    state: Stored | None = None  # as the hook found it
    replies: list[tuple[str, Stored]] = []  # each call's name, and what it brought back
    constant: Stored | None = None  # added only when the recording leaves the worker
    echo: bool = False  # the hook has not really run, so its calls are answered as if every block were like this one
    watched: list[tuple[str, ...]] = []  # places outside the state whose numbers a repeat is to report
    written: list[tuple[tuple[str, ...], Number]] = []  # numbers that a probe puts there first


class SpoolFullError(Exception):
    """The recording has reached its limit, or the disk is full."""


class Spool:
    """Holds one iteration's recorded values: small ones in memory, and the others in a file that goes when it does."""

    def __init__(self, folder: Path, limit_bytes: float) -> None:
        self.size = 0
        self.began_at = time.time()
        self.overflowed = False
        self._folder, self._limit_bytes = folder, limit_bytes
        self._memory_bytes = 0
        self._path = ""

    def count(self, size: int, in_memory: bool) -> None:
        if self.size + size > self._limit_bytes or self._memory_bytes + size * in_memory > MOST_MEMORY_BYTES:
            self.overflowed = True
            raise SpoolFullError
        self.size += size
        self._memory_bytes += size * in_memory

    def keep(self, value: Any) -> Stored:
        parts = values.dump_parts(value)
        size = sum(map(len, parts))
        self.count(size, size <= INLINE_BYTES)
        if size <= INLINE_BYTES:
            return b"".join(parts)
        try:
            if not self._path:
                descriptor, self._path = tempfile.mkstemp(prefix="spool-", dir=self._folder)
                os.close(descriptor)
                weakref.finalize(self, Path(self._path).unlink, missing_ok=True).atexit = False
            with open(self._path, "ab") as file:
                offset = file.tell()
                file.writelines(parts)
        except OSError as error:
            self.overflowed = True
            raise SpoolFullError from error
        return self._path, offset, size


def _read(stored: Stored) -> memoryview:
    if isinstance(stored, bytes):
        return memoryview(stored)
    path, offset, size = stored
    with io.FileIO(path) as file:  # not `open`, which in a repeat would take this for a file that the job reads
        return np.fromfile(file, np.uint8, size, offset=offset).data


def _load(stored: Stored | None) -> Any:
    return None if stored is None else values.loads(stored if isinstance(stored, bytes) else _read(stored))


@dataclass
class Sample:
    """A recording on the block's own worker, with what the hook produced there."""

    recording: Recording
    outcome: Outcome
    constant: Any
    spool: Spool
    cpu_s: float  # about what a repeat will take
    wall_s: float  # how long the worker's whole round took
    wrote: bool = False  # the hook wrote to some file, pipe or socket; known only if the recorder watched for that
    after: "Sample | None" = None  # for an echo: the hook that has to run first, to leave something behind
    numbers: dict[tuple[str, ...], Number] = field(default_factory=dict)  # in the residue, after the hook's round

    def portable(self) -> Recording:
        """The recording with its values in memory, to send to another machine. A long one loses its last calls."""
        recording = self.recording
        sizes = accumulate(len(reply) if isinstance(reply, bytes) else reply[2] for _, reply in recording.replies)
        kept = sum(size <= MOST_PORTABLE_BYTES for size in sizes)
        return structs.replace(
            recording,
            state=recording.state and bytes(_read(recording.state)),
            replies=[(name, bytes(_read(reply))) for name, reply in recording.replies[:kept]],
            constant=values.dumps(self.constant),
        )


class _Notes:
    """Builds an outcome from a hook's calls, in the same way on the worker and in a repeat."""

    def __init__(self) -> None:
        self.outcome = Outcome()
        self.calls = self._outputs = 0

    def note(self, call: Call) -> None:
        if call.name == "emit":  # counted apart, since a job may well emit at times that the clock decides
            value = call.sent.values if type(call.sent) is ArrayPart else call.sent
            self.outcome.add(f"output{SEPARATOR}[{self._outputs}]", value)
            self._outputs += 1
            return
        self.calls += 1
        self.outcome.leaves[f"call {self.calls}"] = Leaf(f"{call.name}{call.partner}")
        if call.sent is not None:
            reduced = call.name.lower() == "allreduce"
            path = f"call {self.calls}{SEPARATOR} ({call.name}): {'the value reduced' if reduced else SENT}"
            self.outcome.add(path, call.sent, whole_arrays=not reduced)

    def note_return(self, recording: Recording, returned: Any) -> None:
        self.outcome.leaves[f"call {self.calls + 1}"] = Leaf("not made")
        self.outcome.leaves["output"] = Leaf(f"{self._outputs} values", container=True)
        if recording.stage is Stage.STEP:
            self.outcome.add("the vote to stop", isinstance(returned, int | np.number | np.bool_) and bool(returned))
        elif recording.stage is Stage.RESULT and recording.block == 0:
            self.outcome.add("result", returned)

    def note_block(self, stage: Stage, held: Held) -> None:
        if stage is Stage.SETUP:
            self.outcome.add("constant", held.constant)
        if stage is not Stage.RESULT:
            self.outcome.add("state", held.state)


def _write_calls() -> int:
    """How many system calls this process, and the programs that it has waited for, have made to write."""
    return int(Path("/proc/self/io").read_bytes().split()[7])


class Recorder(_Notes):
    """Runs a hook for real, and records it until the spool is full."""

    def __init__(self, stage: Stage, spool: Spool, watch_writes: bool = False) -> None:
        super().__init__()
        self.spent_s = 0.0  # on recording
        self._stage, self.spool = stage, spool
        self._recording: Recording | None = None
        self._watch_writes, self._wrote, self._write_calls = watch_writes, False, 0

    def run(self, hook: Callable[[Stage, Block, Any], Any], block: Block, state: Any) -> Any:
        began = time.perf_counter()
        with suppress(SpoolFullError, JobError):  # a state that cannot be sent is reported where it has to be
            self._recording = Recording(self._stage, block.iteration, block.index, self.spool.keep(state))
        self.spent_s += time.perf_counter() - began
        if self._recording is None:
            return hook(self._stage, block, state)
        taped = TapedBlock(self._answer, block.index, block.count, block.iteration, block.constant, block.cache, block)
        self._enter_job()
        returned = hook(self._stage, taped, state)
        self._leave_job()
        if not self.outcome.stopped:
            self.note_return(self._recording, returned)
        return returned

    def _enter_job(self) -> None:
        if self._watch_writes:
            self._write_calls = _write_calls()

    def _leave_job(self) -> None:
        self._wrote |= self._watch_writes and _write_calls() != self._write_calls

    def _answer(self, call: Call) -> Any:
        self._leave_job()
        try:
            return self._make_and_record(call)
        finally:
            self._enter_job()

    def _make_and_record(self, call: Call) -> Any:
        if self.outcome.stopped:
            return call.make()
        assert self._recording
        began, leaves = time.perf_counter(), len(self.outcome.leaves)
        self.note(call)
        self.spent_s += time.perf_counter() - began
        reply = call.make()
        began = time.perf_counter()
        try:
            self.spool.count((len(self.outcome.leaves) - leaves) * LEAF_BYTES, in_memory=True)
            if call.name != "emit":
                brought = reply if call.filled is None else arrays.checked(call.filled)
                self._recording.replies.append((call.name, self.spool.keep(brought)))
        except SpoolFullError:
            self.outcome.stopped = "the recording is full"
        self.spent_s += time.perf_counter() - began
        return reply

    def sample(self, held: Held, cpu_s: float, wall_s: float, compared: bool) -> Sample | None:
        """Called before the block next runs. Returns None if not even the block's state had room."""
        if self._recording is None:
            return None
        if compared and not self.outcome.stopped:
            self.note_block(self._stage, held)
        return Sample(self._recording, self.outcome, held.constant, self.spool, cpu_s, wall_s, self._wrote)


def echo_of_result(after: Sample, held: Held) -> Sample | None:
    """A trial of the `result` hook, as if the job ended now. Its outcome is worked out later, away from the worker."""
    try:
        state = after.spool.keep(held.state)
    except (SpoolFullError, JobError):
        return None
    recording = Recording(Stage.RESULT, after.recording.iteration + 1, after.recording.block, state, echo=True)
    return Sample(recording, Outcome(), held.constant, after.spool, after.cpu_s, after.wall_s, after=after)


class _EndOfRecording(BaseException):
    """Unwinds a repeat whose next call has no answer."""


class _Player(_Notes):
    """Answers a hook's calls from a recording."""

    def __init__(self, recording: Recording, blocks: int) -> None:
        super().__init__()
        self._recording, self._blocks = recording, blocks

    def answer(self, call: Call) -> Any:
        self.note(call)
        if call.name == "emit":
            return None
        if self._recording.echo:
            return self._echo(call)
        replies = self._recording.replies
        if self.calls > len(replies) or replies[self.calls - 1][0] != call.name:
            raise _EndOfRecording(f"its call of {call.name} is not in the recording")
        reply = _load(replies[self.calls - 1][1])
        if call.filled is None:
            return reply
        if call.filled.flags.writeable:
            arrays.checked(call.filled)[...] = reply
        return None

    def _echo(self, call: Call) -> Any:
        copies = self._blocks if call.name in ("gather", "allgather") else 1
        known = call.name in ("allreduce", "Allreduce", "broadcast", "gather", "allgather", "Barrier")
        size = sum(map(len, values.dump_parts(call.sent))) * copies
        if not known or size > MOST_ECHO_BYTES or self.calls > MOST_ECHOES:
            raise _EndOfRecording(f"its call of {call.name} needs the other blocks")
        if call.filled is not None:
            call.filled[...] = call.sent
            return None
        answers = [values.as_received(call.sent) for _ in range(copies)]
        return answers if call.name in ("gather", "allgather") else answers[0]


def furnish(job: Job, recording: Recording) -> Held:
    """The block with its constant and a new cache, as a worker would have it."""
    if recording.stage is Stage.SETUP:  # `setup` always follows `constant` in one process
        constant = values.reloaded(values.dump_parts(job.constant(Alone(recording.block, job.blocks, None))))
    else:
        constant = _load(recording.constant)
    constant = freeze(constant)
    return Held(None, constant, job.cache(Alone(recording.block, job.blocks, constant)), [])


def play(job: Job, recording: Recording, furnished: Callable[[], Held]) -> Outcome:
    """Runs the recorded hook again. Whatever the job's code raises only ends the outcome early."""
    player, stage = _Player(recording, job.blocks), recording.stage
    try:
        held = furnished()
        block = TapedBlock(player.answer, recording.block, job.blocks, recording.iteration, held.constant, held.cache)
        held.state = _load(recording.state)
        if stage is Stage.SETUP:
            returned = held.state = values.reloaded(values.dump_parts(job.setup(block)))
        else:
            returned = (job.step if stage is Stage.STEP else job.result)(block, held.state)
        player.note_return(recording, returned)
        player.note_block(stage, held)
        held.state = None
    except _EndOfRecording as end:
        player.outcome.stopped = str(end)
    except BaseException as error:
        player.outcome.stopped = f"it raises {error!a:.300} in a fresh process"
    return player.outcome


def with_constants(samples: Sequence[Sample], spool: Spool) -> list[Recording]:
    """The samples' recordings, ready for a process on this machine. Each constant is stored once."""
    wanted = {one.recording.block: one.constant for one in samples if one.recording.stage is not Stage.SETUP}
    stored = {block: spool.keep(constant) for block, constant in wanted.items()}
    return [structs.replace(one.recording, constant=stored.get(one.recording.block)) for one in samples]
