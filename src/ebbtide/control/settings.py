"""What `python -m ebbtide.control SETTINGS.json` reads."""

from msgspec import Struct

from ebbtide.cloud.spec import ProviderSpec
from ebbtide.store.blobs import BlobsSpec
from ebbtide.store.records import RecordsSpec


class Tuning(Struct, frozen=True, forbid_unknown_fields=True):
    """The controller's patience, in real seconds."""

    quiet_s: float = 1.5  # no new term begins on a machine that has been silent for this long
    silence_s: float = 5.0  # a machine, or a coordinator, that has been silent for this long is lost
    first_contact_s: float = 20.0  # the same for one not yet heard by this controller, which may still be dialling
    suspend_s: float = 300.0  # how long a suspension waits for its checkpoint before it is called off
    max_rollbacks: int = 8  # in a row, with nothing saved between them
    retain_s: float = 7 * 86400.0  # how long ended jobs, their results and idempotency keys are kept
    max_ended_jobs: int = 10_000  # beyond this the oldest go early
    max_jobs: int = 10_000  # unfinished ones


class PoolSettings(Struct, frozen=True, forbid_unknown_fields=True):
    slots_per_machine: int = 16
    max_machines: int = 1000  # the quota; this and the next hold until the API changes them
    spare_machines: int = 0
    boot_s: float = 90.0  # the longest expected boot, in policy seconds, until boots have been measured


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str  # of this controller
    deployment: str
    api: str  # "host:port" of the HTTP API, which uses TLS unless the host is a loopback address
    link: str  # "host:port" that agents and coordinators dial
    controllers: list[str]  # every controller's link address, as machines reach it
    hosts: list[str] = []  # further names and addresses for the API's certificate
    authority: str  # the path that `Authority.save` wrote; the same authority for every controller
    token: str | None  # None opens the API to whoever can reach it
    records: RecordsSpec
    blobs: BlobsSpec
    provider: ProviderSpec
    pool: PoolSettings = PoolSettings()
    tuning: Tuning = Tuning()
    speed: float = 1.0  # policy seconds to a real second
    history: str | None = None  # a directory
