"""Carries out the core's requests to the checkpoint store. Calls block, so a live controller makes them in threads."""

from itertools import islice

from ebbtide.control.archive.catalogue import Catalogue, is_stored_job
from ebbtide.control.core import store_requests as requests
from ebbtide.control.core.outbox import Adopt, Discard, StoreRequest
from ebbtide.store import markers
from ebbtide.store.blobs import Blobs
from ebbtide.store.bundle import delete_bundle
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.origin import origin_folder
from ebbtide.store.redundancy import DamagedError, undoing_writes


def perform(blobs: Blobs, request: StoreRequest) -> requests.Outcome:
    """Returns the outcome, or `Failed`. It never raises and never retries, because the core decides when to retry."""
    try:
        return _perform(blobs, request)
    except Exception as error:
        return requests.Failed(str(error) or repr(error), isinstance(error, DamagedError))


def _perform(blobs: Blobs, request: StoreRequest) -> requests.Outcome:
    match request:
        case Adopt(job, term, after):
            return markers.adopt(blobs, job, term, after)
        case Discard(job, upload, key):
            delete_bundle(blobs, key)
            CheckpointStore(blobs, job, origin_folder(upload)).erase()
        case requests.Measure(job):
            return requests.Usage(sum(blobs.sizes(f"jobs/{job}/").values()))
        case requests.ListUnneeded(job, None):
            return requests.Unneeded(blobs.keys(f"jobs/{job}/"), 0)
        case requests.ListUnneeded(job, int(keep_from)):
            sizes = blobs.sizes(f"jobs/{job}/")
            # The job is in the record store, so any archived copy of it is out of date.
            keys = [*CheckpointStore(blobs, job).obsolete(keep_from), *filter(is_stored_job, sizes)]
            return requests.Unneeded(keys, sum(sizes.values()) - sum(sizes.get(key, 0) for key in keys))
        case requests.DeleteKeys(keys):
            blobs.delete(keys)
        case requests.UpdateArchive(record, add, remove):
            with undoing_writes(blobs) as writing:
                catalogue = Catalogue(writing)
                added = [catalogue.store(archived.job, archived.old_log_key) for archived in add]
                return requests.Updated(catalogue.update(record, added, remove), added)
        case requests.RebuildArchive(view):
            with undoing_writes(blobs) as writing:
                return requests.Updated(Catalogue(writing).rebuild(view), [])
        case requests.CollectPages(root):
            Catalogue(blobs).collect(root)
        case requests.FindExpired(view, limit):
            return requests.Expired(list(islice(Catalogue(blobs).first_ended_first(view), limit)))
        case _:
            raise TypeError(f"no such request: {request!r}")
    return None
