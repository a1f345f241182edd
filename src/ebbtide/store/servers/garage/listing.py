"""Lists objects from the tables of two of the three nodes that hold their rows, while some node catches up.

Garage cannot be told which nodes to ask, and an outdated one would hide stored objects and show deleted ones. Every
confirmed write is on two nodes of three, so the newer row of any two current nodes is right.
"""

import base64
from collections.abc import Awaitable, Callable, Mapping, Sequence
from datetime import UTC, datetime
from xml.sax.saxutils import escape

from ebbtide.store.servers.garage.disk_state import ROWS_AT_ONCE, ObjectRow

PAGE_KEYS = 1000
_PARAMETERS = {"list-type", "prefix", "start-after", "continuation-token"}  # all that Ebbtide's client sends

# Takes a prefix and the least key, and returns the next rows of each current node.
ReadRows = Callable[[str, str], Awaitable[Sequence[Sequence[ObjectRow]]]]


async def live_objects(read: ReadRows, prefix: str, start: str, count: int) -> list[ObjectRow]:
    """The first `count` objects with this prefix, from the key `start` on."""
    found: list[ObjectRow] = []
    while len(found) < count:
        tables = await read(prefix, start)
        end = min((rows[-1].key for rows in tables if len(rows) == ROWS_AT_ONCE), default=None)
        newest = {row.key: row for row in sorted(row for rows in tables for row in rows)}
        found += [row for row in newest.values() if row.size is not None and (end is None or row.key <= end)]
        if end is None:
            break
        start = _after(end)
    return found[:count]


def can_answer(query: Mapping[str, str]) -> bool:
    return query.get("list-type") == "2" and set(query) <= _PARAMETERS


async def page(read: ReadRows, query: Mapping[str, str]) -> str:
    """Answers ListObjectsV2. The tokens are Garage's, since it may answer the page before this one or the next."""
    prefix, start = query.get("prefix", ""), _after(query.get("start-after", ""))
    if token := query.get("continuation-token"):
        key = base64.b64decode(token[1:]).decode()
        start = key if token[0] == "[" else _after(key)
    found = await live_objects(read, prefix, max(prefix, start), PAGE_KEYS + 1)
    parts = [_entry(row) for row in found[:PAGE_KEYS]]
    if is_truncated := len(found) > PAGE_KEYS:
        token = base64.b64encode(found[-1].key.encode()).decode()
        parts.append(f"<NextContinuationToken>[{token}</NextContinuationToken>")
    parts.append(f"<IsTruncated>{str(is_truncated).lower()}</IsTruncated>")
    return f"<ListBucketResult>{''.join(parts)}</ListBucketResult>"


def _entry(row: ObjectRow) -> str:
    written = datetime.fromtimestamp(row.written_ms / 1000, UTC).isoformat()
    fields = f"<Key>{escape(row.key)}</Key><Size>{row.size}</Size><LastModified>{written}</LastModified>"
    return f"<Contents>{fields}</Contents>"


def _after(key: str) -> str:
    return key + "\0"
