"""After an accepted loss the records may be an older copy. The version of a job that got further then wins, whichever
store has it. This is settled before the leader starts, so that no older version runs again.
"""

import asyncio
import re

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.archive.formats import StoredJob
from ebbtide.control.core.owner import OWNER, OwnerRecord
from ebbtide.control.core.records import Loaded
from ebbtide.store.blobs import Blobs, BlobsError, UnmarkedError
from ebbtide.store.records import RecordsError

_OF_A_LOG = re.compile(r"(?:notes|logs|series|resizes)/([^/]+)(?:/\d+)?")


async def take_later_versions(blobs: Blobs, records: dict[str, bytes]) -> list[StoredJob]:
    """Puts them in `records`, but for their logs. The leader's `accept_loss` adds those, and commits it all."""
    if not any(key.startswith("jobs/") for key in records):
        return []
    owner = (loaded := Loaded(records)).one(OWNER, OwnerRecord)
    try:
        later = await asyncio.to_thread(Catalogue(blobs).later_than, loaded, [owner.deployment, *owner.earlier])
    except UnmarkedError:  # it is the checkpoint store that was lost
        return []
    except BlobsError as error:
        raise RecordsError(f"only the checkpoint store can tell whether these are the newest: {error}") from None
    ids = {job.entry.id for job in later}
    for key in [key for key in records if (log := _OF_A_LOG.fullmatch(key)) and log[1] in ids]:
        del records[key]
    for job in later:
        records.update(job.records)
    return later
