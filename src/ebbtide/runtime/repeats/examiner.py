"""Queues a worker's samples, has them examined on background threads, and tells the user what was found."""

import threading
import time
from collections.abc import Callable, Collection

from ebbtide.job.engine import Stage
from ebbtide.job.values import checksum
from ebbtide.protocol.jobs import HIDDEN_STATE
from ebbtide.runtime.repeats.claims import Claimant
from ebbtide.runtime.repeats.examination import Examination
from ebbtide.runtime.repeats.launcher import Launcher
from ebbtide.runtime.repeats.recording import Sample
from ebbtide.runtime.repeats.schedule import Schedule
from ebbtide.runtime.repeats.survey import describe
from ebbtide.runtime.seat import Seat

MOST_EARLIEST_ROUNDS = 4
MOST_REMARKS = 3  # in a worker's log


class Examiner:
    """Its methods run on the worker's main thread. Each examination has a thread, which answers through `later`."""

    def __init__(
        self,
        seat: Seat,
        schedule: Schedule,
        claimant: Claimant,
        later: Callable[..., object],
        on_judged: Callable[[dict[str, object]], None],
    ) -> None:
        self.failure: str | None = None  # set once hidden state is found
        self.hurry = threading.Event()  # set while something waits for the repeats
        self.required: list[Sample] = []
        self.earliest: list[list[Sample]] = []  # the rounds in which residue appeared, to play before a warm run
        self.echoed_whole = False  # the latest trial of `result` got to its end in every block
        self.backlog_s, self.backlog_bytes = 0.0, 0  # of the optional samples that wait
        self._seat, self._schedule, self._later, self._on_judged = seat, schedule, later, on_judged
        self._claimant = claimant
        self._loaded_at = time.time() - seat.load_s
        self._optional: list[Sample] = []
        self._running = self._awaited = self._running_required = 0
        self._ignored: dict[Stage, set[str]] = {stage: set() for stage in Stage}
        self._batches = self._examinations = 0
        self._remarks: set[str] = set()

    @property
    def busy(self) -> bool:
        """Some sample that a move or the job's end has to wait for is not judged yet."""
        return bool(self.required or self._awaited)

    @property
    def judging(self) -> bool:
        """Some required repeat is under way."""
        return bool(self._running_required)

    @property
    def owes(self) -> bool:
        """Some required repeat is not judged yet, or not even recorded."""
        return bool(self.required or self._running_required) or self._schedule.owes

    def keep_as_earliest(self, samples: list[Sample]) -> None:
        if len(self.earliest) < MOST_EARLIEST_ROUNDS:
            self.earliest.append(samples)

    def keep_only(self, blocks: Collection[int]) -> None:
        self.earliest = [[one for one in samples if one.recording.block in blocks] for samples in self.earliest]

    def add_optional(self, samples: list[Sample]) -> None:
        self._optional += samples
        self.backlog_s += sum(one.cpu_s for one in samples)
        self.backlog_bytes += samples[0].spool.size
        self._schedule.took_optional()

    def start_required(self) -> None:
        samples, self.required = self.required, []
        for stage in Stage:  # apart, since what `setup` leaves behind would hide its loss from a `step`
            if batch := [one for one in samples if one.recording.stage is stage]:
                self._start(batch, required=True)

    def start_optional(self, elapsed_s: float | None = None) -> None:
        """Starts the optional samples that wait: at once, or, if the time is given, only when the schedule says."""
        if self._optional and (elapsed_s is None or (not self._running and self._schedule.batch_is_due(elapsed_s))):
            samples, self._optional, self.backlog_s, self.backlog_bytes = self._optional, [], 0.0, 0
            self._start(samples, required=False)

    def _start(self, samples: list[Sample], required: bool) -> None:
        schedule = self._schedule
        awaited = required or schedule.waits_for_optional
        self._batches += not required
        examination = Examination(
            samples,
            [one for earliest in self.earliest for one in earliest],
            schedule.residue,
            set(self._ignored[samples[0].recording.stage]),
            most_trials=6 if schedule.cheap else 2,
            descending=required or self._batches % 2 == 0,
        )
        launcher = Launcher(self._seat, self.hurry if awaited else threading.Event(), schedule.start_s, self._loaded_at)
        self._count(1, required, awaited)

        self._examinations += 1
        number, kind = self._examinations, self._kind(samples, required)

        def may_try(paths: list[str]) -> bool:
            """If the same values differ on many workers, as timings do, a few of them find out why."""
            return not schedule.wide or self._claimant.ask(number, checksum([ascii(paths).encode()]))

        def examine() -> None:
            try:
                if kind is None or self._claimant.ask(number, kind):
                    examination.carry_out(launcher.run, may_try)
                else:
                    examination.changed.update(examination.residue.places)  # so that no other block here owes one
            finally:
                self._later(self._judged, examination, launcher.cpu_s, required, awaited)

        threading.Thread(target=examine, name="repeat", daemon=True).start()

    def _kind(self, samples: list[Sample], required: bool) -> str | None:
        """What to claim, if anything. Block 0 often has duties of its own, so its required repeats are always made."""
        first, residue = samples[0].recording, self._schedule.residue
        stand_alone = {0, *(self._schedule.at_stake if first.stage is Stage.STEP else ())}
        if not self._schedule.wide or (required and any(one.recording.block in stand_alone for one in samples)):
            return None
        facts = (
            first.stage.value,
            first.echo,
            0 if required else self._batches,
            sorted(residue.places),
            sorted(residue.settled),
        )
        return checksum([ascii(facts).encode()])

    def _count(self, change: int, required: bool, awaited: bool) -> None:
        self._running += change
        self._running_required += change * required
        self._awaited += change * awaited

    def _judged(self, examination: Examination, cpu_s: float, required: bool, awaited: bool) -> None:
        self._count(-1, required, awaited)
        schedule, samples = self._schedule, examination.samples
        stage = samples[0].recording.stage
        self._ignored[stage] |= examination.ignored
        if samples[0].after:
            self.echoed_whole = not any(one.outcome.stopped for one in samples)
        if not required:
            schedule.repeating.spent_s += cpu_s or schedule.start_s  # a turn that was left to others counts too
            schedule.fruitless += bool(examination.doubts)
        elif stage is Stage.STEP:
            schedule.repeated(examination.changed)
        doubts = (
            f"{doubt}. The job goes on, but hidden state cannot be ruled out there." for doubt in examination.doubts
        )
        for remark in filter(None, (*doubts, examination.remark)):
            if remark not in self._remarks and len(self._remarks) < MOST_REMARKS:
                self._remarks.add(remark)
                print(f"ebbtide: {remark}")
        if examination.hidden and not self.failure:
            suspects = f" Suspects outside the state: {describe(schedule.residue.places)}." * bool(
                schedule.residue.places
            )
            self.failure = (
                f"{HIDDEN_STATE}: {examination.hidden}.{suspects} A block that moves leaves such state behind, "
                "and the blocks of one worker share it. Keep whatever changes in the block's `state`."
            )
        self._on_judged({"stage": stage.value, "samples": len(samples), "cpu_s": cpu_s, "required": required})
