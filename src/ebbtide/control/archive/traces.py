"""Judges the jobs' own documents by the other keys of the checkpoint store, and says which of two got further.

A store that was copied in several passes, or that has outlived its records, may hold several documents of one id.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from ebbtide.base.job_ids import plain_id
from ebbtide.control.archive.formats import StoredJob
from ebbtide.control.core import records
from ebbtide.protocol.api import ENDED
from ebbtide.store.legacy.outside_files import STOP_FENCE
from ebbtide.store.redundancy import original

_OF_ATTEMPT = re.compile(r"jobs/([^/]+)/state/\d+-(\d+)-")
_BEGUN = re.compile(r"jobs/([^/]+)/begun/(\d+)")
_STOPPED = re.compile(r"jobs/[^/]+/stopped-\d+-\d+-\d+")  # the attempt, the leader term and its serial number


class Standing(NamedTuple):
    """Orders the versions of one id. Leaders are numbered afresh after a loss, so a key's numbers may mislead."""

    submitted_at: float  # a deleted job's id can pass to another
    is_completed: bool  # nothing follows that, though a leader with older records may have begun later attempts
    term: int

    @classmethod
    def of(cls, job: StoredJob) -> "Standing":
        return cls.in_records(records.Loaded(job.records), job.entry.id)

    @classmethod
    def in_records(cls, loaded: records.Loaded, id: str) -> "Standing":
        record = loaded.one(f"jobs/{id}", records.JobRecord)
        return cls(loaded.one(f"specs/{id}", records.SpecRecord).submitted_at, record.state == "completed", record.term)


class Traces:
    """What the keys under `jobs/` show."""

    def __init__(self, keys: Iterable[str]) -> None:
        self._keys = stored = set(keys)
        self.with_data = {folder_of(key) for key in stored if not (is_stored_job(key) or STOP_FENCE in key)}
        self.documents = {original(key): plain_id(folder_of(key)) for key in stored if is_stored_job(key)}  # to the id
        # By full id, the last attempt that has begun, and the last that has saved.
        self.begun = dict(sorted((found[1], int(found[2])) for found in map(_BEGUN.match, stored) if found))
        self._last_run = dict(sorted((found[1], int(found[2])) for found in map(_OF_ATTEMPT.match, stored) if found))

    def is_usable(self, job: StoredJob) -> bool:
        return not (self._is_of_a_deleted_job(job) or self._is_out_of_date(job))

    def _is_of_a_deleted_job(self, job: StoredJob) -> bool:
        """Whether a deposed leader wrote it, after the job's data had gone."""
        had_data = bool(job.entry.summary.stored_bytes) or is_stopped_job(job.entry.key)
        return had_data and job.entry.full_id not in self.with_data

    def _is_out_of_date(self, job: StoredJob) -> bool:
        """Whether it has been resumed since, and this document names no checkpoint that the store still has."""
        was, ran = record_of(job), self._last_run.get(job.entry.full_id, 0)
        has_run = ran > was.term if was.state in ENDED else ran >= was.term or bool(was.checkpoints)
        return has_run and was.state != "completed" and self._keys.isdisjoint(ref.key for ref in was.checkpoints[-1:])


def is_stored_job(key: str) -> bool:
    return is_archived_job(key) or is_stopped_job(key)


def is_archived_job(key: str) -> bool:
    return re.fullmatch(r"jobs/[^/]+/ended-\d+-\d+", original(key)) is not None


def is_stopped_job(key: str) -> bool:
    return _STOPPED.fullmatch(original(key)) is not None


def folder_of(key: str) -> str:
    return key.split("/")[1]


def record_of(job: StoredJob) -> records.JobRecord:
    return records.Loaded(job.records).one(f"jobs/{job.entry.id}", records.JobRecord)
