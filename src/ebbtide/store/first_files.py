"""Copies the files that a completed job has left, for a job that starts from them (`--files-from`).

    jobs/<id>/origin/files/<nonce>.*     one tree and its listing, kept for as long as the job

The new job has its own copy, so either job can be deleted alone.
"""

import secrets

from msgspec import structs

from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import with_parity
from ebbtide.store.manifest import FIRST_WITH_IMAGES
from ebbtide.store.origin import OlderJobError, origin_folder
from ebbtide.store.redundancy import undoing_writes
from ebbtide.store.trees import ELSEWHERE, SHARED, SavedTree, copy_entries, is_result, with_parts_named, work_in


def folder_of(job: str) -> str:
    return f"jobs/{job}/{origin_folder('files')}"


def size_of_files(blobs: Blobs, final: CheckpointRef) -> int:
    """About how many bytes `copy_files` would store."""
    return with_parity(sum(tree.size_bytes for tree in CheckpointReader(blobs).manifest(final).trees))


def copy_files(blobs: Blobs, final: CheckpointRef, job: str) -> SavedTree:
    """Ranks' own trees become one, with the names that a fetch would give. A copy that fails deletes what it stored."""
    manifest = (reader := CheckpointReader(blobs)).manifest(final)
    if manifest.format < FIRST_WITH_IMAGES:
        raise OlderJobError("an earlier release saved it, so its files can only be fetched")
    trees, inodes = [tree for tree in manifest.trees if tree.rank != ELSEWHERE], dict[tuple[int, int], int]()
    listings = {tree.rank: list(filter(is_result, work_in(tree.entries(reader.chunks)))) for tree in trees}
    entries = [
        structs.replace(entry, path=path, inode=inodes.setdefault((rank, entry.inode), len(inodes) + 1))
        for path, rank, entry in with_parts_named(listings)
    ]
    key, empty = (
        folder_of(job) + secrets.token_hex(8),
        SavedTree(SHARED, ORIGIN_TERM, 0, trees[0].start if trees else ""),
    )
    with undoing_writes(blobs) as undoable:
        return empty.with_entries(copy_entries(reader.chunks, entries, undoable, key), undoable, f"{key}-listing")
