"""Lets another worker go on with an upload where the first one stopped. See journal/saves-outlive-workers.md.

A long stream is known by the checksum of its contents. A worker that comes to store the same bytes takes the same key,
and skips the chunks that are there. A chunk that both were sending is written twice, with the same bytes.
"""

import threading
from collections.abc import Callable, Sequence
from typing import Any

from msgspec import Struct

from ebbtide.job.values import checksum
from ebbtide.store.blobs import Blobs, Buffer


class Written(Struct, array_like=True):
    """What the store is known to hold of one upload."""

    streams: dict[str, str] = {}  # their keys, by folder and checksum
    chunks: set[str] = set()


class Progress:
    """Follows one upload. Calls may come from any thread."""

    def __init__(self, written: Written | None = None) -> None:
        self._written, self._is_passed_on, self._lock = written or Written(), False, threading.Lock()

    def pass_on(self) -> Written:
        """From now on this upload deletes nothing, since its heir counts on what is there."""
        with self._lock:
            self._is_passed_on = True
            return Written(dict(self._written.streams), set(self._written.chunks))

    def key_for(self, new_key: str, parts: Sequence[Buffer]) -> str:
        name = f"{new_key.rpartition('/')[0]} {checksum(parts)}"
        with self._lock:
            return self._written.streams.setdefault(name, new_key)

    def write(self, key: str, put: Callable[[], None]) -> None:
        if key in self._written.chunks:
            return
        try:
            put()
        except BaseException:
            self.begin_again()
            raise
        with self._lock:
            if key.rpartition(".")[0] in self._written.streams.values():
                self._written.chunks.add(key)

    def begin_again(self) -> bool:
        """An upload that fails may take back what it has written. Returns whether it is free to."""
        with self._lock:
            self._written = Written()
            return not self._is_passed_on


class ResumingBlobs:
    """The store as one upload sees it. `chunks.put_if_room` asks its `progress` for the key of each long stream."""

    def __init__(self, blobs: Blobs, progress: Progress) -> None:
        self._blobs, self.progress = blobs, progress

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs, name)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        self.progress.write(key, lambda: self._blobs.put(key, parts))

    def delete(self, keys: Sequence[str]) -> None:
        if self.progress.begin_again():
            self._blobs.delete(keys)
