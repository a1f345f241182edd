"""Surveys and records a worker's rounds as its schedule orders, and hands the samples to the examiner."""

import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ebbtide.job.api import Block
from ebbtide.job.engine import Engine, Stage
from ebbtide.runtime.repeats.examiner import Examiner
from ebbtide.runtime.repeats.outcome import Number
from ebbtide.runtime.repeats.probes import Numbers
from ebbtide.runtime.repeats.recording import Recorder, Sample, Spool, echo_of_result
from ebbtide.runtime.repeats.schedule import MOST_BYTES, SETUP_BYTES, Order, Schedule
from ebbtide.runtime.repeats.survey import Place, Survey


class Inspector:
    """Is told when each round begins and ends. It runs on the worker's main thread, so its time is the job's."""

    def __init__(self, engine: Engine, schedule: Schedule, examiner: Examiner, folder: Path) -> None:
        self.also_record: Sequence[int] = ()  # blocks whose next iteration is wanted for another purpose
        self._engine, self._schedule, self._examiner, self._folder = engine, schedule, examiner, folder
        self._survey = Survey(engine.job)
        self._blocks: Sequence[int] = ()
        self._unsurveyed: set[int] = set()  # the blocks whose caches have not been seen yet
        self._order = Order()
        self._recorders: dict[int, Recorder] = {}
        self._first_steps_begun = 0
        self._first_at: float | None = None
        self._began_at = self._began_cpu_s = self._began_looking_s = self._required_s = 0.0
        self._looking_s = 0.0  # by the wall, on all surveys

    @property
    def _elapsed_s(self) -> float:
        return 0.0 if self._first_at is None else self._began_at - self._first_at

    @property
    def spent_s(self) -> float:
        """How much of the worker's own time has gone on surveys and recordings."""
        return self._required_s + self._looking_s + self._schedule.recording.spent_s

    def begin_round(self) -> None:
        engine, schedule, examiner = self._engine, self._schedule, self._examiner
        self._began_at, self._began_cpu_s = time.perf_counter(), time.thread_time()
        self._began_looking_s = self._looking_s
        if self._first_at is None:
            self._first_at = self._began_at
            schedule.exposed |= engine.stage is not Stage.SETUP  # its blocks have moved here, or were restored
            schedule.restored = schedule.exposed and not schedule.joined
        if engine.owned != self._blocks:
            self._take_blocks(list(engine.owned))
        if engine.stage is Stage.RESULT and not self._result_needs_repeat():
            self._order = Order()
        else:
            self._order = schedule.order(engine.stage, self._elapsed_s, examiner.backlog_s, examiner.backlog_bytes)
        also = self.also_record if engine.stage is Stage.STEP else ()
        if blocks := {*self._order.blocks, *also}:
            spool = Spool(self._folder, MOST_BYTES if also else self._order.limit_bytes)
            self._recorders = {block: Recorder(engine.stage, spool, watch_writes=block in also) for block in blocks}
        engine.call_hook = self._call_hook if blocks or self._unsurveyed else None

    def _take_blocks(self, blocks: list[int]) -> None:
        for block in set(self._blocks).difference(blocks):
            self._survey.drop_cache(block)
        self._unsurveyed = set(blocks).difference(self._blocks)
        self._blocks = blocks
        self._examiner.keep_only(blocks)
        self._schedule.take_blocks(blocks)

    def _result_may_read(self) -> bool:
        return self._survey.result_may_read(self._schedule.residue.places, closely=not self._schedule.cheap)

    def _result_needs_repeat(self) -> bool:
        schedule = self._schedule
        return schedule.matters and self._result_may_read() and (schedule.cheap or not self._examiner.echoed_whole)

    @contextmanager
    def _surveying(self) -> Iterator[None]:
        """The budget is charged processor time, since a busy host or a pause would otherwise use it up for hours."""
        began, began_cpu_s = time.perf_counter(), time.thread_time()
        yield
        self._looking_s += time.perf_counter() - began
        self._schedule.looking.spent_s += time.thread_time() - began_cpu_s

    def _call_hook(self, stage: Stage, block: Block, state: Any) -> Any:
        if block.index in self._unsurveyed:
            self._unsurveyed.remove(block.index)
            with self._surveying():
                self._survey.add_cache(block.index, block.cache)
        if stage is Stage.STEP and not self._schedule.steps:
            self._first_steps_begun += 1
            if self._first_steps_begun == 2:  # the first block waits in a call, and may later tidy away what it wrote
                with self._surveying():
                    self._survey.look({})
        if recorder := self._recorders.get(block.index):
            return recorder.run(self._engine.call_job, block, state)
        return self._engine.call_job(stage, block, state)

    def _look(self, after_round: bool) -> bool:
        """Returns whether residue has appeared in a new place."""
        schedule = self._schedule
        with self._surveying():
            self._survey.look(self._engine.held, after_round)
            before, residue = schedule.residue, self._survey.residue()
            if residue != before:
                settled = (self._numbers(block, residue.settled - before.settled) for block in self._blocks)
                schedule.found(residue, any(type(one) is float for numbers in settled for one in numbers.values()))
            if appeared := residue.places != before.places:
                # A crash could take these away with the only evidence of them, and they are seldom mere scratch space.
                schedule.fleeting |= self._engine.stage is Stage.SETUP and bool(residue.plain)
                schedule.exposed |= schedule.fleeting or self._survey.result_may_read(residue.plain, closely=True)
        return appeared

    def _numbers(self, block: int, places: Iterable[Place]) -> dict[Place, Number]:
        held = self._engine.held.get(block)
        return Numbers(self._engine.job, held and held.cache).read(places)

    def end_round(self) -> list[Sample]:
        """Returns the samples of this round."""
        stage, schedule, order = self._engine.stage, self._schedule, self._order
        recorders, self._recorders = self._recorders, {}
        recording_s = sum(recorder.spent_s for recorder in recorders.values())
        own_s = recording_s + self._looking_s - self._began_looking_s
        self._engine.ideal.lag_s -= own_s  # it was timed as the job's own, but would not have been spent under MPI
        cpu_s = max(time.thread_time() - self._began_cpu_s - own_s, 0.0)
        owed = stage is Stage.STEP and not schedule.owing.isdisjoint(order.blocks)
        overflowed = any(recorder.spool.overflowed for recorder in recorders.values())
        usable = bool(order.blocks) and (not overflowed or schedule.overflowed(order))
        if usable and owed:
            schedule.owing.difference_update(order.blocks)
        looks, optional = schedule.should_look(self._elapsed_s), schedule.wants_optional
        schedule.ended(stage, cpu_s)
        appeared = stage is not Stage.RESULT and looks and self._look(after_round=True)
        began, samples = time.perf_counter(), []
        if self.also_record or (usable and (optional or appeared or stage is not Stage.STEP)):
            samples = self._take_samples(recorders, cpu_s, appeared)
            if ordered := [one for one in samples if usable and one.recording.block in order.blocks]:
                self._file_setup(ordered) if stage is Stage.SETUP else self._file(ordered, owed, appeared)
        recording_s += time.perf_counter() - began
        if samples:
            schedule.block_recording_s = recording_s / len(samples)
        if owed or stage is not Stage.STEP:
            self._required_s += recording_s
        else:
            schedule.recording.spent_s += recording_s
        if self._examiner.required and (stage is not Stage.STEP or not schedule.gathers):
            self._examiner.start_required()
        self._examiner.start_optional(self._elapsed_s)
        return samples

    def _take_samples(self, recorders: dict[int, Recorder], cpu_s: float, appeared: bool) -> list[Sample]:
        held, wall_s = self._engine.held, time.perf_counter() - self._began_at
        # Reading a large first state takes time, which is wasted unless that setup is to be compared.
        compared = self._engine.stage is not Stage.SETUP or (appeared and self._setup_needs_repeat())
        taken = (
            one.sample(held[block], cpu_s / len(self._blocks), wall_s, compared)
            for block, one in sorted(recorders.items())
        )
        return [sample for sample in taken if sample]

    def _setup_needs_repeat(self) -> bool:
        """Only what the blocks of a worker share can make a setup come out differently."""
        schedule = self._schedule
        return bool(schedule.residue.shared) and (
            schedule.cheap or (schedule.shares_residue and not schedule.residue.shared <= schedule.residue.opaque)
        )

    def _file_setup(self, samples: list[Sample]) -> None:
        schedule, examiner = self._schedule, self._examiner
        examiner.keep_as_earliest(samples)
        some = samples if schedule.cheap else samples[-2:]
        if self._setup_needs_repeat():
            examiner.required += some
        if schedule.exposed:
            self._try_result(samples if schedule.cheap else samples[:1])

    def _file(self, samples: list[Sample], owed: bool, appeared: bool) -> None:
        """Puts the samples of a step or of the result with those that are required, or that are optional."""
        schedule, examiner = self._schedule, self._examiner
        if self._engine.stage is Stage.RESULT:
            examiner.required += samples
            return
        tried_result = False
        if owed or (appeared and schedule.cheap):
            for one in samples:
                one.numbers = self._numbers(one.recording.block, schedule.residue.plain)
            examiner.required += samples
            tried_result = self._try_result(samples)
        elif schedule.cheap or schedule.steps > 1:
            examiner.add_optional(samples)
        if tried_result or (appeared and samples[0].spool.size <= SETUP_BYTES):
            examiner.keep_as_earliest(samples)

    def _try_result(self, samples: list[Sample]) -> bool:
        if not self._result_may_read():
            return False
        echoes = (echo_of_result(one, self._engine.held[one.recording.block]) for one in samples)
        self._examiner.required += filter(None, echoes)
        return True

    def flush(self, final: bool) -> None:
        """Blocks are about to leave, or the job to end: starts all that is worth waiting for."""
        schedule, examiner = self._schedule, self._examiner
        if not final:
            schedule.expect_move()
        self._look(after_round=False)
        if final and schedule.owes and not schedule.cheap and len(examiner.earliest) > 1:
            examiner.required += examiner.earliest.pop()  # there will be no other iteration to record
        examiner.start_required()
        if schedule.waits_for_optional:
            examiner.start_optional()
