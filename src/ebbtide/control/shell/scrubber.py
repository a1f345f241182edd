"""Has the leader scrub the data of all jobs, and the catalogue. See `store/scrub.py`.

Nothing is recorded. Each leader begins a round of its own, in a random order, so short terms still cover every job.
"""

import asyncio
import logging
import random
import re
import threading
import time
from contextlib import suppress
from dataclasses import dataclass

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import records
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.saved_work import SavedWork
from ebbtide.control.shell.health import Health
from ebbtide.job.spec import CheckpointRef
from ebbtide.store import environments
from ebbtide.store.blobs import Blobs, BlobsError
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.edits import EditedFile
from ebbtide.store.legacy.outside_files import RemovedFile
from ebbtide.store.mapped_files import PACKS, scrub_entries
from ebbtide.store.redundancy import DamagedError, original, read_document
from ebbtide.store.scrub import Scrub
from ebbtide.store.tree import Root, Tree
from ebbtide.store.trees import SavedTree

FIRST_ROUND_AFTER_S = 600.0  # by then the jobs that a new leader restarts have read their checkpoints
ROUND_EVERY_S = 7 * 86400.0
RETRY_S = 3600.0
REST = 19  # times as long as it has worked, so it takes a twentieth of one connection and of one core
_LONGEST_REST_S = 60.0
_NAMED_JOBS = 5
_DOCUMENT = re.compile("jobs/[^/]+/(stdin/|edits/|removed/|elsewhere/|unsaved/|stopped-)")

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Stored:
    """What a job keeps in the checkpoint store."""

    full_id: str
    code_key: str
    code_checksum: str
    checkpoints: list[CheckpointRef]
    kept_output: list[bytes]
    documents: list[str]
    may_run_again: bool = True
    fallback: CheckpointRef | None = None  # the older of its two checkpoints, unless it is suspended
    first_files: SavedTree | None = None


