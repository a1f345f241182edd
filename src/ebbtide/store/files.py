"""The files that a job's workers wrote in their working directories, as they are kept in the checkpoint store.

    jobs/<id>/files/<task>/<number>-<nonce>          the contents of files, end to end, in chunks with parity
    jobs/<id>/files/<task>/<number>-<nonce>.index    a document that lists all of that worker's files at that time

A worker may store its files more than once. Only its newest index is read, which may point into contents that it stored
earlier. No checkpoint refers to these objects, so a rollback does not undo them.
"""

import secrets
from collections import defaultdict
from pathlib import PurePosixPath

from msgspec import Struct, structs

from ebbtide.store.blobs import Blobs
from ebbtide.store.chunks import Span
from ebbtide.store.redundancy import DamagedError, original, read_document

INDEX_SUFFIX = ".index"


class StoredFile(Struct, frozen=True):
    """One version of one file. `seat` and `term` are the stored names of the task and the attempt that wrote it."""

    name: str  # relative to the working directory
    seat: int
    term: int
    modified_ns: int
    checksum: str
    span: Span


class StoredFiles(Struct, frozen=True):
    """The files of all of a job's workers."""

    files: list[StoredFile]
    losses: list[str]  # indexes that are damaged in both copies


def files_key(job: str, task: int, number: int) -> str:
    return f"jobs/{job}/files/{task}/{number:09d}-{secrets.token_hex(8)}"


def list_files(blobs: Blobs, job: str) -> StoredFiles:
    """The files of all the job's workers, each under a name of its own."""
    indexes = sorted(key for key in map(original, blobs.keys(f"jobs/{job}/files/")) if key.endswith(INDEX_SUFFIX))
    files, losses = [], []
    for key in {key.rpartition("/")[0]: key for key in indexes}.values():
        try:
            files += read_document(blobs, key, list[StoredFile])
        except DamagedError as error:
            losses.append(f"the list of one worker's files: {error}")
    return StoredFiles(with_distinct_names(files), losses)


def with_distinct_names(files: list[StoredFile]) -> list[StoredFile]:
    """Resolves clashes of name: the file written last keeps the name, and the others get their task's number added.

    Files with the same name and contents are listed once. An empty file is dropped if another of that name is not
    empty.
    """
    versions: defaultdict[str, dict[str, StoredFile]] = defaultdict(dict)
    for file in sorted(files, key=lambda file: (file.term, file.modified_ns), reverse=True):
        versions[file.name].setdefault(file.checksum, file)
    taken = {*versions}
    named = []
    for name, distinct in sorted(versions.items()):
        newest, *others = [file for file in distinct.values() if file.span.length] or distinct.values()
        named.append(newest)
        for file in others:
            path = PurePosixPath(name)
            while str(path) in taken:
                path = path.with_stem(f"{path.stem}.seat-{file.seat}")
            taken.add(str(path))
            named.append(structs.replace(file, name=str(path)))
    return named
