"""Routes that list, add, change and revoke users."""

from collections.abc import Callable

from ebbtide.control.core import views
from ebbtide.control.core.records import UserRecord
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.tokens import CLUSTERS_OWN, Token
from ebbtide.protocol import api

_Command = Callable[[float], tuple[str, UserRecord]]


async def listing(call: Call) -> list[api.User]:
    """Lists the users. A plain user sees only themselves."""
    records = {api.OPERATOR_NAME: UserRecord("operator", CLUSTERS_OWN.serial), **call.core.users.records}
    return views.users(call.core, records if call.caller.sees_all else {call.caller.name: records[call.caller.name]})


async def add(call: Call) -> api.Credential:
    """Adds `{name, role, max_cores}`, and answers with a token."""
    key, new = call.key, await call.body(api.NewUser)
    return _credential(call, *await _apply(call, lambda now: call.commands.users.add_user(now, key, new)))


async def change(call: Call) -> api.User:
    """Changes `{role, max_cores}`."""
    key, user, asked = call.key, call.request.match_info["user"], await call.body(api.UserChange)
    return _user(call, *await _apply(call, lambda now: call.commands.users.change_user(now, key, user, asked)))


async def renew(call: Call) -> api.Credential:
    """Replaces the user's token."""
    key, user = call.key, call.request.match_info["user"]
    return _credential(
        call, *await _apply(call, lambda now: call.commands.users.replace_token(now, key, user, renew=True))
    )


async def revoke(call: Call) -> api.User:
    """Ends the user's token."""
    key, user = call.key, call.request.match_info["user"]
    return _user(call, *await _apply(call, lambda now: call.commands.users.replace_token(now, key, user, renew=False)))


async def _apply(call: Call, command: _Command) -> tuple[str, UserRecord]:
    def carry_out(now: float) -> tuple[str, UserRecord]:
        outcome = command(now)
        call.leader.check_open_calls(call.request)
        return outcome

    return await call.leader.apply(carry_out)


def _user(call: Call, name: str, record: UserRecord) -> api.User:
    return views.users(call.core, {name: record})[0]


def _credential(call: Call, name: str, record: UserRecord) -> api.Credential:
    assert record.serial is not None
    return api.Credential(_user(call, name, record), Token(name, record.serial).text(call.leader.resources.authority))
