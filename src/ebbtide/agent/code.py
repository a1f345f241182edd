"""Brings a job's code bundle from the checkpoint store to the machine's disk."""

import os
import sys
import tempfile
import time
from pathlib import Path

from ebbtide.job import loader, values
from ebbtide.job.api import JobError
from ebbtide.net import cable
from ebbtide.protocol.control import Ticket
from ebbtide.store.blobs import BlobsError, Buffer, MissingBlobError, open_blobs

FIRST_RETRY_S = 0.05
LAST_RETRY_S = 2.0
BAD_ANSWERS = 7  # before giving up on a bundle that is missing or damaged: the next replica may have it whole


def fetch(ticket: Ticket, folder: Path) -> None:
    """Waits for as long as the store is down. `folder` appears whole or not at all. Raises JobError."""
    archive = _download(ticket)
    staging = tempfile.mkdtemp(dir=folder.parent)
    loader.unpack(memoryview(archive), staging)
    os.rename(staging, folder)


def _download(ticket: Ticket) -> Buffer:
    blobs, asker = open_blobs(ticket.blobs), os.getppid()
    pause_s, bad_answers = FIRST_RETRY_S, 0
    while os.getppid() == asker:
        cable.wait()
        try:
            archive = blobs.get(ticket.code_key)
            if values.checksum([memoryview(archive)]) == ticket.code_checksum:
                return archive
            trouble, bad_answers = "fails its checksum", bad_answers + 1
        except MissingBlobError:
            trouble, bad_answers = "is missing from the checkpoint store", bad_answers + 1
        except BlobsError as error:
            trouble = f"cannot be fetched for now: {error}"
        if bad_answers >= BAD_ANSWERS:
            raise JobError(f"the job's code, {ticket.code_key}, {trouble}")
        if pause_s == FIRST_RETRY_S:
            print(f"ebbtide: the job's code {trouble}; trying again", file=sys.stderr)
        time.sleep(pause_s)
        pause_s = min(2 * pause_s, LAST_RETRY_S)
    raise JobError("nobody waits for the job's code any longer")
