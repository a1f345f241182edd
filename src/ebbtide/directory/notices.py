"""Names in the checkpoint store each file outside its directory that a job is about to change.

    jobs/<id>/elsewhere/<attempt>/<interval>/<nonce>    a document: the file's state before a worker first changed it

With no shared folder, the journal of such files is lost with its machine. The file itself may not be, as in a home
folder on NFS, so the next attempt must at least know that it is stale.
"""

import secrets

from ebbtide.directory.elsewhere import Point
from ebbtide.directory.errors import DirectoryError
from ebbtide.store.blobs import Blobs, BlobsError
from ebbtide.store.redundancy import original, read_document, write_document
from ebbtide.store.trees import Entry


def give_notice(blobs: Blobs, job: str, point: Point, state: Entry) -> None:
    try:
        write_document(blobs, f"jobs/{job}/elsewhere/{point[0]}/{point[1]}/{secrets.token_hex(8)}", state)
    except BlobsError as error:
        raise DirectoryError(f"a write outside the job's directory cannot be recorded: {error}") from None


def noticed(blobs: Blobs, job: str, since: Point, attempt: int) -> list[Entry]:
    """The earliest state of each file of which attempts before this one have given notice from `since` on."""
    notices = []
    for key in set(map(original, blobs.keys(f"jobs/{job}/elsewhere/") if attempt > 1 else ())):
        if since <= (point := tuple(map(int, key.split("/")[-3:-1]))) < (attempt, 0):
            notices.append((point, read_document(blobs, key, Entry)))
    notices.sort(key=lambda notice: (notice[0], notice[1].modified_ns), reverse=True)
    return list({state.path: state for _, state in notices}.values())
