"""Asks the workers, between checkpoints, whether a rank has needed another rank's file.

Such a rank may raise an error, crash, or wait for the file for ever, and so never reach the checkpoint at which that
would be seen. So the coordinator asks before it reports a failure of the job's, and now and then in a long round.
Only the notes of all ranks settle the question. A part of them can hide a clash, or show one that is not there.
"""

import math

from ebbtide.directory.sharing import Clash, find_clash
from ebbtide.protocol.peer import AskFileUses, FileUses, KeepOutput
from ebbtide.runtime.actions import CoordinatorAction, Send

ANSWER_S = 10.0  # a failure waits this long for a silent worker, and for the store to take the last output
LONG_ROUND_S = 2.0


class FileChecks:
    """One question at a time."""

    def __init__(self, out: list[CoordinatorAction]) -> None:
        self.unanswered: set[int] = set()  # the workers whose ranks' notes are missing
        self._out = out
        self._number = 0
        self._awaited: set[int] = set()
        self._keeping_output: set[int] = set()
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
            self._is_for_failure, self._keeping_output = True, set(members)
            self._ask(now, members)
            self._out.append(Send(members, KeepOutput(self._number)))
        awaited = self._awaited | self._keeping_output
        if all(now > self._silent_since.get(task, self._asked_at) + ANSWER_S for task in awaited):
            self._awaited, self._keeping_output = set(), set()
        return bool(self._awaited or self._keeping_output)

    def add(self, task: int, answer: FileUses) -> Clash | None:
        """Returns the clash, if all notes are now in and there is one."""
        self._silent_since.pop(task, None)
        if task not in self._awaited or answer.number != self._number:
            return None
        self._awaited.remove(task)
        if answer.uses is not None:
            self.unanswered.remove(task)
            self._answers.append(answer.uses)
        return None if self.unanswered else find_clash(self._answers, in_mid_step=not self._is_for_failure)

    def output_kept(self, task: int, number: int) -> None:
        if number == self._number:
            self._keeping_output.discard(task)

    def lose(self, task: int) -> None:
        self._awaited.discard(task)
        self._keeping_output.discard(task)

    def _ask(self, now: float, members: list[int]) -> None:
        self._number, self._asked_at, self._answers = self._number + 1, now, []
        self._awaited, self.unanswered = set(members), set(members)
        self._silent_since = {task: self._silent_since.get(task, now) for task in members}
        self._out.append(Send(members, AskFileUses(self._number)))
