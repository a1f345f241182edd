"""Announcements of checkpoints that no controller has recorded yet (format 1).

    jobs/<id>/offers/<term>/<rank>-<nonce>     names one whole checkpoint, and is written after its manifest
    jobs/<id>/offers/<term>/closed-<nonce>     a controller is about to adopt the newest of them

The coordinator deletes a checkpoint once it has announced a newer one. It may still be running, cut off from the
controller, while the controller adopts. So each side writes first and reads second: the coordinator announces and then
looks for `closed`, and the controller writes `closed` and then reads the announcements. Either the coordinator sees
`closed` and deletes nothing, or the controller sees the newer checkpoint and ignores the one that is being deleted.
"""

import contextlib
import secrets

import msgspec
from msgspec import Struct

from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.blobs import Blobs, MissingBlobError
from ebbtide.store.checkpoint import DamagedError, Shelf

FORMAT = 1
_CLOSED = "closed"


class _Announcement(Struct, frozen=True):
    format: int
    ref: CheckpointRef


def announce(blobs: Blobs, job: str, ref: CheckpointRef, replaced: CheckpointRef | None) -> bool:
    """Announces `ref` and deletes the checkpoint that it replaces. Returns True if the term is closed to deletions."""
    folder, name = _folder(job, ref.term), _name(ref)
    blobs.put(f"{folder}{name}-{secrets.token_hex(8)}", [msgspec.msgpack.encode(_Announcement(FORMAT, ref))])
    keys = blobs.keys(folder)
    if any(key.startswith(folder + _CLOSED) for key in keys):
        return True
    blobs.delete([key for key in keys if key < folder + name])
    if replaced is not None:
        Shelf(blobs, job).discard(replaced.iteration, replaced.term)
    return False


def adopt(blobs: Blobs, job: str, term: int, after: CheckpointRef | None) -> CheckpointRef | None:
    """The term's newest announced checkpoint, if it is newer than `after`. Its coordinator will never delete it."""
    folder = _folder(job, term)

    def newest() -> str | None:
        keys = [key for key in blobs.keys(folder) if not key.startswith(folder + _CLOSED)]
        return max(
            (key for key in keys if after is None or key.rpartition("-")[0] > folder + _name(after)), default=None
        )

    if newest() is None:
        return None
    blobs.put(f"{folder}{_CLOSED}-{secrets.token_hex(8)}", [b""])
    # A damaged announcement or manifest costs only the work since the last recorded checkpoint.
    with contextlib.suppress(MissingBlobError, DamagedError, msgspec.DecodeError):
        if key := newest():
            ref = msgspec.msgpack.decode(blobs.get(key), type=_Announcement).ref
            manifest = Shelf(blobs, job).manifest(ref)
            if key.startswith(f"{folder}{_name(ref)}-") and manifest.term == ref.term == term:
                return msgspec.structs.replace(ref, size_bytes=manifest.size_bytes)  # which has a checksum
    return None


def _folder(job: str, term: int) -> str:
    return f"jobs/{job}/offers/{term}/"


def _name(ref: CheckpointRef) -> str:
    """Names sort in the order in which one term makes its checkpoints. They repeat the flags, as a check on them."""
    return f"{ref.iteration:012d}-{ref.stopped:d}{ref.final:d}" + "u" * ref.unsaved_files
