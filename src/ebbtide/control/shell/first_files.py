"""Gives each job that has `files_from` its copy of the other job's files, as soon as that job has completed.

Only the finished copy is recorded. So a new leader begins again, and what the old one had stored goes with the job.
A copy waits while it would take the room that is reserved for running jobs,
or while a half copied store lacks the files.
"""

import asyncio
import logging
import time
from concurrent.futures import Executor
from dataclasses import dataclass, field

from ebbtide.base.job_ids import plain_id
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import records, trust
from ebbtide.control.core.callers import Right
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_parts import FilesWait
from ebbtide.control.shell.slicing import Apply
from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import Blobs, BlobsError
from ebbtide.store.first_files import copy_files, folder_of, size_of_files
from ebbtide.store.origin import OlderJobError
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.trees import SavedTree

_LOOK_EVERY_S = 0.2
_RETRY_S = 5.0
_AT_ONCE = 4

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Source:
    """The job whose files another starts from."""

    record: records.JobRecord
    provenance: trust.Provenance

    @property
    def final(self) -> CheckpointRef | None:
        """Any other checkpoint could hold half-written files."""
        return self.record.checkpoints[-1] if self.record.state == "completed" else None


@dataclass
class FirstFiles:
    """Makes the copies, for one leader term."""

    core: Controller
    blobs: Blobs
    apply: Apply
    threads: Executor
    _copying: dict[str, asyncio.Task[None]] = field(default_factory=dict)  # by the full id of the job that gets it
    _copying_bytes: int = 0
    _put_off_until: dict[str, float] = field(default_factory=dict)  # by the full id of a job whose files had to wait

    async def run(self) -> None:
        try:
            while True:
                for id in [id for id, task in self._copying.items() if task.done()]:
                    self._copying.pop(id).result()
                self._put_off_until = {id: at for id, at in self._put_off_until.items() if time.monotonic() < at}
                for job in self.core.dependencies.due_for_files():
                    is_due = job.full_id not in self._copying and job.submitted.files_from not in self._put_off_until
                    if is_due and len(self._copying) < _AT_ONCE:
                        self._copying[job.full_id] = asyncio.create_task(self._copy(job))
                await asyncio.wait(
                    [*self._copying.values(), asyncio.create_task(asyncio.sleep(_LOOK_EVERY_S))],
                    return_when=asyncio.FIRST_COMPLETED,
                )
        finally:
            for task in self._copying.values():
                task.cancel()

    async def _copy(self, job: Job) -> None:
        outcome, source, cause = None, None, "it has been deleted"
        try:
            source = await self._source(job.submitted.files_from or "")
            if source and source.final is None:
                cause = "it has not completed"
            elif source and not self._may_read(job.owner, source):
                cause = f"{job.owner} may no longer read that job"
            elif source and source.final:
                size = await asyncio.to_thread(size_of_files, self.blobs, source.final)
                if (outcome := await self._copy_if_room(job, source.final, size)) is None:
                    return self._put_off(job, FilesWait(needed_bytes=size))
            if self._is_deleted(job):
                await asyncio.to_thread(lambda: self.blobs.delete(self.blobs.keys(folder_of(job.full_id))))
        except BlobsError:  # whoever else needs the store reports that it is down or full
            return await asyncio.sleep(_RETRY_S)
        except (DamagedError, OlderJobError) as error:
            may_be_on_its_way = source is None or source.record.saved_at < job.context.store.arrived_at
            if isinstance(error, DamagedError) and error.is_missing and may_be_on_its_way:
                return self._put_off(job, FilesWait(missing=str(error)))
            cause = str(error)
        except Exception as error:  # every leader would meet it, so it must end this job and not the term
            log.exception("the files for job %s cannot be copied", job.id)
            cause = f"the controller failed to copy them: {error!r}"
        taken_from = source.provenance if outcome and source else None
        await self.apply(lambda now: self.core.files_copied(now, job, outcome or cause, taken_from))

    async def _copy_if_room(self, job: Job, final: CheckpointRef, size: int) -> SavedTree | None:
        """What other copies are storing meanwhile may not show in the store's free space yet."""
        others_bytes, self._copying_bytes = self._copying_bytes, self._copying_bytes + size
        try:
            if others_bytes + size > self.core.spare_bytes(await asyncio.to_thread(self.blobs.space)):
                return None
            loop = asyncio.get_running_loop()
            return await loop.run_in_executor(self.threads, copy_files, self.blobs, final, job.full_id)
        finally:
            self._copying_bytes -= size

    def _put_off(self, job: Job, wait: FilesWait) -> None:
        """The other jobs that start from the same files wait too, without asking the store."""
        self._put_off_until[source := job.submitted.files_from or ""] = time.monotonic() + _RETRY_S
        for other in self.core.dependencies.due_for_files():
            if other.submitted.files_from == source:
                other.room.files_wait = wait

    def _may_read(self, owner: str, source: _Source) -> bool:
        """The right that the submission had may have ended while the job waited."""
        user = self.core.users.current(owner)
        return user is not None and user.may(Right.READ, source.provenance)

    def _is_deleted(self, job: Job) -> bool:
        return job.id in self.core.retention.erasing

    async def _source(self, full_id: str) -> _Source | None:
        id, catalogue = plain_id(full_id), Catalogue(self.blobs)
        if job := self.core.jobs.get(id):
            return _Source(job.record, job.provenance) if job.full_id == full_id else None
        query = self.core.archiver.query(id, None)
        try:
            entry = await asyncio.to_thread(catalogue.find, query) if query else None
        except DamagedError as error:  # an update has replaced a page, or else the catalogue is rebuilt
            raise BlobsError(str(error)) from None
        if not entry and self.core.archiver.record.least_missing:
            raise DamagedError(f"the records of job {id} are missing", is_missing=True)
        if not entry or entry.full_id != full_id:
            return None
        loaded = records.Loaded((await asyncio.to_thread(catalogue.load, entry)).records)
        submitted, record = loaded.one(f"specs/{id}", records.SpecRecord), loaded.one(f"jobs/{id}", records.JobRecord)
        users = self.core.users
        return _Source(record, trust.provenance(submitted, record, users.is_operator, bool(users.records)))
