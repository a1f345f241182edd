"""Who makes a request, and what they may do. Whatever `Caller` does not allow is denied.

Each route states one `Right`. The shell checks it against the caller's role before the route runs, and
`Commands.check` checks it against each job that the route looks up.
"""

from collections.abc import Mapping
from enum import Enum
from typing import Protocol

from msgspec import Struct

from ebbtide.protocol.api import OPERATOR_NAME, Permission, UserRole


class Right(Enum):
    """What a route needs. Each value completes the words "may not"."""

    LOOK = "look at the cluster"  # its lists hold only the jobs that the caller may see
    SUBMIT = "submit jobs"
    OPERATE = "manage the cluster or its users"
    SEE = "see this job"  # its outline: name, owner, state, size and cost
    READ = "read this job"
    STEER = "steer this job"
    DELETE = "delete this job"
    SHARE = "share this job"


_OF_ROLE: dict[UserRole, set[Right]] = {
    "viewer": {Right.LOOK, Right.SEE, Right.READ},
    "user": {Right.LOOK, Right.SEE, Right.READ, Right.SUBMIT, Right.STEER, Right.DELETE, Right.SHARE},
    "operator": set(Right),
}
_OF_PERMISSION: dict[Permission | None, set[Right]] = {
    None: set(),
    "read": {Right.SEE, Right.READ},
    "steer": {Right.SEE, Right.READ, Right.STEER},
    "delete": {Right.SEE, Right.READ, Right.STEER, Right.DELETE},
}


class Owned(Protocol):
    """A job, or its summary."""

    @property
    def owner(self) -> str: ...

    @property
    def shared_with(self) -> Mapping[str, Permission]: ...


class Caller(Struct, frozen=True):
    """The holder of a request's token."""

    name: str
    role: UserRole

    @property
    def sees_all(self) -> bool:
        return self.role in ("viewer", "operator")

    def owns(self, owner: str) -> bool:
        """The catalogues of releases up to 0.5.0 have an empty owner."""
        return self.name == (owner or OPERATOR_NAME)

    def has(self, right: Right) -> bool:
        """Whether the role allows it at all."""
        return right in _OF_ROLE[self.role]

    def may(self, right: Right, job: Owned) -> bool:
        if not self.has(right):
            return False
        if self.role == "operator" or self.owns(job.owner) or (right is Right.SEE and self.sees_all):
            return True
        return right in _OF_PERMISSION[job.shared_with.get(self.name)]


OPERATOR = Caller(OPERATOR_NAME, "operator")
