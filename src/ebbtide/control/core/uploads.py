"""Uploads: the code and inputs of a submission that has not yet become a job.

An upload is recorded before any of it is stored, so that an abandoned one can be found and deleted. Each upload has its
own key in the checkpoint store, so a late deletion can never hit the bundle of a retried submission.
"""

from itertools import islice

from msgspec import structs

from ebbtide.control.core.outbox import Discard, Outbox
from ebbtide.control.core.records import UploadRecord, code_key

ABANDONED_S = 3600.0
RENEW_S = 2.0  # how often the record of an upload that is under way is rewritten
STALLED_S = 10.0  # an upload that has been idle for this long holds up no other copy of its submission
_AT_ONCE = 4


class Uploads:
    """The open uploads. Each ends by being claimed for a new job, or by being abandoned and deleted."""

    def __init__(self, outbox: Outbox, records: dict[str, UploadRecord]) -> None:
        self._outbox = outbox
        self._open = dict(sorted(records.items(), key=lambda item: item[1].at))
        self._discarding: dict[str, UploadRecord] = {}

    def begin(self, now: float, job: str) -> str:
        """Returns the upload's name. Store the bundle under `code_key(job, name)` only once this is committed."""
        name = f"{self._outbox.leader}-{self._outbox.serial()}"
        self._open[name] = UploadRecord(job, now)
        self._outbox.write_last(f"uploads/{name}", self._open[name])
        return name

    def renew(self, now: float, name: str) -> str | None:
        """Notes that the upload is still under way. Returns its job, or None if it has been given up."""
        record = self._open.get(name)
        if record is None or record.given_up:
            return None
        if now - record.at >= RENEW_S:
            del self._open[name]  # so that the oldest stays first
            self._open[name] = UploadRecord(record.job, now)
            self._outbox.write_last(f"uploads/{name}", self._open[name])
        return record.job

    def is_under_way(self, now: float, job: str) -> bool:
        return any(r.job == job and not r.given_up and abs(now - r.at) < STALLED_S for r in self._open.values())

    def jobs(self) -> dict[str, str]:
        """By name, the job that each open upload is for."""
        return {name: record.job for name, record in self._open.items()}

    def abandon(self, name: str) -> None:
        """Its client has given up, so the upload can be deleted at once."""
        if name in self._open:
            self._discard(name)

    def abandon_all(self, job: str) -> None:
        """Abandons every upload for this job id, because erasing a deleted job has erased their objects too."""
        for name in [name for name, record in self._open.items() if record.job == job]:
            self._discard(name)

    def claim(self, name: str) -> bool:
        """Hands the upload to its job. Call it in the step that adds the job. False if the upload was abandoned."""
        if name not in self._open or self._open[name].given_up:
            return False
        self._outbox.write(self._open.pop(name).job, f"uploads/{name}", None)
        return True

    def tick(self, now: float) -> None:
        for name, record in list(islice(self._open.items(), max(0, _AT_ONCE - len(self._discarding)))):
            if now - record.at >= ABANDONED_S:
                self._discard(name)

    def _discard(self, name: str) -> None:
        record = self._discarding[name] = structs.replace(self._open.pop(name), given_up=True)
        self._outbox.write(record.job, f"uploads/{name}", record)
        self._outbox.request(Discard(record.job, name, code_key(record.job, name)))

    def done(self, now: float, request: Discard, error: str | None) -> None:
        del self._discarding[request.upload]
        if error is None:
            self._outbox.write_last(f"uploads/{request.upload}", None)
        else:
            self._open[request.upload] = UploadRecord(request.job, now, given_up=True)
