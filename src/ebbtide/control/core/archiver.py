"""Moves ended jobs from memory and the record store to the archive, and takes back those that are changed again.

    ended -> swept of older checkpoints -> stored, and listed in a new catalogue -> catalogue recorded -> records gone

A job leaves the records only after a catalogue that lists it is recorded, so it can always be found. While the
checkpoint store is down or full, ended jobs stay where they are. `control.archive.formats` describes what is stored.
"""

import math
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import islice

from msgspec import structs

from ebbtide.control.archive.formats import ArchiveRecord, Entry, Query, StoredJob, Totals, View, WithdrawnRecord
from ebbtide.control.core import records as stored
from ebbtide.control.core.chores import (
    CollectPages,
    DeleteKeys,
    Departure,
    Failed,
    Outcome,
    RebuildArchive,
    UpdateArchive,
    Updated,
    Usage,
)
from ebbtide.control.core.clearing import RETRY_S, Clearing
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.storage import Storage
from ebbtide.protocol.api import JobSummary
from ebbtide.store.tree import Root

LINGER_S = 5.0  # for the last of a job's printed lines to come in, and its processes to go
JOBS_AN_UPDATE = 64
READERS_S = 30.0  # how long the pages of a replaced version stay, for those who are still reading it
_UPDATE_EVERY_S = 2.0  # unless a whole update's worth of jobs waits
_ROOT = "archive/root"
_JOB_ID = re.compile(r"j[0-9a-f]{10}")


