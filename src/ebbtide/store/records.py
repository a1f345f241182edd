"""The interface of the record store, which holds the controller's durable state and elects the leader.

A *leader term* is one unbroken period in which one controller is the only writer. Both backends cut a commit into
atomic steps with `split`, so that they behave alike.
"""

from collections.abc import Mapping
from typing import Protocol

from msgspec import Struct

PREPARE_AFTER_S = 1.5  # of the leader's silence, a standby prepares to lead
MAX_STEP_WRITES = 100
MAX_STEP_BYTES = 1 << 20

Step = list[tuple[str, bytes | None]]


class RecordsError(Exception):
    """The store did not answer. A write that raised this may or may not have been applied."""


class DamagedRecordsError(RecordsError):
    """No copy of the records is whole. A leader that can do without the damaged ones may go on, and commit."""

    def __init__(self, sound: dict[str, bytes], damaged: list[str]) -> None:
        """If `damaged` is empty, a record is missing or out of date, and nothing shows which."""
        super().__init__(f"every copy of {', '.join(damaged[:5])} is damaged" if damaged else "a record is missing")
        self.sound, self.damaged = sound, damaged


class UnusableRecordsError(RecordsError):
    """The store answers, but no leader can start from what it holds until an operator has acted."""


class DeposedError(Exception):
    """Another controller leads now, or may. The write was applied before the successor began, or never will be."""


class Leadership(Protocol):
    """One leader term: the right to read and write the records until another controller takes over."""

    @property
    def number(self) -> int:
        """Higher than the number of every earlier leader term."""

    @property
    def is_certain(self) -> bool:
        """Whether no successor can have begun yet. Only then may the leader answer from its memory."""

    async def load(self, prefix: str) -> dict[str, bytes]:
        """The records as they were committed. Mends a damaged copy, or raises `DamagedRecordsError`."""

    async def commit(self, *parts: Mapping[str, bytes | None]) -> None:
        """Write durably (None deletes), in order, each only if this leader term has not ended.

        Up to 100 writes, within 1 MiB, are atomic; more are applied as several such steps. The call retries while the
        store is unreachable, and an abandoned attempt can never land after a later commit. It raises `DeposedError`
        once the leader term is over.

        Each of several `parts` begins a step of its own.
        """

    async def deposed(self) -> None:
        """Returns once this leader term is over, or the store can no longer confirm that it lasts."""

    async def resign(self) -> None: ...


class Records(Protocol):
    """A controller's connection to the record store, whether it leads or stands by."""

    @property
    def trouble(self) -> str | None:
        """Why the store cannot be used at present, if it cannot."""

    @property
    def leader_silent_s(self) -> float:
        """How much of the leader's lease this standby has seen pass without a heartbeat."""

    async def has_current_format(self) -> bool:
        """Ask before leading. If not, leading converts the store, and no earlier release can open it again."""

    async def lead(self, name: str) -> Leadership:
        """Waits, as a standby, until this process leads."""

    async def close(self) -> None: ...


class SqliteSpec(Struct, frozen=True, tag="sqlite", tag_field="kind"):
    """Settings of a record store in SQLite, for controllers on one host."""

    path: str  # a folder on a local disk
    lease_s: float = 5.0  # how long a leader may be silent; a dead one is replaced at once
    standbys: int = 1  # room is kept for each to copy the database of a paused leader


class EtcdSpec(Struct, frozen=True, tag="etcd", tag_field="kind"):
    """Settings of a record store in etcd."""

    endpoints: list[str]
    ca_file: str
    cert_file: str
    key_file: str
    prefix: str = "ebbtide/"
    lease_s: float = 6.0  # how long a leader may be silent


RecordsSpec = SqliteSpec | EtcdSpec


def split(writes: Mapping[str, bytes | None]) -> list[Step]:
    """Cuts writes into steps that are small enough to be atomic.

    There is always at least one step, because even an empty commit must prove that the leader term lasts.
    """
    steps: list[Step] = [[]]
    room = MAX_STEP_BYTES
    for key, value in writes.items():
        size = len(key.encode()) + len(value or b"")
        if size > MAX_STEP_BYTES:
            raise ValueError(f"record {key[:100]!r} takes {size} bytes; the limit is {MAX_STEP_BYTES}")
        if size > room or len(steps[-1]) == MAX_STEP_WRITES:
            steps.append([])
            room = MAX_STEP_BYTES
        steps[-1].append((key, value))
        room -= size
    return steps


def prefix_end(prefix: bytes) -> bytes:
    """A bound above every UTF-8 key that starts with the prefix: UTF-8 never holds this byte."""
    return prefix + b"\xff"
