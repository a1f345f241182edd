"""Reads and writes the archive. Its catalogue is one sorted map, which has five rows for each job:

submitted/<time>-<job>        the job's `Entry`
id/<job>                      the job's position in the list, which is the `<time>-<job>` above
name/<name>/<time>-<job>      no value: an index by name
ended/<time>-<job>            the job's `Spending`
size/<bytes>-<job>            no value: an index by stored size
"""

import re
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec import structs

from ebbtide.base.job_ids import plain_id
from ebbtide.control.archive.formats import ArchiveRecord, Entry, Query, Spending, StoredJob, View
from ebbtide.control.core import records
from ebbtide.control.core.job_log import LogSnapshot
from ebbtide.protocol.api import list_position, sortable
from ebbtide.store.blobs import Blobs, MissingBlobError
from ebbtide.store.redundancy import DamagedError, original, read_document, write_document
from ebbtide.store.tree import Root, Row, Tree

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
        entry = next(self._entries(view, self._tree.scan(view.root, f"name/{name}/", backwards=True)), None)
        return entry if entry and entry.summary.submitted_at > query.submitted_after else None

    def by_submission(self, view: View, before: str = "~", *, backwards: bool = False) -> Iterator[Entry]:
        """The entries in order of submission, up to the `list_position` `before`."""
        rows = self._tree.scan(view.root, "submitted/", stop=before, backwards=backwards)
        return (_decode_entry(value) for _, value in _shown(view, rows))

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
        return read_document(self._blobs, entry.key, StoredJob)

    def store(self, job: StoredJob, old_log_key: str | None) -> Entry:
        """Stores a job, and returns its entry with the new objects counted. The catalogue does not list it yet."""
        job = structs.replace(job, log=self.whole_log(old_log_key, job.log))
        summary = job.entry.summary
        stored_bytes = (summary.stored_bytes or 0) + write_document(self._blobs, job.entry.key, job)
        return structs.replace(job.entry, summary=structs.replace(summary, stored_bytes=stored_bytes))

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
        return ArchiveRecord(root, totals, first.ended_at if first else None)

    def collect(self, root: Root) -> None:
        self._tree.collect(root)

    def rebuild(self, damaged: View) -> ArchiveRecord:
        """A new catalogue from the jobs' own objects, for when both copies of a page are lost."""
        copies = (key for key in self._blobs.keys("jobs/") if is_stored_job(key))
        originals = {original(key) for key in copies if plain_id(key.split("/")[1]) not in damaged.hidden}
        keys = sorted(originals, key=_write_order)
        record = ArchiveRecord(Root(damaged.root.folder, damaged.root.generation))
        for start in range(0, len(keys), _REBUILT_AT_ONCE):
            entries = {entry.id: entry for entry in self._readable(keys[start : start + _REBUILT_AT_ONCE])}
            record = self.update(record, list(entries.values()), ())
        return record

    def _readable(self, keys: Iterable[str]) -> Iterator[Entry]:
        for key in keys:
            try:
                yield read_document(self._blobs, key, StoredJob).entry
            except DamagedError:
                continue

    def _entry(self, root: Root, job: str) -> Entry | None:
        position = self._tree.get(root, f"id/{job}")
        value = position and self._tree.get(root, f"submitted/{position.decode()}")
        return _decode_entry(value) if value else None

    def _entries(self, view: View, rows: Iterable[Row]) -> Iterator[Entry]:
        return filter(None, (self._entry(view.root, _job_of(key)) for key, _ in _shown(view, rows)))


def is_stored_job(key: str) -> bool:
    return re.fullmatch(r"jobs/[^/]+/ended-\d+-\d+", original(key)) is not None


def _rows_of(entry: Entry) -> dict[str, bytes]:
    position, encode = list_position(entry.summary), msgspec.msgpack.encode
    return {
        f"submitted/{position}": encode(entry),
        f"id/{entry.id}": position.encode(),
        f"name/{entry.summary.name}/{position}": b"",
        f"ended/{sortable(entry.ended_at)}-{entry.id}": encode(entry.spending),
        f"size/{sortable(entry.summary.stored_bytes or 0)}-{entry.id}": b"",
    }


def _job_of(key: str) -> str:
    return key.rpartition("-")[2]


def _shown(view: View, rows: Iterable[Row]) -> Iterator[Row]:
    return (row for row in rows if _job_of(row[0]) not in view.hidden)


def _write_order(key: str) -> list[int]:
    return [int(number) for number in key.split("-")[-2:]]
