"""A program's standard input, if it had not ended when the job was submitted.

    jobs/<id>/stdin/<offset>    a document: the bytes from that offset on, or none at the end of the input

All pieces stay for as long as the job, since a rank that is rolled back reads them again.
"""

from ebbtide.store.blobs import Blobs
from ebbtide.store.redundancy import original, read_document, write_document


def store_piece(blobs: Blobs, job: str, offset: int, data: bytes) -> None:
    write_document(blobs, f"jobs/{job}/stdin/{offset}", data)


def read_from(blobs: Blobs, job: str, offset: int) -> bytes | None:
    """Some bytes from the offset on. They are empty at the end of the input, and None until more has come."""
    prefix = f"jobs/{job}/stdin/"
    starts = {int(original(key).removeprefix(prefix)) for key in blobs.keys(prefix)}
    if (start := max((start for start in starts if start <= offset), default=None)) is None:
        return None
    piece = read_document(blobs, f"{prefix}{start}", bytes)
    return piece if start == offset else piece[offset - start :] or None
