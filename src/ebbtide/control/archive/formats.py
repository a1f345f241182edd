"""What is stored about an archived job (format 1).

In the checkpoint store, each object twice:

    jobs/<job>/ended-<leader>-<serial>   `StoredJob`: the job's records and its log
    archive/<name>/...                   the pages of the catalogue, which holds an `Entry` for each job

In the record store, whose use does not grow with the archive:

    archive/root        `ArchiveRecord`: the version of the catalogue that counts
    withdrawn/<job>     `WithdrawnRecord`: the job was deleted or brought back, and the catalogue may still list it
    erasing/<job>       `ErasingRecord`: the job was deleted, and its objects may still be there
    namesakes/<job>     the job is in the records, and the archive may hold a newer job of the same name

Where both stores know a job, the record store is right.
"""

from collections.abc import Iterable

from msgspec import Struct, structs

from ebbtide.control.core.diary import Archive
from ebbtide.control.core.records import Record
from ebbtide.protocol.api import JobSummary
from ebbtide.store.tree import Root


class Spending(Struct, frozen=True, gc=False):
    """A job's part of the bill."""

    job: str
    name: str
    slot_s: dict[int, float]  # slot-seconds held, by the start of each period


class Totals(Struct, frozen=True):
    """Sums over several jobs."""

    completed: int = 0
    failed: int = 0
    cancelled: int = 0
    stored_bytes: int = 0
    resizes: int = 0
    rollbacks: int = 0
    late: int = 0
    fixed_minutes: float = 0.0

    @property
    def jobs(self) -> int:
        return self.completed + self.failed + self.cancelled

    def changed(self, added: Iterable["Totals"] = (), removed: Iterable["Totals"] = ()) -> "Totals":
        rows = [structs.astuple(one) for one in (self, *added)]
        rows += [tuple(-value for value in structs.astuple(one)) for one in removed]
        return Totals(*map(sum, zip(*rows, strict=True)))


class Entry(Struct, frozen=True):
    """Enough of an ended job to list it, to count its cost and to delete it."""

    summary: JobSummary
    key: str  # of its `StoredJob`
    ended_at: float
    slot_s: dict[int, float]
    fixed_minutes: float

    @property
    def id(self) -> str:
        return self.summary.id

    @property
    def spending(self) -> Spending:
        return Spending(self.id, self.summary.name, self.slot_s)

    @property
    def totals(self) -> Totals:
        job = self.summary
        return Totals(
            completed=int(job.state == "completed"),
            failed=int(job.state == "failed"),
            cancelled=int(job.state == "cancelled"),
            stored_bytes=job.stored_bytes or 0,
            resizes=job.resizes,
            rollbacks=job.rollbacks,
            late=int(job.late is not None),
            fixed_minutes=self.fixed_minutes,
        )


class StoredJob(Struct, frozen=True):
    """All that the controller knew of a job. It repeats the entry, so that a lost catalogue can be rebuilt."""

    entry: Entry
    records: dict[str, bytes]  # as they were in the record store
    diary: Archive


class ArchiveRecord(Record):
    root: Root
    totals: Totals = Totals()
    first_ended_at: float | None = None  # of all the jobs in the catalogue


class WithdrawnRecord(Record):
    totals: Totals = Totals()  # what the job adds to the catalogue's totals, where that is known


class ErasingRecord(Record):
    quiet_at: float  # before this time, the job's processes may still be writing


class View(Struct, frozen=True):
    """The archive at one moment: a version of the catalogue, less the jobs for which that is out of date."""

    root: Root
    hidden: frozenset[str]


class Query(Struct, frozen=True):
    """Asks for the job with this id, or else for the newest of this name, if it was submitted after that time."""

    name: str
    submitted_after: float
    view: View
