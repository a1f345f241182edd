"""What the controller needs from a cloud. Every call is scoped to one deployment."""

import re
from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from ebbtide.protocol.agent_settings import Bootstrap


class CloudError(Exception):
    """No usable answer. The call may or may not have been carried out."""


class ThrottledError(CloudError):
    """Refused for its rate, and not carried out."""


class NoCapacityError(CloudError):
    """Refused for want of machines or of quota, and not carried out. A launch of fewer machines may be granted."""


class NoneLeftError(NoCapacityError):
    """The same, from a cloud that would have granted a part of the launch if it could."""


class RejectedError(CloudError):
    """Refused for a reason that only an operator can mend, such as a missing permission, and not carried out."""


class Instance(Struct, frozen=True):
    """One machine, as the cloud lists it."""

    id: str
    token: str
    launched_at: float  # Unix time by the cloud's clock, from which it is billed
    enlisted: bool = False  # it has marked itself as booted; the reaper ends old machines that lack this mark
    slots: int = 0  # 0 stands for the pool's `slots_per_machine`
    queued: str = ""  # why it has yet to start, if it waits in a queue. `launched_at` is then when it was asked for
    ends_at: float | None = None  # when the cloud will end it, if that is so soon that jobs should leave


class PartlyListedError(CloudError):
    """No listing could be made, but these machines, which were booting at the last one, could be looked up."""

    def __init__(self, cause: str, instances: list[Instance]) -> None:
        super().__init__(cause)
        self.instances = instances


def with_choice(token: str, choice: int) -> str:
    """A token says which of `ProviderSpec.offers` it is for, so that a repeat by any leader asks for the same one."""
    return f"{token}-c{choice}" if choice else token


def choice_of(token: str) -> int:
    return int(found[1]) if (found := re.search(r"-c(\d+)$", token)) else 0


class Provider(Protocol):
    """Launches, lists and terminates machines. Any call may raise `CloudError`."""

    async def launch(self, token: str, count: int, bootstrap: Bootstrap) -> list[Instance]:
        """Start between 1 and `count` machines. A repeated token starts nothing, and returns the same machines."""

    async def instances(self) -> list[Instance]:
        """The machines that are not terminated. It may lag either way."""

    async def frozen(self) -> list[str]:
        """The ids of machines that the cloud itself sees not running. One that is merely cut off is not among them."""

    async def terminate(self, ids: Sequence[str]) -> list[str]:
        """By identity. Ids that are unknown, gone or another deployment's are passed over.

        Returns those of them that may instead be too new for the cloud to know. Only a later call can end those.
        """

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        """For those of the machines that have ended, how long ago. Any for which the cloud cannot say is left out.

        It is infinite for a machine that ended with the cloud itself, and so had no time to run on.
        """

    async def why_ended(self, ids: Sequence[str]) -> dict[str, str]:
        """For those of the machines that the cloud knows to have started and ended, the reason that it gives."""

    async def now(self) -> float:
        """The Unix time by the cloud's own clock, to within a second."""

    async def close(self) -> None: ...
