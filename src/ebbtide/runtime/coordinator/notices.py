"""What a job does about the cloud's notice that some of its machines will end. See journal/spot-notices.md.

The machine's agent tells the coordinator directly, so this works with no controller. Moving the job off the machine is
the controller's business. Here are the two things that only the coordinator can do:

- A job that is still on the machine saves, early in the notice and again near its end.
- A job that only a save still ties to the machine, since the store has yet to take its files, gives that up in time.
"""

from collections.abc import Iterable, Set
from dataclasses import dataclass, field

FIRST_SAVE_WITHIN_S = 5.0  # a move to free cores has begun by then, and a save would compete with it
# Each is a share of the notice, which is two minutes on EC2.
FIRST_SAVE_AT = 0.05  # if that is sooner
MOVE_TRUSTED_UNTIL = 0.5  # a move that is still under way after this may not end in time
LAST_PART = 0.25  # leaves time for a change of coordinator, which takes about three iterations


@dataclass
class _Notice:
    heard_at: float
    length_s: float

    def at(self, share: float) -> float:
        return self.heard_at + share * self.length_s


@dataclass
class Notices:
    """The tasks whose machines are about to end, and when."""

    _by_task: dict[int, _Notice] = field(default_factory=dict)

    def add(self, now: float, tasks: Iterable[int], left_s: float) -> None:
        """Agents repeat a notice until their machine ends. A second notice counts if it ends far sooner."""
        for task in tasks:
            if task not in self._by_task or now + left_s < self._by_task[task].at(1 - LAST_PART / 2):
                self._by_task[task] = _Notice(now, left_s)

    def covers(self, tasks: Iterable[int]) -> bool:
        return not self._by_task.keys().isdisjoint(tasks)

    def ending_soon(self, now: float) -> set[int]:
        return {task for task, notice in self._by_task.items() if now >= notice.at(1 - LAST_PART)}

    def calls_for_save(self, now: float, tasks: Set[int], staying: Set[int], saved_at: float, store_s: float) -> bool:
        """`staying` are the tasks that the job will have once any move has ended.

        The last checkpoint was copied at `saved_at`, and took `store_s` to store. The next may take twice as long.
        """
        for task in self._by_task.keys() & tasks:
            notice = self._by_task[task]
            first_at = min(notice.at(FIRST_SAVE_AT), notice.heard_at + FIRST_SAVE_WITHIN_S)
            if task not in staying:
                first_at = notice.at(MOVE_TRUSTED_UNTIL)
            last_at = max(first_at, min(notice.at(1 - LAST_PART), notice.at(1) - 2 * store_s))
            if saved_at < first_at <= now or saved_at < last_at <= now:
                return True
        return False
