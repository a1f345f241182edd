"""Makes and reads the API's tokens. A user's is `name~serial~proof`, and its proof comes from the master key.

So any controller can tell a forgery. Only the leader knows whether a token still holds (`core.users`).
"""

import hmac
from typing import NamedTuple
from urllib.parse import unquote

from ebbtide.control.core.callers import OPERATOR, Caller
from ebbtide.control.core.requests.refusals import TokenError
from ebbtide.control.core.users import Users
from ebbtide.protocol.api import NAME_END, OPERATOR_NAME
from ebbtide.transport.authority import Authority


class Token(NamedTuple):
    """A token that this cluster has issued."""

    name: str
    serial: str

    def text(self, authority: Authority) -> str:
        stated = NAME_END.join(self)
        return f"{stated}{NAME_END}{authority.secret_for(f'user-{stated}')}"

    def holder(self, users: Users) -> Caller:
        caller = OPERATOR if self == CLUSTERS_OWN else users.caller(self.name, self.serial)
        if caller is None:
            raise TokenError(f"this token of {self.name}'s has been revoked; ask an operator for a new client file")
        return caller


CLUSTERS_OWN = Token(OPERATOR_NAME, "")


def read_token(authorization: str, clusters_own: str | None, authority: Authority) -> Token:
    """Reads a request's `Authorization` header. A cluster with no token of its own is open to all."""
    given = authorization.encode(errors="replace")
    if clusters_own is None or hmac.compare_digest(given, f"Bearer {clusters_own}".encode()):
        return CLUSTERS_OWN
    text = unquote(given.decode())  # the page has to encode what is typed into it
    name, _, rest = text.removeprefix("Bearer ").partition(NAME_END)
    token = Token(name, rest.partition(NAME_END)[0])
    if not hmac.compare_digest(text.encode(), f"Bearer {token.text(authority)}".encode()):
        raise TokenError("the token is missing or wrong: send `Authorization: Bearer TOKEN`")
    return token
