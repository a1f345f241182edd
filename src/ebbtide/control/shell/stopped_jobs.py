"""Stores the records of each stopped job beside its data, so that the job outlasts the loss of the record store.

The archive does so for an ended job within seconds. That leaves the suspended jobs, and the ended ones that a stopping
controller has not archived yet.
"""

import asyncio
import logging
from collections.abc import Callable

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.store.blobs import BlobsError

_EVERY_S = 2.0
_AT_ONCE = 16

log = logging.getLogger(__name__)


class StoppedJobs:
    """Stores a job again whenever its record has been written."""

    def __init__(self, core: Controller, catalogue: Catalogue, now: Callable[[], float]) -> None:
        self._core, self._catalogue, self._now = core, catalogue, now
        self._stored: dict[str, int | None] = {}  # by full id, the revision of each that the store has

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_EVERY_S)
            await self.store(with_ended=False)

    async def store(self, with_ended: bool) -> None:
        jobs = [job for job in self._core.jobs.values() if job.is_stopped and (with_ended or not job.ended)]
        self._stored = {job.full_id: self._stored.get(job.full_id) for job in jobs}
        due = [job for job in jobs if self._stored[job.full_id] != job.revision and not job.context.store.differs]
        for start in range(0, len(due), _AT_ONCE):
            await asyncio.gather(*map(self._store, due[start : start + _AT_ONCE]))

    async def _store(self, job: Job) -> None:
        core, version = self._core, job.revision
        if core.jobs.get(job.id) is job and job.is_stopped and core.outbox.is_recorded(job.id):
            try:
                await asyncio.to_thread(self._catalogue.store_stopped, core.archiver.as_stopped(self._now(), job))
                self._stored[job.full_id] = version
            except BlobsError as error:  # whoever needs the store reports the outage
                log.debug("the records of job %s cannot be stored beside its data: %s", job.id, error)
