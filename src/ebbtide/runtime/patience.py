"""Waits for the checkpoint store, for processes on a machine, which have nothing better to do than to try again."""

import functools
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from ebbtide.net import cable
from ebbtide.store.blobs import Blobs, BlobsError, BlobsSpec, Buffer, open_blobs

FIRST_RETRY_S, LAST_RETRY_S = 0.2, 5.0

T = TypeVar("T")


def keep_trying(call: Callable[[], T], on_trouble: Callable[[str], None]) -> T:
    """Repeats a call to the store until the store answers. `on_trouble` hears the cause of each failure."""
    wait_s = FIRST_RETRY_S
    while True:
        cable.wait()
        try:
            return call()
        except BlobsError as error:
            on_trouble(str(error))
        time.sleep(wait_s)
        wait_s = min(2 * wait_s, LAST_RETRY_S)


class PatientStore:
    """A store whose reads and writes wait out any outage. It is opened when it is first used."""

    def __init__(self, spec: BlobsSpec, on_trouble: Callable[[str], None]) -> None:
        self._spec, self._on_trouble = spec, on_trouble

    @functools.cached_property
    def _blobs(self) -> Blobs:
        return open_blobs(self._spec)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        keep_trying(lambda: self._blobs.put(key, parts), self._on_trouble)

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        return keep_trying(lambda: self._blobs.get(key, offset, length), self._on_trouble)
