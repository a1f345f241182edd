"""Tells whether a job of an earlier release had written files, which new processes could not be given."""

from msgspec import structs

from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import Blobs
from ebbtide.store.legacy.files import Version, indexed_files
from ebbtide.store.manifest import Manifest


def with_older_files(blobs: Blobs, ref: CheckpointRef, manifest: Manifest) -> Manifest:
    """Adds the files that only the indexes of 0.4.0 list. The name "." stands for any that were never stored."""
    if manifest.format >= 4 or ref.is_origin:
        return manifest
    indexed, losses = indexed_files(blobs, ref.job)
    files = [file for file in indexed if file.term <= ref.term]
    if ref.unsaved_files or losses or manifest.format < 3:
        files.append(Version(".", -1, ref.term, 0, "", []))
    return structs.replace(manifest, files=files)
