"""Reads and writes the archive. Its catalogue is one sorted map, which has five rows for each job:

submitted/<time>-<job>        the job's `Entry`
id/<job>                      the job's position in the list, which is the `<time>-<job>` above
name/<name>/<time>-<job>      the job's owner: an index by name
ended/<time>-<job>            the job's `Spending`
size/<bytes>-<job>            no value: an index by stored size
"""

import sys
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress

import msgspec
from msgspec import structs

from ebbtide.base.job_ids import plain_id
from ebbtide.control.archive.formats import ArchiveRecord, Entry, Query, Spending, StoredJob, View
from ebbtide.control.archive.traces import (
    Standing,
    Traces,
    folder_of,
    is_archived_job,
    is_stopped_job,
    is_stored_job,
    record_of,
)
from ebbtide.control.core import records
from ebbtide.control.core.job_log import LogSnapshot
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.api import ENDED, JobState, list_position, sortable
from ebbtide.store.blobs import MARKS, Blobs, MissingBlobError
from ebbtide.store.redundancy import DamagedError, original, read_and_mend_document, write_document
from ebbtide.store.tree import Root, Row, Tree

_NAMED = 1000  # unlisted jobs at most, so that the record fits one write
_REBUILT_AT_ONCE = 5000  # entries, which bounds the memory that a rebuild takes
_decode_entry = msgspec.msgpack.Decoder(Entry).decode
_decode_spending = msgspec.msgpack.Decoder(Spending).decode


