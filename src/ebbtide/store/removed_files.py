"""The user's files that a job has removed outside its directory, for as long as no checkpoint has passed the removal.

    jobs/<id>/removed/<attempt>/<interval>/<nonce>           a document, written last
    jobs/<id>/removed-contents/<nonce>                       the file's bytes, with parity

A job that packs a file, or moves it into its directory, holds the only copy in work that is not saved yet.
If the bytes do not fit, the document names a *spare* copy on the file's own disk, as its entry's `target`.
"""

import os
import secrets
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

import msgspec
from msgspec import Struct, structs

from ebbtide.store.blobs import Blobs, BlobsError, Buffer
from ebbtide.store.chunks import ChunkReader, ChunkWriter
from ebbtide.store.files import StoredFile
from ebbtide.store.redundancy import DamagedError, original, read_document, undoing_writes, write_document
from ebbtide.store.trees import ELSEWHERE, Entry, SavedTree

FETCHED_AS = "_removed"
_SPARE = b".ebbtide-removed-"

Point = tuple[int, int]  # an attempt, and an interval of its journal


class Access(Struct, frozen=True):
    """Who may use a file, beside what its mode says."""

    user: int
    group: int
    attributes: dict[bytes, bytes]  # the extended ones, among which are access lists


class RemovedFile(Struct, frozen=True):
    entry: Entry
    access: Access

    def listed(self) -> Entry:
        """For the listing of a job that starts from this one."""
        return structs.replace(self.entry, access=msgspec.msgpack.encode(self.access))

    @staticmethod
    def of(listed: Entry) -> "RemovedFile":
        return RemovedFile(listed, msgspec.msgpack.decode(listed.access, type=Access))


def point_of(trees: Iterable[SavedTree]) -> Point:
    """Where a checkpoint's boundary lies; with no trees, the job's start."""
    return max(((tree.attempt, tree.interval) for tree in trees), default=(0, 0))


def point_in(key: str) -> Point:
    attempt, interval = key.split("/")[-3:-1]
    return int(attempt), int(interval)


def keep_removed(blobs: Blobs, job: str, point: Point, file: RemovedFile, contents: Iterable[Buffer]) -> str:
    """Returns the nonce, for `release_removed`."""
    nonce = secrets.token_hex(8)
    with undoing_writes(blobs) as undoable:
        with ChunkWriter(undoable, f"jobs/{job}/removed-contents/{nonce}") as writer:
            for part in contents:
                writer.write(part)
        entry = structs.replace(file.entry, size=writer.written, spans=[writer.span.part(0, writer.written)])
        write_document(undoable, f"jobs/{job}/removed/{point[0]}/{point[1]}/{nonce}", RemovedFile(entry, file.access))
    return nonce


def keep_spare(blobs: Blobs, job: str, point: Point, file: RemovedFile, copy: Callable[[bytes], bytes]) -> str:
    """`copy` makes a spare of the given name, and returns its path."""
    nonce = secrets.token_hex(8)
    entry = structs.replace(file.entry, target=copy(_SPARE + nonce.encode()))
    try:
        write_document(blobs, f"jobs/{job}/removed/{point[0]}/{point[1]}/{nonce}", RemovedFile(entry, file.access))
    except BlobsError:
        os.unlink(entry.target)
        raise
    return nonce


def release_removed(blobs: Blobs, job: str, nonces: set[str] | None = None) -> list[str]:
    """Removes the spares of these files, or of all, that this host sees. Returns the keys that are left to delete."""
    documents, contents = (
        [key for key in blobs.keys(folder) if nonces is None or key.split("/")[depth].partition(".")[0] in nonces]
        for folder, depth in ((f"jobs/{job}/removed/", 5), (f"jobs/{job}/removed-contents/", 3))
    )
    stored = {key.split("/")[3].partition(".")[0] for key in contents}
    for key in (key for key in set(map(original, documents)) if key.rpartition("/")[2] not in stored):
        with suppress(OSError, DamagedError):
            if os.path.basename(spare := read_document(blobs, key, RemovedFile).entry.target).startswith(_SPARE):
                os.unlink(spare)
    return documents + contents


def removed_since(blobs: Blobs, job: str, since: Point) -> list[tuple[Point, RemovedFile]]:
    keys = sorted(set(map(original, blobs.keys(f"jobs/{job}/removed/"))), key=point_in)
    return [(point_in(key), read_document(blobs, key, RemovedFile)) for key in keys if point_in(key) >= since]


def removed_to_fetch(blobs: Blobs, job: str, trees: Sequence[SavedTree]) -> list[StoredFile]:
    """Those that were removed after the checkpoint that has these trees. Each version of a name comes once."""
    listed = (entry for tree in trees if tree.rank == ELSEWHERE for entry in tree.entries(ChunkReader(blobs)))
    removed = [entry for entry in listed if entry.access]  # by the job from which this one was started
    removed += [file.entry for _, file in removed_since(blobs, job, point_of(trees))]
    entries = [entry for entry in removed if entry.size and entry.spans]
    files: dict[str, StoredFile] = {}
    for entry in {(entry.path, entry.size, entry.modified_ns): entry for entry in entries}.values():
        name = FETCHED_AS + entry.path.decode(errors="backslashreplace")
        while name in files:
            name += ".later"
        files[name] = StoredFile(name, 0, 0, entry.modified_ns, "", entry.spans)
    return list(files.values())
