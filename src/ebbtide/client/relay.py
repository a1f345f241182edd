"""Reads and writes objects of the checkpoint store through the controller, for a client that has only the token."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from ebbtide.client.errors import RefusedError
from ebbtide.client.transport import Transport
from ebbtide.protocol.data import MISSING_STATUS
from ebbtide.store.blobs import Buffer, MissingBlobError
from ebbtide.store.chunks import CHUNK_BYTES, in_background

STORE_S = 10.0  # that the store may take over one object, beyond what any request is allowed


class Relay:
    """The objects under one path of the API. Each request carries one chunk at most, and rides out a failover."""

    def __init__(self, transport: Transport, path: str) -> None:
        self._transport, self._path = transport, path

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        body = parts[0] if len(parts) == 1 else b"".join(parts)
        self._transport.request("PUT", f"{self._path}/{key}", body, None, STORE_S)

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
            return self._transport.request("GET", path, None, None, STORE_S)
        except RefusedError as error:
            if error.status == MISSING_STATUS:
                raise MissingBlobError(str(error)) from None
            raise
