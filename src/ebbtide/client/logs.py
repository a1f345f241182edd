"""Reads a job's log, which has two sources.

The controller holds its own remarks and the newest output, which arrives live and may have gaps. The checkpoint store
holds all that the ranks printed up to the last save or fast copy. `Splicer` joins the two.
"""

import heapq
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain
from typing import IO, TYPE_CHECKING

import msgspec

from ebbtide.client.errors import ClientError, DamagedDataError, UnreachableError
from ebbtide.client.splicer import LINE_BYTES, Positions, Splicer, remark
from ebbtide.client.transport import POLL_S, Transport, job_path, parse
from ebbtide.protocol import api

if TYPE_CHECKING:
    from ebbtide.protocol.data import SavedPrintouts
    from ebbtide.store.checkpoint_reader import CheckpointReader
    from ebbtide.store.manifest import Shelf

ASK_EVERY_S = 1.0  # whether the caller still wants to follow
STORE_PATIENCE_S = 3.0  # a live reader then goes on without the store, since the log may say what is wrong with that


class LogReader:
    """One call of `Client.logs`."""

    def __init__(
        self,
        transport: Transport,
        job: api.JobStatus,
        follow: bool | Callable[[], bool],
        saved_only: bool,
        after: Positions | None = None,
    ) -> None:
        self._transport, self._job, self._follow, self._saved_only = transport, job, follow, saved_only
        self._splicer = Splicer(never_repeats=saved_only, after=after)
        self._checkpoint = self._copy = ""  # the last whose output was read
        self._shelves: list[Shelf] = []  # the saved ones that were read
        self._copied: SavedPrintouts | None = None  # the copy that was read since
        self._trouble: ClientError | None = None  # why the store could not be read at the last try
        self._losses: list[str] = []

    def __iter__(self) -> Iterator[api.LogLine]:
        """If a part cannot be read, the error comes after all the rest."""
        yield from _with_long_lines_together(self._entries())
        if (losses := self._losses or self._splicer.losses) or self._trouble:
            raise self._trouble or DamagedDataError(losses)

    def _entries(self) -> Iterator[api.LogLine]:
        for page, is_last in self._pages():
            self._splicer.hold([line.printout for line in page.lines if line.rank is not None])
            self._splicer.is_over, self._splicer.can_save = page.ended, not page.is_unsavable
            with_unsaved = is_last and (page.ended or not self._saved_only)
            printed = self._stored(page, with_unsaved)
            if with_unsaved or not self._saved_only:
                printed = chain(printed, self._live(page, is_last))
            others = (line for line in page.lines if line.rank is None)
            yield from heapq.merge(others, printed, key=lambda line: line.at)
        yield from self._splicer.unfinished_lines()

    def _pages(self) -> Iterator[tuple[api.Logs, bool]]:
        """Yields each page, and whether it is the last. It waits for the last lines of a job that has just ended."""
        page = self._page(0, 0.0)
        while not (page.ended or self._follow) and self._is_still_ended():
            later = self._page(page.next, ASK_EVERY_S)
            page = msgspec.structs.replace(later, lines=page.lines + later.lines)
        while not page.ended and self._follow:
            yield page, False
            if callable(self._follow) and not self._follow():
                page = self._page(page.next, 0.0)
                break
            page = self._page(page.next, ASK_EVERY_S if callable(self._follow) else POLL_S)
        yield page, True

    def _is_still_ended(self) -> bool:
        """The log of a job that has been resumed meanwhile would end only with its next run."""
        ask = partial(self._transport.request, "GET", job_path(self._job.id), None, None)
        return self._job.state in api.ENDED and parse(ask(), api.JobSummary).state in api.ENDED

    def _page(self, after: int, wait_s: float) -> api.Logs:
        path = job_path(self._job.id, f"logs?after={after}&wait={wait_s}")
        return parse(self._transport.request("GET", path, None, None, wait_s), api.Logs)

    def _live(self, page: api.Logs, is_last: bool) -> Iterator[api.LogLine]:
        knows_checkpoints = (page.checkpoint, page.copy) == (self._checkpoint, self._copy)
        yield from self._splicer.release(time.monotonic(), is_last, knows_checkpoints)

    def _stored(self, page: api.Logs, with_unsaved: bool) -> Iterator[api.LogLine]:
        waits = self._saved_only or (self._follow and with_unsaved)
        transport = self._transport if waits else self._transport.with_patience(STORE_PATIENCE_S)
        try:
            if page.checkpoint != self._checkpoint or with_unsaved:
                yield from self._read_store(transport, with_unsaved)
                self._checkpoint = page.checkpoint
            if page.copy != self._copy and not (with_unsaved or self._saved_only):
                yield from self._read_copy(transport)
            self._trouble = None
        except ClientError as error:
            if self._saved_only:
                raise
            if isinstance(error, UnreachableError) and not waits and not transport.has_leader():
                self._transport.request("GET", job_path(self._job.id), None, None)  # which waits for the next leader
                yield from self._stored(page, with_unsaved)
                return
            self._trouble = ClientError(f"the job's saved output cannot be read just now: {error}")

    def _find(self, transport: Transport, with_unsaved: bool) -> tuple["SavedPrintouts", "CheckpointReader"]:
        # These imports and those below bring in NumPy, which most commands do without.
        from ebbtide.client.objects import STORE_S, objects_to_read
        from ebbtide.protocol.data import SavedPrintouts
        from ebbtide.store.checkpoint_reader import CheckpointReader

        path = job_path(self._job.id, f"printed?unsaved={with_unsaved:d}")
        stored = msgspec.json.decode(transport.request("GET", path, None, None, STORE_S), type=SavedPrintouts)
        return stored, CheckpointReader(objects_to_read(transport, stored))

    def _read_copy(self, transport: Transport) -> Iterator[api.LogLine]:
        """If the job has lost its copy, this finds its save, which holds nothing new."""
        from ebbtide.store.printed import read_printed

        stored, reader = self._find(transport, with_unsaved=True)
        last, self._copied, known = self._copied, None, self._shelves
        if last and last.ref and stored.ref and last.ref.term == stored.ref.term and last.ref.rank <= stored.ref.rank:
            known = known + last.shelves
        else:
            self._splicer.forget_copy()
        for found in read_printed(reader, stored.shelves, but=known):
            if isinstance(found, Exception):  # it is being deleted, or else the next save will report the damage
                return
            yield from self._splicer.copied(found)
        self._copy = stored.ref.key if stored.ref and stored.ref.key != self._checkpoint else ""
        self._copied = stored
        self._splicer.saved_by(stored.ref.term if stored.ref else 0)

    def _read_store(self, transport: Transport, with_unsaved: bool) -> Iterator[api.LogLine]:
        from ebbtide.store.manifest import Shelf
        from ebbtide.store.printed import read_printed

        self._splicer.forget_copy()
        self._copy, self._copied = "", None
        stored, reader = self._find(transport, with_unsaved and not self._saved_only)
        for found in chain(read_printed(reader, stored.shelves, but=self._shelves), stored.damage):
            if isinstance(found, Exception | str):
                self._losses.append(f"a part of the job's output: {found}")
                yield remark(f"some saved output is lost: {found}", self._splicer.last_at)
            else:
                yield from self._splicer.saved(found, lambda: read_printed(reader, stored.shelves))
        self._shelves = stored.shelves
        self._splicer.saved_by(stored.ref.term if stored.ref else 0)
        if with_unsaved and self._saved_only:  # a fast copy is no save, since an ended job will not go on from it
            yield from self._read_copy(transport)
            stored = self._copied or self._find(transport, with_unsaved)[0]
        # A later attempt deletes these pieces, so their loss is no damage.
        unsaved = read_printed(reader, [Shelf(0, stored.unsaved)])
        self._splicer.hold([found for found in unsaved if not isinstance(found, Exception)])


def _with_long_lines_together(entries: Iterator[api.LogLine]) -> Iterator[api.LogLine]:
    """The parts of a long line wait in a file until it ends, so that no other rank's output comes between them."""
    begun: dict[tuple[int | None, int], tuple[api.LogLine, IO[bytes]]] = {}

    def parts(first: api.LogLine, file: IO[bytes]) -> Iterator[api.LogLine]:
        with file:
            offset = first.offset + file.seek(0)
            while data := file.read(LINE_BYTES):
                yield api.LogLine.of(msgspec.structs.replace(first.printout, offset=offset, data=data))
                offset += len(data)

    for entry in entries:
        if (stream := (entry.rank, entry.stream)) in begun:
            first, file = begun[stream]
            if "\n" in entry.text or entry.offset != first.offset + file.tell():
                yield from parts(*begun.pop(stream))
        if entry.text.endswith("\n") or (stream not in begun and len(entry.data) < LINE_BYTES):
            yield entry
        else:
            begun[stream] = begun.get(stream) or (entry, tempfile.SpooledTemporaryFile(LINE_BYTES))  # noqa: SIM115
            begun[stream][1].write(entry.data)
    for first, file in begun.values():
        yield from parts(first, file)
