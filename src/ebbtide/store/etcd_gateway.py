"""A client for etcd's JSON gateway, and the parts of its replies that Ebbtide reads.

msgspec encodes bytes in base64, as the gateway does.
"""

import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct, field

from ebbtide.store.records import RecordsError

PAGE = 500

T = TypeVar("T")


class TooLargeError(RecordsError):
    """The gateway carries no reply above 4 MiB."""


class Header(Struct):
    """Which member answered, in which Raft term, and how many writes it had applied."""

    member_id: int = 0
    raft_term: int = 0
    revision: int = 0


class Pair(Struct):
    """One key with its value."""

    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Range(Struct):
    """The reply to a read of a range of keys."""

    header: Header = field(default_factory=Header)
    kvs: list[Pair] = []
    more: bool = False


class _Response(Struct):
    response_range: Range | None = None


class Transaction(Struct):
    """The reply to a transaction: whether its conditions held, and what it read."""

    succeeded: bool = False
    responses: list[_Response] = []

    @property
    def ranges(self) -> list[Range]:
        return [response.response_range for response in self.responses if response.response_range is not None]


class Status(Struct, rename="camel"):
    """One member's view of the cluster, and the size of its file."""

    header: Header
    leader: int = 0
    raft_term: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []  # alarms among them

    @property
    def leads(self) -> bool:
        return self.leader == self.header.member_id


async def read_pages(read: Callable[[bytes, int], Awaitable[Range]], start: bytes) -> AsyncIterator[list[Pair]]:
    """All the pairs of a range. `read` is given the first key of a page, and the most pairs that it may hold."""
    limit = PAGE
    while True:
        try:
            page = await read(start, limit)
        except TooLargeError:
            limit = max(limit // 4, 1)
            continue
        yield page.kvs
        if not page.more:
            return
        start, limit = page.kvs[-1].key + b"\0", min(2 * limit, PAGE)


def open_session(context: ssl.SSLContext) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context))


async def call(
    session: aiohttp.ClientSession,
    endpoint: str,
    method: str,
    request: Mapping[str, Any],
    reply: type[T],
    seconds: float,
) -> T:
    """Sends one request to one member, and does not retry."""
    timeout = aiohttp.ClientTimeout(total=seconds, ceil_threshold=float("inf"))
    try:
        async with session.post(
            f"{endpoint}/v3/{method}", data=msgspec.json.encode(request), timeout=timeout
        ) as answer:
            body = await answer.read()
        if answer.status != 200:
            if b"larger than max" in body:
                raise TooLargeError(f"{endpoint}: the reply is too large")
            raise RecordsError(f"{endpoint} answered {answer.status}: {body[:200].decode(errors='replace')}")
        return msgspec.json.decode(body, type=reply, strict=False)  # 64-bit numbers come as strings
    except TimeoutError:
        raise RecordsError(f"{endpoint} did not answer within {seconds:g} s") from None
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        raise RecordsError(f"{endpoint}: {error}") from error
