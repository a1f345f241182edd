"""The machines that may be the reason why one job's processes keep failing."""

from collections.abc import Iterable

SUSPECT_AFTER = 2  # failures; one may be bad luck, and the job recovers fastest where it was
BAR_AFTER = 3
MEMORY_S = 300.0  # a machine is forgiven this long after its last failure


class Suspects:
    """Counts, for each machine, the job's assignments that failed there. A new leader starts the count again."""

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
