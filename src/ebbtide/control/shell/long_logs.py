"""Keeps a job's log beside its data while the record store has room only for the log's end."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.core.records import NumberedLine
from ebbtide.control.shell.slicing import Apply
from ebbtide.store.blobs import Blobs, BlobsError
from ebbtide.store.redundancy import DamagedError, original, read_document, write_document
from ebbtide.store.sqlite import RESERVE_BYTES


@dataclass
class LongLogs:
    """Stores the logs that await it, for one leader term."""

    core: Controller
    blobs: Blobs
    apply: Apply
    is_failing: bool = False  # the checkpoint store has not taken the last one either

    async def run(self) -> None:
        while True:
            await self.store()
            await asyncio.sleep(0.5)

    async def store(self) -> None:
        for job in [job for job in self.core.jobs.values() if job.log.awaits_store]:
            try:
                self.is_failing = not await self._store(job)
            except BlobsError:  # whoever needs the store reports the outage
                self.is_failing = True

    async def _store(self, job: Job) -> bool:
        """First takes in what earlier leaders have stored, since this copy replaces theirs."""
        core, blobs, folder, found = self.core, self.blobs, f"jobs/{job.full_id}/log/", list[NumberedLine]()
        key = f"{folder}{core.outbox.leader:09d}-{core.outbox.serial():012d}"
        older = [one for one in await asyncio.to_thread(blobs.keys, folder) if one < key]
        for one in sorted({*map(original, older)}) if job.log.has_gap else ():
            with suppress(DamagedError):
                found += await asyncio.to_thread(read_document, blobs, one, list[NumberedLine])
        await self.apply(lambda _: job.log.fill_gaps(found) if found and core.jobs.get(job.id) is job else None)
        space = await asyncio.to_thread(blobs.space)  # on the records' disk, what is free may be their reserve
        if is_due := core.jobs.get(job.id) is job and (space is None or space.free_bytes > 2 * RESERVE_BYTES):
            await asyncio.to_thread(write_document, blobs, key, lines := list(job.log.lines))
            job.log.stored_to = lines[-1][0]
            await asyncio.to_thread(blobs.delete, older)
        return is_due
