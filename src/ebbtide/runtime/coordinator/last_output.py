"""Has the workers store what their ranks have printed since the last checkpoint, before a failure ends the attempt."""

from ebbtide.protocol.peer import KeepOutput
from ebbtide.runtime.actions import CoordinatorAction, Send

ANSWER_S = 10.0  # a failure waits this long for a silent worker, and for the store to take the last output


class LastOutput:
    def __init__(self, out: list[CoordinatorAction]) -> None:
        self._out = out
        self._excused: set[int] = set()
        self._asked_at: float | None = None

    def delays_failure(self, now: float, members: list[int]) -> bool:
        if self._asked_at is None:
            self._asked_at = now
            self._out.append(Send(members, KeepOutput(is_last=True)))
        return not self._excused.issuperset(members) and now <= self._asked_at + ANSWER_S

    def stop_awaiting(self, task: int) -> None:
        """The worker has stored its output, is lost, or has long been silent."""
        self._excused.add(task)
