"""How a client reaches the objects of the checkpoint store.

A client that has only the token goes through the controller. One on the host of a store that is a folder, and run by
that folder's owner, reads and writes the folder itself, which is several times as fast. See journal/bulk-data.md.
"""

import os
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np

from ebbtide.client.errors import ClientError, RefusedError
from ebbtide.client.transport import Transport, job_path
from ebbtide.protocol.api import ENDED
from ebbtide.protocol.data import (
    MISSING_STATUS,
    RENEW_HOLD_S,
    UNREADABLE_STATUS,
    SavedCheckpoint,
    SavedPrintouts,
    Upload,
)
from ebbtide.store.blobs import BlobsError, Buffer, DirectorySpec, MissingBlobError, Objects
from ebbtide.store.chunks import CHUNK_BYTES, in_background
from ebbtide.store.directory import DirectoryBlobs

STORE_S = 10.0  # the time that the store may take for one object, on top of a request's usual timeout
TURN_S = (
    600.0  # a request for an object may wait this long behind slow clients, while its controller shows that it leads
)
RENEW_S = 3.0  # an upload that bypasses the controller sends it one object this often, to show that it is under way


class _UnreadableError(BlobsError, ClientError):
    """A reader falls back on the object's copy or parity. If that fails too, the user is told."""


def objects_to_read(transport: Transport, saved: SavedCheckpoint | SavedPrintouts) -> Objects:
    controller = ControllerObjects(transport, "/v1/objects")
    folder = own_folder(saved.folder, saved.ref.key) if saved.ref else None
    return _FolderObjects(folder, "", controller) if folder else controller


@contextmanager
def holding(transport: Transport, saved: SavedCheckpoint) -> Iterator[None]:
    """Meanwhile the checkpoint is not deleted, however often its job saves."""
    if saved.ref is None or saved.state in ENDED:
        yield
        return
    path, done = job_path(saved.job, f"hold?iteration={saved.ref.iteration}"), threading.Event()

    def keep_holding() -> None:
        while not done.is_set():
            with suppress(ClientError):  # a reader that loses its checkpoint begins again with the newest
                transport.with_patience(0).request("POST", path, None, None)
            done.wait(RENEW_HOLD_S)

    threading.Thread(target=keep_holding, name="hold", daemon=True).start()
    try:
        yield
    finally:
        done.set()


def objects_to_write(transport: Transport, upload: Upload) -> Objects:
    controller = ControllerObjects(transport, f"/v1/uploads/{upload.name}")
    folder = own_folder(upload.folder, upload.marker)
    return _FolderObjects(folder, upload.marker.rpartition("/")[0] + "/", controller) if folder else controller


def own_folder(path: str | None, key: str) -> DirectoryBlobs | None:
    """The store at `path`, if it belongs to this user and is the cluster's own: it holds the random name `key`."""
    if path and os.path.isfile(found := os.path.join(path, key)) and os.stat(found).st_uid == os.getuid():
        return DirectoryBlobs(DirectorySpec(path))
    return None


class ControllerObjects:
    """Reads and writes objects through one route of the controller's API, one chunk a request at most."""

    def __init__(self, transport: Transport, path: str) -> None:
        self._transport, self._path = transport, path

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        body = parts[0] if len(parts) == 1 else b"".join(parts)
        self._transport.request("PUT", f"{self._path}/{key}", body, None, TURN_S)

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        assert length is not None, "a manifest comes with its checkpoint, and it gives the length of all else"
        if length <= CHUNK_BYTES:
            return self._get_range(key, offset, length)
        whole, starts = np.empty(length, np.uint8).data, range(0, length, CHUNK_BYTES)
        requests = (partial(self._get_range, key, offset + at, min(CHUNK_BYTES, length - at)) for at in starts)
        for at, data in zip(starts, in_background(requests), strict=True):
            whole[at : at + len(data)] = data
        return whole

    def _get_range(self, key: str, offset: int, length: int) -> bytes:
        try:
            path = f"{self._path}/{key}?offset={offset}&length={length}"
            return self._transport.request("GET", path, None, None, TURN_S, length)
        except RefusedError as error:
            if error.status == MISSING_STATUS:
                raise MissingBlobError(str(error)) from None
            if error.status == UNREADABLE_STATUS:
                raise _UnreadableError(f"the checkpoint store: {error}") from None
            raise


class _FolderObjects:
    """Reads and writes objects in the store's own folder. If that fails, the call goes through the controller."""

    def __init__(self, folder: DirectoryBlobs, prefix: str, controller: ControllerObjects) -> None:
        self._folder, self._prefix, self._controller = folder, prefix, controller
        self._renewed_at = time.monotonic()

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        if time.monotonic() - self._renewed_at < RENEW_S:
            with suppress(BlobsError):
                return self._folder.put(self._prefix + key, parts)
        self._renewed_at = time.monotonic()
        return self._controller.put(key, parts)

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        with suppress(BlobsError, MissingBlobError):  # only the controller knows the mark that proves an absence
            return self._folder.get(self._prefix + key, offset, length)
        return self._controller.get(key, offset, length)
