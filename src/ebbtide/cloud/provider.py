"""What the controller needs from a cloud. Every call is scoped to one deployment."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from ebbtide.net.identity import Identity


class CloudError(Exception):
    """No usable answer. The call may or may not have been carried out."""


class ThrottledError(CloudError):
    """Refused for its rate, and not carried out."""


class NoCapacityError(CloudError):
    """Refused for want of machines, and not carried out."""


class RejectedError(CloudError):
    """Refused for a reason that only an operator can mend, such as a missing permission, and not carried out."""


class Enlistment(Struct, frozen=True):
    """Handed to each machine at launch, so that its agent can find the controllers and prove itself."""

    controllers: list[str]  # "host:port"
    identity: Identity  # named "launch-<token>"; the same for every call with one token
    speed: float = 1.0
    kernels: dict[str, str] | None = None  # for `arithmetic.kernels.with_kernels`; None leaves the host's own in force


class Instance(Struct, frozen=True):
    id: str
    token: str
    launched_at: float  # Unix time, from which it is billed
    enlisted: bool = False  # its agent has come up and marked it so; the reaper ends old machines without the mark


class Provider(Protocol):
    async def launch(self, token: str, count: int, enlistment: Enlistment) -> list[Instance]:
        """Start between 1 and `count` machines. A repeated token starts nothing, and returns the same machines."""

    async def instances(self) -> list[Instance]:
        """The machines that are not terminated. It may lag either way."""

    async def frozen(self) -> list[str]:
        """The ids of machines that the cloud itself sees not running. One that is merely cut off is not among them."""

    async def terminate(self, ids: Sequence[str]) -> None:
        """By identity. Ids that are unknown, gone or another deployment's are passed over."""

    async def close(self) -> None: ...
