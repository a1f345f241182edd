"""Asks the workers, between checkpoints, whether a rank has needed another rank's file.

Such a rank may raise an error, crash, or wait for the file for ever, and so never reach the checkpoint at which that
would be seen. So the coordinator asks before it reports a failure of the job's, and now and then in a long round.
"""

import math

from ebbtide.directory.sharing import Clash, find_clash
from ebbtide.protocol.peer import AskFileUses, FileUses, KeepOutput
from ebbtide.runtime.actions import CoordinatorAction, Send

ANSWER_S = 10.0  # a failure is reported without the answer of a worker that has been silent for this long
LONG_ROUND_S = 2.0


class FileChecks:
    """One question at a time."""

    def __init__(self, out: list[CoordinatorAction]) -> None:
        self._out = out
        self._number = 0
        self._awaited: set[int] = set()
        self._silent_since: dict[int, float] = {}  # by worker, when it was first asked since it last answered
        self._answers: list[bytes] = []
        self._asked_at = -math.inf
        self._is_for_failure = False

    def review_round(self, now: float, age_s: float, members: list[int]) -> None:
        """Asks each time that the round has become half as old again."""
        if age_s >= LONG_ROUND_S and now - self._asked_at >= age_s / 3:
            self._ask(now, members)

    def delays_failure(self, now: float, members: list[int]) -> bool:
        if not self._is_for_failure:
            self._is_for_failure = True
            self._out.append(Send(members, KeepOutput()))
            self._ask(now, members)
        if all(now > self._silent_since.get(task, self._asked_at) + ANSWER_S for task in self._awaited):
            self._awaited.clear()
        return bool(self._awaited)

    def add(self, task: int, answer: FileUses | None) -> Clash | None:
        """With no answer, the task is lost. Returns the clash, if this was the last answer and there is one."""
        self._silent_since.pop(task, None)
        if task not in self._awaited or (answer and answer.number != self._number):
            return None
        self._awaited.remove(task)
        self._answers += [answer.uses] if answer else []
        return None if self._awaited else find_clash(self._answers, in_mid_step=not self._is_for_failure)

    def _ask(self, now: float, members: list[int]) -> None:
        self._number, self._asked_at, self._awaited, self._answers = self._number + 1, now, set(members), []
        self._silent_since = {task: self._silent_since.get(task, now) for task in members}
        self._out.append(Send(members, AskFileUses(self._number)))
