"""Moves ended jobs out of memory and the record store into the archive, and back if a command changes them.

An ended job goes through these steps:

    1. Its older checkpoints are deleted.
    2. It is stored in the checkpoint store, and listed in a new version of the catalogue.
    3. That version's root is committed to the record store.
    4. The job's own records are deleted.

Because step 4 follows step 3, a job can be found after a crash at any point. While the checkpoint store is down or
full, ended jobs stay in the record store. `control.archive.formats` describes what is stored.

A lost catalogue is rebuilt from the jobs' own objects. The store may only be incomplete for now, as during a copy, so
the jobs that a rebuild does not find are counted, and looked for until they are found.
"""

import math
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from itertools import islice
from typing import NamedTuple

from msgspec import structs

from ebbtide.base.job_ids import plain_id
from ebbtide.control.archive.formats import (
    ArchiveRecord,
    Entry,
    Query,
    Spending,
    StoredJob,
    TombstoneRecord,
    Totals,
    View,
)
from ebbtide.control.core import records as stored
from ebbtide.control.core.callers import OPERATOR, Caller
from ebbtide.control.core.garbage import RETRY_S, FindOlderJobs, GarbageCollector
from ebbtide.control.core.job import Job
from ebbtide.control.core.keys import SUBMIT
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.owner import OWNER, OwnerRecord
from ebbtide.control.core.stopped_sweeps import unneeded_of
from ebbtide.control.core.storage import Storage
from ebbtide.control.core.store_requests import (
    CollectPages,
    DeleteKeys,
    Failed,
    JobToArchive,
    Outcome,
    RebuildArchive,
    UpdateArchive,
    Updated,
)
from ebbtide.protocol.api import JobSummary, job_id
from ebbtide.store.tree import Root

LINGER_S = 5.0  # the wait after a job ends, for its last log lines to arrive and its processes to exit
JOBS_AN_UPDATE = 64
READERS_S = 30.0  # how long the pages of a replaced catalogue are kept, for requests that are still reading it
_UPDATE_EVERY_S = 2.0  # unless a whole update's worth of jobs waits
_SEARCH_EVERY_S = (5.0, 600.0)  # for missing jobs: at first, and at most
_SEARCHES_FOR_S = 7 * 86400.0  # for later versions of the jobs that a rebuild has found
_ROOT = "archive/root"
_JOB_ID = re.compile(r"j[0-9a-f]{10}")


class Restored(NamedTuple):
    """An archived job, as it has been read for one command."""

    entry: Entry
    stored: StoredJob
    is_newest: bool = False  # the archive is known to hold no later job of its name