class Archiver:
    """Decides which jobs are in the archive.

    `describe` gives a job's summary and its cost at fixed size, and `load` builds a job from its records.
    """

    def __init__(
        self,
        outbox: Outbox,
        loaded: stored.Loaded,
        stem: str,
        jobs: dict[str, Job],
        storage: Storage,
        describe: Callable[[float, Job], tuple[JobSummary, float]],
        load: Callable[[str, stored.SpecRecord, stored.Loaded], Job],
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._storage = storage
        self._describe = describe
        self._load = load
        # The folder has a name of its own, since two deployments may be given the same bucket.
        self.record = loaded.folder("archive", ArchiveRecord).get("root") or ArchiveRecord(Root(f"archive/{stem}"))
        self.ended: dict[str, Job] = {}  # those that are still in memory
        self.sweeps = Clearing(outbox, self._swept)
        self._withdrawn = loaded.folder("withdrawn", WithdrawnRecord)
        self._namesakes = set(loaded.folder("namesakes", stored.Record))
        self._ready: dict[str, Job] = {}
        self._leaving: dict[str, Job] = {}
        self._under_way: UpdateArchive | RebuildArchive | None = None
        self._updated: Updated | None = None
        self._updated_at = self._retry_at = -math.inf
        self._damaged = False
        self._collected = Root("")
        self._to_collect: tuple[Root, float] | None = None

    @property
    def totals(self) -> Totals:
        """Over the archived jobs. After a crash they may be too low for a moment, but never too high."""
        return self.record.totals.changed(removed=(record.totals for record in self._withdrawn.values()))

    def view(self) -> View:
        """The jobs that are only in the archive."""
        return View(self.record.root, frozenset([*self._jobs, *self._withdrawn]))

    def query(self, name: str, in_memory: Job | None) -> Query | None:
        """What to ask the catalogue about an id or a name. None if `in_memory`, the best match here, is the answer."""
        if self.record.root.page is None or name in self._jobs:
            return None
        if in_memory and in_memory.id not in self._namesakes and not _JOB_ID.fullmatch(name):
            return None
        after = in_memory.submitted.submitted_at if in_memory else -math.inf
        return Query(name, after, View(self.record.root, frozenset(self._withdrawn)))

    def still_holds(self, asked: Query | None, found: Entry | None, now_asked: Query | None) -> bool:
        """Whether the answer to an earlier query is also the answer to the present one."""
        if asked is None or now_asked is None:
            return now_asked is None and found is None
        same = (asked.view.root, asked.submitted_after) == (now_asked.view.root, now_asked.submitted_after)
        return same and not (found and found.id in self._withdrawn)

    def is_storing(self, job: str) -> bool:
        """Whether an object of this job may be written at any moment."""
        chore = self._under_way
        return isinstance(chore, UpdateArchive) and any(each.job.entry.id == job for each in chore.add)

    def keep(self, job: Job, since: float) -> None:
        """Takes charge of an ended job that is in the records."""
        self.release(job.id)
        self.ended[job.id] = job
        self.sweeps.add(job.id, job.record.keep_from, since + LINGER_S)

    def release(self, job: str) -> None:
        """The job runs again, or is deleted."""
        self.sweeps.drop(job)
        for stage in (self.ended, self._ready, self._leaving):
            stage.pop(job, None)

    @contextmanager
    def lending(self, now: float, archived: Iterable[tuple[Entry, StoredJob]]) -> Iterator[None]:
        """Puts archived jobs in memory for one command. Those that it changes stay, and are recorded again."""
        lent = {entry.id: (self._revive(entry, job), entry) for entry, job in archived}
        self._jobs.update((id, job) for id, (job, _) in lent.items())
        try:
            yield
        finally:
            for job, entry in lent.values():
                if self._outbox.backlog(job.id):
                    self._recall(now, job, entry)
                else:
                    del self._jobs[job.id]

    def _revive(self, entry: Entry, archived: StoredJob) -> Job:
        loaded = stored.Loaded(archived.records)
        job = self._load(entry.id, loaded.folder("specs", stored.SpecRecord)[entry.id], loaded)
        job.diary.restore(archived.diary, job.record.resizes)
        self._storage.usage[job] = Usage(entry.summary.stored_bytes or 0)
        return job

    def _recall(self, now: float, job: Job, entry: Entry) -> None:
        """Puts an archived job back in the records, in the same atomic write as the change that was just made to it."""
        for key, record in _records_of(job).items():
            self._outbox.write(job.id, key, record)
        self.withdraw(job.id, entry.totals)
        self._mark_namesake(job.id)
        job.diary.save_all()
        self._outbox.note("recalled", job=job.id)
        if job.ended:
            self.keep(job, now)

    def withdraw(self, job: str, totals: Totals | None = None) -> None:
        """Hides whatever entry the catalogue has for the job, until an update can remove it."""
        if totals or job not in self._withdrawn:
            self._withdrawn[job] = WithdrawnRecord(totals or Totals())
            self._outbox.write(job, f"withdrawn/{job}", self._withdrawn[job])

    def remove(self, job: Job) -> None:
        """Takes an ended job out of memory and the records."""
        self.release(job.id)
        del self._jobs[job.id]
        for key in _records_of(job):
            self._outbox.write(job.id, key, None)
        if job.id in self._namesakes:
            self._namesakes.remove(job.id)
            self._outbox.write(job.id, f"namesakes/{job.id}", None)
        job.diary.erase()

    def found_damaged(self, root: Root) -> None:
        """Both copies of one of this version's pages are lost, so the catalogue is to be rebuilt."""
        self._damaged |= root == self.record.root

    def done(self, now: float, chore: UpdateArchive | RebuildArchive | CollectPages, outcome: Outcome) -> None:
        if isinstance(outcome, Updated):
            self._updated = outcome
        elif isinstance(chore, CollectPages):
            if isinstance(outcome, Failed):
                self._collected = Root("")
        else:
            self._damaged |= isinstance(outcome, Failed) and outcome.damaged
            self._ready, self._leaving = self._ready | self._leaving, {}
            self._under_way, self._retry_at = None, now + RETRY_S

    def advance(self, now: float, erasing: Iterable[str]) -> None:
        """Call it only within a step, since it seals the outbox. `erasing` are deleted jobs that may have objects."""
        if self._updated:
            self._record_update(now, self._updated)
        self.sweeps.advance(now)
        self._collect(now)
        if self._under_way or now < self._retry_at:
            return
        waiting = len(self._ready) + len(self._withdrawn)
        if self._damaged:
            self._under_way = RebuildArchive(View(self.record.root, self.view().hidden.union(erasing)))
        elif waiting >= JOBS_AN_UPDATE or (waiting and now >= self._updated_at + _UPDATE_EVERY_S):
            self._leaving = {id: self._ready.pop(id) for id in list(islice(self._ready, JOBS_AN_UPDATE))}
            remove = list(islice((id for id in self._withdrawn if id not in self._leaving), 16 * JOBS_AN_UPDATE))
            add = [self._departure(now, job) for job in self._leaving.values()]
            self._under_way = UpdateArchive(self.record, add, remove)
        else:
            return
        self._outbox.batch.chores.append(self._under_way)

    def _swept(self, now: float, id: str, kept_bytes: int) -> None:
        job = self._ready[id] = self.ended[id]
        self._storage.usage[job] = Usage(kept_bytes)

    def _departure(self, now: float, job: Job) -> Departure:
        summary, fixed_minutes = self._describe(now, job)
        key = f"jobs/{job.id}/ended-{self._outbox.leader}-{self._outbox.serial()}"
        entry = Entry(summary, key, job.record.ended_at or now, job.seating.slot_seconds(now), fixed_minutes)
        return Departure(StoredJob(entry, _encoded(job), job.diary.archive()), job.record.archive)

    def _record_update(self, now: float, updated: Updated) -> None:
        """In three parts, so that after a crash anywhere each job is found, and counted at most once."""
        chore, outbox, leaving = self._under_way, self._outbox, self._leaving
        self._under_way, self._updated, self._updated_at, self._leaving = None, None, now, {}
        newest = {entry.summary.name: entry.summary.submitted_at for entry in sorted(updated.added, key=_submitted_at)}
        for job in self._jobs.values() if newest else ():
            if job.submitted.submitted_at < newest.get(job.spec.name, -math.inf):
                self._mark_namesake(job.id)
        for entry in updated.added:
            self.withdraw(entry.id, entry.totals)
        outbox.seal()

        self.record = updated.record
        outbox.write(_ROOT, _ROOT, self.record)
        outbox.seal()

        if not isinstance(chore, UpdateArchive):
            self._damaged = False
            return
        for id in chore.remove:
            self._end_withdrawal(id)
        for departure in chore.add:
            if (id := departure.job.entry.id) in leaving:
                self._leave(now, leaving[id], departure)

    def _leave(self, now: float, job: Job, departure: Departure) -> None:
        if _encoded(job) != departure.job.records:
            return self.keep(job, now)
        self.remove(job)
        self._end_withdrawal(job.id)
        self._outbox.note("archived", job=job.id)
        if departure.old_diary:
            self._outbox.batch.chores.append(DeleteKeys([departure.old_diary]))

    def _collect(self, now: float) -> None:
        if self._to_collect is None and self.record.root != self._collected and self.record.root.generation:
            self._to_collect = (self.record.root, now + READERS_S)
        if self._to_collect and now >= self._to_collect[1]:
            self._collected, self._to_collect = self._to_collect[0], None
            self._outbox.batch.chores.append(CollectPages(self._collected))

    def _end_withdrawal(self, job: str) -> None:
        del self._withdrawn[job]
        self._outbox.write(job, f"withdrawn/{job}", None)

    def _mark_namesake(self, job: str) -> None:
        if job not in self._namesakes:
            self._namesakes.add(job)
            self._outbox.write(job, f"namesakes/{job}", stored.Record())


def _records_of(job: Job) -> dict[str, stored.Record]:
    return {f"specs/{job.id}": job.submitted, f"jobs/{job.id}": job.record, f"seats/{job.id}": job.seating.record}


def _encoded(job: Job) -> dict[str, bytes]:
    """As they are archived: with no pointer to an older log, since the archive takes that in."""
    records = _records_of(job) | {f"jobs/{job.id}": structs.replace(job.record, archive=None)}
    return {key: stored.encode(record) for key, record in records.items()}


def _submitted_at(entry: Entry) -> float:
    return entry.summary.submitted_at
