"""The files that a job's workers wrote in their working directories, as they are kept in the checkpoint store.

    jobs/<id>/written/<iteration>-<attempt>-<nonce>    what one worker had changed, in chunks with parity

Each checkpoint's manifest lists all the files as they were at its boundary, so a rollback undoes later writes. A file
is cut into segments, and a segment that has not changed stays where an earlier checkpoint stored it.

Before format 4 of manifests, a worker stored its files as it ended, and no checkpoint named them. Those are still read:

    jobs/<id>/files/<task>/<number>-<nonce>          the contents of files, end to end, in chunks with parity
    jobs/<id>/files/<task>/<number>-<nonce>.index    a document that lists all of that worker's files at that time
"""

import stat
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import PurePosixPath
from typing import Literal

from msgspec import Struct, structs

from ebbtide.store.blobs import Blobs
from ebbtide.store.chunks import ChunkReader, Span
from ebbtide.store.redundancy import DamagedError, original, read_document

INDEX_SUFFIX = ".index"
ABOVE = "_parent"  # stands for ".." in the name of a file that lies above the working directory
EMPTIED = "emptied"  # among what an empty file supersedes, if a hook has taken contents out of it
FROM_SETUP = "from setup"  # among what a version or removal supersedes, if it stems from a file that `setup` left
AS_SET_UP = "as set up"  # and this too, until anything writes that file

# How the blocks have written a file since their builds: not at all, each time anew, within it, or at its end.
Writing = Literal["built", "whole", "in_place", "appended"]


class StoredFile(Struct, frozen=True):
    """One worker's version of a file or folder. `seat` and `term` are the stored names of its task and attempt."""

    name: str  # relative to the working directory, as it is fetched
    seat: int
    term: int
    modified_ns: int
    checksum: str
    spans: list[Span]  # of its segments, in order
    path: bytes = b""  # as the job knows it, relative to the working directory
    mode: int = stat.S_IFREG | 0o644
    blocks: list[int] = []  # those that have used it, and get it back at a restore; a log goes to the first
    stray: bool = False  # only a build that never ran as a block has used it
    by_build: bool = False  # nothing is known to have written it but the job's import, constructor or cache
    is_vital: bool = False  # its blocks use it in ways that cannot be watched, so they cannot go on without it
    is_torn: bool = False  # and not even with it, since a transaction was open
    is_unfinished: bool = False  # its writer had it open, and could not go on with this copy
    is_older: bool = False  # it comes from an older release's index, and has that release's kind of checksum
    writing: Writing = "whole"
    missed_by: list[int] = []  # those of its blocks that had another version, which they have left on another worker
    supersedes: list[str] = []  # the checksums that it had when it was copied to other workers
    positions: dict[int, list[int]] = {}  # by block, of the descriptors that compiled code had opened in the build
    by_once: bool = False  # a call of `once` had opened it, and it was still open
    stamps: str = ""  # of a memory map: the name of the stamps by which its versions are merged
    is_map_as_built: bool = False  # those stamps show that no hook has written to it
    is_stamps: bool = False  # it is no file of the job's, but those stamps
    origins: list[str] = []  # of those stamps: see `stamps.Piece`
    has_base: bool = False  # the map's base is stored in their place
    is_redrawn: bool = False  # a rebuild's double, under another name, of a file that the first build wrote
    mode_ns: int = 0  # when a folder's mode was found changed, or a hook last put a new file under this name
    linked_to: bytes = b""  # the first of its paths, if the job has made hard links to it
    built: bytes = b""  # what builds had put in it before hooks wrote it: see `runtime/worker/built_files.py`

    @property
    def is_removal(self) -> bool:
        """Whether it only says that a hook has removed what other workers may still have."""
        return not self.mode

    def removes(self, other: "StoredFile") -> bool:
        """Whether this removal covers another worker's version of the path, to which no hook has added anything."""
        is_copy = other.checksum in self.supersedes and other.written_ns <= self.modified_ns
        is_earlier = FROM_SETUP in self.supersedes and AS_SET_UP in other.supersedes
        return other.stray or other.writing == "built" or is_copy or is_earlier

    @property
    def has_copies(self) -> bool:
        return bool({*self.supersedes} - {EMPTIED, FROM_SETUP, AS_SET_UP})

    @property
    def written_ns(self) -> int:
        """A file that is renamed, or copied with its times, is newer than its time of modification says."""
        return self.modified_ns if stat.S_ISDIR(self.mode) else max(self.modified_ns, self.mode_ns)

    @property
    def size(self) -> int:
        return sum(span.length for span in self.spans)

    def chunks(self) -> Iterator[Span]:
        """Its contents, in spans that each take one read."""
        return (part for span in self.spans for part in span.by_chunk())

    def read(self, reader: ChunkReader, at: int, size: int) -> bytes:
        parts = []
        for span in self.spans:
            if (start := max(at, 0)) < (end := min(at + size, span.length)):
                parts.append(reader.read(span, start, end - start))
            at -= span.length
        return b"".join(parts)