class Catalogue:
    """The ended jobs in one checkpoint store. Calls block, may come from any thread, and raise the store's errors."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._tree = Tree(blobs)

    def find(self, query: Query) -> Entry | None:
        view, name = query.view, query.name
        if name not in view.hidden and (entry := self._entry(view.root, name)):
            return entry
        rows = self._tree.scan(view.root, f"name/{name}/", backwards=True)
        own = (row for row in rows if query.caller is None or query.caller.owns(row[1].decode()))
        entry = next(self._entries(view, own), None)
        return entry if entry and entry.summary.submitted_at > query.submitted_after else None

    def by_submission(self, view: View, before: str = "~", *, backwards: bool = False) -> Iterator[Entry]:
        """The entries in order of submission, up to the `list_position` `before`."""
        rows = self._tree.scan(view.root, "submitted/", stop=before, backwards=backwards)
        return (_decode_entry(value) for _, value in _shown(view, rows))

    def resume_points(self, entry: Entry) -> list[CheckpointRef]:
        """The job's newest checkpoint, if it has one from which it may run again."""
        refs = [] if entry.summary.state == "completed" else record_of(self.load(entry)).checkpoints[-1:]
        return [ref for ref in refs if not ref.final]

    def environment_needed_by(self, entry: Entry) -> str | None:
        """The hash of the environment that the job has shipped, if it may run again."""
        if entry.summary.state == "completed":
            return None
        spec = records.Loaded(self.load(entry).records).folder("specs", records.SpecRecord)[entry.id].spec
        return spec.environment.sha256 if spec.environment else None

    def largest_first(self, view: View) -> Iterator[Entry]:
        return self._entries(view, self._tree.scan(view.root, "size/", backwards=True))

    def first_ended_first(self, view: View) -> Iterator[Entry]:
        return self._entries(view, self._tree.scan(view.root, "ended/"))

    def spending(self, view: View, since: float) -> Iterator[Spending]:
        """The spending of the jobs that ended at `since` or later."""
        rows = self._tree.scan(view.root, "ended/", start=sortable(since))
        for _, value in _shown(view, rows):
            spent = _decode_spending(value)
            entry = None if spent.workers else self._entry(view.root, spent.job)
            yield entry.spending if entry else spent

    def load(self, entry: Entry) -> StoredJob:
        return self.with_old_log(read_and_mend_document(self._blobs, entry.key, StoredJob))

    def store(self, job: StoredJob) -> Entry:
        """Stores a job, and returns its entry with the new objects counted. The catalogue does not list it yet."""
        summary = job.entry.summary
        stored_bytes = (summary.stored_bytes or 0) + write_document(self._blobs, job.entry.key, job)
        return structs.replace(job.entry, summary=structs.replace(summary, stored_bytes=stored_bytes))

    def store_stopped(self, job: StoredJob) -> None:
        """Stores a job that stays in the record store, in place of its earlier versions."""
        key = job.entry.key
        keys = [one for one in self._blobs.keys(f"jobs/{job.entry.full_id}/") if is_stopped_job(one)]
        if key not in keys:
            write_document(self._blobs, key, job)
        self._blobs.delete([one for one in keys if _stop_order(original(one)) < _stop_order(key)])

    def out_of_date(self, keys: Iterable[str], progress: tuple[bool, int]) -> list[str]:
        """The archived copies of a job that is in the records. One that got further shows that those are older."""
        copies = list(filter(is_archived_job, keys))
        later = {job.entry.key for job in self._readable({*map(original, copies)}) if _progress(job) > progress}
        return [key for key in copies if original(key) not in later]

    def with_old_log(self, job: StoredJob) -> StoredJob:
        """Takes in the job's `unread_log`, if the store has that by now."""
        if job.unread_log is None or job.unread_log not in self._blobs.keys(f"jobs/{job.entry.full_id}/"):
            return job
        return structs.replace(job, log=self.whole_log(job.unread_log, job.log), unread_log=None)

    def whole_log(self, old_key: str | None, log: LogSnapshot) -> LogSnapshot:
        """Prepends the log that a release without an archive stored under `old_key`, once and with no checksum."""
        if old_key is None:
            return log
        try:
            old = records.decode(old_key, bytes(self._blobs.get(old_key)), LogSnapshot)
        except (MissingBlobError, ValueError):  # a lost log must not cost the job its result
            return log
        parts = ("lines", "decisions", "samples", "resizes")
        return LogSnapshot(*(getattr(old, part) + getattr(log, part) for part in parts))

    def update(self, record: ArchiveRecord, add: Sequence[Entry], remove: Iterable[str]) -> ArchiveRecord:
        """Writes a new version, which takes effect once it is recorded. An added job replaces its older entry."""
        ids = [*remove, *(entry.id for entry in add)]
        old = [entry for job in sorted(ids) if (entry := self._entry(record.root, job))]
        if not old and not add:
            return record
        changes: dict[str, bytes | None] = {key: None for entry in old for key in _rows_of(entry)}
        for entry in add:
            changes.update(_rows_of(entry))
        root = self._tree.update(record.root, changes)
        totals = record.totals.changed((entry.totals for entry in add), (entry.totals for entry in old))
        first = next(self.first_ended_first(View(root, frozenset())), None)
        last = next(self._entries(View(root, frozenset()), self._tree.scan(root, "ended/", backwards=True)), None)
        ends = (first.ended_at, last.key) if first and last else (None, "")
        return structs.replace(record, root=root, totals=totals, first_ended_at=ends[0], last_key=ends[1])

    def collect(self, root: Root) -> None:
        self._tree.collect(root)

    def note_inherited(self, root: Root | None, owner: str) -> None:
        """Stores which of an earlier release's jobs are this owner's, since those jobs do not say so themselves.

        With no `root`, all are.
        """
        with suppress(DamagedError):
            if root:
                keys = {entry.key for entry in self.by_submission(View(root, frozenset()))}
            else:
                keys = {original(key) for key in self._blobs.keys("jobs/") if is_stored_job(key)}
            write_document(self._blobs, _inherited_key(owner), keys)

    def claims_of(self, owner: str) -> dict[str, bool]:
        """By full id, whether each job is this owner's, as far as the store itself says."""
        keys = {folder_of(key): original(key) for key in self._blobs.keys("jobs/") if is_stored_job(key)}
        claims = dict.fromkeys(map(folder_of, self._inherited([owner]) or ()), True)
        return claims | {job.entry.full_id: job.owner == owner for job in self._readable(keys.values()) if job.owner}

    def rebuild(
        self, record: ArchiveRecord, hidden: Collection[str], owners: Collection[str], submitted: Collection[str] = ()
    ) -> tuple[ArchiveRecord, list[StoredJob]]:
        """Adds the jobs of `owners` that this version lacks, from their own objects, and counts them off `missing`.
        A listed job is replaced if a version has arrived that got further, or a later job with its id.

        After an accepted loss it also returns the suspended ones, and notes the folders that it cannot account for.
        """
        traces, count = Traces(self._blobs.keys("jobs/")), record.totals.jobs
        shown = {entry.id: entry.key for entry in self.by_submission(View(record.root, frozenset()))}
        open_ids = {id for key, id in traces.documents.items() if key != shown.get(id) and id not in hidden}
        keys = sorted((key for key, id in traces.documents.items() if id in open_ids), key=_write_order)
        contested = filter(None, (self._entry(record.root, id) for id in open_ids & shown.keys()))
        standings = {entry.id: self._standing_of(entry) for entry in contested}
        inherited = self._inherited(owners)
        if inherited is None and "" in owners and any(owners) and not record.accepts_loss:
            lacking = [key for key in keys if traces.documents[key] not in shown]
            inherited = self._shown_to_be_inherited(lacking, owners, submitted, record.missing)

        suspended: dict[str, StoredJob] = {}
        weighed = set(shown.values())  # the keys of the documents that are listed, or have lost to a later one
        unlisted = set(traces.with_data) if record.accepts_loss else traces.with_data.intersection(record.unlisted)
        for start in range(0, len(keys), _REBUILT_AT_ONCE):
            entries: dict[str, Entry] = {}
            for job in self._readable(keys[start : start + _REBUILT_AT_ONCE]):
                entry = structs.replace(job.entry, last_attempt=traces.begun.get(job.entry.full_id, 0))
                if not _is_ours(job, owners, inherited):
                    unlisted.discard(entry.full_id)
                    continue
                if not traces.is_usable(job):
                    continue
                weighed.add(entry.key)
                if (standing := Standing.of(job)) < standings.get(entry.id, standing):
                    continue
                if entry.summary.state in ENDED:
                    entries[entry.id], standings[entry.id] = entry, standing
                    suspended.pop(entry.id, None)
                elif record.accepts_loss:
                    suspended[entry.id], standings[entry.id] = structs.replace(job, entry=entry), standing
                    entries.pop(entry.id, None)
            changed = [entry for entry in entries.values() if entry.key != shown.get(entry.id)]
            record = self.update(record, changed, ())
            shown |= {entry.id: entry.key for entry in changed}
        known = {*hidden, *suspended}
        unlisted = {one for one in unlisted if not (plain_id(one) in known or self._entry(record.root, plain_id(one)))}
        missing = max(0, record.missing - (record.totals.jobs - count))
        record = structs.replace(record, missing=missing, accepts_loss=False, unlisted=tuple(sorted(unlisted)[:_NAMED]))
        sought = tuple(key for key in record.sought if key not in weighed and plain_id(folder_of(key)) not in hidden)
        returning = [job for id, job in suspended.items() if not self._entry(record.root, id)]
        return structs.replace(record, sought=sought), returning

    def later_than(self, loaded: records.Loaded, owners: Collection[str]) -> list[StoredJob]:
        """The stored versions that got further than the jobs in these records, which may be an older copy."""
        jobs = loaded.folder("jobs", records.JobRecord)
        traces, inherited = Traces(self._blobs.keys("jobs/")), self._inherited(owners)
        keys = sorted((key for key, id in traces.documents.items() if id in jobs), key=_write_order)
        usable = (job for job in self._readable(keys) if _is_ours(job, owners, inherited) and traces.is_usable(job))
        furthest, later = {job.entry.id: job for job in sorted(usable, key=Standing.of)}, []
        for id, job in furthest.items():
            stored, recorded = Standing.of(job), Standing.in_records(loaded, id)
            # A suspension begins a new term, and an end does not.
            has_ended_since = job.entry.summary.state in ENDED and jobs[id].state not in ENDED
            if stored > recorded or (stored == recorded and has_ended_since):
                entry = structs.replace(job.entry, last_attempt=traces.begun.get(job.entry.full_id, 0))
                later.append(structs.replace(job, entry=entry))
        return later

    def states_awaited_by(self, root: Root, jobs: Iterable[StoredJob]) -> dict[str, JobState]:
        """By the names in their records' `awaits`. A later job that has taken the id does not count."""
        awaited = {name: self._entry(root, plain_id(name)) for job in jobs for name in record_of(job).awaits}
        return {name: one.summary.state for name, one in awaited.items() if one and name in (one.full_id, one.id)}

    def _standing_of(self, entry: Entry) -> Standing:
        """While its document is away, only a completion or a later job is known to outrank the entry."""
        for job in self._readable([entry.key]):
            return Standing.of(job)
        return Standing(entry.summary.submitted_at, entry.summary.state == "completed", sys.maxsize)

    def _shown_to_be_inherited(
        self, keys: Iterable[str], owners: Collection[str], submitted: Collection[str], missing: int
    ) -> set[str]:
        """All the jobs if they are as many as are missing, and else each sole job of an id that was `submitted`."""
        found = {job.entry.key: job.entry.full_id for job in self._readable(keys) if job.owner in owners}
        ids = Counter(map(plain_id, set(found.values())))
        ours = {id for id, count in ids.items() if count == 1 and (len(ids) == missing or id in submitted)}
        return {key for key, job in found.items() if plain_id(job) in ours}

    def _inherited(self, owners: Collection[str]) -> set[str] | None:
        """What `note_inherited` stored, if anything."""
        for owner in filter(None, owners):
            with suppress(DamagedError):
                return read_and_mend_document(self._blobs, _inherited_key(owner), set[str])
        return None

    def _readable(self, keys: Iterable[str]) -> Iterator[StoredJob]:
        for key in keys:
            try:
                yield read_and_mend_document(self._blobs, key, StoredJob)
            except (DamagedError, ValueError):  # another cluster's may be of a later release
                continue

    def _entry(self, root: Root, job: str) -> Entry | None:
        position = self._tree.get(root, f"id/{job}")
        value = position and self._tree.get(root, f"submitted/{position.decode()}")
        return _decode_entry(value) if value else None

    def _entries(self, view: View, rows: Iterable[Row]) -> Iterator[Entry]:
        return filter(None, (self._entry(view.root, _job_of(key)) for key, _ in _shown(view, rows)))


