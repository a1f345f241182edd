"""What a job that goes on from a checkpoint of release 0.4.0 is told of the files that it had written.

That release did not note which block had written a file, nor at which iteration, so none can be given back. All blocks
*miss* them instead: they may write on, but to read one is a loss.
"""

import os
import stat
from pathlib import PurePosixPath

from msgspec import structs

from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import Manifest
from ebbtide.store.files import ABOVE, StoredFile, indexed_files

MOST_MISSED = 1000  # since every worker lists each of them. A job that opens one of the others does not find it.


def with_older_files(blobs: Blobs, ref: CheckpointRef, manifest: Manifest) -> Manifest:
    """Adds the files that only indexes list. A folder among them stands for files whose names were not stored."""
    if manifest.format >= 4 or ref.is_origin:
        return manifest
    found, blocks = indexed_files(blobs, ref.job), [extent.block for extent in manifest.states]
    filled = {file.name for file in found.files if file.size}
    versions = {
        (file.name, file.checksum): file
        for file in found.files
        if file.term <= ref.term and (file.size or file.name not in filled)
    }
    files = sorted(versions.values(), key=lambda file: file.modified_ns)
    files[MOST_MISSED // 2 : -MOST_MISSED // 2] = []
    if ref.unsaved_files or found.losses or manifest.format < 3:
        files.append(StoredFile(".", -1, ref.term, 0, "", [], mode=stat.S_IFDIR))
    return structs.replace(manifest, files=[_as_missed(file, blocks) for file in files])


def _as_missed(file: StoredFile, blocks: list[int]) -> StoredFile:
    path = "/".join(".." if part == ABOVE else part for part in PurePosixPath(file.name).parts)
    return structs.replace(
        file, path=os.fsencode(path), blocks=blocks, writing="appended", is_unfinished=True, is_older=True
    )
