"""Checkpoint markers (format 2): they let a controller find checkpoints that were stored while none was listening.

    jobs/<id>/offers/<attempt>/<order>-<nonce>    a marker: names one complete checkpoint; stored twice
    jobs/<id>/offers/<attempt>/closed-<nonce>     a controller is about to adopt (record) the attempt's newest marker

A coordinator deletes an unrecorded checkpoint once it has written a marker for a newer one. It may still be running,
cut off from the controller, while the controller adopts. To keep it from deleting the adopted checkpoint, each side
writes first and reads second: the coordinator writes its marker and then looks for `closed`, and the controller writes
`closed` and then lists the markers. Either the coordinator sees `closed` and deletes nothing, or the controller sees
the newer marker and ignores the checkpoint that is being deleted.
"""

import contextlib
import re
import secrets

import msgspec
from msgspec import Struct

from ebbtide.job.spec import CheckpointRef
from ebbtide.job.values import checksum
from ebbtide.store.blobs import Blobs, BlobsError, MissingBlobError
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.redundancy import DamagedError, from_either_copy, get_unchecked, original, put_twice, verify

FORMAT = 2  # 1 had no checksum
_CLOSED = "closed"
_MARKER_KEY = re.compile(r".*/\d{12}-[01]{2}u?-[0-9a-f]+")


class CannotCloseError(BlobsError):
    """There is a checkpoint to adopt, but the store takes no writes. That is an outage, to be waited out."""


class _Marker(Struct, frozen=True):
    format: int
    ref: msgspec.Raw  # a `CheckpointRef`
    checksum: str = ""


def announce(
    blobs: Blobs, job: str, ref: CheckpointRef, replaced: CheckpointRef | None, kept: CheckpointRef | None = None
) -> bool:
    """Writes a marker for `ref`, and deletes the checkpoint `replaced`, with the files that it alone lists.

    `kept` is the newest earlier checkpoint or fast copy that stays.
    If a controller has closed the attempt, deletes nothing and returns True.
    """
    folder, name = _folder(job, ref.term), _name(ref)
    encoded = msgspec.msgpack.encode(ref)
    marker = _Marker(FORMAT, msgspec.Raw(encoded), checksum([encoded]))
    put_twice(blobs, f"{folder}{name}-{secrets.token_hex(8)}", [msgspec.msgpack.encode(marker)])
    keys = blobs.keys(folder)
    if any(key.startswith(folder + _CLOSED) for key in keys):
        return True
    blobs.delete([key for key in keys if key < folder + name])
    if replaced is not None:
        if kept is not None:
            with contextlib.suppress(MissingBlobError, DamagedError):  # an earlier try has deleted it
                CheckpointStore(blobs, job).discard_files(replaced, kept, ref)
        CheckpointStore(blobs, job).discard(replaced.iteration, replaced.term)
    return False


def adopt(blobs: Blobs, job: str, attempt: int, after: CheckpointRef | None) -> CheckpointRef | None:
    """The attempt's newest marked checkpoint, if that is newer than `after`. The coordinator will never delete it."""
    folder = _folder(job, attempt)

    def newest() -> str | None:
        keys = filter(_MARKER_KEY.fullmatch, map(original, blobs.keys(folder)))
        return max(
            (key for key in keys if after is None or key.rpartition("-")[0] > folder + _name(after)), default=None
        )

    if newest() is None:
        return None
    try:
        blobs.put(f"{folder}{_CLOSED}-{secrets.token_hex(8)}", [b""])
    except BlobsError as error:
        raise CannotCloseError(f"the store has a later checkpoint, and taking it needs a write: {error}") from error

    def read(key: str) -> CheckpointRef:
        ref = _read_marker(blobs, key)
        manifest = CheckpointStore(blobs, job).manifest(ref)
        if not (key.startswith(f"{folder}{_name(ref)}-") and manifest.term == ref.term == attempt):
            raise DamagedError(f"{key} names another checkpoint")
        return msgspec.structs.replace(ref, size_bytes=manifest.size_bytes)  # format 1 has no checksum

    # Damage to both copies of a marker or manifest costs only the work since the last recorded checkpoint.
    with contextlib.suppress(DamagedError, msgspec.DecodeError):
        if key := newest():
            return from_either_copy(key, read)
    return None


def _read_marker(blobs: Blobs, key: str) -> CheckpointRef:
    try:
        marker = msgspec.msgpack.decode(get_unchecked(blobs, key), type=_Marker)
        if marker.format != 1:
            verify(key, [bytes(marker.ref)], marker.checksum)
        return msgspec.msgpack.decode(marker.ref, type=CheckpointRef)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedError(f"{key} cannot be decoded: {error}") from None


def _folder(job: str, attempt: int) -> str:
    return f"jobs/{job}/offers/{attempt}/"


def _name(ref: CheckpointRef) -> str:
    """Names sort in the order in which an attempt makes its checkpoints. They repeat the flags, so damage shows."""
    return f"{ref.iteration:012d}-{ref.stopped:d}{ref.final:d}" + "u" * ref.unsaved_files
