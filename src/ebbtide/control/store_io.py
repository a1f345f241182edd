"""Carries out the core's requests to the checkpoint store. Calls block, so a live controller makes them in threads."""

import secrets
from collections.abc import Callable
from itertools import islice

from msgspec import structs

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import store_requests as requests
from ebbtide.control.core.outbox import Adopt, Discard, Fence, StoreRequest
from ebbtide.control.core.store_reach import ProbeStore
from ebbtide.store import mapped_files, markers
from ebbtide.store.arrival import has_arrived
from ebbtide.store.blobs import Blobs, BlobsError, DeniedError
from ebbtide.store.bundle import check_bundle, delete_bundle
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.checkpoint_reader import is_all_there
from ebbtide.store.notices import fence_before, has_notices
from ebbtide.store.origin import origin_folder
from ebbtide.store.redundancy import DamagedError, undoing_writes
from ebbtide.store.removed_files import release_removed


def perform(blobs: Blobs, request: StoreRequest, still_leads: Callable[[], bool] = lambda: True) -> requests.Outcome:
    """Returns the outcome, or `Failed`. It never raises and never retries, because the core decides when to retry."""
    try:
        return _perform(blobs, request, still_leads)
    except markers.CannotCloseError as error:
        return requests.Failed(str(error), is_down=True)
    except Exception as error:
        return requests.Failed(
            str(error) or repr(error), isinstance(error, DamagedError), is_denied=isinstance(error, DeniedError)
        )


def _perform(blobs: Blobs, request: StoreRequest, still_leads: Callable[[], bool]) -> requests.Outcome:
    match request:
        case Adopt(job, term, after, must_be_whole):
            try:
                blobs.keys(f"jobs/{job}/probe/")
            except BlobsError as error:
                return requests.Failed(str(error), is_down=True)
            found = markers.adopt(blobs, job, term, after)
            return None if found and must_be_whole and not has_arrived(blobs, found, after) else found
        case Discard(job, upload, key):
            delete_bundle(blobs, key)
            CheckpointStore(blobs, job, origin_folder(upload)).erase()
        case Fence(job, term):
            fence_before(blobs, job, term + 1)
        case ProbeStore(job):
            blobs.put(key := f"jobs/{job}/probe-{secrets.token_hex(8)}", [b""])
            blobs.delete([key])
        case requests.FindCheckpoint(_, ref, has_gone_back):
            return ref if not (has_gone_back and has_notices(blobs, ref.job)) and is_all_there(blobs, ref) else None
        case requests.FindOffer(_, ref, after):
            return ref if has_arrived(blobs, ref, after) else None
        case requests.FindCode(_, key, checksum):
            try:
                check_bundle(blobs, key, checksum)
            except DamagedError as error:
                if error.is_missing:
                    raise
        case requests.Measure(job):
            return requests.Usage(sum(blobs.sizes(f"jobs/{job}/").values()))
        case requests.ListUnneeded(job, None):
            mapped_files.release(blobs, job, request.older)
            return requests.Unneeded(blobs.keys(f"jobs/{job}/"), 0)
        case requests.ListUnneeded(job, int(keep_from), _, imageless, attempt):
            sizes, store = blobs.sizes(f"jobs/{job}/"), CheckpointStore(blobs, job)
            keys = {*store.obsolete(keep_from), *Catalogue(blobs).out_of_date(sizes, attempt)}
            if imageless:
                keys |= {*store.left_by_images(imageless), *mapped_files.release(blobs, job, request.older)}
                keys.update(() if imageless[0].has_failed else release_removed(blobs, job))
            return requests.Unneeded(sorted(keys), sum(sizes.values()) - sum(sizes.get(key, 0) for key in keys))
        case requests.DeleteKeys(keys):
            blobs.delete(keys)
        case requests.UpdateArchive(record, add, remove):
            with undoing_writes(blobs) as writing:
                catalogue = Catalogue(writing)
                jobs = [catalogue.with_old_log(structs.replace(one.job, unread_log=one.old_log_key)) for one in add]
                added = list(map(catalogue.store, jobs))
                record = catalogue.update(record, added, remove)
                if not still_leads():  # a successor may have erased these jobs, and would never see the new objects
                    raise BlobsError("this controller may no longer lead")
                return requests.Updated(record, added, frozenset(filter(None, (job.unread_log for job in jobs))))
        case requests.RebuildArchive(record, hidden, owners, submitted):
            with undoing_writes(blobs) as writing:
                record, suspended = Catalogue(writing).rebuild(record, hidden, owners, submitted)
                return requests.Updated(record, [], suspended=suspended)
        case requests.CollectPages(root):
            Catalogue(blobs).collect(root)
        case requests.FindExpired(view, limit):
            return requests.Expired(list(islice(Catalogue(blobs).first_ended_first(view), limit)))
        case _:
            raise TypeError(f"no such request: {request!r}")
    return None