class Scrubber:
    """Mends what it can, and warns of each job that has lost data for good."""

    def __init__(self, core: Controller, blobs: Blobs, health: Health) -> None:
        self._core, self._blobs, self._health, self._catalogue = core, blobs, health, Catalogue(blobs)
        self._losses: dict[str, str] = {}  # the first of each job's
        self._is_over = threading.Event()
        self._rested_at = 0.0

    async def run(self) -> None:
        """Until it is cancelled. A job with a loss is read again soon, since the store may have been incomplete."""
        unfinished, round_at = list[str](), 0.0
        try:
            await asyncio.sleep(FIRST_ROUND_AFTER_S)
            while True:
                try:
                    if time.monotonic() >= round_at:
                        await self._scrub_catalogue()
                        unfinished, round_at = await self._all_jobs(), time.monotonic() + ROUND_EVERY_S
                except (BlobsError, DamagedError) as error:
                    log.warning("cannot list the jobs to scrub: %s", error)
                unfinished = [job for job in unfinished if not await self._scrub_job(job)]
                await asyncio.sleep(RETRY_S)
        finally:
            self._is_over.set()
            self._health.warn("scrub", None)

    async def _scrub_catalogue(self) -> None:
        """A page with no copy left is no loss: an update has replaced it, or else the catalogue is rebuilt.

        If a replaced page is written again, the next collection of pages deletes it.
        """
        scrub = Scrub(self._blobs, self._rest)
        await asyncio.to_thread(self._scrub_pages, scrub, self._core.archiver.view().root)
        if scrub.mended:
            log.warning("the catalogue: wrote %d lost or damaged objects again", len(scrub.mended))

    def _scrub_pages(self, scrub: Scrub, root: Root) -> None:
        self._rested_at = time.monotonic()
        for page in Tree(self._blobs).pages(root):
            scrub.document(page)

    async def _all_jobs(self) -> list[str]:
        jobs, view = list(self._core.jobs), self._core.archiver.view()
        jobs += await asyncio.to_thread(lambda: [entry.id for entry in self._catalogue.by_submission(view)])
        return random.sample(jobs, len(jobs))

    async def _scrub_job(self, job: str) -> bool:
        """Returns whether the job needs no further look in this round."""
        scrub = Scrub(self._blobs, self._rest)
        try:
            if stored := await self._find(job):
                await asyncio.to_thread(self._scrub, scrub, stored)
            stored_now = await self._find(job) if scrub.mended or scrub.losses else stored
            if stored_now != stored:  # what seemed lost was deleted on purpose
                scrub.losses.clear()
            if scrub.mended and stored_now is None:
                own = [key for key in scrub.mended if not key.startswith(PACKS) or key.startswith(f"{PACKS}users/")]
                await asyncio.to_thread(self._blobs.delete, own)
            elif scrub.mended:
                log.warning("job %s: wrote %d lost or damaged objects again", job, len(scrub.mended))
        except DamagedError as error:
            scrub.losses.append(str(error))
        except Exception as error:  # one job's odd data must not end the leader's term
            log.warning("cannot scrub job %s: %r", job, error)
            return False
        self._note_losses(job, scrub.losses)
        return not scrub.losses

    async def _find(self, id: str) -> _Stored | None:
        """None if the job is deleted."""
        if job := self._core.jobs.get(id):
            return _stored(job.full_id, job.submitted, job.record, [])
        query = self._core.archiver.query(id, None)
        entry = await asyncio.to_thread(self._catalogue.find, query) if query else None
        if not entry or entry.id != id:
            return None
        loaded = records.Loaded((await asyncio.to_thread(self._catalogue.load, entry)).records)
        submitted, record = loaded.folder("specs", records.SpecRecord)[id], loaded.one(f"jobs/{id}", records.JobRecord)
        return _stored(entry.full_id, submitted, record, [entry.key])

    def _scrub(self, scrub: Scrub, stored: _Stored) -> None:
        self._rested_at = time.monotonic()
        for ref in reversed(stored.checkpoints):  # these first, since a job that runs soon replaces them
            if ref != stored.fallback or not self._may_lack_fallback(stored):
                scrub.checkpoint(ref, with_images=stored.may_run_again)
        scrub.trees([stored.first_files] if stored.first_files else [])
        scrub.bundle(stored.code_key, stored.code_checksum)
        listed = map(original, self._blobs.keys(f"jobs/{stored.full_id}/"))
        for key in sorted({*stored.documents, *filter(_DOCUMENT.match, listed)}):
            scrub.document(key)
            if key.startswith(f"jobs/{stored.full_id}/removed/"):
                with suppress(DamagedError):  # which has just been noted
                    scrub.streams(read_document(self._blobs, key, RemovedFile).entry.spans)
            if key.startswith(f"jobs/{stored.full_id}/edits/"):
                with suppress(DamagedError):  # which has just been noted
                    files = read_document(self._blobs, key, list[EditedFile])
                    scrub.streams([file.stored for file in files if file.stored])
        if stored.may_run_again:
            scrub_entries(scrub, self._blobs, stored.full_id)
            environments.scrub_own(scrub, self._blobs, stored.full_id)
        for links in stored.kept_output:
            scrub.output(links)
        scrub.finish()

    def _may_lack_fallback(self, stored: _Stored) -> bool:
        """0.2.0, whose manifests have format 1, deleted it when the job ended, and left it in the record."""
        with suppress(DamagedError):
            return CheckpointReader(self._blobs).manifest(stored.checkpoints[-1]).format == 1
        return False

    def _rest(self) -> None:
        if self._is_over.wait(min(REST * (time.monotonic() - self._rested_at), _LONGEST_REST_S)):
            raise BlobsError("this controller no longer leads")
        self._rested_at = time.monotonic()

    def _note_losses(self, job: str, losses: list[str]) -> None:
        self._losses.pop(job, None)
        if losses:
            self._losses[job] = losses[0]
        named = [f"job {id} has lost stored data: {loss}" for id, loss in sorted(self._losses.items())]
        more = [f"so have {len(named) - _NAMED_JOBS} more jobs"] if len(named) > _NAMED_JOBS else []
        self._health.warn("scrub", "; ".join(named[:_NAMED_JOBS] + more) or None)


def _stored(full_id: str, submitted: records.SpecRecord, record: records.JobRecord, documents: list[str]) -> _Stored:
    code = full_id, records.code_key(full_id, submitted.upload or submitted.code_checksum), submitted.code_checksum
    later = record.failed_ending, record.set_aside, record.unrestored
    refs = *later, *record.checkpoints, None if record.checkpoints else submitted.origin
    may_run_again = not SavedWork(record, submitted.origin).is_final
    output = list(record.kept_output.values())
    fallback = record.checkpoints[0] if len(record.checkpoints) > 1 and record.state != "suspended" else None
    return _Stored(*code, [ref for ref in refs if ref], output, documents, may_run_again, fallback, record.first_files)
