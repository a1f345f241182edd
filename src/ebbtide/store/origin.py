"""Gives a new job its own copy of another job's states, variables and files, so that either job can be deleted alone.

    jobs/<id>/origin/<upload>/<nonce>/     the states, files and manifest, kept for as long as the job

The new job cannot recompute these states, so they are stored end to end in chunks, with parity. Constant data is not
copied, since the new job's code and parameters decide it. Nor is output.
"""

import secrets
from functools import partial
from itertools import accumulate

from msgspec import structs

from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef, Variables
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES, ChunkWriter, with_parity
from ebbtide.store.legacy.outside_files import STALE, unsettled
from ebbtide.store.manifest import FIRST_WITH_IMAGES, Extent, Manifest
from ebbtide.store.redundancy import undoing_writes
from ebbtide.store.trees import ELSEWHERE, Entry, SavedTree, copy_tree


class OlderJobError(Exception):
    """Release 0.5.0 or an earlier one has saved the other job, so only the user can say that its states suffice."""


def origin_folder(upload: str) -> str:
    return f"origin/{upload}/"


def size_of_copy(blobs: Blobs, ref: CheckpointRef) -> int:
    """About how many bytes `copy_states` would store."""
    manifest = CheckpointReader(blobs).manifest(ref)
    files = sum(tree.size_bytes for tree in manifest.trees_of_states)
    return with_parity(sum(extent.length for extent in _copied(manifest))) + with_parity(files)


def _copied(manifest: Manifest) -> list[Extent]:
    """The new job has processes of its own, so it takes no image."""
    return [extent for extent in manifest.blocks if extent.kind != "image"]


def copy_states(
    blobs: Blobs,
    ref: CheckpointRef,
    job: str,
    upload: str,
    stopped: bool,
    variables: Variables = "changed",
) -> CheckpointRef:
    """Checks each state, and holds only a few chunks in memory. A copy that fails deletes what it has stored.

    With `variables` "new", the user has said that the states are enough.
    """
    reader, folder = CheckpointReader(blobs), f"{origin_folder(upload)}{secrets.token_hex(8)}/"
    manifest = reader.manifest(ref)
    if manifest.format < FIRST_WITH_IMAGES and variables != "new":
        written = [file.name for file in manifest.files_of_states if not file.is_as_built]
        lack = f"Its files, such as {written[0]}," if written else "Any files that it has written"
        raise OlderJobError(
            "an earlier release saved the job, and its checkpoint does not show whether the states are all that it "
            f"has. {lack} can only be fetched. If its states are enough, submit this job with --variables new"
        )
    states = _copied(manifest)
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
        new_key = partial(store.new_files_key, ref.iteration, ORIGIN_TERM)
        for tree in (tree for tree in manifest.trees_of_states if tree.rank != ELSEWHERE):
            inherited = structs.replace(tree, attempt=ORIGIN_TERM)
            draft.trees.append(copy_tree(reader.chunks, inherited, undoable, new_key(), new_key()))
        if wrong := [] if ref.final else unsettled(blobs, ref.job, manifest.trees):
            listed = [Entry(path, size=STALE) for path in wrong]  # so that the new job stops over them too
            draft.trees.append(SavedTree(ELSEWHERE, ORIGIN_TERM, 0, "").with_entries(listed, undoable, new_key()))
        return store.commit(structs.replace(draft, unused_libraries=ref.unused_libraries))[0]
