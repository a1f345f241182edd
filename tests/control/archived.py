"""What the HTTP shell does for a command on an archived job, for drivers in virtual time."""

import contextlib

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core.archiver import Restored
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.requests.refusals import UnknownError


def archived_entry(core, blobs, name):
    """None if the name means a job in memory, or no job."""
    in_memory = None
    with contextlib.suppress(UnknownError):
        in_memory = Commands(core).find(name)
    query = core.archiver.query(name, in_memory)
    entry = query and Catalogue(blobs).find(query)
    return entry if entry and entry.id not in core.jobs else None


def restoring(core, blobs, now, name):
    entry = archived_entry(core, blobs, name)
    return core.archiver.restoring(now, [Restored(entry, Catalogue(blobs).load(entry))] if entry else [])
