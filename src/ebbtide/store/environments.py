"""Stores each environment that jobs ship once, as a pack of `mapped_files.py` with one file: its archive.

    environments/<sha256>/<owner>/<nonce>.*     the pack

A job joins only its owner's packs, since others can see a job's hash, and must not get its software by naming that.
It stays a user until it is deleted, so that a later job finds the pack too.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from typing import IO

from msgspec import structs

from ebbtide.store import mapped_files
from ebbtide.store.blobs import Blobs, Objects
from ebbtide.store.bundle import FILES_SUFFIX
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, ChunkWriter, Span
from ebbtide.store.mapped_files import INDEX, OPEN, USERS, packs_with
from ebbtide.store.presence import are_there, sizes_by_listing
from ebbtide.store.redundancy import DamagedError, original, read_document, write_document
from ebbtide.store.scrub import Scrub

ENVIRONMENTS = "environments/"
_UPLOADED = "environment"  # the key of the archive within an upload. Its span is in a document with `INDEX` added


def is_stored(blobs: Blobs, owner: str, sha256: str) -> bool:
    keys = blobs.keys(_folder(owner, sha256))
    return bool(packs_with(INDEX, keys) & packs_with(OPEN, keys))


def upload(objects: Objects, archive: IO[bytes]) -> None:
    archive.seek(0)
    with ChunkWriter(objects, _UPLOADED) as writer:
        while data := archive.read(CHUNK_BYTES):
            writer.write(data)
    write_document(objects, _UPLOADED + INDEX, writer.span)


def attach(blobs: Blobs, job: str, owner: str, sha256: str, code_key: str) -> None:
    """Makes the job a user of a pack, if need be of a new one from its upload. Raises `DamagedError` if that fails."""
    folder, uploaded = _folder(owner, sha256), code_key + FILES_SUFFIX + _UPLOADED

    def write(objects: Blobs, pack: str) -> Span:
        span = structs.replace(read_document(blobs, uploaded + INDEX, Span), key=uploaded)
        with ChunkWriter(objects, pack) as writer:
            for data in checked(ChunkReader(blobs), span, sha256):
                writer.write(data)
        return writer.span

    if not mapped_files.join_any(blobs, job, folder, checks=False):
        mapped_files.create(blobs, job, folder, write)
    blobs.delete([key for key in blobs.keys(code_key + FILES_SUFFIX) if key.startswith(f"{uploaded}.")])


def leave(blobs: Blobs, job: str) -> set[str]:
    """Removes the job's entries, and no pack. Returns the hashes of those of its packs that now have no user."""
    notes = mapped_files.release(blobs, job, deletes=False, kind=ENVIRONMENTS)
    packs = (note.removeprefix(f"jobs/{job}/") for note in notes)
    return {pack.split("/")[1] for pack in packs if not mapped_files.has_user(blobs, pack)}


def borrower(blobs: Blobs, job: str) -> str | None:
    """Another job with this job's environment, whose own pack is lost. It goes on from this one, so it inherits it."""
    for note in blobs.keys(f"jobs/{job}/{ENVIRONMENTS}"):
        sha256, packs_by_user = note.split("/")[3], defaultdict[str, set[str]](set)
        for entry in blobs.keys(f"{USERS}{ENVIRONMENTS}{sha256}/"):
            pack, _, user = original(entry).removeprefix(USERS).rpartition("/")
            packs_by_user[user].add(pack)
        own = packs_by_user.pop(job, set())
        others = {pack for packs in packs_by_user.values() for pack in packs} - own
        lost = {pack for pack in others if not is_there(blobs, pack)}
        if found := next((user for user, packs in sorted(packs_by_user.items()) if packs <= lost), None):
            return found
    return None


def is_there(blobs: Blobs, pack: str) -> bool:
    with suppress(DamagedError):
        return are_there(ChunkReader(blobs), [read_document(blobs, pack + INDEX, Span)], sizes_by_listing(blobs))
    return False


def packs_of(blobs: Blobs, sha256: str) -> list[str]:
    return sorted(packs_with(INDEX, blobs.keys(f"{ENVIRONMENTS}{sha256}/")))


def checked(reader: ChunkReader, span: Span, sha256: str) -> Iterator[memoryview]:
    """The archive. It may be used only if this ends without `DamagedError`."""
    hasher = hashlib.sha256()
    for data in reader.stream(span):
        hasher.update(data)
        yield data
    if hasher.hexdigest() != sha256:
        raise DamagedError(f"{span.key} does not have the hash of the job's environment")


def scrub_own(scrub: Scrub, blobs: Blobs, job: str) -> None:
    mapped_files.scrub_entries(scrub, blobs, job, ENVIRONMENTS)
    for note in blobs.keys(f"jobs/{job}/{ENVIRONMENTS}"):
        with suppress(DamagedError):  # which has just been noted, unless the job never joined this pack
            scrub.streams([read_document(blobs, note.removeprefix(f"jobs/{job}/") + INDEX, Span)])


def is_folder_of(owner: str, folder: str) -> bool:
    return folder == _folder(owner, folder.split("/")[1])


def _folder(owner: str, sha256: str) -> str:
    return f"{ENVIRONMENTS}{sha256}/{hashlib.sha256(owner.encode()).hexdigest()[:32]}/"
