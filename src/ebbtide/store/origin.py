"""Gives a new job its own copy of another job's states, variables and files, so that either job can be deleted alone.

    jobs/<id>/origin/<upload>/<nonce>/     the states, files and manifest, kept for as long as the job

The new job cannot recompute these states, so they are stored end to end in chunks, with parity. Constant data is not
copied, since the new job's code and parameters decide it. Nor is output, or any file that only a build has written.
"""

import secrets
from functools import partial
from itertools import accumulate

from msgspec import structs

from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef, Variables
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import CheckpointReader, CheckpointStore, Draft, Extent, Manifest
from ebbtide.store.chunks import CHUNK_BYTES, ChunkWriter, Span, with_parity
from ebbtide.store.files import StoredFile, indexed_files, without_removed
from ebbtide.store.older_files import with_older_files
from ebbtide.store.redundancy import DamagedError, undoing_writes
from ebbtide.store.trees import ELSEWHERE, copy_tree


def origin_folder(upload: str) -> str:
    return f"origin/{upload}/"


def size_of_copy(blobs: Blobs, ref: CheckpointRef) -> int:
    """About how many bytes `copy_states` would store."""
    manifest = CheckpointReader(blobs).manifest(ref)
    files = sum(file.size for file in _files_of(blobs, ref, manifest))
    files += sum(tree.size_bytes for tree in manifest.trees_of_states)
    return with_parity(sum(extent.length for extent in _copied(manifest))) + with_parity(files)


def _copied(manifest: Manifest) -> list[Extent]:
    """The new job has processes of its own, so it takes no image."""
    return [extent for extent in manifest.blocks if extent.kind != "image"]


def _files_of(blobs: Blobs, ref: CheckpointRef, manifest: Manifest) -> list[StoredFile]:
    """With all that an older release stored for the job."""
    files = with_older_files(blobs, ref, manifest).files_of_states
    listed = {(file.name, file.checksum) for file in files}
    older = {(file.name, file.checksum): file for file in indexed_files(blobs, ref.job).files}
    present = (file for file in without_removed(files) if not file.is_removal)
    by_hooks = [file for file in present if not (file.by_build and (file.writing == "built" or file.is_map_as_built))]
    return [*by_hooks, *(older[key] for key in older if key not in listed)]


def copy_states(
    blobs: Blobs, ref: CheckpointRef, job: str, upload: str, stopped: bool, variables: Variables = "changed"
) -> CheckpointRef:
    """Checks each state, and holds only a few chunks in memory. A copy that fails deletes what it has stored.

    A job that takes no `variables` does not miss an older release's files either.
    """
    reader, folder = CheckpointReader(blobs), f"{origin_folder(upload)}{secrets.token_hex(8)}/"
    manifest = reader.manifest(ref)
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
        with ChunkWriter(undoable, store.new_files_key(ref.iteration, ORIGIN_TERM)) as writer:
            files = [(file, _copy_file(reader, file, writer)) for file in _files_of(blobs, ref, manifest)]
        kept = [_as_copied(file, writer.span, offset) for file, offset in files]
        kept = [structs.replace(file, blocks=[]) if file.is_older and variables == "new" else file for file in kept]
        new_key = partial(store.new_files_key, ref.iteration, ORIGIN_TERM)
        for tree in (tree for tree in manifest.trees_of_states if tree.rank != ELSEWHERE):
            inherited = structs.replace(tree, attempt=ORIGIN_TERM)
            draft.trees.append(copy_tree(reader.chunks, inherited, undoable, new_key(), new_key()))
        return store.commit(structs.replace(draft, unused_libraries=ref.unused_libraries, files=kept))[0]


def _copy_file(reader: CheckpointReader, file: StoredFile, writer: ChunkWriter) -> int | None:
    """Returns where it begins, or None if it is damaged and no block is using it."""
    offset = writer.written
    try:
        for span in file.spans:
            writer.write(reader.chunks.read(span))
    except DamagedError:
        if file.blocks and not file.is_older:
            raise
        return None
    return offset


def _as_copied(file: StoredFile, stream: Span, offset: int | None) -> StoredFile:
    """A damaged file keeps its spans, so that reading it names the loss. No task of the new job has the number -1."""
    if offset is None:
        return structs.replace(file, seat=-1, term=ORIGIN_TERM, blocks=[])
    starts = accumulate((span.length for span in file.spans), initial=offset)
    spans = [stream.part(start, span.length) for span, start in zip(file.spans, starts, strict=False)]
    return structs.replace(file, seat=-1, term=ORIGIN_TERM, spans=spans)
