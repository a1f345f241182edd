"""Gives a new job its own copy of another job's saved states, so that either job can be deleted without the other.

    jobs/<id>/origin/<upload>/     the states and their manifest, which no sweep deletes

Constant data is not copied, since the new job's code and parameters decide it. Nor is output.
"""

from ebbtide.protocol.jobs import ORIGIN_TERM, CheckpointRef
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import READ_BYTES, Draft, Extent, Piece, Shelf


def origin_folder(upload: str) -> str:
    return f"origin/{upload}/"


def copy_states(blobs: Blobs, source: str, ref: CheckpointRef, job: str, upload: str, stopped: bool) -> CheckpointRef:
    """Checks each state as it passes, and holds little more than one block, or `READ_BYTES`, in memory."""
    old, new = Shelf(blobs, source), Shelf(blobs, job, origin_folder(upload))
    copied: list[Extent] = []
    pieces: list[Piece] = []
    size = 0
    for piece in old.read([extent for extent in old.manifest(ref).extents if extent.kind == "state"]):
        pieces.append(piece)
        size += piece.data.nbytes
        if size >= READ_BYTES:
            copied += new.store(ref.iteration, ORIGIN_TERM, pieces)
            pieces, size = [], 0
    return new.commit(Draft(ref.iteration, ORIGIN_TERM, pieces, copied, None, b"", False, stopped))[0]
