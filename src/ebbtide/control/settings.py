"""The controller's settings, which `python -m ebbtide.control SETTINGS.json` reads."""

from pathlib import Path
from typing import Final, Literal

from msgspec import Struct, structs

from ebbtide.base import unsaved as unsaved_paths
from ebbtide.base.cluster_files import OURS, SERVICES
from ebbtide.base.isolation import Isolation
from ebbtide.cloud.registry import RegisteredSpec
from ebbtide.model.lateness import SHORTEST_JUDGED_S
from ebbtide.protocol.control import HEARTBEAT_S, SAVE_EVERY_S, SAVE_SHARE
from ebbtide.store.blobs import BlobsSpec, DirectorySpec
from ebbtide.store.records import RecordsSpec

_OLD_DEFAULTS = {"retain_s": 7 * 86400.0, "max_ended_jobs": 10_000}

FORMAT: Final = 5


class Tuning(Struct, frozen=True, forbid_unknown_fields=True):
    """The controller's timeouts and limits. Times are in real seconds."""

    report_every_s: int = 1  # the interval between heartbeats; raised to 2 for a large fleet
    quiet_s: float = 1.75  # a machine that is silent for this long gets no new workers
    silence_s: float = 5.0  # a machine that is silent for this long is lost
    roll_call_s: float = 0.5  # how long a crashed job's machines have to show that they are alive
    redial_s: float = 15.0  # how long machines have to reconnect to a new leader
    mass_silence_s: float = 120.0  # how long the controller suspects its own network if most machines go silent
    coordinator_s: float = 15.0  # a job whose coordinator is silent for this long rolls back
    start_s: float = 300.0  # the same limit for a job that is starting
    suspend_s: float = 300.0  # how long a stop waits for a save that does not advance; a suspension is then called off
    save_every_s: float = SAVE_EVERY_S  # the least time between a job's checkpoints
    save_share: float = SAVE_SHARE  # the share of a core that saving may take before checkpoints are spaced out
    max_rollbacks: int = 10  # a job fails after this many crashes in a row without progress
    retain_s: float | None = None  # a job is deleted this long after it ended
    max_ended_jobs: int | None = None  # the oldest ended jobs are deleted to keep to this number
    store_capacity_gib: float | None = None  # what all jobs may store; set it for S3, which cannot tell its free space
    max_jobs: int = 20_000  # the most unfinished jobs
    max_keys: int = 100_000  # the most idempotency keys that are kept
    cost_period_s: int = 3600  # the finest period of the cost report
    cost_retain_s: float = 400 * 86400.0  # how long costs are kept
    use_half_life_s: float = 86400.0  # fair share counts past use by half after this long
    turn_s: float = 1800.0  # how long a preemptible job runs before fair share may preempt it
    shortest_judged_s: float = SHORTEST_JUDGED_S  # a shorter job gets no verdict on its lateness or saving

    def __post_init__(self) -> None:
        for name in self.__struct_fields__:
            if getattr(self, name) is not None and not getattr(self, name) > 0:
                raise ValueError(f"{name} must be above 0, not {getattr(self, name)}")
        if not self.report_every_s < self.quiet_s <= self.silence_s:
            raise ValueError(f"quiet_s must be above report_every_s ({self.report_every_s}), and at most silence_s")
        if self.report_every > 1 and not self.allows_heartbeat(self.report_every):
            raise ValueError("redial_s and coordinator_s must be at least 7 times report_every_s")

    def allows_heartbeat(self, report_every: int) -> bool:
        """Whether peers that report once in this many heartbeats would find a new leader before they count as lost."""
        return 7 * report_every * HEARTBEAT_S <= min(self.redial_s, self.coordinator_s)

    def without_old_defaults(self) -> "Tuning":
        """Removes the retention limits that settings of format 1 stored as defaults, since no operator chose them."""
        unchosen = [name for name, value in _OLD_DEFAULTS.items() if getattr(self, name) == value]
        return structs.replace(self, **dict.fromkeys(unchosen))

    @property
    def report_every(self) -> int:
        """`report_every_s`, in heartbeats."""
        return round(self.report_every_s / HEARTBEAT_S)


class PoolSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The size of each machine, and the initial limits of the pool of machines."""

    slots_per_machine: int = 16
    max_machines: int = 1000  # the cap; this and the next hold until the API changes them
    spare_machines: int = 0
    boot_s: float = 90.0  # the longest expected boot, in policy seconds, until boots have been measured
    launches_per_s: float = 2.0
    choices: int = 1  # unused, but earlier releases stored it
    own_hosts: bool = False  # machines are hosts that join, each with its own number of slots
    quota: int | None = None  # bounds the cap, whatever the API is told. The simulated cloud keeps its own
    admit_by_load: bool = False  # see `PoolConfig`


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """All that one controller process needs to start."""

    name: str  # of this controller
    deployment: str
    api: str  # "host:port" of the HTTP API, which uses TLS unless the host is a loopback address
    link: str  # "host:port" that agents and coordinators dial
    controllers: list[str]  # every controller's link address, as machines reach it
    hosts: list[str] = []  # further names and addresses for the API's certificate
    authority: str  # the path of a file of `Authority.dump`; the same authority for every controller
    token: str | None  # None opens the API to whoever can reach it
    records: RecordsSpec
    blobs: BlobsSpec
    shared: str | None = None  # the deployment's folder on a file system that all its machines see
    unsaved: tuple[str, ...] = unsaved_paths.USUAL  # what every job may change outside its directory
    isolation: Isolation = Isolation()
    provider: RegisteredSpec
    pool: PoolSettings = PoolSettings()
    tuning: Tuning = Tuning()
    speed: float = 1.0  # policy seconds to a real second
    history: str | None = None  # a directory
    kernels: dict[str, str] | None = None  # variables that force numerical kernels on every machine
    store_members: dict[str, str] = {}  # the address of each one's launcher, which `records` has the certificate for
    has_reaper: bool = False
    format: Literal[1, 2, 3, 4, 5] = FORMAT  # from 3 on, an SQLite store gets its first database with the cluster

    @property
    def whole_isolation(self) -> Isolation:
        """With the cluster's own files hidden. The controller's folder lies among the services of its directory."""
        services = Path(self.authority).parent.parent
        own = [services.parent / name for name in OURS] if services.name == SERVICES else []
        store = self.blobs.path if isinstance(self.blobs, DirectorySpec) else None
        return self.isolation.hiding(*own, self.authority, store, self.shared, self.history)


class StoredSettings(Settings, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Settings as read from a file. One that names no format is of format 1."""

    format: Literal[1, 2, 3, 4, 5] = 1

    def __post_init__(self) -> None:
        if self.format == 1:
            structs.force_setattr(self, "tuning", self.tuning.without_old_defaults())

    @property
    def is_outdated(self) -> bool:
        return self.format < FORMAT