class StoredFiles(Struct, frozen=True):
    """The files of all of a job's workers."""

    files: list[StoredFile]
    losses: list[str]  # lists of files that are damaged in both copies
    # By name, the versions of each memory map that can be merged, with their stamps. `files` lists them apart.
    maps: dict[str, list[tuple[StoredFile, StoredFile]]] = {}

    def with_parts(self) -> list[tuple[StoredFile, list[StoredFile]]]:
        """Each file to fetch. One of `maps` comes with the files that take its place if its versions clash."""
        named = {file.stamps: name for name, versions in self.maps.items() for file, _ in versions}
        parts = defaultdict[str | None, list[StoredFile]](list)
        for file in self.files:
            parts[named.get(file.stamps)].append(file)
        return [(file, parts[file.name]) for file in self.files if named.get(file.stamps, file.name) == file.name]


class _IndexedFile(Struct, frozen=True):
    """An entry of an older release's index."""

    name: str
    seat: int
    term: int
    modified_ns: int
    checksum: str
    span: Span


def streams_of(files: Iterable[StoredFile]) -> set[str]:
    """The keys of the streams that hold the files' contents."""
    return {span.key for file in files for span in file.spans}


def by_claim(files: Iterable[StoredFile]) -> list[StoredFile]:
    """Of the versions of one name, that which a hook wrote last comes first."""
    return sorted(
        files, key=lambda one: (not one.stray, one.writing != "built", one.term, one.written_ns), reverse=True
    )


def without_removed(files: list[StoredFile]) -> list[StoredFile]:
    """A folder or symbolic link that a hook has made counts as the removal of whatever had its name."""
    removals: defaultdict[str, list[StoredFile]] = defaultdict(list)
    for file in files:
        if not (stat.S_ISREG(file.mode) or file.stray or file.writing == "built"):
            removals[file.name].append(file)
    return [file for file in files if not any(one.removes(file) for one in removals.get(file.name, ()))]


def list_files(blobs: Blobs, job: str, saved: StoredFiles) -> StoredFiles:
    """The files of a checkpoint, and any that an older release stored for the job, each under a name of its own."""
    files = [file for file in without_removed(saved.files) if stat.S_ISREG(file.mode) and not file.is_stamps]
    files = [file for file in files if not file.is_redrawn]
    older = indexed_files(blobs, job)
    named = with_distinct_names([*files, *older.files])
    maps = _maps_among(files, {file.stamps: file for file in saved.files if file.is_stamps})
    maps = {file.name: maps[file.name] for file in named if any(file == one for one, _ in maps.get(file.name, ()))}
    return StoredFiles(named, [*saved.losses, *older.losses], maps)


def _maps_among(
    files: list[StoredFile], stamps: dict[str, StoredFile]
) -> dict[str, list[tuple[StoredFile, StoredFile]]]:
    """Those that hooks have written on several workers, each of which has stamped its version."""
    written = defaultdict[str, list[StoredFile]](list)
    for file in files:
        if not file.stray and file.writing != "built":
            written[file.name].append(file)
    return {
        name: [(file, stamps[file.stamps]) for file in versions]
        for name, versions in written.items()
        if len(versions) > 1 and all(file.stamps in stamps and file.size == versions[0].size for file in versions)
    }


def indexed_files(blobs: Blobs, job: str) -> StoredFiles:
    """Each worker's version of the files that an older release stored for the job."""
    indexes = sorted(key for key in map(original, blobs.keys(f"jobs/{job}/files/")) if key.endswith(INDEX_SUFFIX))
    files, losses = [], []
    for key in {key.rpartition("/")[0]: key for key in indexes}.values():
        try:
            for old in read_document(blobs, key, list[_IndexedFile]):
                files.append(StoredFile(old.name, old.seat, old.term, old.modified_ns, old.checksum, [old.span]))
        except DamagedError as error:
            losses.append(f"the list of one worker's files: {error}")
    return StoredFiles(files, losses)


def with_distinct_names(files: list[StoredFile]) -> list[StoredFile]:
    """Resolves clashes of name: the file that a hook wrote last keeps it, and the others get their task's number.

    Files with the same name and contents are listed once. An empty file is dropped if another of that name is not
    empty, unless a hook has emptied it since. So is a stray if another of that name is no stray, and a copy that a
    newer version supersedes. A folder of other files always keeps its name.
    """
    versions: defaultdict[str, dict[str, StoredFile]] = defaultdict(dict)
    superseded: set[tuple[str, str]] = set()
    for file in by_claim(files):
        if (file.name, file.checksum) not in superseded:
            versions[file.name].setdefault(file.checksum, file)
        superseded.update((file.name, checksum) for checksum in file.supersedes)
    folders = {str(folder) for name in versions for folder in PurePosixPath(name).parents}
    taken = {*versions, *folders}
    named = []
    for name, distinct in sorted(versions.items()):
        is_written = any(file.blocks and not (file.by_build or file.missed_by) for file in distinct.values())
        kept = [file for file in distinct.values() if not (is_written and file.stray)]
        filled = [file for file in kept if file.size or (file is kept[0] and EMPTIED in file.supersedes)] or kept
        newest, *others = [file for file in filled if not file.stray] or filled
        if newest.by_build:  # its time may be that of a checkpoint, which has flushed a mere header
            newest, *others = sorted([newest, *others], key=lambda file: (file.writing == "built", -file.size))
        named += [] if name in folders else [newest]
        for file in [newest, *others] if name in folders else others:
            path = PurePosixPath(name)
            while str(path) in taken:
                path = path.with_stem(f"{path.stem}.seat-{file.seat}")
            taken.add(str(path))
            named.append(structs.replace(file, name=str(path)))
    return named
