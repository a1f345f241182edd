"""Gives a new job its own copy of another job's states and variables, so that either job can be deleted alone.

    jobs/<id>/origin/<upload>/<nonce>/     the states and their manifest, kept for as long as the job

The new job cannot recompute these states, so they are stored end to end in chunks, with parity. Constant data is not
copied, since the new job's code and parameters decide it. Nor is output.
"""

import secrets
from itertools import accumulate

from msgspec import structs

from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import CheckpointReader, CheckpointStore, Draft, Extent
from ebbtide.store.chunks import CHUNK_BYTES, ChunkWriter, with_parity
from ebbtide.store.redundancy import undoing_writes


def origin_folder(upload: str) -> str:
    return f"origin/{upload}/"


def size_of_copy(blobs: Blobs, ref: CheckpointRef) -> int:
    """About how many bytes `copy_states` would store."""
    return with_parity(sum(extent.length for extent in CheckpointReader(blobs).manifest(ref).blocks))


def copy_states(blobs: Blobs, ref: CheckpointRef, job: str, upload: str, stopped: bool) -> CheckpointRef:
    """Checks each state, and holds only a few chunks in memory. A copy that fails deletes what it has stored."""
    reader, folder = CheckpointReader(blobs), f"{origin_folder(upload)}{secrets.token_hex(8)}/"
    states = reader.manifest(ref).blocks
    small = {(extent.kind, extent.block): extent for extent in states if extent.length <= CHUNK_BYTES}
    in_order: list[Extent] = []
    with undoing_writes(blobs) as undoable:
        store = CheckpointStore(undoable, job, folder)
        with ChunkWriter(undoable, store.new_key("state", ref.iteration, ORIGIN_TERM)) as writer:
            for piece in reader.read(list(small.values())):  # many at a time
                writer.write(piece.data)
                in_order.append(small[piece.kind, piece.block])
            for extent in states:
                if (extent.kind, extent.block) not in small:
                    reader.copy_state(extent, writer.write)
                    in_order.append(extent)
        span, offsets = writer.span, accumulate((extent.length for extent in in_order), initial=0)
        copied = [
            structs.replace(extent, key=span.key, offset=offset, span=span.part(offset, extent.length))
            for extent, offset in zip(in_order, offsets, strict=False)
        ]
        draft = Draft(ref.iteration, ORIGIN_TERM, [], copied, None, b"", False, stopped)
        return store.commit(structs.replace(draft, unused_libraries=ref.unused_libraries))[0]
