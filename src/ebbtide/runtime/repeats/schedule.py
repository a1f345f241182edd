"""Decides what a worker records, and which recordings it must have judged. It has no I/O and no clock of its own.

A job that leaves no residue pays for little more than the survey. Residue puts the worker in *debt*, which falls due
once the residue could matter. Some blocks then *owe* a repeat:

- When blocks move, and after a restore, every block with residue does, once. No block stands for another.
- If blocks share the residue, or if a crash could destroy the only trace of it, a sample of the blocks does.

Such a repeat is *required*: whatever it costs, the worker neither gives a block away nor lets the job complete before
it is judged. All other repeats are *optional*, and are taken as far as the budgets allow. They find hidden state that
shows only now and then.

A job is *cheap* if repeating all of its blocks costs next to nothing. Its debts fall due at once, for every block.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from ebbtide.job.engine import Stage
from ebbtide.runtime.repeats.survey import Place, Residue

SMALL_BYTES = 1 << 20  # an iteration up to this size is recorded whole, on the chance that it proves of interest
SETUP_BYTES = 16 << 20
MOST_BYTES = 1 << 30  # on disk, for one iteration's recordings. Beyond it only the first calls are compared
BACKLOG_BYTES = 32 << 20  # of optional recordings that wait
PROCESS_S = 0.3  # the processor time in which Python starts and imports NumPy
CHEAP_STEP_S, CHEAP_START_S = 0.03, 1.5  # processor time, for a worker's iteration and for a fresh process
ALL_BLOCKS_S = 0.25  # if an iteration takes longer, only a sample of the blocks owe a repeat
SPREAD_ITERATIONS = 8  # before a move, a large job records its blocks over this many, so that none of them stalls
FIRST_GAP_S = 2.0  # between batches of optional repeats; it doubles
MOST_FRUITLESS = 2  # once this many optional batches have ended in doubt, nothing waits for another
MOST_COSTLY_DEBTS = 3  # residue that keeps appearing in new places has no more debts paid than this, unless cheap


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
        self.looking = Budget(0.15, 0.001)  # the worker's own processor time, for surveys
        self.recording = Budget(0.05, 0.001)  # the worker's own time, for optional recordings
        self.repeating = Budget(0.0, 0.003)  # processor time at the lowest priority, for optional repeats
        self.residue = Residue()
        self.owing: set[int] = set()
        self.at_stake: set[int] = set()  # the blocks that have owed a repeat of their own, for a move or a restore
        self.steps = 0  # iterations that this worker has finished
        self.large = False  # an iteration does not fit in SMALL_BYTES
        self.wide = False  # the job has so many workers that a few of them stand for the rest
        self.joined = False  # its blocks came from running workers, which had already judged them
        self.restored = False  # its blocks came from a checkpoint
        self.fleeting = False  # some residue would not appear again after a restore, so no checkpoint may outrun it
        self.exposed = False  # a block has left its residue behind, or is about to, or the residue is a likely fault
        self.block_recording_s = 0.0  # what recording one block's iteration last cost
        self.fruitless = 0  # how many optional batches have ended in doubt
        self._load_s = load_s
        self._first_calls_s = 0.0  # processor time that a fresh process spends once, as on compiling
        self._step_s = 0.0  # processor time of an iteration; before the first, of the setup
        self._blocks: Sequence[int] = ()
        self._unsampled: set[int] = set()
        self._unchecked: set[int] = set()  # the blocks with residue that no repeat of their own has covered
        self._arrived_at: dict[int, int] = {}  # the value of `steps` when a block came from another running worker
        self._in_debt = self._moving = self._repeated_unseen = False
        self._debts = self._turn = 0
        self._spread = 0  # how many owing blocks to record in one iteration, while a move waits for them; or 0
        self._at_once = 0  # how many owing blocks fit in one recording; 0 while all do
        self._batch_at_s = self._gap_s = FIRST_GAP_S

    @property
    def start_s(self) -> float:
        """What a fresh process costs before it repeats anything."""
        return PROCESS_S + self._load_s + self._first_calls_s

    @property
    def checking_s(self) -> float:
        """What it costs to repeat an iteration of all the blocks."""
        return self.start_s + self._step_s

    @property
    def cheap(self) -> bool:
        return not (self.large or self.wide) and self._step_s <= CHEAP_STEP_S and self.start_s <= CHEAP_START_S

    @property
    def matters(self) -> bool:
        """Whether the residue could have changed the answer. If not, each block is just like a rank of `mpiexec`."""
        return self.cheap or self.exposed or self.shares_residue

    @property
    def shares_residue(self) -> bool:
        return bool(self.residue.shared) and len(self._blocks) > 1

    @property
    def owes(self) -> bool:
        return bool(self.owing) or (self._in_debt and self.matters) or (self._moving and bool(self._unchecked))

    @property
    def gathers(self) -> bool:
        """Whether the required samples should wait for those of the next iteration, to share a process with them."""
        return self.owes and (self.cheap or bool(self._spread))

    def take_blocks(self, blocks: Sequence[int]) -> None:
        before, self._blocks = self._blocks, blocks
        arrivals = set(blocks).difference(before) if before or self.joined else set()
        self._arrived_at |= dict.fromkeys(arrivals, self.steps)
        self._in_debt |= len(before) == 1 and self.shares_residue
        self._moving |= bool(arrivals) and self.shares_residue  # the blocks that were here have new company
        self.owing.intersection_update(blocks)
        self._unchecked.intersection_update(blocks)

    def expect_move(self) -> None:
        """Blocks are about to leave. Those that stay are repeated with them, to spare later moves a process."""
        self.exposed = self._moving = True

    def found(self, residue: Residue, settled_float: bool = False) -> None:
        """The survey has learnt something new. A float that has just settled is worth a probe, and so a new debt."""
        before, self.residue = self.residue, residue
        self.fleeting |= bool(residue.settled)
        self.exposed |= self.fleeting
        # What a block leaves in its first iteration here, it has also left on the worker that judged it and sent it.
        settled_in = [block for block in self._blocks if self.steps - self._arrived_at.get(block, -2) >= 2]
        self._unchecked.update(
            block
            for block in settled_in
            if residue.shared != before.shared or residue.by_block.get(block) != before.by_block.get(block)
        )
        if residue.places != before.places or (settled_float and not self.joined):
            self._in_debt |= self.cheap or (bool(settled_in) and self._debts < MOST_COSTLY_DEBTS)

    def repeated(self, changed: Collection[Place]) -> None:
        """The sampled blocks' repeats have changed these places. Any other shared place is some other block's doing."""
        if any(place not in changed for place in self.residue.plain & self.residue.shared):
            self.owing.update(self._unsampled.intersection(self._blocks))
        self._unsampled = set()

    def order(self, stage: Stage, elapsed_s: float, backlog_s: float, backlog_bytes: int) -> Order:
        """`backlog_s` and `backlog_bytes` measure the optional samples that wait for a repeat."""
        if stage is not Stage.STEP:
            return Order(self._blocks, SETUP_BYTES if stage is Stage.SETUP else MOST_BYTES)
        if not self.steps:  # in its first iteration a worker is much like a fresh process, so it owes nothing yet
            return Order(self._blocks)
        self._call_in_debts()
        if self.owing:
            return Order(sorted(self.owing)[: self._at_once or None][: self._spread or None], MOST_BYTES)
        self._spread = 0
        if self.steps > 1 and self.recording.left_s(elapsed_s) <= self.block_recording_s:
            return Order()
        affordable = self.repeating.left_s(elapsed_s) > self.start_s + backlog_s + self._step_s / len(self._blocks)
        if self.cheap:
            return Order(self._blocks if (affordable and backlog_bytes < BACKLOG_BYTES) or self.steps == 1 else ())
        if affordable and not backlog_bytes and self.wants_optional:
            self._turn += 1
            return Order([self._blocks[self._turn % len(self._blocks)]], MOST_BYTES)
        return Order()

    def _call_in_debts(self) -> None:
        due = self._in_debt and self.matters
        if self._unchecked and (self._moving or (due and self.restored)):
            if self.large and not self.restored:  # a restored job might end before its last block was recorded
                self._spread = -(-len(self._unchecked) // SPREAD_ITERATIONS)
            self.at_stake |= self._unchecked
            self.owing |= self._unchecked
            self._unchecked, self._unsampled = set(), set()
        elif due:
            self.owing.update(sample := self.sample())
            self._unsampled = set(self._blocks).difference(sample)
            if not self.wide:  # in a wide job the sample may be left to other workers
                self._unchecked.difference_update(sample)
        self._debts += due
        self._in_debt &= not due
        self._moving = False

    def sample(self) -> Sequence[int]:
        """The blocks whose repeats can stand for all: one for each way in which caches have changed."""
        blocks, residue = self._blocks, self.residue
        if self._step_s <= ALL_BLOCKS_S and not self.large:
            return blocks
        kinds = {residue.by_block.get(block): block for block in reversed(blocks)}
        # Of the blocks that share an array, the last to write it finds it as it left it.
        return sorted({*kinds.values(), *(blocks[-1:] if residue.shared - residue.plain else ())})

    @property
    def wants_optional(self) -> bool:
        """With no residue, one worker of a job still repeats once, for state that installed packages keep unseen."""
        return bool(self.residue.places) or (self.steps > 0 and 0 in self._blocks and not self._repeated_unseen)

    def took_optional(self) -> None:
        self._repeated_unseen = True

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

    def spent_on_first_calls(self, cpu_s: float) -> None:
        self._first_calls_s += cpu_s

    def ended(self, stage: Stage, cpu_s: float) -> None:
        """A round has taken this much processor time."""
        if stage is Stage.SETUP:
            self.spent_on_first_calls(cpu_s / len(self._blocks))
        elif self.steps == 1:
            self.spent_on_first_calls(max(self._step_s - cpu_s, 0.0))
        self._step_s = cpu_s if self.steps < 2 else 0.9 * self._step_s + 0.1 * cpu_s
        self.steps += stage is Stage.STEP
        # Counters and the like are what shows only now and then, so a cheap job that has some is watched for longer.
        generous = self.cheap and bool(self.residue.plain)
        self.recording.allowance_s = 0.5 if generous else 0.05
        self.repeating.allowance_s = 2.0 if generous else self.start_s + 0.1 if self.cheap else 0.0

    def batch_is_due(self, elapsed_s: float) -> bool:
        """Whether to repeat the optional samples now. A process costs as much as many small repeats, so they gather."""
        if elapsed_s < self._batch_at_s and self.residue.places and self.cheap:
            return False
        self._gap_s *= 2
        self._batch_at_s = elapsed_s + self._gap_s
        return True

    @property
    def waits_for_optional(self) -> bool:
        """Whether a move, or the job's end, should wait for optional repeats."""
        return self.cheap and self.fruitless < MOST_FRUITLESS
