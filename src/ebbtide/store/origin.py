"""Gives a new job its own copy of another job's states, variables and files, so that either job can be deleted alone.

    jobs/<id>/origin/<upload>/<nonce>/     the states, files and manifest, kept for as long as the job

The new job cannot recompute these states, so they are stored end to end in chunks, with parity. Constant data is not
copied, since the new job's code and parameters decide it. Nor is output.
"""

import os
import secrets
from functools import partial
from itertools import accumulate

from msgspec import structs

from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef, Variables
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, ChunkWriter, with_parity
from ebbtide.store.legacy.manifests import with_older_files
from ebbtide.store.manifest import Extent, Manifest
from ebbtide.store.notices import noticed
from ebbtide.store.redundancy import undoing_writes
from ebbtide.store.removed_files import point_of, removed_since
from ebbtide.store.trees import ELSEWHERE, Entry, SavedTree, copy_tree

_STALE = -1  # in place of a size; see `directory/elsewhere.py`


class OlderFilesError(Exception):
    """An earlier release has saved the other job, with files that can only be fetched."""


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


def _states_elsewhere(blobs: Blobs, job: str, trees: list[SavedTree]) -> list[Entry]:
    """Nothing undoes the other job's later writes outside its directory, so the new job must find those files stale.

    A folder that it has made since is left out, so that the files in it can be written anew.
    """
    states = {state.path: state for state in noticed(blobs, job, point_of(trees))}
    for tree in (tree for tree in trees if tree.rank == ELSEWHERE):
        states |= {
            state.path: state for state in tree.entries(ChunkReader(blobs)) if not (state.is_only_held or state.access)
        }
    return [states[path] for path in sorted(states.keys() - set(map(os.path.dirname, states)))]


def _removed(blobs: Blobs, job: str, trees: list[SavedTree]) -> list[Entry]:
    """The user's files that the other job has removed since this save, or has itself been left to put back."""
    listed = (entry for tree in trees if tree.rank == ELSEWHERE for entry in tree.entries(ChunkReader(blobs)))
    removed = [file.listed() for _, file in removed_since(blobs, job, point_of(trees))]
    return [entry for entry in listed if entry.access] + removed


def copy_states(
    blobs: Blobs,
    ref: CheckpointRef,
    job: str,
    upload: str,
    stopped: bool,
    variables: Variables = "changed",
    ran_on: str | None = None,
    is_running: bool = False,
) -> CheckpointRef:
    """Checks each state, and holds only a few chunks in memory. A copy that fails deletes what it has stored.

    With `variables` "new", the user has said that the states are enough. `ran_on` is the other job's full id, if
    that job has got further than this checkpoint. While it `is_running`, what it has removed must stay away.
    """
    reader, folder = CheckpointReader(blobs), f"{origin_folder(upload)}{secrets.token_hex(8)}/"
    manifest = reader.manifest(ref)
    written = [file for file in with_older_files(blobs, ref, manifest).files_of_states if not file.is_as_built]
    if written and variables != "new":
        why = f"the saved job has files that cannot be given to processes, such as {written[0].name}"
        if written[0].name == ".":
            why = "an earlier release saved the job, with no full record of whether it wrote files"
        raise OlderFilesError(f"{why}. If its states are enough, submit this job with --variables new")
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
        removed = [] if is_running or ref.final else _removed(blobs, ref.job, manifest.trees)
        expected = _states_elsewhere(blobs, ran_on or ref.job, manifest.trees_of_states) + removed
        if not (ran_on or removed):  # the files are the user's to change, but those that were stale stay so
            expected = [state for state in expected if state.size == _STALE and not ref.final]
        if expected:
            listed = SavedTree(ELSEWHERE, ORIGIN_TERM, 0, "").with_entries(expected, undoable, new_key())
            draft.trees.append(copy_tree(reader.chunks, listed, undoable, new_key(), new_key()) if removed else listed)
        return store.commit(structs.replace(draft, unused_libraries=ref.unused_libraries))[0]
