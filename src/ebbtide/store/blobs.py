"""The interface of the checkpoint store: immutable objects, under keys that are never written twice.

Both backends validate keys and ranges with the functions here, so that they behave alike.

A folder that is not mounted, or another server at a bucket's address, looks like a store that has lost everything. So
each deployment leaves its *mark* in the store, and a backend says that something is absent only where it can read that
mark. Anywhere else it reports an outage. See journal/store-marks.md.
"""

import re
from collections.abc import Sequence
from typing import Protocol
from urllib.parse import urlsplit

from msgspec import Struct

from ebbtide.base.trouble import Kind, Trouble
from ebbtide.transport.sockets import is_loopback

Buffer = bytes | bytearray | memoryview

UPLOADS_AT_ONCE = 2  # requests, for one large object to S3
MARKS = "owners/"  # sorts after every other folder of the store, which the S3 backend relies on
COPY_SUFFIX = ".copy"

_SEGMENT = r"[A-Za-z0-9_-][A-Za-z0-9_.=-]{0,199}"
_KEY = re.compile(rf"{_SEGMENT}(/{_SEGMENT}){{0,15}}")
MAX_KEY_LENGTH = 900
SPACE_KEY = ".space"  # not a valid key; Ebbtide's Garage nodes answer a read of it with their free space


class BlobsError(Exception):
    """The store is full, unreachable or slow. Trying again is safe."""

    @property
    def trouble(self) -> Trouble:
        return Trouble(str(self), Kind.STORE_FULL if isinstance(self, StoreFullError) else None)


class StoreFullError(BlobsError):
    """The store has no room for the object. Unlike an outage, deleting something ends this."""

    def __init__(self, cause: str) -> None:
        super().__init__(f"the checkpoint store is full: {cause}")


class DeniedError(BlobsError):
    """The store answers, but does not allow this. Only an operator can mend that."""


class UnmarkedError(BlobsError):
    """Whatever answers in the store's place lacks the deployment's mark."""

    def __init__(self, place: object, owner: str) -> None:
        super().__init__(f"{place} is not this cluster's checkpoint store, or not all of it: it lacks {MARKS}{owner}")


class MissingBlobError(Exception):
    """The store answered, and has no such object, or a shorter one."""


class Space(Struct, frozen=True):
    """How large a store is, and how much of it is free."""

    free_bytes: int
    total_bytes: int
    keeps_deleted_s: float = 0.0  # a deleted object's space is free only after this long
    draft_bytes: int = 0  # of objects that are being written, or whose writer was killed
    writable_bytes: int | None = None  # at least `free_bytes`, since a replicated store can do without one full node


class Objects(Protocol):
    """Reading and writing by key, which is all that a client can do through a controller.

    Calls block, release the GIL while they wait, end unless their bytes keep moving, and may come from any thread.
    """

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        """Store the parts end to end. On return the object is whole and survives a power loss."""

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer: ...


class Blobs(Objects, Protocol):
    """The whole store, as the cluster's own processes see it."""

    def keys(self, prefix: str) -> list[str]:
        """Every key under a prefix that ends in a slash. One that was just deleted may linger for a moment.

        Names that are no valid keys, such as a file system's hidden files, are left out.
        """

    def sizes(self, prefix: str) -> dict[str, int]:
        """As `keys`, with the number of bytes in each object."""

    def arrived_at(self, key: str) -> float:
        """The Unix time at which a small object was written, or copied here. No copying program can keep that."""

    def space(self) -> Space | None:
        """None if the store cannot tell."""

    def delete(self, keys: Sequence[str]) -> None:
        """Missing keys are no error. On return the deletion survives a power loss."""


class DirectorySpec(Struct, frozen=True, tag="directory", tag_field="kind"):
    """Settings of a checkpoint store in a folder."""

    path: str
    owner: str | None = None  # the deployment whose mark the store must have


class S3Spec(Struct, frozen=True, tag="s3", tag_field="kind"):
    """Settings of a checkpoint store in an S3 bucket."""

    endpoints: list[str]  # any of them serves; the next is tried when one fails
    bucket: str
    access_key: str
    secret_key: str
    region: str = "garage"
    ca_pem: str | None = None
    timeout_s: float = 30.0  # a request fails once it has moved no bytes for this long
    owner: str | None = None  # the deployment whose mark the store must have
    session_token: str | None = None  # that goes with temporary keys
    metadata_url: str | None = None  # in place of any keys: each host asks here for those of its own role

    @property
    def ports(self) -> set[int]:
        return {host_and_port(endpoint)[1] for endpoint in self.endpoints}


def host_and_port(endpoint: str) -> tuple[str, int]:
    url = urlsplit(endpoint)
    return url.hostname or "", url.port or (443 if url.scheme == "https" else 80)


def check_endpoint(endpoint: str) -> None:
    url = urlsplit(endpoint)
    well_formed = re.fullmatch(r"[!-~]+", endpoint) and url.port != 0  # reading a bad port raises `ValueError` too
    private = url.hostname and (url.scheme == "https" or (url.scheme == "http" and is_loopback(url.hostname)))
    if not (well_formed and private):
        raise ValueError(f"bad S3 endpoint {endpoint!r}: expected https://HOST:PORT (http:// only on this host)")


BlobsSpec = DirectorySpec | S3Spec


def mark_keys(owner: str) -> tuple[str, str]:
    """The two copies of a deployment's mark. Either will do."""
    return f"{MARKS}{owner}", f"{MARKS}{owner}{COPY_SUFFIX}"


def is_key(name: str) -> bool:
    """No part may start with a dot, which rules out `..` and keeps such names free for the store's own use."""
    return len(name) <= MAX_KEY_LENGTH and _KEY.fullmatch(name) is not None


def check_key(key: str) -> str:
    if not is_key(key):
        raise ValueError(
            f"bad key {key[:100]!r}: expected up to 16 parts of letters, digits and _.=- joined by slashes, "
            f"none starting with a dot, {MAX_KEY_LENGTH} characters at most"
        )
    return key


def check_prefix(prefix: str) -> str:
    """Returns the prefix without its last slash."""
    if not prefix.endswith("/"):
        raise ValueError(f"bad prefix {prefix[:100]!r}: it must end in a slash")
    return check_key(prefix[:-1])


def check_range(offset: int, length: int | None) -> None:
    if offset < 0 or (length is not None and length < 0):
        raise ValueError(f"bad range: offset {offset}, length {length}")
