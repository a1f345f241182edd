"""The settings files of the simulated cloud and of a host that lends itself to it."""

import hmac
from typing import Annotated

from msgspec import Meta, Struct

from ebbtide.cloud.spec import Offer, SimulatedSpec, Wave
from ebbtide.transport.identity import Identity
from ebbtide.transport.sockets import is_loopback

Positive = Annotated[int, Meta(ge=1)]
Seconds = Annotated[float, Meta(ge=0)]

LOOPBACK = "127.0.0.1"


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`python -m ebbtide.cloud.simulated SETTINGS.json`. Times are the workload's seconds: real ones times `speed`.

    It is ready once `GET /health` answers. SIGTERM ends every machine, and then the cloud.
    """

    directory: str  # its machines' disks and logs go here
    port: int
    token: Annotated[str, Meta(min_length=16)]
    host: str = LOOPBACK  # where it listens; any other than loopback needs `identity`
    identity: Identity | None = None  # issued to the name "cloud"; with it, the cloud speaks HTTPS alone
    slots_per_machine: Positive = 16
    boot_s: tuple[Seconds, Seconds] = (30.0, 90.0)
    capacity: list[tuple[Seconds, Annotated[int, Meta(ge=0)]]] = []  # steps of (from second, machines); none is 1,000
    offers: list[Offer] = []
    waves: Wave | None = None
    speed: Annotated[float, Meta(gt=0)] = 1.0
    seed: int = 0
    local: bool = True  # whether machines run on this host too, besides hosts that sign up
    own_cores: bool = False  # run only as many machines here as can have a CPU of their own for each slot
    machine_host: str = LOOPBACK  # the address on which this host's machines listen
    history: str | None = None  # the directory for its own history and that of this host's machines

    def __post_init__(self) -> None:
        if self.boot_s[0] > self.boot_s[1]:
            raise ValueError("`boot_s` must be [shortest, longest]")
        if self.identity is None and not is_loopback(self.host):
            raise ValueError(f"listening on {self.host} needs an `identity`, since launch calls carry credentials")


class HostSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`python -m ebbtide.cloud.simulated.host SETTINGS.json`. With the defaults, one file serves every host."""

    cloud: SimulatedSpec  # with `host_token(...)` for its token
    directory: str
    machines: Annotated[int, Meta(ge=0)] = 1  # the most that it runs at once; with 0, it only hands over history
    slots_per_machine: Positive = 16
    own_cores: bool = False  # run only as many machines as can have a CPU of their own for each slot
    history: str | None = None  # where its machines keep history for the audit, if at all
    name: str | None = None  # default: the host's name
    address: str | None = None  # on which its machines listen; default: the one from which it reaches the cloud


def host_token(token: str) -> str:
    """What a host proves itself with. It cannot launch, end or fault a machine."""
    return hmac.new(token.encode(), b"host", "sha256").hexdigest()
