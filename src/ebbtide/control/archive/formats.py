"""What is stored about an archived job (format 2).

In the checkpoint store, where each object is stored twice:

    jobs/<full id>/ended-<leader>-<serial>   `StoredJob`: the job's records and its log
    archive/<name>/...                       the pages of the catalogue, a tree that holds an `Entry` for each job
    owners/<deployment>.inherited            the keys of the jobs that it had archived before 0.5.0

In the record store, whose size does not grow with the archive:

    archive/root        `ArchiveRecord`: the current version of the catalogue
    withdrawn/<job>     `TombstoneRecord`: the job was deleted or restored, so its catalogue entry must be ignored
    erasing/<job>       `ErasingRecord`: the job was deleted, and some of its objects may remain
    erased/<full id>    `ErasedRecord`: they are gone, but a machine that is cut off may yet store more
    namesakes/<job>     the job's name is shadowed: the archive may hold a newer job of the same name

If both stores hold a job, the record store's version is the valid one.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct, field, structs

from ebbtide.control.core.callers import Caller
from ebbtide.control.core.job_log import LogSnapshot
from ebbtide.control.core.records import Record
from ebbtide.model.lateness import SHORTEST_JUDGED_S
from ebbtide.protocol.api import OPERATOR_NAME, JobSummary
from ebbtide.store.tree import Root


class Spending(Struct, frozen=True, gc=False):
    """A job's part of the bill."""

    job: str
    name: str
    slot_s: dict[int, float]  # slot-seconds held, by the start of each period
    workers: int = 0  # its fixed size; 0 in the catalogue rows of release 0.3.0, which also lack the next two
    fixed_minutes: dict[int, float] = {}  # by period: its machine-minutes at fixed size, with its part of idle cores
    fixed_bill: float = 0.0  # the same in all, with boots and started minutes
    packing: float = 0.0  # the cores that those count for each worker; 0 if the job was taken to have its own machines
    is_too_short: bool = False  # for a verdict on its saving
    owner: str = OPERATOR_NAME
    machine_slots: float = 0.0  # the average size of its machines; 0 if it was not recorded


def apportion(total: float, weights: Mapping[int, float]) -> dict[int, float]:
    """Splits a total over periods in proportion to their weights, where its true split was not recorded."""
    whole = sum(weights.values())
    return {period: total * weight / whole for period, weight in weights.items()} if total and whole else {}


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
    unjudged_minutes: float = 0.0  # the part of those that is of jobs too short for a verdict

    @property
    def jobs(self) -> int:
        return self.completed + self.failed + self.cancelled

    def changed(self, added: Iterable["Totals"] = (), removed: Iterable["Totals"] = ()) -> "Totals":
        rows = [structs.astuple(one) for one in (self, *added)]
        rows += [tuple(-value for value in structs.astuple(one)) for one in removed]
        return Totals(*map(sum, zip(*rows, strict=True)))


class Entry(Struct, frozen=True):
    """A job's row in the catalogue: enough to list the job, to count its cost and to delete it."""

    summary: JobSummary
    key: str  # of its `StoredJob`
    ended_at: float
    slot_s: dict[int, float]
    fixed_minutes: float  # `Spending.fixed_bill`
    fixed_by_period: dict[int, float] = {}  # `Spending.fixed_minutes`
    packing: float = 0.0
    is_too_short: bool = False  # stored, since the totals that an earlier release summed count no job as that
    last_attempt: int = 0  # of which a rebuild has found a trace. The job's records may be from before a resume
    machine_slots: float = 0.0

    @property
    def id(self) -> str:
        return self.summary.id

    @property
    def full_id(self) -> str:
        return self.key.split("/")[1]

    @property
    def spending(self) -> Spending:
        fixed = self.fixed_by_period or apportion(self.fixed_minutes, self.slot_s)
        job, bill = self.summary, self.fixed_minutes
        short = self.is_too_short or 0 < job.time_s < SHORTEST_JUDGED_S  # earlier releases stored a time at most
        rest = self.packing, short, job.owner, self.machine_slots
        return Spending(job.id, job.name, self.slot_s, job.limits.workers, fixed, bill, *rest)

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
            unjudged_minutes=self.fixed_minutes if self.is_too_short else 0.0,
        )


class StoredJob(Struct, frozen=True):
    """All that the controller knew about a job. It repeats the entry, so that a lost catalogue can be rebuilt."""

    entry: Entry
    records: dict[str, bytes]  # as they were in the record store
    log: LogSnapshot = field(name="diary")  # its name in format 1
    owner: str = ""  # the deployment, since several may share a store
    unread_log: str | None = None  # the key of an older part of its log, which was missing when it was archived


class ArchiveRecord(Record):
    """Points to the current version of the catalogue. A new version takes effect when this record is committed."""

    root: Root
    totals: Totals = Totals()
    first_ended_at: float | None = None  # of all the jobs in the catalogue
    missing: int = 0  # jobs that a lost catalogue listed, and whose objects have not been found since
    accepts_loss: bool = False  # the operator has accepted a loss, and the rebuild for that is not recorded yet
    unlisted: tuple[str, ...] = ()  # the full ids of the jobs of which that rebuild found data, and no usable records
    last_key: str = ""  # of the `StoredJob` that ended last. A store from before its end lacks it
    sought: tuple[str, ...] = ()  # those of lost catalogues, since an older store's deleted jobs can make up `missing`
    searches_until: float = 0.0  # after a lost catalogue, since any job that was found may be in an older version

    @property
    def least_missing(self) -> int:
        return max(self.missing, len(self.sought))


class TombstoneRecord(Record):
    """Hides a job's catalogue entry, until an update of the catalogue removes or replaces that entry."""

    totals: Totals = Totals()  # what the job adds to the catalogue's totals, where that is known


class ErasingRecord(Record):
    """Marks a deleted job whose objects have yet to be removed. Its id cannot be used again meanwhile."""

    quiet_at: float  # before this time, the job's processes may still be writing
    incarnation: str = ""


class ErasedRecord(Record):
    """Marks a deleted job whose folder will be emptied again."""

    looks_at: list[float]


class View(Struct, frozen=True):
    """The archive at one moment: a version of the catalogue, and the jobs whose entries in it must be ignored."""

    root: Root
    hidden: frozenset[str]


class Query(Struct, frozen=True):
    """Asks for the job with this id, or else for the newest job of this name submitted after `submitted_after`."""

    name: str
    submitted_after: float
    view: View
    caller: Caller | None = None  # the name means only this caller's jobs
