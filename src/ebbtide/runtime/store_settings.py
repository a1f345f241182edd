"""Lets a running task follow a change of the checkpoint store's settings, such as a new S3 key.

The controller sends its settings with its orders, and the agent writes any change to a file in memory. A task looks
there when a call fails, which is always retried.
"""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

import msgspec

from ebbtide.runtime.store_calls import WatchedStore
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import Blobs, BlobsError, BlobsSpec, S3Spec

_file: Path | None = None


def follow(file: Path) -> None:
    """The file is empty until there is a change."""
    global _file
    _file = file


def open_store(spec: BlobsSpec) -> Blobs:
    if not isinstance(spec, S3Spec):
        return cast(Blobs, WatchedStore(open_blobs(spec)))
    return cast(Blobs, _Following(spec, _file)) if _file else open_blobs(spec)


class _Following:
    """Passes each call on to the store, which it opens again after a failure if the settings have changed."""

    def __init__(self, spec: S3Spec, file: Path) -> None:
        self._spec, self._file, self._blobs = spec, file, open_blobs(spec)

    def __getattr__(self, method: str) -> Callable[..., Any]:
        getattr(self._blobs, method)  # raises, if the store has no such method

        def call(*args: Any, **options: Any) -> Any:
            try:
                return getattr(self._blobs, method)(*args, **options)
            except BlobsError:
                self._reopen()
                raise

        return call

    def _reopen(self) -> None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            spec = msgspec.msgpack.decode(self._file.read_bytes(), type=S3Spec)
            if spec != self._spec:
                self._spec, self._blobs = spec, open_blobs(spec)
