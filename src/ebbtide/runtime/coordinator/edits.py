"""Decides at which boundary a job takes each edit that `ebbtide put` has sent. See journal/steering-by-edits.md.

Edits are taken in order, while no rank runs: before the attempt's first round, or in a hold once every rank is frozen.
The ranks go on only when every member has answered. An attempt begins by sending all the edits that are due, since a
tree itself knows which it has, and since when: a save may outlive the coordinator that was to report that.

A Python job's iterations are the same in every attempt, so it takes an edit again at the recorded boundary. A program's
rounds are not, so that point could not be found again. A program is therefore saved as it takes an edit, and the
controller calls the edit taken only once that save is recorded. A restored program takes all edits before it runs.
"""

from ebbtide.protocol import peer
from ebbtide.protocol.control import Directive, Edit, Taken
from ebbtide.runtime.actions import CoordinatorAction, Note, Send
from ebbtide.store.edits import DueEdits


class Edits:
    """Owns how many edits the workers have been sent, and the outcomes that the controller has yet to record."""

    def __init__(self, attempt: int, is_program: bool, out: list[CoordinatorAction]) -> None:
        self.sent = 0
        self.unrecorded: dict[int, Taken] = {}  # by the edit's number
        self._attempt, self._is_program, self._out = attempt, is_program, out
        self._recorded: tuple[Edit, ...] = ()
        self._unanswered: set[int] = set()
        self._news: set[int] = set()  # the edits under way that some tree has lacked, or that have no outcome yet
        self._iteration = 0

    @property
    def are_under_way(self) -> bool:
        return bool(self._unanswered)

    def follow(self, directive: Directive) -> None:
        self._recorded = directive.edits
        known = {number: edit.taken for number, edit in enumerate(directive.edits, 1)} if self.unrecorded else {}
        self.unrecorded = {number: taken for number, taken in self.unrecorded.items() if known.get(number) != taken}

    def due(self, iteration: int) -> DueEdits:
        """The edits to take at the boundary before `iteration`."""
        due = {}
        for number, edit in enumerate(self._recorded[self.sent :], self.sent + 1):
            if edit.taken and edit.taken.is_dropped:
                continue
            if not self._is_program and iteration < (edit.taken.iteration if edit.taken else edit.not_before):
                break
            due[number] = edit.name, iteration
        return due

    def needs_save(self, iteration: int, saved_iteration: int) -> bool:
        """Whether a program has an edit that came after its last save, or gets one before `iteration`."""
        if not self._is_program:
            return False
        outcomes = (self.unrecorded.get(number, edit.taken) for number, edit in enumerate(self._recorded, 1))
        is_unsaved = any(taken and not taken.is_dropped and taken.iteration > saved_iteration for taken in outcomes)
        return is_unsaved or bool(self.due(iteration))

    def begin(self, iteration: int, members: list[int]) -> DueEdits:
        """Returns the edits that are due. The caller sends them to the members."""
        if due := self.due(iteration):
            self.sent, self._iteration, self._unanswered = max(due), iteration, set(members)
            self._news = {number for number in due if self._recorded[number - 1].taken is None}
            self._out.append(Note("editing", {"iteration": iteration, "edits": list(due)}))
        return due

    def send(self, iteration: int, members: list[int]) -> None:
        if due := self.begin(iteration, members):
            self._out.append(Send(members, peer.TakeEdits(due)))

    def add(self, task: int, answer: peer.EditsTaken) -> None:
        """A worker that cannot take an edit also fails the job, so the ranks never go on with a part of it."""
        if answer.dropped is not None:
            self.unrecorded = self.unrecorded | {answer.dropped: Taken(self._attempt, self._iteration, True)}
            return
        self._unanswered.remove(task)
        self._news.update(answer.new)
        if not self._unanswered:
            since = {number: answer.earlier.get(number, self._iteration) for number in self._news}
            self.unrecorded = self.unrecorded | {number: Taken(self._attempt, at) for number, at in since.items()}