class Archiver:
    """Decides which jobs are in the archive.

    `jobs` are the controller's jobs in memory. `load` builds a job from its records and adds it to them, and `unload`
    removes one. `describe` gives a job's summary and its spending.
    """

    def __init__(
        self,
        outbox: Outbox,
        loaded: stored.Loaded,
        stem: str,
        jobs: Mapping[str, Job],
        storage: Storage,
        describe: Callable[[float, Job], tuple[JobSummary, Spending]],
        load: Callable[[str, stored.SpecRecord, stored.Loaded], Job],
        unload: Callable[[str], object],
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._storage = storage
        self._describe = describe
        self._load = load
        self._unload = unload
        # The folder has a name of its own, since two deployments may be given the same bucket.
        self.record = loaded.folder("archive", ArchiveRecord).get("root") or ArchiveRecord(Root(f"archive/{stem}"))
        self.ended: dict[str, Job] = {}  # those that are still in memory
        self.sweeps = GarbageCollector(outbox, self._swept)
        self._tombstones = loaded.folder("withdrawn", TombstoneRecord)
        self._shadowed = set(loaded.folder("namesakes", stored.Record))
        self._ready: dict[str, Job] = {}  # past step 1, and waiting for the next update
        self._leaving: dict[str, Job] = {}  # in the update that is in flight
        self._in_flight: UpdateArchive | RebuildArchive | None = None
        self._updated: Updated | None = None
        self._updated_at = self._retry_at = -math.inf
        self._damaged = self.record.accepts_loss
        self._search_at, self._search_every_s = -math.inf, _SEARCH_EVERY_S[0]
        self._owner = loaded.one(OWNER, OwnerRecord)
        keys = loaded.folder("keys", stored.KeyRecord) if "" in self._owner.earlier else {}
        self._submitted = frozenset(job_id(key) for key, record in keys.items() if record.action == SUBMIT)
        self._collected = Root("")
        self._to_collect: tuple[Root, float] | None = None

    @property
    def totals(self) -> Totals:
        """Sums over the archived jobs. After a crash they may be too low for a moment, but never too high."""
        return self.record.totals.changed(removed=(record.totals for record in self._tombstones.values()))

    @property
    def warning(self) -> str | None:
        if not self.record.least_missing:
            return self._unlisted_warning
        return (
            f"ended jobs that are missing from the checkpoint store: {self.record.least_missing}. "
            "They are listed again once their objects are back, or see `ebbtide serve --help` for --accept-loss"
        )

    @property
    def _unlisted_warning(self) -> str | None:
        if not self.record.unlisted:
            return None
        folders = ", ".join(f"jobs/{id}/" for id in self.record.unlisted)
        return (
            f"the checkpoint store has data of jobs with no records: {folders}. "
            "Unless they are another cluster's, submit them anew and remove those folders"
        )

    def accept_loss(self) -> None:
        """Lists the jobs that the checkpoint store has now, and stops looking for any others."""
        self.record = accepting = structs.replace(self.record, accepts_loss=True)
        self._outbox.write(_ROOT, _ROOT, accepting)
        self._damaged = True

    def view(self) -> View:
        """The jobs that are only in the archive."""
        return View(self.record.root, frozenset([*self._jobs, *self._tombstones]))

    def query(self, name: str, in_memory: Job | None, caller: Caller = OPERATOR) -> Query | None:
        """The catalogue query for an id or a name. None if `in_memory`, the best match in memory, is the answer."""
        if self.record.root.page is None or name in self._jobs:
            return None
        if in_memory and in_memory.id not in self._shadowed and not _JOB_ID.fullmatch(name):
            return None
        after = in_memory.submitted.submitted_at if in_memory else -math.inf
        return Query(name, after, View(self.record.root, frozenset(self._tombstones)), caller)

    def still_holds(self, asked: Query | None, found: Entry | None, now_asked: Query | None) -> bool:
        """Whether the answer to an earlier query is also the answer to the present one."""
        if asked is None or now_asked is None:
            return now_asked is None and found is None
        same = (asked.view.root, asked.submitted_after) == (now_asked.view.root, now_asked.submitted_after)
        return same and not (found and found.id in self._tombstones)

    def is_storing(self, job: str) -> bool:
        """Whether an object of this job may be written at any moment."""
        request = self._in_flight
        return isinstance(request, UpdateArchive) and any(each.job.entry.id == job for each in request.add)

    def keep(self, job: Job, since: float) -> None:
        """Queues an ended job for archiving. That waits while a client reads a checkpoint that it would delete."""
        self.release(job.id)
        self.ended[job.id] = job
        self.sweeps.add(unneeded_of(job), max(since + LINGER_S, job.readers.held_until(job.record.keep_from)))

    def release(self, job: str) -> None:
        """Stops archiving a job that runs again or is deleted."""
        if ended := self.ended.get(job):
            self.sweeps.drop(ended.full_id)
        for stage in (self.ended, self._ready, self._leaving):
            stage.pop(job, None)

    @contextmanager
    def restoring(self, now: float, archived: Iterable[Restored]) -> Iterator[None]:
        """Loads archived jobs into memory for one command. Those that the command changes go back to the records."""
        restored: dict[str, tuple[Job, Entry, bool]] = {}
        try:
            for entry, stored_job, is_newest in archived:
                job = self._load_stored(entry, stored_job)
                restored[job.id] = job, entry, is_newest
                self._storage.set_bytes(job, entry.summary.stored_bytes or 0)
            yield
        finally:
            for job, entry, is_newest in restored.values():
                if self._outbox.backlog(job.id):
                    self._recall(now, job, entry)
                    if not is_newest:
                        self._mark_shadowed(job.id)
                else:
                    self._unload(job.id)

    def _recall(self, now: float, job: Job, entry: Entry) -> None:
        """Puts an archived job back in the records, in the same atomic write as the change that was just made to it."""
        for key, record in _records_of(job).items():
            self._outbox.write(job.id, key, record)
        self.add_tombstone(job.id, entry.totals)
        job.log.save_all()
        self._outbox.note("recalled", job=job.id)
        if job.ended:
            self.keep(job, now)

    def add_tombstone(self, job: str, totals: Totals | None = None) -> None:
        """Writes a tombstone for the job. Queries skip its catalogue entry until the next update deletes that entry."""
        if totals or job not in self._tombstones:
            self._tombstones[job] = TombstoneRecord(totals or Totals())
            self._outbox.write(job, f"withdrawn/{job}", self._tombstones[job])

    def remove(self, job: Job) -> None:
        """Takes an ended job out of memory and the records."""
        self.release(job.id)
        self._unload(job.id)
        for key in _records_of(job):
            self._outbox.write(job.id, key, None)
        if job.id in self._shadowed:
            self._shadowed.remove(job.id)
            self._outbox.write(job.id, f"namesakes/{job.id}", None)
        job.log.erase()

    def found_damaged(self, root: Root) -> None:
        """Schedules a rebuild of the catalogue, because both copies of one of this version's pages are lost."""
        self._damaged |= root == self.record.root

    def done(self, now: float, request: UpdateArchive | RebuildArchive | CollectPages, outcome: Outcome) -> None:
        if isinstance(outcome, Updated):
            self._updated = outcome
        elif isinstance(request, CollectPages):
            if isinstance(outcome, Failed):
                self._collected = Root("")
        else:
            self._damaged |= isinstance(outcome, Failed) and outcome.damaged
            self._ready, self._leaving = self._ready | self._leaving, {}
            self._in_flight, self._retry_at = None, now + RETRY_S

    def advance(self, now: float, erasing: Iterable[str], older: FindOlderJobs, only_lists: bool) -> None:
        """Call it only within a step, since it seals the outbox. `erasing` are deleted jobs that may have objects."""
        if self._updated:
            self._record_update(now, self._updated)
        if not only_lists:
            self.sweeps.advance(now, older)
            self._collect(now)
        if self._in_flight or now < self._retry_at:
            return
        waiting = 0 if only_lists else len(self._ready) + len(self._tombstones)
        if self._damaged:
            missing = 0 if self.record.accepts_loss else self.totals.jobs + self.record.missing
            root = structs.replace(self.record.root, page=None)
            empty = structs.replace(self.record, root=root, totals=Totals(), first_ended_at=None, missing=missing)
            # A catalogue that lacks a sought job was made from an older store, and its last job may be a deleted one.
            sought = () if self.record.accepts_loss else self.record.sought or (self.record.last_key,)
            empty = structs.replace(empty, searches_until=0.0 if self.record.accepts_loss else now + _SEARCHES_FOR_S)
            self._rebuild(now, structs.replace(empty, last_key="", sought=tuple(filter(None, sought))), erasing)
        elif self._is_searching(now) and now >= self._search_at:
            self._rebuild(now, self.record, erasing)
        elif waiting >= JOBS_AN_UPDATE or (waiting and now >= self._updated_at + _UPDATE_EVERY_S):
            self._leaving = {id: self._ready.pop(id) for id in list(islice(self._ready, JOBS_AN_UPDATE))}
            remove = list(islice((id for id in self._tombstones if id not in self._leaving), 16 * JOBS_AN_UPDATE))
            add = [self._to_archive(now, job) for job in self._leaving.values()]
            self._in_flight = UpdateArchive(self.record, add, remove)
            self._outbox.request(self._in_flight)

    def _is_searching(self, now: float) -> bool:
        return bool(self.record.least_missing or self.record.unlisted) or now < self.record.searches_until

    def _rebuild(self, now: float, record: ArchiveRecord, erasing: Iterable[str]) -> None:
        self._search_at = now + self._search_every_s
        self._search_every_s = min(2 * self._search_every_s, _SEARCH_EVERY_S[1])
        owners = frozenset([self._owner.deployment, *self._owner.earlier])
        self._in_flight = RebuildArchive(record, self.view().hidden.union(erasing), owners, self._submitted)
        self._outbox.request(self._in_flight)

    def _swept(self, now: float, full_id: str, kept_bytes: int) -> None:
        id = plain_id(full_id)
        job = self._ready[id] = self.ended[id]
        self._storage.set_bytes(job, kept_bytes)

    def as_stopped(self, now: float, job: Job) -> StoredJob:
        """What is stored beside the data of a job that stays in the records."""
        return self._to_archive(now, job, f"stopped-{job.record.term}").job

    def bring_back(self, suspended: StoredJob) -> Job:
        """Puts a job back in the records, which have lost it."""
        job = self._load_stored(suspended.entry, suspended)
        self._write_whole(job)
        return job

    def record_later_version(self, later: StoredJob) -> Job:
        """For a job that this leader has loaded from the stored version's records, in place of older ones."""
        job = self._jobs[later.entry.id]
        _complete_from(job, later.entry, later)
        self._write_whole(job)
        return job

    def _write_whole(self, job: Job) -> None:
        for key, record in _records_of(job).items():
            self._outbox.write(job.id, key, record)
        job.log.save_all()

    def _load_stored(self, entry: Entry, stored_job: StoredJob) -> Job:
        loaded = stored.Loaded(stored_job.records)
        job = self._load(entry.id, loaded.folder("specs", stored.SpecRecord)[entry.id], loaded)
        _complete_from(job, entry, stored_job)
        return job

    def _to_archive(self, now: float, job: Job, kind: str = "ended") -> JobToArchive:
        summary, spent = self._describe(now, job)
        key = f"jobs/{job.full_id}/{kind}-{self._outbox.leader}-{self._outbox.serial()}"
        entry = Entry(
            summary,
            key,
            job.record.ended_at or now,
            spent.slot_s,
            spent.fixed_bill,
            spent.fixed_minutes,
            spent.packing,
            spent.is_too_short,
            machine_slots=spent.machine_slots,
        )
        return JobToArchive(
            StoredJob(entry, _encoded(job), job.log.snapshot(), self._owner.deployment), job.record.archive
        )

    def _record_update(self, now: float, updated: Updated) -> None:
        """Commits a finished update in three ordered parts, so that after any crash each job is counted at most once.

        First tombstones hide the new entries, then the root is written, and last each job's records and its tombstone
        are deleted together.
        """
        request, outbox, leaving = self._in_flight, self._outbox, self._leaving
        self._in_flight, self._updated, self._updated_at, self._leaving = None, None, now, {}
        newest = {entry.summary.name: entry.summary.submitted_at for entry in sorted(updated.added, key=_submitted_at)}
        for job in self._jobs.values() if newest else ():
            if job.submitted.submitted_at < newest.get(job.spec.name, -math.inf):
                self._mark_shadowed(job.id)
        for entry in updated.added:
            self.add_tombstone(entry.id, entry.totals)
        outbox.seal()

        self.record = updated.record
        outbox.write(_ROOT, _ROOT, self.record)
        outbox.seal()

        if not isinstance(request, UpdateArchive):
            if request and request.record.root.page is None:
                self._damaged = False
                for id in request.hidden.intersection(self._tombstones):  # the new totals do not count these
                    self.add_tombstone(id, Totals())
            return
        for id in request.remove:
            self._remove_tombstone(id)
        for archived in request.add:
            if (id := archived.job.entry.id) in leaving:
                self._leave(now, leaving[id], archived, archived.old_log_key not in updated.unread_logs)

    def _leave(self, now: float, job: Job, archived: JobToArchive, has_old_log: bool) -> None:
        """Completes a job's archiving, or starts it again if the job changed while it was being stored."""
        if _encoded(job) != archived.job.records or list(job.log.lines) != archived.job.log.lines:
            return self.keep(job, now)
        self.remove(job)
        self._remove_tombstone(job.id)
        self._outbox.note("archived", job=job.id)
        if archived.old_log_key and has_old_log:
            self._outbox.request(DeleteKeys([archived.old_log_key]))

    def _collect(self, now: float) -> None:
        if self._to_collect is None and self.record.root != self._collected and self.record.root.generation:
            self._to_collect = (self.record.root, now + READERS_S)
        if self._to_collect and now >= self._to_collect[1]:
            self._collected, self._to_collect = self._to_collect[0], None
            self._outbox.request(CollectPages(self._collected))

    def _remove_tombstone(self, job: str) -> None:
        del self._tombstones[job]
        self._outbox.write(job, f"withdrawn/{job}", None)

    def _mark_shadowed(self, job: str) -> None:
        """Records that the archive may hold a newer job of the same name, so lookups by name must ask the catalogue."""
        if job not in self._shadowed:
            self._shadowed.add(job)
            self._outbox.write(job, f"namesakes/{job}", stored.Record())


def _complete_from(job: Job, entry: Entry, stored_job: StoredJob) -> None:
    """Adds what the archive knows beyond the job's records."""
    job.log.restore(stored_job.log, job.record.resizes)
    job.record.term = max(job.record.term, entry.last_attempt)


def _records_of(job: Job) -> dict[str, stored.Record]:
    return {f"specs/{job.id}": job.submitted, f"jobs/{job.id}": job.record, f"seats/{job.id}": job.tasks.record}


def _encoded(job: Job) -> dict[str, bytes]:
    """The job's records as they are archived: without the key of an older log, which the archive takes in."""
    records = _records_of(job) | {f"jobs/{job.id}": structs.replace(job.record, archive=None)}
    return {key: stored.encode(record) for key, record in records.items()}


def _submitted_at(entry: Entry) -> float:
    return entry.summary.submitted_at
