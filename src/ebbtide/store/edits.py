"""The files that `ebbtide put` has sent to a job. One request makes one *edit*.

    jobs/<id>/edits/<name>           a document: the edit's files, each with the span of its contents
    jobs/<id>/edited/<stream>        those contents, in chunks with parity

An edit counts only once the job's record lists its name. It stays as long as the job, since a rollback may need it.
"""

from collections.abc import Sequence
from itertools import accumulate
from typing import Annotated

from msgspec import Meta, Struct, structs

from ebbtide.store.blobs import Blobs
from ebbtide.store.chunks import Span, put_chunked
from ebbtide.store.redundancy import read_document, write_document

DueEdits = dict[int, tuple[str, int]]  # by each edit's number: its name, and the iteration before which it is taken


class EditedFile(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One file of an edit. A request gives either `data` or `stored`, and the store has only `stored`."""

    name: str  # relative to the job's directory, or else the user's absolute path
    data: bytes = b""
    stored: Span | None = None  # in a request, its key is only the stream's name
    mode: Annotated[int, Meta(ge=0, le=0o777)] = 0o644


def stream_key(job: str, name: str) -> str:
    return f"jobs/{job}/edited/{name}"


def store_edit(blobs: Blobs, job: str, name: str, files: Sequence[EditedFile]) -> None:
    """The contents that have come with the request share one stream, which has the edit's own name."""
    together, stored = put_chunked(blobs, stream_key(job, name), [file.data for file in files]), []
    for file, offset in zip(files, accumulate((len(file.data) for file in files), initial=0), strict=False):
        span = together.part(offset, len(file.data)) if file.data else None
        if file.stored:
            span = structs.replace(file.stored, key=stream_key(job, file.stored.key))
        stored.append(EditedFile(file.name, stored=span, mode=file.mode))
    write_document(blobs, f"jobs/{job}/edits/{name}", stored)


def read_edit(blobs: Blobs, job: str, name: str) -> list[EditedFile]:
    return read_document(blobs, f"jobs/{job}/edits/{name}", list[EditedFile])
