"""The embedded checkpoint store: one file for each object, in a folder that every machine can reach."""

import contextlib
import errno
import os
import shutil
import time
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from ebbtide.store import disk
from ebbtide.store.blobs import (
    BlobsError,
    Buffer,
    DirectorySpec,
    MissingBlobError,
    Space,
    StoreFullError,
    check_key,
    check_prefix,
    check_range,
)

# A writer that was only paused for this long finds its draft gone, and fails with an error that is safe to retry.
ABANDONED_AFTER_S = 600.0
_RENAME_ATTEMPTS = 20
_DRAFTS = ".drafts"


def create(path: Path) -> DirectorySpec:
    """Creates a new store. Opening never does, or a folder that is not mounted would look like an empty store."""
    disk.make_folder(path.absolute() / _DRAFTS)
    return DirectorySpec(str(path))


class DirectoryBlobs:
    """Implements `Blobs`. An object is written as a draft file, synced, and then renamed into place."""

    def __init__(self, spec: DirectorySpec) -> None:
        self._root = Path(spec.path).absolute()
        self._drafts = self._root / _DRAFTS

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        check_key(key)
        draft = self._drafts / uuid.uuid4().hex
        with self._errors(f"write {key}"):
            try:
                disk.write_new(draft, parts)
                self._publish(draft, self._root / key)
            except BaseException:
                draft.unlink(missing_ok=True)
                raise
            # Every level, since the writer that made a folder may not have synced it yet.
            for folder in Path(key).parents:
                disk.sync(self._root / folder)

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        check_range(offset, length)
        path = self._root / check_key(key)
        with self._errors(f"read {key}"):
            try:
                with path.open("rb") as file:
                    size = os.fstat(file.fileno()).st_size
                    wanted = size - offset if length is None else length
                    if wanted < 0 or offset + wanted > size:
                        raise MissingBlobError(f"{key} has only {size} bytes")
                    body = np.empty(wanted, np.uint8).data  # unlike a bytearray, not zeroed under the GIL
                    file.seek(offset)
                    if file.readinto(body) != wanted:
                        raise MissingBlobError(f"{key} was cut short")
                    return body
            except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
                self._check_present()
                raise MissingBlobError(f"no object {key}") from None

    def keys(self, prefix: str) -> list[str]:
        def unless_gone(error: OSError) -> None:
            if not isinstance(error, FileNotFoundError | NotADirectoryError):
                raise error

        top = self._root / check_prefix(prefix)
        with self._errors(f"list {prefix}"):
            self._check_present()
            return sorted(
                str(Path(folder, name).relative_to(self._root))
                for folder, _, names in os.walk(top, onerror=unless_gone)
                for name in names
            )

    def sizes(self, prefix: str) -> dict[str, int]:
        found = {}
        with self._errors(f"list {prefix}"):
            for key in self.keys(prefix):
                with contextlib.suppress(FileNotFoundError):  # deleted meanwhile
                    found[key] = (self._root / key).stat().st_size
        return found

    def space(self) -> Space | None:
        with self._errors("measure the free space"):
            draft_bytes = self._collect_drafts()
            usage = shutil.disk_usage(self._drafts)
        return Space(usage.free, usage.total, draft_bytes=draft_bytes)

    def delete(self, keys: Sequence[str]) -> None:
        paths = [Path(check_key(key)) for key in keys]
        with self._errors("delete"):
            self._check_present()
            for path in paths:
                (self._root / path).unlink(missing_ok=True)
            folders = {folder for path in paths for folder in path.parents[:-1]}
            for folder in sorted(folders, reverse=True):
                with contextlib.suppress(OSError):  # still in use
                    (self._root / folder).rmdir()
            self._collect_drafts()

    def _publish(self, draft: Path, path: Path) -> None:
        for attempts_left in reversed(range(_RENAME_ATTEMPTS)):
            try:
                path.parent.mkdir(parents=True, exist_ok=True)
                draft.rename(path)
                return
            except (FileNotFoundError, FileExistsError):  # a delete pruned the folder while it was still empty
                if not attempts_left:
                    raise

    def _collect_drafts(self) -> int:
        """Deletes the abandoned drafts, and returns the size of the others."""
        kept_bytes = 0
        for draft in self._drafts.iterdir():
            with contextlib.suppress(FileNotFoundError):
                if time.time() - (status := draft.stat()).st_mtime > ABANDONED_AFTER_S:
                    draft.unlink()
                else:
                    kept_bytes += status.st_size
        return kept_bytes

    def _check_present(self) -> None:
        """Raises if the folder is unmounted or moved. That is an outage: reporting missing objects would roll back."""
        self._drafts.stat()

    @contextlib.contextmanager
    def _errors(self, action: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            kind = StoreFullError if error.errno in (errno.ENOSPC, errno.EDQUOT) else BlobsError
            raise kind(f"cannot {action} in {self._root}: {error}") from error