def _is_ours(job: StoredJob, owners: Collection[str], inherited: Collection[str] | None) -> bool:
    return job.owner in owners if job.owner or inherited is None else job.entry.key in inherited


def _progress(job: StoredJob) -> tuple[bool, int]:
    """Nothing follows a completion, though a leader with older records may have begun later attempts."""
    return job.entry.summary.state == "completed", record_of(job).term


def _rows_of(entry: Entry) -> dict[str, bytes]:
    position, encode = list_position(entry.summary), msgspec.msgpack.encode
    return {
        f"submitted/{position}": encode(entry),
        f"id/{entry.id}": position.encode(),
        f"name/{entry.summary.name}/{position}": entry.summary.owner.encode(),
        f"ended/{sortable(entry.ended_at)}-{entry.id}": encode(entry.spending),
        f"size/{sortable(entry.summary.stored_bytes or 0)}-{entry.id}": b"",
    }


def _inherited_key(owner: str) -> str:
    return f"{MARKS}{owner}.inherited"


def _job_of(key: str) -> str:
    return key.rpartition("-")[2]


def _shown(view: View, rows: Iterable[Row]) -> Iterator[Row]:
    return (row for row in rows if _job_of(row[0]) not in view.hidden)


def _write_order(key: str) -> list[int]:
    return [int(number) for number in key.split("-")[-2:]]


def _stop_order(key: str) -> list[int]:
    return [int(number) for number in key.split("-")[-3:]]
