"""What the checkpoint store knows of a job's changes outside its directory.

    jobs/<id>/elsewhere/         each file's state before a worker changed it; see `store/notices.py`
    jobs/<id>/offered/           an object for each old version that a worker has put beside a file
    jobs/<id>/removed/           see `store/removed_files.py`
    jobs/<id>/begun/<attempt>    says that all earlier attempts are over; from a worker, or the controller
    jobs/<id>/begun/stopped/<attempt>    the same, for a job that has stopped before that attempt

The undo journal may be lost, or no longer reach back to where an attempt begins. So a missing record never shows that a
file is unchanged, and each attempt compares the files with these notices.

A worker changes such a file only under a *lease*: a moment ago it has found no later attempt in the store.
A new attempt waits until all leases have run out, so a host that wakes from a pause changes nothing more.
"""

import os
import stat
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import structs

from ebbtide.base.trouble import Trouble
from ebbtide.directory.errors import DirectoryError, Fenced
from ebbtide.directory.evidence import state_of
from ebbtide.directory.putting_back import access_of, contents_of, folder_for_spare, make_file
from ebbtide.store.blobs import COPY_SUFFIX, Blobs, BlobsError, StoreFullError
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.marks import holds
from ebbtide.store.notices import fence_before, give_notice, has_notices, noticed
from ebbtide.store.removed_files import Point, RemovedFile, keep_removed, keep_spare, release_removed, removed_since
from ebbtide.store.trees import Entry

LEASE_S = 1.0
_RETRY_EVERY_S = 0.5
_MOST_LOOKS = 3  # or a store that takes longer than a lease to answer would hold the rank for ever

_awaited: dict[object, Trouble | None] = {}  # why the last try of each call has failed


