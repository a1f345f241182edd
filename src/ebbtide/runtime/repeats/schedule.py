"""Decides what a worker records, and when the recordings are repeated. It has no I/O and no clock of its own.

A job that leaves no residue pays for little more than the survey. When residue appears, every block on the worker
*owes* one repeat. That repeat is *required*: whatever it costs, the worker neither gives a block away nor lets the job
complete before it is judged. All other repeats are *optional*, and are taken for as long as the budgets below allow.
They find hidden state that shows only now and then.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from ebbtide.job.engine import Stage

SMALL_BYTES = 1 << 20  # an iteration up to this size is recorded whole, on the chance that it proves of interest
SETUP_BYTES = 64 << 20
MOST_BYTES = 512 << 20  # on disk, for one iteration's recordings. Beyond it only the first calls are compared
BACKLOG_BYTES = 32 << 20  # of optional recordings that wait
PROCESS_S = 0.3  # the processor time in which Python starts and imports NumPy
CHEAP_S = 1.0  # up to this, a repeat of all the worker's blocks is cheap
FIRST_GAP_S = 2.0  # between batches of optional repeats; it doubles
MOST_FRUITLESS = 2  # after this many, nothing waits for optional repeats
MOST_DEAR_ROUNDS = 3  # residue that keeps appearing in new places requires no more repeats than this, unless cheap


@dataclass
class Budget:
    """Seconds that may be spent: an allowance, and a share of the time for which the worker has run."""

    allowance_s: float
    share: float
    spent_s: float = 0.0

    def left_s(self, elapsed_s: float) -> float:
        return self.allowance_s + self.share * elapsed_s - self.spent_s


@dataclass(frozen=True)
class Order:
    """What to record in one round."""

    blocks: Sequence[int] = ()
    limit_bytes: int = SMALL_BYTES


class Schedule:
    """One worker's plan. Times are seconds since the worker's first round."""

    def __init__(self, load_s: float) -> None:
        self.looking = Budget(0.15, 0.002)  # the worker's own time, for surveys
        self.recording = Budget(0.05, 0.001)  # the worker's own time, for optional recordings
        self.repeating = Budget(2.0, 0.003)  # processor time at the lowest priority, for optional repeats
        self.owing: set[int] = set()
        self.steps = 0  # iterations that this worker has finished
        self.large = False  # an iteration does not fit in SMALL_BYTES
        self.has_residue = False
        self.block_recording_s = 0.0  # what recording one block's iteration last cost
        self.fruitless = 0  # how many optional batches have ended in doubt
        self.joined = False  # its blocks came from running workers, which had already judged them
        self._load_s = load_s
        self._first_calls_s = 0.0  # processor time that a fresh process spends once, as on compiling
        self._step_s = 0.0  # processor time of the latest iteration
        self._blocks: Sequence[int] = ()
        self._at_once = 0  # how many owing blocks fit in one recording; 0 while all do
        self._turn = self._rounds = 0
        self._batch_at_s = self._gap_s = FIRST_GAP_S

    @property
    def start_s(self) -> float:
        """What a fresh process costs before it repeats anything."""
        return PROCESS_S + self._load_s + self._first_calls_s

    @property
    def cheap(self) -> bool:
        return self.start_s + self._step_s <= CHEAP_S

    def take_blocks(self, blocks: Sequence[int]) -> None:
        if self.has_residue and len(self._blocks) == 1 < len(blocks):  # only now can two blocks spoil what they share
            self.owing.update(blocks)
        self._blocks = blocks
        self.owing.intersection_update(blocks)

    def order(self, stage: Stage, elapsed_s: float, backlog_s: float, backlog_bytes: int) -> Order:
        """`backlog_s` and `backlog_bytes` measure the optional samples that wait for a repeat."""
        if stage is not Stage.STEP:
            return Order(self._blocks, SETUP_BYTES if stage is Stage.SETUP else MOST_BYTES)
        if self.owing and self.steps:  # in its first iteration a worker is much like a fresh process
            return Order(sorted(self.owing)[: self._at_once or None], MOST_BYTES)
        if self.steps >= 2 and self.recording.left_s(elapsed_s) <= self.block_recording_s:
            return Order()
        affordable = self.repeating.left_s(elapsed_s) > self.start_s + backlog_s + self._step_s / len(self._blocks)
        room = affordable and backlog_bytes < BACKLOG_BYTES
        if not self.large:
            return Order(self._blocks if room or self.steps < 2 else ())
        if room and not backlog_bytes and (self.has_residue or self.checks_unseen):
            self._turn += 1
            return Order([self._blocks[self._turn % len(self._blocks)]], MOST_BYTES)
        return Order()

    @property
    def checks_unseen(self) -> bool:
        """One worker of each job repeats one iteration anyway, for state in installed packages, which is unseen."""
        return self.steps == 1 and 0 in self._blocks and self.cheap and not self.joined

    def should_look(self, elapsed_s: float) -> bool:
        return self.steps < 2 or self.looking.left_s(elapsed_s) > 0

    def overflowed(self, order: Order) -> bool:
        """The round did not fit. Returns whether its partial recordings are the best that can be had."""
        if order.limit_bytes == SMALL_BYTES:
            self.large = True
            return False
        if self.owing.isdisjoint(order.blocks) or len(order.blocks) == 1:
            return True
        self._at_once = len(order.blocks) // 2
        return False

    def found_residue(self) -> bool:
        """Residue has appeared in a new place. Returns whether that requires repeats."""
        if not self.has_residue:
            self.has_residue, self.recording.allowance_s = True, 0.5
        self._rounds += 1
        known = self.joined and self.steps < 2
        required = self.cheap or (not known and self._rounds <= MOST_DEAR_ROUNDS)
        if required:
            self.owing.update(self._blocks)
        return required

    def spent_on_first_calls(self, cpu_s: float) -> None:
        self._first_calls_s += cpu_s

    def ended(self, stage: Stage, cpu_s: float) -> None:
        if stage is Stage.SETUP:
            self.spent_on_first_calls(cpu_s / len(self._blocks))
        elif stage is Stage.STEP:
            if self.steps == 1:
                self.spent_on_first_calls(max(self._step_s - cpu_s, 0.0))
            self.steps, self._step_s = self.steps + 1, cpu_s

    def batch_is_due(self, elapsed_s: float) -> bool:
        """Whether to repeat the optional samples now. A process costs as much as many small repeats, so they gather."""
        if elapsed_s < self._batch_at_s and self.has_residue and not self.large:
            return False
        self._gap_s *= 2
        self._batch_at_s = elapsed_s + self._gap_s
        return True

    def worth_waiting(self, elapsed_s: float, repeats_s: float) -> bool:
        """Whether a move, or the job's end, should wait for optional repeats that take this long."""
        affordable = self.start_s + repeats_s <= max(CHEAP_S, self.repeating.share * elapsed_s)
        return affordable and not self.large and self.fruitless < MOST_FRUITLESS
