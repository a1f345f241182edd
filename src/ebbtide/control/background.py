"""Carries out the core's chores on the checkpoint store. Calls block, so a live controller makes them in threads."""

from itertools import islice

from ebbtide.control.archive.catalogue import Catalogue, is_stored_job
from ebbtide.control.core import chores
from ebbtide.control.core.outbox import Adopt, Chore, Discard
from ebbtide.store import offers
from ebbtide.store.blobs import Blobs
from ebbtide.store.checkpoint import Shelf
from ebbtide.store.origin import origin_folder
from ebbtide.store.redundancy import DamagedError, Documents, all_or_none, delete_with_parts


def perform(blobs: Blobs, chore: Chore) -> chores.Outcome:
    """Never raises: the core decides when to try again."""
    try:
        return _perform(blobs, chore)
    except Exception as error:
        return chores.Failed(str(error) or repr(error), isinstance(error, DamagedError))


def _perform(blobs: Blobs, chore: Chore) -> chores.Outcome:
    match chore:
        case Adopt(job, term, after):
            return offers.adopt(blobs, job, term, after)
        case Discard(job, upload, key):
            delete_with_parts(blobs, key)
            Shelf(blobs, job, origin_folder(upload)).erase()
        case chores.Measure(job):
            return chores.Usage(sum(blobs.sizes(f"jobs/{job}/").values()))
        case chores.ListUnneeded(job, None):
            return chores.Unneeded(blobs.keys(f"jobs/{job}/"), 0)
        case chores.ListUnneeded(job, int(keep_from)):
            sizes = blobs.sizes(f"jobs/{job}/")
            # The job is in the records, so what an earlier archiving left is out of date.
            keys = [*Shelf(blobs, job).obsolete(keep_from), *filter(is_stored_job, sizes)]
            return chores.Unneeded(keys, sum(sizes.values()) - sum(sizes.get(key, 0) for key in keys))
        case chores.DeleteKeys(keys):
            blobs.delete(keys)
        case chores.UpdateArchive(record, add, remove):
            with all_or_none(blobs) as writing:
                catalogue = Catalogue(writing)
                added = [catalogue.store(departure.job, departure.old_diary) for departure in add]
                return chores.Updated(catalogue.update(record, added, remove), added)
        case chores.RebuildArchive(view):
            with all_or_none(blobs) as writing:
                return chores.Updated(Catalogue(writing).rebuild(view), [])
        case chores.CollectPages(root):
            Catalogue(Documents(blobs)).collect(root)
        case chores.FindExpired(view, limit):
            return chores.Expired(list(islice(Catalogue(Documents(blobs)).first_ended_first(view), limit)))
        case _:
            raise TypeError(f"no such chore: {chore!r}")
    return None
