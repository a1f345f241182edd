"""Stores what the two releases after 0.5.0 did of a job's changes outside its directory."""

import secrets
import zlib

import msgspec
from msgspec import structs

from ebbtide.store.chunks import ChunkWriter
from ebbtide.store.redundancy import write_document
from ebbtide.store.trees import ELSEWHERE, SavedTree


def give_notice(blobs, job, point, entry):
    write_document(blobs, f"jobs/{job}/elsewhere/{point[0]}/{point[1]}/{secrets.token_hex(4)}", entry)


def keep_removed(blobs, job, point, entry, contents):
    with ChunkWriter(blobs, f"jobs/{job}/removed-contents/{(nonce := secrets.token_hex(8))}") as writer:
        writer.write(contents)
    entry = structs.replace(entry, size=len(contents), spans=[writer.span.part(0, len(contents))])
    document = {"entry": entry, "access": {"user": 0, "group": 0, "attributes": {}}}
    write_document(blobs, f"jobs/{job}/removed/{point[0]}/{point[1]}/{nonce}", document)


def notes(rank, **paths_by_use):
    spans = {use: dict.fromkeys(paths, (0, 0)) for use, paths in paths_by_use.items()}
    return zlib.compress(msgspec.msgpack.encode([[rank, ".", spans, False, {}, [{}, False]]]))


def outside_tree(blobs, beside, entries, uses=b""):
    tree = SavedTree(ELSEWHERE, beside.attempt, beside.interval, beside.start, uses=uses)
    return tree.with_entries(entries, blobs, f"jobs/job/written/{secrets.token_hex(4)}")
