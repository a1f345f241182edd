"""Requests that add, change and revoke users."""

from collections.abc import Callable

import msgspec
from msgspec import structs

from ebbtide.control.core.records import CLUSTER, KeyRecord, UserRecord
from ebbtide.control.core.requests.intake import Intake
from ebbtide.control.core.requests.refusals import ConflictError, InvalidError, UnknownError
from ebbtide.control.core.users import user_name
from ebbtide.protocol.api import (
    NewUser,
    UserChange,
)

_MOST_CORES = 10**9


class UserCommands:
    def __init__(self, intake: Intake) -> None:
        self._intake, self._core = intake, intake.core

    def add_user(self, now: float, key: str, new: NewUser) -> tuple[str, UserRecord]:
        """A revoked name may be added again. It gets a new token, and owns the jobs that it had."""
        users = self._core.users

        def added(name: str) -> UserRecord:
            if name in users.records and users.records[name].serial:
                raise ConflictError(f"{name} is a user already; `ebbtide users renew {name}` replaces a lost token")
            return UserRecord(new.role, users.new_serial(), _checked_quota(new.max_cores))

        return self._write_user(now, key, f"add {new}", new.name, added)

    def change_user(self, now: float, key: str, user: str, change: UserChange) -> tuple[str, UserRecord]:
        def changed(name: str) -> UserRecord:
            old = self._core.users.records[self.known_user(name)]
            max_cores = old.max_cores if change.max_cores is None else _checked_quota(change.max_cores)
            return UserRecord(change.role or old.role, old.serial, max_cores)

        return self._write_user(now, key, f"change {user} {change}", user, changed)

    def replace_token(self, now: float, key: str, user: str, renew: bool) -> tuple[str, UserRecord]:
        """Ends the user's token, and with `renew` makes another. Their jobs run on."""
        users = self._core.users

        def replaced(name: str) -> UserRecord:
            old = users.records[self.known_user(name)]
            if renew and old.serial is None:
                raise ConflictError(f"{name} has been revoked; `ebbtide users add {name}` lets them in again")
            if renew and name == self._intake.caller.name:
                raise ConflictError(
                    "a lost reply would leave you with no token; renew yours with the cluster's client.json, "
                    "or ask another operator"
                )
            return structs.replace(old, serial=users.new_serial() if renew else None)

        return self._write_user(now, key, f"{'renew' if renew else 'revoke'} {user}", user, replaced)

    def known_user(self, text: str) -> str:
        if (name := _checked_user(text)) not in self._core.users.records:
            raise UnknownError(f"there is no user {name!r}")
        return name

    def _write_user(
        self, now: float, key: str, action: str, user: str, make: Callable[[str], UserRecord]
    ) -> tuple[str, UserRecord]:
        """Returns the user's name, and their record as this request left it. So a repeat never gets a later token."""
        core, name = self._core, _checked_user(user)

        def carry_out(record: KeyRecord) -> None:
            self._intake.check_backlog(CLUSTER)
            record.answer = msgspec.msgpack.encode(made := make(name))
            with core.outbox.all_or_nothing():
                core.users.write(name, made)
                core.keys.add(key, record, CLUSTER)
                core.planner.request_pass()

        return name, msgspec.msgpack.decode(
            self._intake.once(now, key, f"user {action}", carry_out).answer, type=UserRecord
        )


def _checked_user(text: str) -> str:
    try:
        return user_name(text)
    except ValueError as error:
        raise InvalidError(str(error)) from None


def _checked_quota(max_cores: int | None) -> int | None:
    if not 0 <= (max_cores or 0) <= _MOST_CORES:
        raise InvalidError(f"max_cores must be from 1 to {_MOST_CORES:,}, or 0 for no quota, not {max_cores}")
    return max_cores or None
