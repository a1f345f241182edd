"""Reads what the notes of 0.6.0, which kept no ledgers, say of a file to which a job appends."""

import xxhash
from msgspec import structs

from ebbtide.client.sync.contents import Read
from ebbtide.client.sync.notes import Added, Note
from ebbtide.client.sync.table import Table
from ebbtide.directory.saving import checksum_of
from ebbtide.store.trees import PIECE_BYTES, Entry


def size_of_own_copy(note: Note, table: Table) -> int:
    """The size of the job's version that 0.6.0 has brought, if the file still begins with that. Otherwise 0."""
    for look in reversed(note.own) if note.mark is None else ():
        pieces = (table.read(at, min(PIECE_BYTES, look.size - at)) for at in range(0, look.size, PIECE_BYTES))
        if b"".join(map(checksum_of, pieces)) == look.contents:
            return look.size
    return 0


def still_begins_with(entry: Entry, added: Added, read: Read) -> bool:
    """Whether the job's file still has the bytes that 0.6.0 has added to the user's."""
    checksum = xxhash.xxh3_64()
    for at in range(0, added.size, PIECE_BYTES):
        checksum.update(b"".join(read(entry, at, min(PIECE_BYTES, added.size - at))))
    return checksum.digest() == added.checksum


def finished(added: Added) -> Added:
    return structs.replace(added, rest_at=None)
