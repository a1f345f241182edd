"""The record store: the controller's durable memory, and the judge of who leads.

Both backends cut a commit into atomic steps with `split`, so that they behave alike.
"""

from collections.abc import Mapping
from typing import Protocol

from msgspec import Struct

MAX_STEP_WRITES = 100
MAX_STEP_BYTES = 1 << 20

Step = list[tuple[str, bytes | None]]


class RecordsError(Exception):
    """The store did not answer. A write that raised this may or may not have been applied."""


class DeposedError(Exception):
    """Another controller leads now, or may. The write was applied before the successor began, or never will be."""


class Leadership(Protocol):
    """One unbroken spell as the only writer."""

    @property
    def number(self) -> int:
        """Higher than that of every earlier spell."""

    async def load(self, prefix: str) -> dict[str, bytes]: ...

    async def commit(self, *parts: Mapping[str, bytes | None]) -> None:
        """Write durably (None deletes), in order, each only if this spell still leads.

        Up to 100 writes, within 1 MiB, are atomic; more are applied as several such steps. The call retries while the
        store is unreachable, and an abandoned attempt can never land after a later commit. It raises `DeposedError`
        once the spell is over.

        Each of several `parts` begins a step of its own.
        """

    async def deposed(self) -> None:
        """Returns once this spell is over, or can no longer be shown to last."""

    async def resign(self) -> None: ...


class Records(Protocol):
    @property
    def trouble(self) -> str | None:
        """Why the store cannot be used at present, if it cannot."""

    async def lead(self, name: str) -> Leadership:
        """Waits, as a standby, until this process leads."""

    async def close(self) -> None: ...


class SqliteSpec(Struct, frozen=True, tag="sqlite", tag_field="kind"):
    path: str  # a folder on a local disk, made if need be
    lease_s: float = 5.0  # how long a leader may be silent; a dead one is replaced at once


class EtcdSpec(Struct, frozen=True, tag="etcd", tag_field="kind"):
    endpoints: list[str]
    ca_file: str
    cert_file: str
    key_file: str
    prefix: str = "ebbtide/"
    lease_s: float = 6.0  # how long a leader may be silent


RecordsSpec = SqliteSpec | EtcdSpec


def open_records(spec: RecordsSpec) -> Records:
    if isinstance(spec, SqliteSpec):
        from ebbtide.store.sqlite import SqliteRecords

        return SqliteRecords(spec)
    from ebbtide.store.etcd import EtcdRecords

    return EtcdRecords(spec)


def split(writes: Mapping[str, bytes | None]) -> list[Step]:
    """Always at least one step: committing nothing still proves that the spell lasts."""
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
