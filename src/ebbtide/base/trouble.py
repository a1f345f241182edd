"""A cause that travels between processes. Its text is for people, and may quote a user, so only its kind decides."""

from enum import Enum

from msgspec import Struct


class Kind(Enum):
    """The causes that are treated differently from the rest."""

    STORE_FULL = "store_full"  # unlike an outage, deleting something ends this
    MISSING = "missing"  # stored data is absent or cut short, so the store may only be incomplete for a while
    UNREACHABLE = "unreachable"  # the network has parted two machines


class Trouble(Struct, frozen=True):
    """Why something has failed, or is delayed."""

    text: str
    kind: Kind | None = None

    def __str__(self) -> str:
        return self.text
