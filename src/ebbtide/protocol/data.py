"""The part of the HTTP API through which a client reads a job's saved data and uploads its large files.

    GET  /v1/jobs/{job}/checkpoint?back=0                       -> SavedCheckpoint   back=1 is the one before
    GET  /v1/jobs/{job}/files                                   -> StoredFiles       see `ebbtide.store.legacy.files`
    GET  /v1/jobs/{job}/printed?unsaved=1                       -> SavedPrintouts    see `ebbtide.store.printed`
    GET  /v1/objects/{key}?offset=N&length=N                    -> those bytes of an object that one of them names
    POST /v1/jobs/{job}/hold?iteration=N                        -> null              keeps that checkpoint for `HOLD_S`
    POST /v1/jobs/{job}/edits                   NewEdit         -> EditStatus        once it is stored and recorded
    GET  /v1/jobs/{job}/edits/{number}?wait=S                   -> EditStatus        waits up to S until it is taken
    PUT  /v1/jobs/{job}/edited/{chunk}          the bytes       -> null              of an edit's large files
    POST /v1/uploads                            UploadRequest   -> Upload            with the submission's key
    PUT  /v1/uploads/{upload}/{object}          the bytes       -> null
    POST /v1/uploads/{upload}/abandon                           -> null

The controller never interprets these bytes, and holds only a few objects' worth at a time.
"""

from typing import Annotated

from msgspec import Meta, Struct

from ebbtide.job.spec import CheckpointRef, JobSpec
from ebbtide.protocol.api import JobState
from ebbtide.store.edits import EditedFile
from ebbtide.store.manifest import Extent, Manifest, Shelf

INPUT_PIECE_BYTES = 1 << 20  # of a standard input that is sent while its program runs
MAX_EDITED_FILES = 10_000  # in one edit
HOLD_S, RENEW_HOLD_S = 15.0, 2.0
MISSING_STATUS = 410  # the store has no such object, or a shorter one
UNREADABLE_STATUS = 424  # the store answers, but cannot read this object; its copy or parity may do
# What a submission names as its upload if it stored nothing because its job existed. No upload has this name, so the
# submission is refused if that job has been deleted since.
SKIPPED_UPLOAD = "skipped"


class SavedCheckpoint(Struct, frozen=True):
    """One of a job's checkpoints, from which a client can find all the objects that it needs."""

    job: str  # its id
    state: JobState
    ref: CheckpointRef | None  # None if the job has no such checkpoint
    manifest: Manifest | None
    damage: str | None = None  # why the manifest cannot be read
    folder: str | None = None  # the checkpoint store, if it is a folder; a client that can reach it needs no relay
    kept_output: dict[int, bytes] = {}  # see `Published`
    has_others_work: bool = False  # somebody other than its owner has given the job files, state or input


class SavedPrintouts(Struct, frozen=True):
    """Where to find what a job's ranks have printed."""

    ref: CheckpointRef | None  # the newest checkpoint whose manifest can be read
    shelves: list[Shelf]
    unsaved: list[Extent]  # if asked for: what the last attempt that failed had printed since its last checkpoint
    damage: list[str]  # why newer manifests cannot be read
    folder: str | None  # as in `SavedCheckpoint`


class UploadRequest(Struct, frozen=True):
    """Asks whether a job with large files would be accepted, and where to put them."""

    spec: JobSpec
    size: Annotated[int, Meta(ge=0)]  # about how many bytes will follow


class Upload(Struct, frozen=True):
    """An upload that has been begun. The submission that follows it gives its `name`."""

    name: str | None  # None if the key has made a job already, so that nothing needs to be stored
    folder: str | None = None  # as in `SavedCheckpoint`
    marker: str = ""  # the key of an object beside the upload's, by which a client can recognise that folder
    wants_environment: bool = False  # the store lacks the spec's environment


class InputPiece(Struct, frozen=True):
    """The next bytes of a running program's standard input."""

    offset: int
    data: bytes  # empty at the end of the input
    cut: bool = False  # in place of a piece: the sender has stopped, and the input will never end


class NewEdit(Struct, frozen=True, forbid_unknown_fields=True):
    """Files that a job is to get together, at one boundary."""

    files: list[EditedFile]
