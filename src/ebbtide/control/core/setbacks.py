"""What follows when a job's terms keep breaking before they save anything.

Only the job's own crashes fail it soon. Trouble with machines, the network or a store never does: the job waits a
little longer before each new term, and saves sooner in it, so that it gets somewhere between the faults.
"""

from collections.abc import Iterable

from ebbtide.control.core.records import JobRecord
from ebbtide.protocol.control import Blame

# A job may be killing itself, or a supervisor may end it each time that it uses too much memory. So kills from an
# unknown source do fail it in the end, after this many times as many as its own crashes would.
KILLS_PER_CRASH = 5
# A job that stalls, or is slow to reach its crash, is billed for each try. So it gets fewer once they take this long.
COSTLY_S = 300.0
FEWEST_CRASHES = 3
PROMPT_RETRIES = 5
DELAY_STEP_S = 0.5
LONGEST_DELAY_S = 60.0
_HASTE = 4  # each further setback divides the time to the next checkpoint by this
_MOST_HASTY_STEPS = 4

SUSPECT_AFTER = 2  # failures; one may be bad luck, and the job recovers fastest where it was
BAR_AFTER = 3
MEMORY_S = 300.0  # a machine is forgiven this long after its last failure


def most_to_blame(blames: Iterable[Blame], default: Blame) -> Blame:
    """A crash counts against the job even if a machine was lost in the same term."""
    order: tuple[Blame, ...] = ("job", "kill", "machine")
    return min(blames, key=order.index, default=default)


def count(record: JobRecord, blame: Blame, lasted_s: float) -> None:
    """Counts one broken term. A job that got further than ever before is forgiven its earlier crashes."""
    if record.iteration > record.furthest:
        record.furthest, record.fruitless, record.kills, record.fruitless_s = record.iteration, 0, 0, 0.0
    elif blame == "job":
        record.fruitless_s += lasted_s
    record.setbacks += 1
    record.fruitless += blame == "job"
    record.kills += blame == "kill"


def forgive(record: JobRecord) -> None:
    record.setbacks, record.fruitless, record.kills, record.fruitless_s = 0, 0, 0, 0.0


def reason_to_give_up(record: JobRecord, max_rollbacks: int) -> str | None:
    is_costly = record.fruitless >= FEWEST_CRASHES and record.fruitless_s >= COSTLY_S
    if record.fruitless >= max_rollbacks or is_costly:
        return f"gave up after {record.fruitless} rollbacks without progress"
    if record.kills >= KILLS_PER_CRASH * max_rollbacks:
        return f"gave up after its processes were killed {record.kills} times without progress"
    return None


def delay_s(record: JobRecord) -> float:
    """How long the job waits, holding no machine, before its next term. In policy seconds."""
    return min(max(record.setbacks - PROMPT_RETRIES, 0) * DELAY_STEP_S, LONGEST_DELAY_S)


def save_every_s(record: JobRecord, usual_s: float) -> float:
    return usual_s / float(_HASTE ** min(max(record.setbacks - 1, 0), _MOST_HASTY_STEPS))


class Suspects:
    """Finds machines that may be to blame, by the job's failed assignments on each. A new leader counts afresh."""

    def __init__(self) -> None:
        self._failures: dict[str, set[int]] = {}
        self._failed_at: dict[str, float] = {}
        self._blamed: set[str] = set()  # since the last verdict

    def blame(self, assignment: int, machines: Iterable[str]) -> None:
        """All the failures under one assignment count as one."""
        for machine in machines:
            self._failures.setdefault(machine, set()).add(assignment)
            self._blamed.add(machine)

    def verdict(self, now: float) -> tuple[list[str], str | None]:
        """The machines that the job should use last, and the one that it should not use at all.

        When several machines fail it again and again, the fault is probably the job's own, and none is barred.
        """
        if not self._failures:
            return [], None
        self._failed_at.update(dict.fromkeys(self._blamed, now))
        self._blamed.clear()
        for machine in [machine for machine, at in self._failed_at.items() if now - at > MEMORY_S]:
            del self._failures[machine], self._failed_at[machine]
        suspects = [machine for machine, failures in self._failures.items() if len(failures) >= SUSPECT_AFTER]
        worst = [machine for machine in suspects if len(self._failures[machine]) >= BAR_AFTER]
        return suspects, worst[0] if len(worst) == 1 else None
