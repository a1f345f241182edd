"""Code and inputs that no job owns yet. Each is recorded before it is stored, so one that is abandoned can be deleted.

Every attempt has a key of its own in the checkpoint store, so a late deletion can never hit the bundle of a retry.
"""

from itertools import islice

from ebbtide.control.core.outbox import Discard, Outbox
from ebbtide.control.core.records import UploadRecord, code_key

ABANDONED_S = 3600.0
RENEW_S = 60.0  # how often the record of an upload that is under way is rewritten
_AT_ONCE = 4


class Uploads:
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

    def abandon(self, name: str) -> None:
        """Its client has given up, so the upload can be deleted at once."""
        if name in self._open:
            self._discard(name)

    def abandon_all(self, job: str) -> None:
        """The objects of a deleted job have been erased, and with them those of any upload for the same id."""
        for name in [name for name, record in self._open.items() if record.job == job]:
            self._discard(name)

    def claim(self, name: str) -> bool:
        """Call it together with adding the job. False if the upload has been given up."""
        if name not in self._open or self._open[name].given_up:
            return False
        self._outbox.write(self._open.pop(name).job, f"uploads/{name}", None)
        return True

    def tick(self, now: float) -> None:
        for name, record in list(islice(self._open.items(), max(0, _AT_ONCE - len(self._discarding)))):
            if now - record.at >= ABANDONED_S:
                self._discard(name)

    def _discard(self, name: str) -> None:
        record = self._discarding[name] = self._open.pop(name)
        record.given_up = True
        self._outbox.write(record.job, f"uploads/{name}", record)
        self._outbox.batch.chores.append(Discard(record.job, name, code_key(record.job, name)))

    def done(self, now: float, chore: Discard, error: str | None) -> None:
        del self._discarding[chore.upload]
        if error is None:
            self._outbox.write_last(f"uploads/{chore.upload}", None)
        else:
            self._open[chore.upload] = UploadRecord(chore.job, now, given_up=True)
