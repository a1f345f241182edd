"""Measures the open uploads for `/v1/storage`. After an outage of the store there may be hundreds, all abandoned."""

import asyncio
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import NamedTuple

from ebbtide.control.core.records import UploadRecord, code_key
from ebbtide.control.core.uploads import STALLED_S
from ebbtide.store.blobs import Blobs, BlobsError
from ebbtide.store.bundle import FILES_SUFFIX
from ebbtide.store.origin import origin_folder

PATIENCE_S = 2.0  # a listing that takes longer goes on in the background, and counts in a later answer
_AT_ONCE = 8


class _Listing(NamedTuple):
    size: Future[int]
    stalled: UploadRecord | None  # the upload's record, if it had stalled. The size then holds until that changes


class UploadSizes:
    """Lists a stalled upload once, and one that is under way at each call."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._threads = ThreadPoolExecutor(_AT_ONCE, "uploads")
        self._listings: dict[str, _Listing] = {}
        self._sizes: dict[str, int] = {}
        self._is_closed = False

    async def total_bytes(self, now: float, uploads: Mapping[str, UploadRecord]) -> int:
        """Raises `BlobsError` if a listing fails meanwhile."""
        self._sizes = {name: self._last_size(name) for name in uploads}
        listings = self._listings = {name: self._listing(now, name, record) for name, record in uploads.items()}
        done, _ = await asyncio.to_thread(wait, [listing.size for listing in listings.values()], PATIENCE_S)
        for size in done:
            size.result()
        return sum(map(self._last_size, listings))

    def close(self) -> None:
        """Queued listings would otherwise keep the process from ending."""
        self._is_closed = True

    def _last_size(self, name: str) -> int:
        if (listing := self._listings.get(name)) and listing.size.done() and not listing.size.exception():
            return listing.size.result()
        return self._sizes.get(name, 0)

    def _listing(self, now: float, name: str, record: UploadRecord) -> _Listing:
        last = self._listings.get(name)
        if last and (not last.size.done() or (last.stalled == record and not last.size.exception())):
            return last
        size = self._threads.submit(self._list, record.full_id, name)
        return _Listing(size, record if now - record.at >= STALLED_S else None)

    def _list(self, job: str, name: str) -> int:
        if self._is_closed:
            raise BlobsError("this controller no longer leads")
        folders = code_key(job, name) + FILES_SUFFIX, f"jobs/{job}/{origin_folder(name)}"
        return sum(size for folder in folders for size in self._blobs.sizes(folder).values())