class Notices:
    """One worker's calls on the store. They block, and those that a rank waits for outlast any outage."""

    def __init__(self, blobs: Blobs, job: str, attempt: int, lease_s: float, code_key: str) -> None:
        self.job, self.attempt, self.lease_s, self.reader = job, attempt, lease_s, ChunkReader(blobs)
        self._blobs, self._leased_until, self._begun_at, self._code_key = blobs, 0.0, 0.0, code_key
        self._removed: dict[str, tuple[int, bytes]] = {}  # by nonce: the interval and the path
        self._unguarded: dict[bytes, Entry] | None = None  # older attempts' files, if nothing fenced those at first

    def begin(self) -> None:
        """While the store is full this may be put off, until the job saves or changes a file elsewhere."""
        if self.attempt > 1 and not self._begun_at:
            fence_before(self._blobs, self.job, self.attempt)
            if self._unguarded is not None:
                time.sleep(self.lease_s)
                changed = [state.path for state in self._older_files() if self._unguarded.get(state.path) != state]
                # A worker of this attempt that has given notice has passed this check.
                if changed and not noticed(self._blobs, self.job, (self.attempt, 0)):
                    raise DirectoryError(f"an earlier attempt may have changed {os.fsdecode(changed[0])!r} meanwhile")
            self._begun_at = _now()

    def _older_files(self) -> list[Entry]:
        return [state_of(state.path) for state in noticed(self._blobs, self.job, (0, 0), self.attempt)]

    def since(self, point: Point, has_other_fence: bool) -> list[Entry]:
        """The earliest state of each file of which older attempts have given notice from `point` on.

        It returns only when none of them can begin another change. If `begin` has been put off, that makes up for it.
        """
        if self.attempt > 1 and not (self._begun_at or has_other_fence):
            self._unguarded = {state.path: state for state in self._older_files()}
        if self.attempt == 1 or not has_notices(self._blobs, self.job):
            return []
        time.sleep(max(self._begun_at + self.lease_s - _now(), 0))
        return noticed(self._blobs, self.job, point, self.attempt)

    def has_any_of(self, attempt: int) -> bool:
        return has_notices(self._blobs, self.job, attempt)

    def give(self, interval: int, state: Entry) -> None:
        _insist(self.begin)
        _insist(partial(give_notice, self._blobs, self.job, (self.attempt, interval), state))

    def check_lease(self, has_other_fence: bool) -> None:
        """Raises `Fenced`. With a journal that the next attempt can fence, the rank need not wait out an outage."""
        for _ in range(_MOST_LOOKS):  # a pause in the middle of a look leaves its answer out of date
            if (asked_at := _now()) < self._leased_until:
                return
            if has_other_fence:
                with suppress(BlobsError):
                    self._check_newest()
            else:
                _insist(self._check_newest)
            self._leased_until = (_now() if has_other_fence else asked_at) + self.lease_s

    def _check_newest(self) -> None:
        if any(int(key.rpartition("/")[2]) > self.attempt for key in self._blobs.keys(f"jobs/{self.job}/begun/")):
            raise Fenced
        if self._code_key and not any(holds(self._blobs, self._code_key + suffix) for suffix in ("", COPY_SUFFIX)):
            raise Fenced  # the job has been deleted, and those marks with it

    def keep(self, interval: int, state: Entry) -> None:
        """A file or folder of the user's is about to be removed."""
        point, source = (self.attempt, interval), os.devnull.encode() if stat.S_ISDIR(state.mode) else state.path

        def copy(folder: bytes, name: bytes) -> bytes:
            make_file(path := os.path.join(folder, name), structs.replace(state, mode=0o600), None, contents_of(source))
            print(f"ebbtide: until that is saved, a copy is in {os.fsdecode(path)!r}", file=sys.stderr)
            return path

        def upload() -> None:
            with suppress(FileNotFoundError, PermissionError, StoreFullError):
                removed = RemovedFile(state, access_of(state.path))
                try:
                    nonce = keep_removed(self._blobs, self.job, point, removed, contents_of(source))
                except StoreFullError:
                    name = os.fsdecode(state.path)
                    print(f"ebbtide: the store has no room to keep {name!r}, which the job removes", file=sys.stderr)
                    if not (state.size and (folder := folder_for_spare(state))):
                        return
                    nonce = keep_spare(self._blobs, self.job, point, removed, partial(copy, folder))
                self._removed[nonce] = interval, state.path

        _insist(upload)

    def note_copy(self, path: bytes) -> None:
        with suppress(BlobsError):  # the copy then stays
            self._blobs.put(self._key_of_copy(path), [b"offered"])

    def has_made(self, path: bytes) -> bool:
        """Whether this very file is a copy of the job's, which nothing has changed."""
        with suppress(BlobsError):
            return holds(self._blobs, self._key_of_copy(path))
        return False

    def _key_of_copy(self, path: bytes) -> str:
        return f"jobs/{self.job}/offered/{(status := os.lstat(path)).st_ino}-{status.st_ctime_ns}"

    def removed_here(self, interval: int) -> list[str]:
        """The paths that this worker has kept from that interval on."""
        return sorted({os.fsdecode(path) for at, path in list(self._removed.values()) if at >= interval})

    def removed_earlier(self, since: Point) -> list[tuple[Point, RemovedFile]]:
        return [one for one in removed_since(self._blobs, self.job, since) if one[0] < (self.attempt, 0)]

    def forget_before(self, interval: int) -> None:
        if nonces := {nonce for nonce, (at, _) in list(self._removed.items()) if at < interval}:
            with suppress(BlobsError):  # the next checkpoint tries again
                self._blobs.delete(release_removed(self._blobs, self.job, nonces))
                for nonce in nonces:
                    self._removed.pop(nonce, None)


def is_store_awaited() -> bool:
    """Whether one of this worker's ranks is held in a call until the store answers, which is no stall."""
    return bool(_awaited)


def why_store_is_awaited() -> Trouble | None:
    return next(filter(None, list(_awaited.values())), None)


def _insist(call: Callable[[], object]) -> None:
    _awaited[token := object()] = None
    try:
        while True:
            try:
                call()
                return
            except BlobsError as error:
                _awaited[token] = error.trouble
            time.sleep(_RETRY_EVERY_S)
    finally:
        del _awaited[token]


def _now() -> float:
    """It runs on while the host is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
