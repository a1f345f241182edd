"""Finds out whether a cluster's checkpoint folder holds anything that cannot be shown to be that cluster's own."""

import os
import re
from contextlib import suppress
from pathlib import Path

from ebbtide.base.cluster_files import CHECKPOINTS, RECORDS
from ebbtide.base.job_ids import plain_id
from ebbtide.store import marks
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, DirectorySpec


def other_users(directory: Path, name: str | None) -> list[str]:
    """The deployments besides `name` that have marked the folder. Up to 0.4.0 they left no mark, but only jobs."""
    if (folder := directory / CHECKPOINTS).is_symlink():
        return []
    if marked := sorted(marks.owners_below(folder) - {name}):
        return marked
    jobs: set[Path] = set()
    for parent, children, _ in os.walk(folder):
        if Path(parent).name == "jobs":
            jobs.update(Path(parent, child).relative_to(folder) for child in children)
            children.clear()
    if jobs and name:
        jobs -= {Path("jobs", job) for job in _own_jobs(directory, name, {job.name for job in jobs})}
    return [f"whichever stored {min(jobs)}"] if jobs else []


def _own_jobs(directory: Path, name: str, jobs: set[str]) -> set[str]:
    """The records are only searched for ids, since opening an earlier release's would convert them."""
    from ebbtide.control.archive.catalogue import Catalogue

    recorded, claimed = set[bytes](), dict[str, bool]()
    for file in filter(Path.is_file, (directory / RECORDS).rglob("*")):
        with suppress(OSError):
            recorded.update(re.findall(rb"j[0-9a-f]{10}", file.read_bytes()))
    with suppress(BlobsError):
        claimed = Catalogue(open_blobs(DirectorySpec(str(directory / CHECKPOINTS), name))).claims_of(name)
    return {job for job in jobs if claimed.get(job, plain_id(job).encode() in recorded)}
