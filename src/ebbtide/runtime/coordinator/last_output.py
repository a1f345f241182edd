"""Has the workers store what their ranks have printed since the last checkpoint, before a failure ends the attempt."""

from ebbtide.protocol.peer import KeepOutput
from ebbtide.runtime.actions import CoordinatorAction, Send

ANSWER_S = 10.0  # a failure waits this long for a silent worker, and for the store to take the last output


class LastOutput:
    def __init__(self, out: list[CoordinatorAction]) -> None:
        self._out = out
        self._excused: set[int] = set()
        self._silent_since: dict[int, float] = {}  # by worker, the time of the first question that it has not answered
        self._has_asked = False

    def asked(self, now: float, members: list[int]) -> None:
        """Probes count too, so that a stall is reported with no second wait for the worker that has caused it."""
        self._silent_since = {task: self._silent_since.get(task, now) for task in members}

    def answered(self, task: int) -> None:
        if not self._has_asked:
            self._silent_since.pop(task, None)

    def delays_failure(self, now: float, members: list[int]) -> bool:
        if not self._has_asked:
            self._has_asked = True
            self.asked(now, members)
            self._out.append(Send(members, KeepOutput(is_last=True)))
        awaited = self._silent_since.keys() - self._excused
        return any(now <= self._silent_since[task] + ANSWER_S for task in awaited)

    def stop_awaiting(self, task: int) -> None:
        """The worker has stored its output, or is lost."""
        self._excused.add(task)
