"""The part of a job's record that says which checkpoints it has, and where its next attempt would begin.

The record's fast copy always descends from its newest checkpoint. Whatever takes that checkpoint back drops the copy.
"""

from ebbtide.control.core.records import JobRecord
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.control import Broken, CopyRef

_MOST_RETURNS = 3  # a checkpoint that is all there may yet be damaged
_LINKS_BYTES = 2000  # so that the record always fits one write


class SavedWork:
    """Reads and changes those fields of the record. It has no state of its own, and `Job` writes the record."""

    def __init__(self, record: JobRecord, origin: CheckpointRef | None) -> None:
        self._record, self._origin = record, origin

    @property
    def resume_point(self) -> CheckpointRef | None:
        """The checkpoint from which a new attempt would begin. None stands for the job's setup."""
        return self._record.checkpoints[-1] if self._record.checkpoints else self._origin

    @property
    def oldest(self) -> CheckpointRef | None:
        """Whatever came before this checkpoint, and is not listed by it, may be deleted."""
        return self._record.checkpoints[0] if self._record.checkpoints else None

    @property
    def saved_iteration(self) -> int:
        return self.resume_point.iteration if self.resume_point else 0

    @property
    def copy(self) -> CopyRef | None:
        """The fast copy from which a new attempt would begin instead."""
        return copy if (copy := self._record.copy) and copy.holders else None

    @property
    def newest(self) -> CheckpointRef | None:
        """The newest whole boundary, of either level."""
        return self.copy.ref if self.copy else self.resume_point

    @property
    def saved(self) -> int | None:
        """The saved iteration that the job's owner is shown. It goes back only if the job has to start again."""
        record = self._record
        if record.set_aside is None:
            return record.saved
        return record.checkpoints[-1].iteration if record.checkpoints else None

    @property
    def restorable(self) -> list[CheckpointRef]:
        """Those of `readable` that hold states or a result."""
        return [ref for ref in self.readable if not (ref.ending and ref.ending.is_stop)]

    @property
    def readable(self) -> list[CheckpointRef]:
        """Where the job's files and printed output are, newest first. A missing one counts, so readers can name it."""
        record = self._record
        later = record.failed_ending, record.set_aside, record.missing, record.unrestored
        refs = *later, *reversed(record.checkpoints), self._origin
        return [ref for ref in refs if ref]

    @property
    def exit_status(self) -> int | None:
        """That of a program which has ended."""
        last = self._record.failed_ending or next(reversed(self._record.checkpoints), None)
        return last.ending.status if last and last.ending and not last.ending.is_stop else None

    @property
    def is_final(self) -> bool:
        """Whether the job can never run again. It has completed, or an earlier release has recorded its exit."""
        return any(ref.final for ref in self._record.checkpoints)

    @property
    def unused_libraries(self) -> tuple[str, ...]:
        """The libraries in the machines' fingerprint that have had no part in the job's saved state."""
        newest = self.newest or self._record.set_aside
        return newest.unused_libraries if newest else ()

    @property
    def keeps_later_data(self) -> bool:
        """Whether readers may still ask for output or states that are later than this attempt's beginning."""
        record = self._record
        begins_at = record.restore.iteration if record.restore else 0
        later = record.set_aside or record.missing or record.unrestored
        return later is not None or max(record.kept_output, default=0) > begins_at

    @property
    def owes_search(self) -> bool:
        """Whether the job has been resumed, and its last attempt may have stored more than is recorded."""
        return self._record.unsearched is not None and self._record.state == "queued"

    @property
    def saving_attempt(self) -> int | None:
        """The only attempt whose checkpoints may be recorded. No later one has had tasks."""
        return self._record.unsearched if self.owes_search else self._record.term

    def is_news(self, ref: CheckpointRef) -> bool:
        """The attempt number and the checkpoints are in one record, so an earlier attempt never winds the job back."""
        newest = self._record.failed_ending or self.resume_point
        return ref.term == self.saving_attempt and (newest is None or ref.rank > newest.rank)

    def add(self, ref: CheckpointRef) -> None:
        record = self._record
        record.checkpoints = [*(old for old in record.checkpoints if old.iteration < ref.iteration), ref][-2:]
        record.saved, record.may_turn_back = max(record.saved or 0, ref.iteration), False
        if record.copy and record.copy.ref.rank < ref.rank:  # one of the same boundary is quicker to restore
            record.copy = None
        if record.set_aside and (ref.final or ref.iteration >= record.set_aside.iteration):
            record.set_aside = None
        if record.missing and (ref.final or ref.iteration >= record.missing.iteration):
            record.missing = None
        if record.unrestored and (ref.final or ref.iteration >= record.unrestored.iteration):
            record.unrestored = None

    def turn_to_other(self, broken: Broken) -> CheckpointRef | None:
        """The resume point cannot be restored. Makes the job's older checkpoint its resume point, if it has one."""
        record = self._record
        if len(record.checkpoints) < 2:
            return None
        newest = record.checkpoints.pop()
        record.may_turn_back = not record.unrestored
        record.unrestored = record.unrestored or newest
        self.keep_output(newest.iteration, broken.output)
        record.copy = None
        return self.resume_point

    def turn_back(self) -> CheckpointRef | None:
        """The older checkpoint has failed too, so the cause lies elsewhere, and a resume begins from the newer."""
        record = self._record
        if newer := record.unrestored if record.may_turn_back else None:
            record.checkpoints.append(newer)
            record.unrestored = None
        return newer

    def lose_copy(self) -> None:
        self._record.copy = None
        self._record.lost_copies += 1

    def release_copy(self) -> None:
        """The job gives up its machines. The copy's manifest still lists what the job printed after its last save."""
        if copy := self._record.copy:
            self._record.copy = CopyRef(copy.ref, ())

    def begin_attempt(self) -> None:
        record = self._record
        record.restore, record.restore_copy = self.resume_point, self.copy
        record.iteration = self.newest.iteration if self.newest else 0

    def give_up(self, damaged: CheckpointRef, broken: Broken) -> None:
        record = self._record
        record.checkpoints.remove(damaged)
        record.copy = None
        if broken.is_missing and record.returns < _MOST_RETURNS:
            record.missing = record.missing or damaged
        self.keep_output(damaged.iteration, broken.output)

    def return_to(self, found: CheckpointRef) -> None:
        record = self._record
        record.checkpoints, record.missing, record.returns = [found], None, record.returns + 1
        record.copy = record.unrestored = None

    def set_aside(self) -> CheckpointRef | None:
        """The job cannot go on from its checkpoints. Returns the newest, which can be read or can start another job."""
        record = self._record
        refs = filter(None, (record.set_aside, record.unrestored, *record.checkpoints))
        record.set_aside, record.checkpoints = max(refs, key=lambda ref: ref.rank, default=None), []
        record.missing = record.unrestored = record.copy = None
        return record.set_aside

    def keep_output(self, iteration: int, links: bytes) -> None:
        """Readers may have seen the output before `iteration`, so the job's second computation does not replace it."""
        if 0 < len(links) <= _LINKS_BYTES and iteration > max(self._record.kept_output, default=0):
            self._record.kept_output[iteration] = links
