"""What the two releases after 0.5.0 have stored of a job's changes outside its directory.

    jobs/<id>/elsewhere/<attempt>/<interval>/<name>    a document: a file's `Entry` before a worker changed it
    jobs/<id>/removed/<attempt>/<interval>/<nonce>     a document: a `RemovedFile`
    jobs/<id>/removed-contents/<nonce>                 that file's bytes, with parity

Their checkpoints also have a tree, ELSEWHERE, that lists such files. Those releases undid the changes at a rollback.
Nothing does so now, so these are read only to stop the job by name, and to fetch the files that it has removed.
"""

import zlib
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec import Struct

from ebbtide.store.blobs import Blobs
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.files import StoredFile
from ebbtide.store.redundancy import original, read_document
from ebbtide.store.trees import ELSEWHERE, Entry, SavedTree, point_of

FETCHED_AS = "_removed"
STALE = -1  # in place of a listed file's size: it had not followed an earlier move or rollback
STOP_FENCE = "/begun/stopped/"  # in the key of an empty object, which does not show that the job has data


class RemovedFile(Struct, frozen=True):
    entry: Entry


class _Notes(Struct, array_like=True):
    """The start of each rank's notes in the ELSEWHERE tree's `uses`."""

    rank: int
    start: str
    paths_by_use: dict[str, dict[bytes, object]] = {}


def changed(blobs: Blobs, trees: Sequence[SavedTree]) -> list[Entry]:
    """The files that the job had changed by the checkpoint with these trees, as they were then."""
    return [entry for entry in _listed(blobs, trees) if not entry.is_only_held]


def unsettled(blobs: Blobs, job: str, trees: Sequence[SavedTree]) -> list[bytes]:
    """The paths that were wrong by that checkpoint, or that a worker first changed after it.

    A worker told only of its first change to a file. So only the disk shows whether a `changed` one has changed again.
    """
    paths = {entry.path for entry in _listed(blobs, trees) if entry.size == STALE or entry.access}
    paths.update(read_document(blobs, key, Entry).path for key in _keys_since(blobs, job, "elsewhere", trees))
    paths.update(read_document(blobs, key, RemovedFile).entry.path for key in _keys_since(blobs, job, "removed", trees))
    for tree in (tree for tree in trees if tree.rank == ELSEWHERE and tree.uses):
        for notes in msgspec.msgpack.decode(zlib.decompress(tree.uses), type=list[_Notes]):
            paths.update(notes.paths_by_use.get("spoiled", ()))
    return sorted(paths)


def removed_to_fetch(blobs: Blobs, job: str, trees: Sequence[SavedTree]) -> list[StoredFile]:
    """The files that were removed after that checkpoint. Each version of a name comes once."""
    removed = [entry for entry in _listed(blobs, trees) if entry.access]  # by the job from which this one was started
    removed += [read_document(blobs, key, RemovedFile).entry for key in _keys_since(blobs, job, "removed", trees)]
    entries = [entry for entry in removed if entry.size and entry.spans]
    files: dict[str, StoredFile] = {}
    for entry in {(entry.path, entry.size, entry.modified_ns): entry for entry in entries}.values():
        name = FETCHED_AS + entry.path.decode(errors="backslashreplace")
        while name in files:
            name += ".later"
        files[name] = StoredFile(name, 0, 0, entry.modified_ns, "", entry.spans)
    return list(files.values())


def _listed(blobs: Blobs, trees: Iterable[SavedTree]) -> Iterator[Entry]:
    return (entry for tree in trees if tree.rank == ELSEWHERE for entry in tree.entries(ChunkReader(blobs)))


def _keys_since(blobs: Blobs, job: str, folder: str, trees: Sequence[SavedTree]) -> list[str]:
    def point_in(key: str) -> tuple[int, ...]:
        return tuple(map(int, key.split("/")[-3:-1]))

    keys = sorted(set(map(original, blobs.keys(f"jobs/{job}/{folder}/"))), key=point_in)
    return [key for key in keys if point_in(key) >= point_of(trees)]
