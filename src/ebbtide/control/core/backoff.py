"""The restart back-off: what follows when a job's attempts keep breaking before they save anything.

Only the job's own crashes fail it soon. After trouble with machines, the network or a store, the job waits a little
longer before each new attempt, and saves sooner in it, so that it makes progress between the faults. But each attempt
may buy machines, so a job that they say they cannot start waits twice as long each time, and fails in the end.
So does one that they keep breaking before it gets any further. The counts are kept in the job's record.
"""

from collections.abc import Iterable, Sequence
from itertools import chain
from statistics import mode

from msgspec import structs

from ebbtide.control.core.records import JobRecord
from ebbtide.protocol.control import Blame

# A job may be killing itself, or the kernel may end it each time that it uses too much memory. So kills from an
# unknown source do fail it in the end, after this many times as many as its own crashes would.
KILLS_PER_CRASH = 5
# A job that stalls, or is slow to reach its crash, is billed for each try. So it gets fewer once they take this long.
COSTLY_S = 300.0
FEWEST_CRASHES = 3
PROMPT_RETRIES = 5
DELAY_STEP_S = 0.5
LONGEST_DELAY_S = 60.0
PROMPT_STARTS = 3
MOST_FAILED_STARTS = 12  # the pauses between them add up to 8.5 minutes
MOST_BREAKDOWNS = 40  # the pauses between them add up to 5 minutes
RESTORE_TRIES = 3  # of one checkpoint or fast copy, before the job turns to the next
MOST_FAILED_RESTORES = 2 * RESTORE_TRIES  # of its checkpoints. The pauses between them add up to 72 s
_SAVE_SOONER = 4  # each further broken attempt divides the time to the next checkpoint by this
_MOST_DIVISIONS = 4

SUSPECT_AFTER = 2  # failures; one may be bad luck, and the job recovers fastest where it was
BAR_AFTER = 3
MEMORY_S = 300.0  # a machine is no longer suspected this long after its last failure


def most_to_blame(blames: Iterable[Blame], default: Blame) -> Blame:
    """A crash counts against the job even if a machine was lost in the same attempt."""
    order: tuple[Blame, ...] = ("job", "kill", "machine")
    return min(blames, key=order.index, default=default)


def count_progress(record: JobRecord, iteration: int, is_program: bool) -> None:
    """The job has saved or copied this iteration."""
    if not (is_program and record.fruitless and iteration <= record.furthest):
        reset(record)


def reset(record: JobRecord) -> None:
    record.setbacks, record.fruitless, record.kills, record.fruitless_s = 0, 0, 0, 0.0
    record.failed_starts = record.failed_restores = record.breakdowns = 0


def reason_to_give_up(record: JobRecord, max_rollbacks: int) -> str | None:
    is_costly = record.fruitless >= FEWEST_CRASHES and record.fruitless_s >= COSTLY_S
    if record.fruitless >= max_rollbacks or is_costly:
        return f"gave up after {record.fruitless} rollbacks without progress"
    if record.kills >= KILLS_PER_CRASH * max_rollbacks:
        return f"gave up after its processes were killed {record.kills} times without progress"
    if record.failed_starts >= MOST_FAILED_STARTS:
        return f"gave up after {record.failed_starts} attempts in a row could not start"
    if record.failed_restores >= MOST_FAILED_RESTORES:
        return f"gave up after {record.failed_restores} attempts in a row could not restore its ranks"
    if record.breakdowns >= MOST_BREAKDOWNS:
        return f"gave up after machines or their links broke {record.breakdowns} attempts without progress"
    return None


def may_be_last_try(record: JobRecord, max_rollbacks: int) -> bool:
    """Whether one more crash or kill could fail the job."""
    worse = structs.replace(record, fruitless=record.fruitless + 1, kills=record.kills + 1, fruitless_s=COSTLY_S)
    return reason_to_give_up(worse, max_rollbacks) is not None


def delay_s(record: JobRecord, speed: float) -> float:
    """The real seconds for which the job waits, holding no machine, before its next attempt."""
    if record.failed_starts > PROMPT_STARTS:  # not shortened by `speed`, since hosts are mended in real time
        return 2.0 ** (record.failed_starts - PROMPT_STARTS)
    if record.failed_restores == RESTORE_TRIES - 1 and not record.copy:  # a mount may be late, and a save is at stake
        return LONGEST_DELAY_S
    if record.failed_restores > 1:
        return 4.0
    return min(max(record.setbacks - PROMPT_RETRIES, 0) * DELAY_STEP_S, LONGEST_DELAY_S) / speed


def save_every_s(record: JobRecord, usual_s: float) -> float:
    """The time between the job's checkpoints, which is shortened while its attempts keep breaking."""
    return usual_s / float(_SAVE_SOONER ** min(max(record.setbacks - 1, 0), _MOST_DIVISIONS))


class Suspects:
    """Finds machines that may be to blame, by the job's failed assignments on each. A new leader counts afresh."""

    def __init__(self) -> None:
        self._failures: dict[str, set[int]] = {}
        self._shunned: dict[tuple[int, frozenset[str]], list[str]] = {}  # each group, the likeliest first
        self._failed_at: dict[str, float] = {}
        self._blamed: set[str] = set()  # since the last call of `rank`

    def blame(self, assignment: int, machines: Iterable[str]) -> None:
        """All the failures under one assignment count as one."""
        for machine in machines:
            self._failures.setdefault(machine, set()).add(assignment)
            self._blamed.add(machine)

    def shun(self, assignment: int, machines: Sequence[str]) -> None:
        """One of these machines is certainly at fault. It is taken to be the one named most often, or else last."""
        self.blame(assignment, machines)
        self._shunned[assignment, frozenset(machines)] = list(dict.fromkeys(reversed(machines)))

    def rank(self, now: float) -> tuple[list[str], list[str]]:
        """The machines that the job should use last, and those that it should not use at all.

        One is barred from each group that was shunned, so no placement that has failed is repeated. When several
        machines fail it again and again with none shunned, the fault is probably the job's own, and none is barred.
        """
        if not self._failures:
            return [], []
        self._failed_at.update(dict.fromkeys(self._blamed, now))
        self._blamed.clear()
        for machine in [machine for machine, at in self._failed_at.items() if now - at > MEMORY_S]:
            del self._failures[machine], self._failed_at[machine]
            self._shunned = {key: group for key, group in self._shunned.items() if machine not in group}
        suspects = [machine for machine, failures in self._failures.items() if len(failures) >= SUSPECT_AFTER]
        groups, barred = list(reversed(self._shunned.values())), []
        while groups:
            barred.append(mode(chain.from_iterable(groups)))
            groups = [group for group in groups if barred[-1] not in group]
        if barred:
            return sorted(set(suspects).union(*self._shunned.values())), barred
        worst = [machine for machine in suspects if len(self._failures[machine]) >= BAR_AFTER]
        return suspects, worst if len(worst) == 1 else []
