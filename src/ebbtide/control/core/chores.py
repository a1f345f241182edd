"""Work on the checkpoint store that the core asks of its driver, and what comes back.

The driver passes each chore to `ebbtide.control.background.perform`, and the outcome to `Controller.chore_done`.
"""

from msgspec import Struct

from ebbtide.control.archive.formats import ArchiveRecord, Entry, StoredJob, View
from ebbtide.control.core.outbox import Chore
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.tree import Root


class Failed(Struct, frozen=True):
    """The outcome of any chore that could not be done."""

    error: str
    damaged: bool = False  # something that it had to read is lost for good


class Usage(Struct, frozen=True):
    """What one job has in the checkpoint store."""

    total_bytes: int


class Measure(Chore, frozen=True):
    """Outcome: the job's `Usage`."""

    job: str


class ListUnneeded(Chore, frozen=True):
    """Outcome: `Unneeded`, the objects of an ended job that lie before iteration `keep_from`. None means all."""

    job: str
    keep_from: int | None
    serial: int  # tells this listing from others of the same job


class Unneeded(Struct, frozen=True):
    keys: list[str]
    kept_bytes: int


class DeleteKeys(Chore, frozen=True):
    keys: list[str]
    listing: ListUnneeded | None = None  # that found them
    kept_bytes: int = 0


class Departure(Struct, frozen=True):
    """An ended job on its way to the archive."""

    job: StoredJob
    old_diary: str | None  # as in `JobRecord.archive`


class UpdateArchive(Chore, frozen=True):
    """Outcome: `Updated`."""

    record: ArchiveRecord
    add: list[Departure]
    remove: list[str]


class RebuildArchive(Chore, frozen=True):
    """Outcome: `Updated`. The new catalogue leaves out the jobs that the view hides."""

    view: View


class Updated(Struct, frozen=True):
    record: ArchiveRecord
    added: list[Entry]


class CollectPages(Chore, frozen=True):
    """Deletes the catalogue's pages from before this version."""

    root: Root


class FindExpired(Chore, frozen=True):
    """Outcome: `Expired`, the first `limit` archived jobs to have ended."""

    view: View
    limit: int


class Expired(Struct, frozen=True):
    entries: list[Entry]


Outcome = Failed | Usage | Unneeded | Updated | Expired | CheckpointRef | None
