"""Lists the files of a job whose workers each had a directory, and so a version of each file.

A manifest of 0.5.0 lists every version. In 0.4.0 a worker stored its files as it ended, and no checkpoint named them:

    jobs/<id>/files/<task>/<number>-<nonce>          the contents of files, end to end, in chunks with parity
    jobs/<id>/files/<task>/<number>-<nonce>.index    a document that lists all of that worker's files at that time
"""

import stat
from collections import defaultdict
from collections.abc import Iterable
from pathlib import PurePosixPath
from typing import Literal

from msgspec import Struct, structs

from ebbtide.store.blobs import Blobs
from ebbtide.store.chunks import ChunkReader, Span
from ebbtide.store.files import StoredFile
from ebbtide.store.redundancy import DamagedError, original, read_document

INDEX_SUFFIX = ".index"
# Marks among the checksums that a version supersedes.
EMPTIED = "emptied"  # a hook has taken the contents out of it
FROM_SETUP = "from setup"  # it stems from a file that `setup` left
AS_SET_UP = "as set up"  # nothing has written it since `setup`


class Version(StoredFile, frozen=True):
    """One worker's version of a file or folder. A mode of 0 says that a hook has removed it."""

    mode: int = stat.S_IFREG | 0o644
    blocks: tuple[int, ...] = ()  # those that have used it
    stray: bool = False  # only a build that never ran as a block has used it
    by_build: bool = False  # nothing is known to have written it but the job's import, constructor or cache
    writing: Literal["built", "whole", "in_place", "appended"] = "whole"  # "built" if no block has written it since
    missed_by: tuple[
        int, ...
    ] = ()  # those of its blocks that had another version, which they have left on another worker
    supersedes: tuple[str, ...] = ()  # the checksums that it had when it was copied to other workers
    is_stamps: bool = False  # it is no file of the job's, but the stamps of a memory map
    origins: tuple[str, ...] = ()  # of those stamps: see `maps.Piece`
    has_base: bool = False  # the map's base is stored in their place
    is_map_as_built: bool = False  # its stamps show that no hook has written to it
    is_redrawn: bool = False  # a rebuild's double, under another name, of a file that the first build wrote
    mode_ns: int = 0  # when a folder's mode was found changed, or a hook last put a new file under this name

    @property
    def is_as_built(self) -> bool:
        """Whether a new process would write it again by itself."""
        return self.by_build and (self.writing == "built" or self.is_map_as_built or self.is_stamps)

    def removes(self, other: "Version") -> bool:
        """Whether this removal covers another worker's version of the path, to which no hook has added anything."""
        is_copy = other.checksum in self.supersedes and other.written_ns <= self.modified_ns
        is_earlier = FROM_SETUP in self.supersedes and AS_SET_UP in other.supersedes
        return other.stray or other.writing == "built" or is_copy or is_earlier

    @property
    def written_ns(self) -> int:
        """A file that is renamed, or copied with its times, is newer than its time of modification says."""
        return self.modified_ns if stat.S_ISDIR(self.mode) else max(self.modified_ns, self.mode_ns)

    def read(self, reader: ChunkReader, at: int, size: int) -> bytes:
        parts = []
        for span in self.spans:
            if (start := max(at, 0)) < (end := min(at + size, span.length)):
                parts.append(reader.read(span, start, end - start))
            at -= span.length
        return b"".join(parts)


class StoredFiles(Struct, frozen=True):
    """All of a job's files, whichever release has stored them."""

    files: list[StoredFile]
    losses: list[str]  # lists of files that are damaged in both copies
    # By name, the versions of each memory map that can be merged, with their stamps. `files` lists them apart.
    maps: dict[str, list[tuple[Version, Version]]] = {}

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


def _by_claim(files: Iterable[Version]) -> list[Version]:
    """Of the versions of one name, that which a hook wrote last comes first."""
    return sorted(
        files, key=lambda one: (not one.stray, one.writing != "built", one.term, one.written_ns), reverse=True
    )


def _without_removed(files: list[Version]) -> list[Version]:
    """A folder or symbolic link that a hook has made counts as the removal of whatever had its name."""
    removals: defaultdict[str, list[Version]] = defaultdict(list)
    for file in files:
        if not (stat.S_ISREG(file.mode) or file.stray or file.writing == "built"):
            removals[file.name].append(file)
    return [file for file in files if not any(one.removes(file) for one in removals.get(file.name, ()))]


def list_files(blobs: Blobs, job: str, saved: list[Version], losses: list[str]) -> StoredFiles:
    """The files of a checkpoint, and any that 0.4.0 stored for the job, each under a name of its own."""
    files = [file for file in _without_removed(saved) if stat.S_ISREG(file.mode) and not file.is_stamps]
    files = [file for file in files if not file.is_redrawn]
    older, older_losses = indexed_files(blobs, job)
    named = with_distinct_names([*files, *older])
    maps = _maps_among(files, {file.stamps: file for file in saved if file.is_stamps})
    maps = {file.name: maps[file.name] for file in named if any(file == one for one, _ in maps.get(file.name, ()))}
    return StoredFiles([*named], [*losses, *older_losses], maps)


def _maps_among(files: list[Version], stamps: dict[str, Version]) -> dict[str, list[tuple[Version, Version]]]:
    """Those that hooks have written on several workers, each of which has stamped its version."""
    written = defaultdict[str, list[Version]](list)
    for file in files:
        if not file.stray and file.writing != "built":
            written[file.name].append(file)
    return {
        name: [(file, stamps[file.stamps]) for file in versions]
        for name, versions in written.items()
        if len(versions) > 1 and all(file.stamps in stamps and file.size == versions[0].size for file in versions)
    }


def indexed_files(blobs: Blobs, job: str) -> tuple[list[Version], list[str]]:
    """Each worker's version of the files that 0.4.0 stored for the job, and the lists that are lost."""
    indexes = sorted(key for key in map(original, blobs.keys(f"jobs/{job}/files/")) if key.endswith(INDEX_SUFFIX))
    files, losses = [], []
    for key in {key.rpartition("/")[0]: key for key in indexes}.values():
        try:
            for old in read_document(blobs, key, list[_IndexedFile]):
                files.append(Version(old.name, old.seat, old.term, old.modified_ns, old.checksum, [old.span]))
        except DamagedError as error:
            losses.append(f"the list of one worker's files: {error}")
    return files, losses


def with_distinct_names(files: list[Version]) -> list[Version]:
    """Resolves clashes of name: the file that a hook wrote last keeps it, and the others get their task's number.

    Files with the same name and contents are listed once. An empty file is dropped if another of that name is not
    empty, unless a hook has emptied it since. So is a stray if another of that name is no stray, and a copy that a
    newer version supersedes. A folder of other files always keeps its name.
    """
    versions: defaultdict[str, dict[str, Version]] = defaultdict(dict)
    superseded: set[tuple[str, str]] = set()
    for file in _by_claim(files):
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
