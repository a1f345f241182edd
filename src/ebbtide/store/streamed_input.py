"""A program's standard input, if it had not ended when the job was submitted.

    jobs/<id>/stdin/<offset>    a document: the bytes from that offset on, or none at the end of the input
    jobs/<id>/stdin/cut         says that the sender has stopped, so that what has not come never will

A piece never changes. All pieces stay for as long as the job, since a rank that is rolled back reads them again.
"""

from ebbtide.store.blobs import Blobs
from ebbtide.store.redundancy import DamagedError, original, read_document, write_document

_CUT = "cut"


class NoMoreInputError(Exception):
    """The input has not ended, but its next bytes cannot be had."""


def store_piece(blobs: Blobs, job: str, offset: int, data: bytes) -> bool:
    """False if other bytes are stored at that offset already."""
    key = f"jobs/{job}/stdin/{offset}"
    try:
        agrees = read_document(blobs, key, bytes) == data
    except DamagedError:
        agrees = True
    if agrees:
        write_document(blobs, key, data)
    return agrees


def mark_cut(blobs: Blobs, job: str) -> None:
    write_document(blobs, f"jobs/{job}/stdin/{_CUT}", b"")


def read_from(blobs: Blobs, job: str, offset: int) -> bytes | None:
    """Some bytes from the offset on. They are empty at the end of the input, and None until more has come."""
    prefix = f"jobs/{job}/stdin/"
    names = {original(key).removeprefix(prefix) for key in blobs.keys(prefix)}
    starts = [int(name) for name in names if name.isdecimal()]
    if (start := max((start for start in starts if start <= offset), default=None)) is not None:
        try:
            piece = read_document(blobs, f"{prefix}{start}", bytes)
        except DamagedError as error:
            raise NoMoreInputError(f"is damaged after {offset:,} bytes: {error}") from None
        if start == offset or piece[offset - start :]:
            return piece[offset - start :]
    if max(starts, default=0) > offset:
        raise NoMoreInputError(f"has lost a piece after {offset:,} bytes")
    if _CUT in names:
        raise NoMoreInputError(f"was cut off after {offset:,} bytes, when the command that sent it stopped")
    return None
