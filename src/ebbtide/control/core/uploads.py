"""Uploads: the code and inputs of a submission that has not yet become a job.

An upload is recorded before any of it is stored, so that an abandoned one can be found and deleted. Its name becomes
the incarnation of its job (see `base.job_ids`), so each upload has a folder of its own in the checkpoint store, and a
late deletion can never hit the bundle of a retried submission.
"""

from collections.abc import Container, Mapping
from itertools import islice

from msgspec import structs

from ebbtide.control.core.garbage import FindOlderJobs
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import UploadRecord, code_key
from ebbtide.control.core.store_requests import Discard
from ebbtide.protocol.api import OPERATOR_NAME

ABANDONED_S = 3600.0
RENEW_S = 2.0  # how often the record of an upload that is under way is rewritten
STALLED_S = 10.0  # an upload that has been idle for this long holds up no other copy of its submission
_AT_ONCE = 4


class Uploads:
    """The open uploads. Each ends by being claimed for a new job, or by being abandoned and deleted."""

    def __init__(
        self,
        outbox: Outbox,
        stem: str,
        records: dict[str, UploadRecord],
        claimed: Container[object],
        older: FindOlderJobs,
    ) -> None:
        """`stem` is random, and names this leader term. `claimed` holds the uploads that jobs were made from."""
        self._outbox = outbox
        self._stem, self._older = stem, older
        self._open = dict(sorted(records.items(), key=lambda item: item[1].at))
        for name in [name for name in self._open if name in claimed]:  # earlier releases could leave such a record
            self.claim(name)
        self._discarding: dict[str, UploadRecord] = {}

    def begin(self, now: float, job: str, owner: str = OPERATOR_NAME) -> str:
        """Returns the upload's name. Store nothing in the folder of `full_id(job, name)` until this is committed."""
        name = f"{self._stem}-{self._outbox.serial()}"
        self._open[name] = UploadRecord(job, now, incarnation=name, owner=owner)
        self._outbox.write_last(f"uploads/{name}", self._open[name])
        return name

    def renew(self, now: float, name: str, owner: str = OPERATOR_NAME) -> str | None:
        """Notes that the upload is still under way. Returns its job's full id, or None if `owner` has no such one."""
        record = self._open.get(name)
        if record is None or record.given_up or record.owner != owner:
            return None
        if now - record.at >= RENEW_S:
            del self._open[name]  # so that the oldest stays first
            self._open[name] = structs.replace(record, at=now)
            self._outbox.write_last(f"uploads/{name}", self._open[name])
        return record.full_id

    def is_under_way(self, now: float, job: str) -> bool:
        return any(r.job == job and not r.given_up and abs(now - r.at) < STALLED_S for r in self._open.values())

    @property
    def records(self) -> Mapping[str, UploadRecord]:
        """Those of the open uploads, by name."""
        return self._open

    def abandon(self, name: str, owner: str = OPERATOR_NAME) -> None:
        """Its client has given up, so the upload can be deleted at once."""
        if name in self._open and self._open[name].owner == owner:
            self._discard(name)

    def abandon_all(self, job: str) -> None:
        """Abandons every upload for the id of a deleted job, so that nothing of that job's submission is left."""
        for name in [name for name, record in self._open.items() if record.job == job]:
            self._discard(name)

    def is_open(self, name: str) -> bool:
        return name in self._open and not self._open[name].given_up

    def claim(self, name: str) -> str:
        """Hands an open upload to its job, and returns the job's incarnation. Call it in the step that adds the job."""
        record = self._open.pop(name)
        self._outbox.write(record.job, f"uploads/{name}", None)
        return record.incarnation

    def tick(self, now: float) -> None:
        for name, record in list(islice(self._open.items(), max(0, _AT_ONCE - len(self._discarding)))):
            if now - record.at >= ABANDONED_S:
                self._discard(name)

    def _discard(self, name: str) -> None:
        record = self._discarding[name] = structs.replace(self._open.pop(name), given_up=True)
        self._outbox.write(record.job, f"uploads/{name}", record)
        self._outbox.request(Discard(record.full_id, name, code_key(record.full_id, name), self._older()))

    def done(self, now: float, request: Discard, error: str | None) -> None:
        record = self._discarding.pop(request.upload)
        if error is None:
            self._outbox.write_last(f"uploads/{request.upload}", None)
        else:
            self._open[request.upload] = structs.replace(record, at=now)
