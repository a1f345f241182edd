"""Makes the shared folder, answers machines' trials of it, and removes the directories of jobs that no longer run.

The checkpoint store has all that a job needs in order to go on, so a removal can cost no more than a rollback.
"""

import asyncio
import itertools
import logging
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from ebbtide.base.folders import remove_tree
from ebbtide.base.job_ids import plain_id
from ebbtide.base.lookups import Lookups
from ebbtide.control.core.job import Job
from ebbtide.directory import cache_trial
from ebbtide.directory.attempts import attempts_in, remove_attempts
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.store.blobs import Blobs, BlobsError, is_key

_EVERY_S = 2.0
_ASKS_STORE_EVERY = 150  # rounds
_TRIALS_EVERY_S = 0.2
_TRIALS_AT_ONCE = 16

log = logging.getLogger(__name__)


async def keep_tidy(
    shared: SharedFolder, jobs: Mapping[str, Job], blobs: Blobs, still_leads: Callable[[], bool]
) -> None:
    root, last_trouble = Path(shared.path), ""
    for number in itertools.count():
        try:
            # The folders are listed before the jobs are looked at, so a job that resumes meanwhile keeps its new one.
            for name, attempts in (await asyncio.to_thread(_list, root)).items():
                job = jobs.get(plain_id(name))
                state = job.record.state if job and job.full_id == name else None
                if job and state:
                    job.last_term_on_disk = max(attempts, default=0)
                if state in (None, "suspended", "completed", "failed", "cancelled") and still_leads():
                    is_over = state == "completed"
                    if state is None and number % _ASKS_STORE_EVERY == 0:  # it is archived, or else deleted
                        is_over = not await asyncio.to_thread(blobs.keys, f"jobs/{name}/")
                    await asyncio.to_thread(_remove, root / name, max(attempts, default=0), is_over)
        except (OSError, BlobsError) as error:
            if last_trouble != (last_trouble := str(error)):
                log.warning("the shared folder %s cannot be tidied: %s", root, error)
        await asyncio.sleep(_EVERY_S)


async def answer_trials(shared: SharedFolder) -> None:
    """See `cache_trial`. A machine asks only if the folder is on a file server, which may be this very host."""
    root, places = Path(shared.path), threading.Semaphore(_TRIALS_AT_ONCE)

    def answer(folder: Path) -> None:
        with places, suppress(OSError):  # the machine has had its answer, or will say that it has had none
            cache_trial.answer(folder)

    while True:
        try:
            for folder in await asyncio.to_thread(cache_trial.take_requests, root):
                threading.Thread(target=answer, args=[folder], daemon=True).start()  # so that none delays an exit
        except OSError:  # no machine has asked yet
            await asyncio.sleep(_EVERY_S)
        await asyncio.sleep(_TRIALS_EVERY_S)


def _list(root: Path) -> dict[str, list[int]]:
    root.mkdir(0o700, parents=True, exist_ok=True)
    if Lookups(root).is_remote:
        (root / cache_trial.TRIALS).mkdir(exist_ok=True)
    folders = [folder for folder in root.iterdir() if folder.is_dir() and is_key(folder.name)]
    return {folder.name: attempts_in(folder) for folder in folders}


def _remove(folder: Path, last_attempt: int, is_over: bool) -> None:
    """A job that may be resumed keeps what else an earlier release has put there: old versions of outside files."""
    remove_attempts(folder, last_attempt + 1)
    if is_over:
        remove_tree(folder)
    with suppress(OSError):  # it has just been resumed
        folder.rmdir()
