"""Records a worker's rounds as its schedule orders, and has the recordings examined in the background."""

import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from ebbtide.job.api import Block
from ebbtide.job.engine import Engine, Stage
from ebbtide.protocol.jobs import HIDDEN_STATE
from ebbtide.runtime.repeats.examination import Examination
from ebbtide.runtime.repeats.judge import Residue
from ebbtide.runtime.repeats.launcher import Launcher
from ebbtide.runtime.repeats.recording import Recorder, Sample, Spool, echo_of_result
from ebbtide.runtime.repeats.schedule import MOST_BYTES, SMALL_BYTES, Order, Schedule
from ebbtide.runtime.repeats.survey import Survey, describe
from ebbtide.runtime.seat import Seat

MOST_EARLIEST_BYTES = 16 * SMALL_BYTES
MOST_EARLIEST_ROUNDS = 4
MOST_DOUBTS_SHOWN = 3


class Inspector:
    """Its methods run on the worker's main thread. Each examination has a thread, which answers through `later`."""

    def __init__(
        self, seat: Seat, engine: Engine, later: Callable[..., object], on_judged: Callable[[dict[str, object]], None]
    ) -> None:
        self.schedule = Schedule(seat.load_s)
        self.failure: str | None = None  # set once hidden state is found
        self.hurry = threading.Event()  # set while something waits for the repeats
        self.also_record: Sequence[int] = ()  # blocks whose next iteration is wanted for another purpose
        self._seat, self._engine, self._later, self._on_judged = seat, engine, later, on_judged
        self._loaded_at = time.time() - seat.load_s
        self._survey = Survey(engine.job)
        self._blocks: Sequence[int] = ()
        self._unsurveyed: set[int] = set()  # the blocks whose caches have not been seen yet
        self._order, self._spool = Order(), Spool(seat.scratch, 0)
        self._recorders: dict[int, Recorder] = {}
        self._required: list[Sample] = []
        self._optional: list[Sample] = []
        self._optional_s, self._optional_bytes = 0.0, 0
        self._earliest: list[list[Sample]] = []  # by round
        self._running: dict[int, bool] = {}  # for each examination under way, whether it has to be waited for
        self._running_required = 0
        self._remarked = False
        self._echoed_whole = False  # the latest trial of `result` got to its end in every block
        self._ignored: dict[Stage, set[str]] = {stage: set() for stage in Stage}
        self._batches = self._doubts = self._places = self._hooks_begun = 0
        self._first_at: float | None = None
        self._began_at = self._began_cpu_s = self._required_s = 0.0

    @property
    def _elapsed_s(self) -> float:
        return 0.0 if self._first_at is None else self._began_at - self._first_at

    @property
    def spent_s(self) -> float:
        """How much of the worker's own time has gone on surveys and recordings."""
        return self._required_s + self.schedule.looking.spent_s + self.schedule.recording.spent_s

    @property
    def busy(self) -> bool:
        """Some recording that has to be judged is not judged yet."""
        return bool(self._required) or any(self._running.values())

    @property
    def owes(self) -> bool:
        """Some required repeat is not judged yet, or not even recorded."""
        return bool(self._required or self.schedule.owing or self._running_required)

    def begin_round(self) -> None:
        engine, schedule = self._engine, self.schedule
        self._began_at, self._began_cpu_s = time.perf_counter(), time.thread_time()
        if self._first_at is None:
            self._first_at = self._began_at
        if engine.owned != self._blocks:
            self._take_blocks(list(engine.owned))
        if engine.stage is Stage.RESULT and not (
            self._result_may_read() and (schedule.cheap or not self._echoed_whole)
        ):
            order = Order()
        else:
            order = schedule.order(engine.stage, self._elapsed_s, *self._backlog())
        if self.also_record and engine.stage is Stage.STEP:
            order = Order(sorted({*order.blocks, *self.also_record}), MOST_BYTES)
        self._order = order
        if order.blocks:
            self._spool = Spool(self._seat.scratch, order.limit_bytes)
            self._recorders = {
                block: Recorder(engine.stage, self._spool, block in self.also_record) for block in order.blocks
            }
        engine.call_hook = self._call_hook if order.blocks or self._unsurveyed else None

    def _take_blocks(self, blocks: list[int]) -> None:
        for block in set(self._blocks).difference(blocks):
            self._survey.drop_cache(block)
        self._unsurveyed = set(blocks).difference(self._blocks)
        self._blocks = blocks
        self._earliest = [[one for one in samples if one.recording.block in blocks] for samples in self._earliest]
        self.schedule.take_blocks(blocks)

    def _backlog(self) -> tuple[float, int]:
        return (self._optional_s, self._optional_bytes) if self._optional else (0.0, 0)

    def _result_may_read(self) -> bool:
        return self._survey.result_may_read(closely=not self.schedule.cheap)

    def _call_hook(self, stage: Stage, block: Block, state: Any) -> Any:
        if block.index in self._unsurveyed:
            self._unsurveyed.remove(block.index)
            self._survey.add_cache(block.index, block.cache)
        if stage is Stage.STEP and not self.schedule.steps:
            self._hooks_begun += 1
            if self._hooks_begun == 2:  # the first block waits in a call, so this sees what it will later tidy away
                self._survey_now()
        if recorder := self._recorders.get(block.index):
            return recorder.run(self._engine.call_job, block, state)
        return self._engine.call_job(stage, block, state)

    def _look(self) -> bool:
        """Returns whether residue has appeared in a new place since this was last asked."""
        self._survey_now()
        before, self._places = self._places, len(self._survey.residue)
        return self._places > before

    def _survey_now(self) -> None:
        began = time.perf_counter()
        self._survey.look({block: held.cache for block, held in self._engine.held.items()})
        self.schedule.looking.spent_s += time.perf_counter() - began

    def end_round(self) -> list[Sample]:
        """Returns the samples of this round."""
        stage, schedule = self._engine.stage, self.schedule
        recorders, self._recorders = self._recorders, {}
        recording_s = sum(recorder.spent_s for recorder in recorders.values())
        cpu_s = max(time.thread_time() - self._began_cpu_s - recording_s, 0.0)
        owed = schedule.owing.intersection(recorders) if schedule.steps and stage is Stage.STEP else set()
        usable = not (recorders and self._spool.overflowed) or schedule.overflowed(self._order)
        appeared = stage is not Stage.RESULT and schedule.should_look(self._elapsed_s) and self._look()
        if usable:
            schedule.owing -= owed
        appeared = appeared and schedule.found_residue()
        wanted = schedule.has_residue or schedule.checks_unseen or stage is not Stage.STEP or self.also_record
        schedule.ended(stage, cpu_s)
        began = time.perf_counter()
        samples = self._take_samples(recorders, cpu_s) if wanted and (usable or self.also_record) else []
        recording_s += time.perf_counter() - began
        if samples:
            schedule.block_recording_s = recording_s / len(samples)
        if owed or stage is not Stage.STEP:
            self._required_s += recording_s
        else:
            schedule.recording.spent_s += recording_s
        if usable:
            self._file(stage, samples, required=bool(owed) or appeared, appeared=appeared)
        if self._required and (not schedule.owing or not schedule.cheap or stage is not Stage.STEP):
            self.start_required()
        if self._optional and not self._running and schedule.batch_is_due(self._elapsed_s):
            self._start_optional()
        self._spool = Spool(self._seat.scratch, 0) if recorders else self._spool
        return samples

    def _take_samples(self, recorders: dict[int, Recorder], cpu_s: float) -> list[Sample]:
        held, wall_s = self._engine.held, time.perf_counter() - self._began_at
        taken = (one.sample(held[block], cpu_s / len(self._blocks), wall_s) for block, one in recorders.items())
        return [sample for sample in taken if sample]

    def _file(self, stage: Stage, samples: list[Sample], required: bool, appeared: bool) -> None:
        """Puts each sample with those that are required, with those that are optional, or with neither."""
        if stage is Stage.RESULT:
            self._required += samples
            return
        tries_result = required and self._result_may_read()
        if tries_result:
            echoes = (echo_of_result(one, self._engine.held[one.recording.block]) for one in samples)
            self._required += filter(None, echoes)
        worth_keeping = (appeared or stage is Stage.SETUP) and self._spool.size <= MOST_EARLIEST_BYTES
        if samples and (worth_keeping or tries_result) and len(self._earliest) < MOST_EARLIEST_ROUNDS:
            self._earliest.append(samples)
        if stage is Stage.SETUP:
            # What the survey cannot see into is no reason to repeat a long setup.
            self._required += samples if required and (self._survey.changed or self.schedule.cheap) else ()
        elif required:
            self._required += samples
        elif samples:
            backlog_s, backlog_bytes = self._backlog()
            self._optional_s = backlog_s + sum(one.cpu_s for one in samples)
            self._optional_bytes = backlog_bytes + self._spool.size
            self._optional += samples

    def start_required(self) -> None:
        samples, self._required = self._required, []
        for stage in Stage:  # apart, since what `setup` leaves behind would hide its loss from a `step`
            if batch := [one for one in samples if one.recording.stage is stage]:
                self._start(batch, awaited=True, budgeted=False)

    def flush(self, final: bool) -> None:
        """Blocks are about to leave, or the job to end: starts all that is worth waiting for."""
        schedule = self.schedule
        if self._look():
            schedule.found_residue()
        self.start_required()
        if self._optional and (final or schedule.repeating.left_s(self._elapsed_s) > 0):
            while self._optional and not schedule.worth_waiting(self._elapsed_s, self._optional_s):
                self._optional = self._optional[len(self._optional) // 2 + 1 :]
                self._optional_s = sum(one.cpu_s for one in self._optional)
            if self._optional:
                self._start_optional()

    def _start_optional(self) -> None:
        samples, self._optional = self._optional, []
        self._start(samples, self.schedule.worth_waiting(self._elapsed_s, self._optional_s), budgeted=True)

    def _start(self, samples: list[Sample], awaited: bool, budgeted: bool) -> None:
        schedule, stage = self.schedule, samples[0].recording.stage
        self._batches += 1
        number = self._batches
        examination = Examination(
            samples,
            [one for earliest in self._earliest for one in earliest],
            Residue.ARRAYS
            if self._survey.has_changed_arrays
            else Residue.PLAIN
            if schedule.has_residue
            else Residue.NONE,
            set(self._ignored[stage]),
            most_trials=6 if schedule.cheap else 2,
            descending=number % 2 == 0 if budgeted else True,
        )
        launcher = Launcher(self._seat, self.hurry if awaited else threading.Event(), schedule.start_s, self._loaded_at)
        self._running[number] = awaited
        self._running_required += not budgeted

        def examine() -> None:
            try:
                examination.carry_out(launcher.run)
            finally:
                self._later(self._judged, number, examination, launcher.cpu_s, budgeted)

        threading.Thread(target=examine, name="repeat", daemon=True).start()

    def _judged(self, number: int, examination: Examination, cpu_s: float, budgeted: bool) -> None:
        del self._running[number]
        self._running_required -= not budgeted
        stage = examination.samples[0].recording.stage
        self._ignored[stage] |= examination.ignored
        if examination.samples[0].after:
            self._echoed_whole = not any(one.outcome.stopped for one in examination.samples)
        self.schedule.repeating.spent_s += cpu_s if budgeted else 0.0
        for doubt in examination.doubts[: max(MOST_DOUBTS_SHOWN - self._doubts, 0)]:
            print(f"ebbtide: {doubt}. The job goes on, but hidden state cannot be ruled out there.")
        if examination.remark and not self._remarked:
            self._remarked = True
            print(f"ebbtide: {examination.remark}")
        self._doubts += len(examination.doubts)
        self.schedule.fruitless += budgeted and bool(examination.doubts)
        if examination.hidden and not self.failure:
            places = self._survey.changed or self._survey.opaque
            suspects = f" Suspects outside the state: {describe(places)}." if places else ""
            self.failure = (
                f"{HIDDEN_STATE}: {examination.hidden}.{suspects} A block that moves leaves such state behind, "
                "and the blocks of one worker share it. Keep whatever changes in the block's `state`."
            )
        self._on_judged(
            {"stage": stage.value, "samples": len(examination.samples), "cpu_s": cpu_s, "required": not budgeted}
        )
