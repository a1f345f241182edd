"""Notices of a job's changes outside its directory; see `directory/notices.py`.

jobs/<id>/elsewhere/<attempt>/<interval>/<time>-<nonce> is a document: a file's state before a worker changed it.
"""

import secrets
import time

from ebbtide.store.blobs import Blobs
from ebbtide.store.redundancy import original, read_document, write_document
from ebbtide.store.removed_files import Point, point_in
from ebbtide.store.trees import Entry

STOP_FENCE = "/begun/stopped/"


def give_notice(blobs: Blobs, job: str, point: Point, state: Entry) -> None:
    name = f"{time.time_ns():020d}-{secrets.token_hex(4)}"
    write_document(blobs, f"jobs/{job}/elsewhere/{point[0]}/{point[1]}/{name}", state)


def has_notices(blobs: Blobs, job: str, attempt: int | None = None) -> bool:
    return bool(blobs.keys(f"jobs/{job}/elsewhere/" + (f"{attempt}/" if attempt else "")))


def fence_before(blobs: Blobs, job: str, attempt: int) -> None:
    blobs.put(f"jobs/{job}/begun/{attempt}", [b"begun"])


def fence_stopped(blobs: Blobs, job: str, next_attempt: int) -> None:
    """Its key is not that of `fence_before`, so that it can be taken back, and shows nothing to have run."""
    blobs.put(f"jobs/{job}{STOP_FENCE}{next_attempt}", [b""])


def noticed(blobs: Blobs, job: str, since: Point, before_attempt: float = float("inf")) -> list[Entry]:
    """The earliest state of each file of which there is a notice from `since` on."""
    notices = []
    for key in set(map(original, blobs.keys(f"jobs/{job}/elsewhere/"))):
        if (point := point_in(key)) >= since and point[0] < before_attempt:
            state, given_at = read_document(blobs, key, Entry), key.rpartition("/")[2].rpartition("-")[0]
            notices.append(((point, given_at, state.modified_ns), state))
    notices.sort(key=lambda notice: notice[0], reverse=True)
    return list({state.path: state for _, state in notices}.values())
