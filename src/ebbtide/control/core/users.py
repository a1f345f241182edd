"""The people who have tokens, with their roles and quotas. The operator's own token has no record, and never ends.

A record holds no token, only its serial: `shell.tokens` derives the token from that and the master key. A serial is
never used twice, so nothing revives a token that has ended.
"""

import re
from collections.abc import Mapping

from ebbtide.control.core.callers import OPERATOR, Caller
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, UserRecord
from ebbtide.protocol.api import OPERATOR_NAME
from ebbtide.scheduler.plan import OwnerQuota

_NAME = re.compile(r"[a-z0-9_][a-z0-9_.@-]{0,63}")


def user_name(text: str) -> str:
    """The name as it is recorded. Raises `ValueError` if no user can have it."""
    name = text.strip().lower()
    if not _NAME.fullmatch(name):
        raise ValueError(f"a user's name is like a login name, with 1 to 64 of a-z, 0-9 and _.@-, unlike {text!r:.100}")
    if name == OPERATOR_NAME:
        raise ValueError(f"{name!r} stands for the cluster's own client.json, which always has every right")
    return name


class Users:
    """Keeps the users' records."""

    def __init__(self, outbox: Outbox, stem: str, records: dict[str, UserRecord]) -> None:
        """`stem` is random, and names this leader term."""
        self._outbox, self._stem, self._records = outbox, stem, records

    @property
    def records(self) -> Mapping[str, UserRecord]:
        return self._records

    def caller(self, name: str, serial: str) -> Caller | None:
        """None unless this is the user's present token."""
        record = self._records.get(name)
        return Caller(name, record.role) if record and record.serial == serial else None

    def current(self, name: str) -> Caller | None:
        """The user with today's role, for what is done later in their name. None once they have been revoked."""
        if name in ("", OPERATOR_NAME):
            return OPERATOR
        record = self._records.get(name)
        return Caller(name, record.role) if record and record.serial else None

    def is_operator(self, name: str) -> bool:
        user = self.current(name)
        return user is not None and user.role == "operator"

    def quota(self, name: str) -> OwnerQuota | None:
        """A revoked user's quota still holds for the jobs that are left."""
        record = self._records.get(name)
        return OwnerQuota(name, record.max_cores) if record and record.max_cores else None

    def new_serial(self) -> str:
        return f"{self._stem}-{self._outbox.serial()}"

    def write(self, name: str, record: UserRecord) -> None:
        self._records[name] = record
        self._outbox.write(CLUSTER, f"users/{name}", record)
